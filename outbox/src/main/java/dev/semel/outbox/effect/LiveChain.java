package dev.semel.outbox.effect;

import dev.semel.format.effect.JoinPlace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the effects of one command share while the primary that ran it has them in memory. An effect
 * that leaves memory or is discarded stays counted, so the count is never too low.
 */
public final class LiveChain {
  /** Where a held slot is. */
  public record Held(int destination, long sequence) {}

  private int waitingHandlers;
  private boolean hasCountRows;

  /** The slots that have been held for one join, or null. Some may have been promoted since. */
  private @Nullable List<Held> held;

  private long heldJoin;

  /** The last join that has had a run, so that its later outcomes gain nothing by waiting. */
  private long begunJoin = -1;

  public int waitingHandlers() {
    return waitingHandlers;
  }

  public void onEmitted() {
    waitingHandlers++;
  }

  public void onHandled() {
    waitingHandlers--;
  }

  /** Notes that a slot is about to be held, unless it is its join's last or another join waits. */
  public boolean tryHold(Held slot, JoinPlace join) {
    if (join.id() == begunJoin
        || (held == null ? 0 : held.size()) + 1 == join.size()
        || (held != null && heldJoin != join.id())) {
      return false;
    }
    held = held == null ? new ArrayList<>(join.size() - 1) : held;
    heldJoin = join.id();
    return held.add(slot);
  }

  /** Forgets the slots that are held for a join, and returns them. */
  public List<Held> takeHeld(JoinPlace join) {
    begunJoin = join.id();
    List<Held> slots = held;
    if (slots == null || heldJoin != join.id()) {
      return List.of();
    }
    held = null;
    return slots;
  }

  public void onCountRowWritten() {
    hasCountRows = true;
  }

  /**
   * Whether the handler that runs now has all of the chain's counts in its effect's row, and every
   * later handler will descend from it.
   */
  public boolean canPassCountsDown() {
    return waitingHandlers == 1 && !hasCountRows;
  }
}
