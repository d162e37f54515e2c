package dev.semel.outbox.effect;

/**
 * What the effects of one command share while the primary that ran it has them in memory. An effect
 * that leaves memory or is discarded stays counted, so the count is never too low.
 */
public final class LiveChain {
  private int waitingHandlers;
  private boolean hasCountRows;

  public int waitingHandlers() {
    return waitingHandlers;
  }

  public void onEmitted() {
    waitingHandlers++;
  }

  public void onHandled() {
    waitingHandlers--;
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
