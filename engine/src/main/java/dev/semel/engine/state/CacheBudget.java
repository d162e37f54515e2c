package dev.semel.engine.state;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that a node's primaries share for their {@link RowIndex}es. Thread-safe. */
public final class CacheBudget {
  /**
   * No primary's share is more than one part in this many, because a larger table would stall its
   * loop each time that it grew.
   */
  private static final int LEAST_SHARES = 8;

  private final long bytes;
  private final AtomicInteger primaries = new AtomicInteger();
  private final AtomicLong usedBytes = new AtomicLong();

  public CacheBudget(long bytes) {
    this.bytes = bytes;
  }

  void join() {
    primaries.incrementAndGet();
  }

  void leave() {
    primaries.decrementAndGet();
  }

  /** Counts memory that was taken, or given back if {@code change} is negative. */
  void use(long change) {
    if (change != 0) {
      usedBytes.addAndGet(change);
    }
  }

  /** Until it is, a primary may use more than its share. */
  boolean isSpent() {
    return usedBytes.get() > bytes;
  }

  long shareBytes() {
    return bytes / Math.max(LEAST_SHARES, primaries.get());
  }
}
