package dev.semel.engine.log;

import dev.semel.vsr.ByteReader;
import java.util.ArrayDeque;

/**
 * One entry's steps, unpacked. Its open effects are read from here, so the array is used for
 * another entry only when the fold has passed it and all of them have closed.
 */
final class Steps {
  final byte[] bytes;
  private final ArrayDeque<Steps> spare;
  private int length;
  private int users;

  private Steps(int capacity, ArrayDeque<Steps> spare) {
    this.bytes = new byte[capacity];
    this.spare = spare;
  }

  /** Room for {@code length} bytes, with the caller as its one user. */
  static Steps take(int length, ArrayDeque<Steps> spare) {
    Steps steps = spare.pollLast();
    if (steps == null || steps.bytes.length < length) {
      steps = new Steps(length > Packer.MOST_BYTES ? length : length + length / 2, spare);
    }
    steps.length = length;
    steps.users = 1;
    return steps;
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
