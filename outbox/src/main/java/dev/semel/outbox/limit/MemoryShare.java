package dev.semel.outbox.limit;

import dev.semel.primary.state.MemoryBudget;

/** What one destination queue's effects take of the node's {@link MemoryBudget}. */
public final class MemoryShare {
  /** A queue updates the budget only when it has changed by this much, as all loops share it. */
  private static final long REPORTED_BYTES = 16 << 10;

  private final MemoryBudget budget;
  private final int queues;
  private long bytes;
  private long reportedBytes;
  private long activeBytes;
  private long answerBytes;
  private long heldBytes;
  private boolean closed;

  /** The primary's own part of the budget is divided evenly among its {@code queues}. */
  public MemoryShare(MemoryBudget budget, int queues) {
    this.budget = budget;
    this.queues = queues;
  }

  /** Counts effects that have come into memory, or with a negative change have left it. */
  public void add(long changeBytes) {
    bytes += changeBytes;
    if (Math.abs(bytes - reportedBytes) >= REPORTED_BYTES && !closed) {
      budget.use(bytes - reportedBytes);
      reportedBytes = bytes;
    }
  }

  /** Counts the effects that cannot be spilled because a call or a handler is using them. */
  public void addActive(long changeBytes) {
    activeBytes += changeBytes;
  }

  /** Counts the room that calls hold for answers which cannot be asked for again. */
  public void holdForAnswers(long changeBytes) {
    if (!closed) {
      heldBytes += changeBytes;
      budget.holdForAnswers(changeBytes);
    }
  }

  /** Whether another call may hold such room. One always may when nothing is active. */
  public boolean mayHoldMoreForAnswers() {
    return budget.mayHoldMoreForAnswers() || activeBytes + heldBytes < ownBytes();
  }

  /** Counts an answer that has come. */
  public void addAnswer(long changeBytes) {
    add(changeBytes);
    addActive(changeBytes);
    answerBytes += changeBytes;
  }

  /** Whether another answer of a third party may be in memory. One always may. */
  public boolean hasRoomForResponse() {
    return !budget.isTight() || answerBytes < ownBytes();
  }

  /** Whether an answer may be kept that needs this much more than was reserved for it. */
  public boolean hasRoomForAnswer(long unreservedBytes) {
    return unreservedBytes <= 0 || !budget.isSpent() || activeBytes < ownBytes();
  }

  public long activeBytes() {
    return activeBytes;
  }

  /** Whether the queue must spill whatever it can. */
  public boolean isFull() {
    return budget.isTight() && bytes >= ownBytes();
  }

  /** Whether another call may start. It always may when none is active. */
  public boolean hasRoomForCall() {
    return !budget.isTight() || activeBytes < ownBytes();
  }

  /** Whether calls of this size may all start. */
  public boolean hasRoomForCalls(long callBytes) {
    return !budget.isTight() || activeBytes + callBytes <= ownBytes();
  }

  /**
   * Whether more answers of this size would fit, whatever the other primaries use: in the queue's
   * own part, and in its primary's share of a spool with this much room.
   */
  public boolean couldKeep(long someBytes, long spoolBytes) {
    return someBytes + activeBytes - ownBytes() < spoolBytes / budget.primaries();
  }

  /**
   * Whether more effects may be read from the store. A queue with no room may read once it has used
   * up its last read, so that effects which wait in memory cannot keep those on disk waiting for
   * ever.
   */
  public boolean hasRoomForRead(boolean lastReadIsUsedUp) {
    return lastReadIsUsedUp
        ? hasRoomForCall()
        : !isFull() && bytes - activeBytes < budget.partBytes();
  }

  /**
   * One read from the store ends with the effect that reaches this size. The backlog and the
   * retries may each read once when memory is tight, and both reads must fit in the queue's own
   * part.
   */
  public long readBytes() {
    return Math.ceilDiv(ownBytes(), 3);
  }

  public void close() {
    holdForAnswers(-heldBytes);
    closed = true;
    budget.use(-reportedBytes);
  }

  private long ownBytes() {
    return Math.max(1, budget.partBytes() / queues);
  }
}
