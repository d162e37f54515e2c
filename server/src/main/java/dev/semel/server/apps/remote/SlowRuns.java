package dev.semel.server.apps.remote;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Decides when one loop may send a worker a run whose handler or key has timed out and had no
 * answer since, which is called a trial.
 *
 * <p>A worker may have one thread, and go on with runs that have timed out. So a trial is sent only
 * once the worker has got past the one before it, and one that blocks the worker is followed by a
 * rest. It is short for new runs, which may find the worker mended. For repeats it doubles with
 * each strike.
 */
final class SlowRuns {
  private static final int MOST_REMEMBERED = 2048;
  private static final int MOST_TRIALS_AT_ONCE = 8;
  private static final int MOST_DOUBLINGS = 4;

  /** Hashes of a run, of its handler on its key, and of its handler. A clash merely costs speed. */
  record Run(int self, int key, int handler) {
    static Run of(String handler, String key, int inputHash) {
      return new Run(
          Objects.hash(handler, key, inputHash), Objects.hash(handler, key), handler.hashCode());
    }
  }

  /** When a new run and a repeat last stopped blocking the worker. A node's loops share it. */
  static final class Blocks {
    private volatile long newNanos;
    private volatile long repeatNanos;

    /** The same for a new run whose key had no strike. Only that casts doubt on other such keys. */
    private volatile long newKeyNanos;

    Blocks(long longAgoNanos) {
      newNanos = longAgoNanos;
      repeatNanos = longAgoNanos;
      newKeyNanos = longAgoNanos;
    }
  }

  /** {@code strikes} counts the trials that timed out at a worker which was known to be free. */
  private record Timeouts(int strikes, long lastNanos) {}

  /** By hash, the handlers, keys and runs that have timed out and had no answer since. */
  private final SequencedMap<Integer, Timeouts> timedOut = new LinkedHashMap<>();

  private final long timeoutNanos;
  private final Blocks blocks;
  private boolean lastTrialRepeats;
  private boolean lastTrialsKeyIsNew;
  private long lastTrialNanos;

  /** How many trials may be sent, and since when that has been none. */
  private int permits = 1;

  private long closedNanos;

  SlowRuns(long timeoutNanos, Blocks blocks, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    this.blocks = blocks;
    lastTrialNanos = nowNanos;
  }

  int strikesOf(int hash) {
    Timeouts timeouts = timedOut.get(hash);
    return timeouts == null ? 0 : timeouts.strikes;
  }

  /** Whether it must be sent as a trial. */
  boolean isSuspect(Run run) {
    return timedOut.containsKey(run.self)
        || timedOut.containsKey(run.key)
        || timedOut.containsKey(run.handler);
  }

  /** A first strike earns no rest of its own, since another node's run may have caused it. */
  boolean isResting(Run run, long nowNanos) {
    Timeouts own = timedOut.get(run.self);
    int strikes = Math.max(strikesOf(run.key), strikesOf(run.handler));
    if (own == null) {
      long blockedNanos = strikesOf(run.key) == 0 ? blocks.newKeyNanos : blocks.newNanos;
      return nowNanos - blockedNanos < restNanos(Math.min(1, strikes));
    }
    return (own.strikes > 1 && nowNanos - own.lastNanos < restNanos(own.strikes))
        || nowNanos - blocks.repeatNanos < restNanos(Math.max(own.strikes, strikes));
  }

  private long restNanos(int strikes) {
    return strikes == 0 ? 0 : timeoutNanos << Math.min(strikes, MOST_DOUBLINGS);
  }

  boolean isWorkerFree() {
    return permits > 0;
  }

  /** A worker that answers nothing else still gets a trial after the longest rest. */
  boolean mayTry(long nowNanos) {
    return isWorkerFree() || nowNanos - closedNanos > restNanos(MOST_DOUBLINGS);
  }

  void onTrialSent(Run run, long nowNanos) {
    lastTrialRepeats = timedOut.containsKey(run.self);
    lastTrialsKeyIsNew = strikesOf(run.key) == 0;
    permits = Math.max(0, permits - 1);
    lastTrialNanos = nowNanos;
    closedNanos = nowNanos;
  }

  /** After a pause of the worker every run has timed out, so trials that pass double their pace. */
  void onTrialPassed() {
    permits = Math.min(permits + 2, MOST_TRIALS_AT_ONCE);
  }

  /** Any other request has ended in time. */
  void onHeard(long sentNanos, long nowNanos) {
    if (permits == 0 && sentNanos - lastTrialNanos > 0) {
      permits = 1;
      boolean blocked = closedNanos == lastTrialNanos && nowNanos - lastTrialNanos > timeoutNanos;
      if (blocked && lastTrialRepeats) {
        blocks.repeatNanos = nowNanos;
      } else if (blocked) {
        blocks.newNanos = nowNanos;
        if (lastTrialsKeyIsNew) {
          blocks.newKeyNanos = nowNanos;
        }
      }
    }
  }

  void onAnswered(Run run) {
    timedOut.remove(run.self);
    timedOut.remove(run.key);
    timedOut.remove(run.handler);
  }

  void onTimedOut(Run run, boolean isStrike, long nowNanos) {
    closedNanos = permits > 0 ? nowNanos : closedNanos;
    permits = 0;
    for (int hash : new int[] {run.self, run.key, run.handler}) {
      timedOut.putLast(hash, new Timeouts(strikesOf(hash) + (isStrike ? 1 : 0), nowNanos));
    }
    while (timedOut.size() > MOST_REMEMBERED) {
      timedOut.pollFirstEntry();
    }
  }
}
