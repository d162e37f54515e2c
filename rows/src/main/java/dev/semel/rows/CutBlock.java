package dev.semel.rows;

import dev.semel.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A block's rows and tail, which another thread may compress before its writer needs them. Nobody
 * waits for that thread: a writer that finds the work unfinished does it too, and both get the same
 * bytes.
 */
public final class CutBlock {
  private final BlockCompressor.Coder coder;

  // These are copies, which nothing changes.
  private final ByteWriter rows;
  private final ByteWriter tail;

  private volatile boolean isBegun;
  private volatile @Nullable ByteWriter coded;

  CutBlock(BlockCompressor.Coder coder, ByteWriter rows, ByteWriter tail) {
    this.coder = coder;
    this.rows = copyOf(rows);
    this.tail = copyOf(tail);
  }

  /** From any thread: compresses it, unless another has begun to. */
  public void help() {
    if (!isBegun) {
      compressed();
    }
  }

  /** The payload and the tail, as they follow the block's hashes. Do not change them. */
  public ByteWriter compressed() {
    isBegun = true;
    ByteWriter out = coded;
    if (out == null) {
      out = new ByteWriter((rows.size() + tail.size()) / 3);
      coder.write(rows, tail, out);
      coded = out;
    }
    return out;
  }

  private static ByteWriter copyOf(ByteWriter bytes) {
    return new ByteWriter(bytes.size()).raw(bytes.array(), 0, bytes.size());
  }
}
