package dev.semel.simulator.world;

import dev.semel.api.Records;
import dev.semel.app.WriteSet;

/** Decides which runs of handlers stick, and does to them what a node's watchdog would. */
public final class StuckRuns {
  /** One more could close a handler on keys that it never stuck on, which no checker allows. */
  private static final int MOST_RUNS = 7;

  private final Prng prng;
  private int due;
  private boolean strikesLastTurns;
  private int count;

  StuckRuns(Prng prng) {
    this.prng = prng;
  }

  /** Has up to this many of the coming runs stick, on any node. */
  public void setDue(int runs) {
    due = runs;
  }

  /** Says whether runs stick in a last turn. Few are there, so chance would seldom find one. */
  public void setStrikesLastTurns(boolean strikes) {
    strikesLastTurns = strikes;
  }

  /** Whether the calling handler runs because its primary is about to end its view. */
  public static boolean isInALastTurn() {
    return isCalledBy("quiesce");
  }

  /** Whether the calling handler runs because a row that it waited for has come. */
  public static boolean isAfterAFetch() {
    return isCalledBy("runAgain");
  }

  private static boolean isCalledBy(String method) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(it -> it.getMethodName().equals(method)));
  }

  /** How many runs have stuck. */
  public int count() {
    return count;
  }

  /** Whether the run has stuck here, and has been left behind. It goes on as one that has woken. */
  public boolean strikes(Records records) {
    if (!(records instanceof WriteSet<?> run)) {
      return false; // It is in a worker.
    }
    boolean isDue = due > 0 && prng.chance(0.3);
    if (count == MOST_RUNS || !(isDue || (strikesLastTurns && isInALastTurn()))) {
      return false;
    }
    due -= isDue ? 1 : 0;
    count++;
    return run.tryLeaveBehind();
  }
}
