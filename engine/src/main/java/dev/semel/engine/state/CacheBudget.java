package dev.semel.engine.state;

import java.util.concurrent.atomic.AtomicInteger;

/** The memory that a node's primaries share evenly for {@link RowCache}. Thread-safe. */
public final class CacheBudget {
  /**
   * No primary gets more than one part in this many, because a larger table would stall its loop
   * each time that it grew.
   */
  private static final int LEAST_SHARES = 8;

  private final long bytes;
  private final AtomicInteger primaries = new AtomicInteger();

  public CacheBudget(long bytes) {
    this.bytes = bytes;
  }

  public void join() {
    primaries.incrementAndGet();
  }

  public void leave() {
    primaries.decrementAndGet();
  }

  long shareBytes() {
    return bytes / Math.max(LEAST_SHARES, primaries.get());
  }
}
