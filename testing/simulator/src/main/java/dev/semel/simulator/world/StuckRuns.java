package dev.semel.simulator.world;

import dev.semel.api.Records;
import dev.semel.app.WriteSet;

/** Decides which runs of handlers stick, and does to them what a node's watchdog would. */
public final class StuckRuns {
  private final Prng prng;
  private int due;
  private boolean hasStruck;

  StuckRuns(Prng prng) {
    this.prng = prng;
  }

  /** Has up to this many of the coming runs stick, on any node. */
  public void setDue(int runs) {
    due = runs;
  }

  public boolean hasStruck() {
    return hasStruck;
  }

  /** Whether the run has stuck here, and has been left behind. It goes on as one that has woken. */
  public boolean strikes(Records records) {
    if (due == 0 || !prng.chance(0.3)) {
      return false;
    }
    due--;
    hasStruck = true;
    return ((WriteSet<?>) records).tryLeaveBehind();
  }
}
