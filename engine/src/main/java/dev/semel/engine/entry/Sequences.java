package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * One destination's effect counters. The primary and the {@link Applier} both update them through
 * {@link #issue} and {@link #close}, so they agree.
 */
public final class Sequences {
  private long issued;
  private long highestClosed;
  private long open;
  private long lastWithHandler;

  /** Returns the new effect's sequence. */
  public long issue(boolean hasHandler) {
    issued++;
    open++;
    if (hasHandler) {
      lastWithHandler = issued;
    }
    return issued;
  }

  public void close(long sequence) {
    open--;
    highestClosed = Math.max(highestClosed, sequence);
  }

  public long issued() {
    return issued;
  }

  public long highestClosed() {
    return highestClosed;
  }

  /** How many effects have rows: those that are open, and those with a pending outcome. */
  public long open() {
    return open;
  }

  /** No effect above this sequence has an outcome handler. */
  public long lastWithHandler() {
    return lastWithHandler;
  }

  void writeTo(ByteWriter out) {
    out.varint(issued).varint(highestClosed).varint(open).varint(lastWithHandler);
  }

  static Sequences readFrom(ByteReader in) {
    Sequences sequences = new Sequences();
    sequences.issued = in.varint();
    sequences.highestClosed = in.varint();
    sequences.open = in.varint();
    sequences.lastWithHandler = in.varint();
    return sequences;
  }
}
