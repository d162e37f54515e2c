package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import java.util.ArrayDeque;

/**
 * One entry's decompressed mutations, in a reference-counted buffer. Open effects are read from the
 * buffer, so it is reused only when the {@link Applier} has finished with the entry and all of the
 * entry's effects have closed.
 */
final class Mutations {
  final byte[] bytes;
  private final ArrayDeque<Mutations> spare;
  private int length;
  private int users;

  private Mutations(int capacity, ArrayDeque<Mutations> spare) {
    this.bytes = new byte[capacity];
    this.spare = spare;
  }

  /** Room for {@code length} bytes, with the caller as its one user. */
  static Mutations take(int length, ArrayDeque<Mutations> spare) {
    Mutations mutations = spare.pollLast();
    if (mutations == null || mutations.bytes.length < length) {
      mutations =
          new Mutations(length > Compressor.MOST_BYTES ? length : length + length / 2, spare);
    }
    mutations.length = length;
    mutations.users = 1;
    return mutations;
  }

  ByteReader from(int offset) {
    return new ByteReader(bytes, offset, length - offset);
  }

  void retain() {
    users++;
  }

  void release() {
    if (--users == 0) {
      spare.add(this);
    }
  }
}
