package dev.semel.engine.outbox.limit;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One destination queue's part of the memory that its node has for that destination's effects. Half
 * of the budget goes to whichever queues use it first. The other half is divided evenly, so that
 * every queue can go on whatever the others hold.
 */
public final class MemoryShare {
  /** A queue updates the pool only when it has changed by this much, as all loops share it. */
  private static final long REPORTED_BYTES = 16 << 10;

  /** What one node's queues for a destination hold in all. Thread-safe. */
  public static final class Pool {
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicInteger queues = new AtomicInteger();
  }

  private final Pool pool;
  private final long halfBudgetBytes;
  private long bytes;
  private long reportedBytes;
  private long activeBytes;
  private boolean closed;

  public MemoryShare(Pool pool, long budgetBytes) {
    this.pool = pool;
    this.halfBudgetBytes = budgetBytes / 2;
    pool.queues.incrementAndGet();
  }

  /** Counts effects that have come into memory, or with a negative change have left it. */
  public void add(long changeBytes) {
    bytes += changeBytes;
    if (Math.abs(bytes - reportedBytes) >= REPORTED_BYTES && !closed) {
      pool.bytes.addAndGet(bytes - reportedBytes);
      reportedBytes = bytes;
    }
  }

  /** Counts the effects that cannot be spilled because a call or a handler is using them. */
  public void addActive(long changeBytes) {
    activeBytes += changeBytes;
  }

  /** Whether the queue must spill whatever it can. */
  public boolean isFull() {
    return poolBytes() >= halfBudgetBytes && bytes >= ownBytes();
  }

  /**
   * Whether another call may start. It always may when none is active. A hot group's calls to a
   * slow service may also use the parts that the other queues leave empty.
   */
  public boolean hasRoomForCall() {
    return !isFull() || activeBytes < ownBytes() || poolBytes() < 2 * halfBudgetBytes;
  }

  /**
   * Whether more effects may be read from the store. A full queue may read once it has used up its
   * last read, so that effects which wait in memory cannot keep those on disk waiting for ever.
   */
  public boolean hasRoomForRead(boolean lastReadIsUsedUp) {
    return !isFull() || (lastReadIsUsedUp && activeBytes < ownBytes());
  }

  /** One read from the store ends with the effect that reaches this size. */
  public long readBytes() {
    return Math.ceilDiv(ownBytes(), 2);
  }

  public void close() {
    closed = true;
    pool.bytes.addAndGet(-reportedBytes);
    pool.queues.decrementAndGet();
  }

  private long poolBytes() {
    return pool.bytes.get() + bytes - reportedBytes;
  }

  private long ownBytes() {
    return Math.max(1, halfBudgetBytes / Math.max(1, pool.queues.get()));
  }
}
