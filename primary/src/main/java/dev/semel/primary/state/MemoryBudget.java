package dev.semel.primary.state;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a node's primaries share, in plain bytes, for rows, open effects, outcomes and
 * answers. Thread-safe.
 *
 * <p>Whoever comes first may use it. Once it is {@linkplain #isTight tight}, caches shrink, stored
 * effects leave memory, and work that can wait does. Once it is {@linkplain #isSpent spent}, little
 * more is decided until a checkpoint has stored what was. Each primary always has a small
 * {@linkplain #partBytes part} of its own, so that none can stop another.
 */
public final class MemoryBudget {
  private final long bytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong heldForAnswersBytes = new AtomicLong();
  private final AtomicInteger primaries = new AtomicInteger();

  public MemoryBudget(long bytes) {
    this.bytes = bytes;
  }

  public long bytes() {
    return bytes;
  }

  /** Counts memory that was taken, or given back if {@code change} is negative. */
  public void use(long change) {
    if (change != 0) {
      usedBytes.addAndGet(change);
    }
  }

  /** Takes these bytes only if they fit. */
  boolean tryUse(long more) {
    return usedBytes.getAndUpdate(used -> used + more <= bytes ? used + more : used) + more
        <= bytes;
  }

  /** Like {@link #use}, for room that calls in flight hold for their answers. */
  public void holdForAnswers(long change) {
    use(change);
    heldForAnswersBytes.addAndGet(change);
  }

  /** They may hold a quarter, which is what a tight budget has left. */
  public boolean mayHoldMoreForAnswers() {
    return heldForAnswersBytes.get() < bytes / 4;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  public boolean isTight() {
    return usedBytes() >= bytes / 4 * 3;
  }

  public boolean isSpent() {
    return usedBytes() >= bytes;
  }

  /** What a primary may use whatever the others hold. All parts come to a quarter of the budget. */
  public long partBytes() {
    return bytes / 4 / primaries();
  }

  void addPrimaries(int change) {
    primaries.addAndGet(change);
  }

  public int primaries() {
    return Math.max(1, primaries.get());
  }
}
