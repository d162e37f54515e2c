package dev.semel.server.apps.remote;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Decides when one loop may send a worker a run that has timed out before, which is called a trial.
 *
 * <p>A worker may have one thread, and go on with runs that have timed out. So a trial is sent only
 * once the worker has got past the one before it. A run whose trials time out rests, for longer
 * each time. Once two trials in a row have blocked the worker, the slow runs of the last one's
 * handler rest together.
 */
final class SlowRuns {
  private static final int MOST_REMEMBERED = 2048;
  private static final int MOST_TRIALS_AT_ONCE = 8;
  private static final int LONGEST_REST_TIMEOUTS = 16;

  /** Hashes of a run, of its handler on its key, and of its handler. A clash merely costs speed. */
  record Run(int self, int key, int handler) {
    static Run of(String handler, String key, int inputHash) {
      return new Run(
          Objects.hash(handler, key, inputHash), Objects.hash(handler, key), handler.hashCode());
    }
  }

  /** {@code strikes} counts the trials that timed out at a worker which was known to be free. */
  private record Rest(int strikes, long untilNanos) {}

  /** By hash, the handlers, keys and runs that have timed out and had no answer since. */
  private final SequencedMap<Integer, Rest> timedOut = new LinkedHashMap<>();

  private final long timeoutNanos;
  private final long longestRestNanos;

  /** By handler, when its slow runs may be tried again. All of a node's loops share it. */
  private final ConcurrentMap<Integer, Long> commonRests;

  private int lastTrialsHandler;
  private boolean lastTrialBlocked;
  private long lastTrialNanos;

  /** How many trials may be sent, and since when that has been none. */
  private int permits = 1;

  private long closedNanos;

  SlowRuns(long timeoutNanos, ConcurrentMap<Integer, Long> commonRests, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    longestRestNanos = LONGEST_REST_TIMEOUTS * timeoutNanos;
    this.commonRests = commonRests;
    lastTrialNanos = nowNanos;
  }

  boolean hasTimedOut(int hash) {
    return timedOut.containsKey(hash);
  }

  int strikesOf(int hash) {
    Rest rest = timedOut.get(hash);
    return rest == null ? 0 : rest.strikes;
  }

  /**
   * Whether it must be sent as a trial, since it or another of its handler and key has timed out.
   */
  boolean isSuspect(Run run) {
    return hasTimedOut(run.self) || hasTimedOut(run.key);
  }

  boolean isResting(Run run, long nowNanos) {
    Rest own = timedOut.get(run.self);
    boolean seemsSlow =
        strikesOf(run.self) > 1
            || strikesOf(run.key) > 1
            || (own != null && strikesOf(run.handler) > 0);
    return (own != null && nowNanos - own.untilNanos < 0)
        || (seemsSlow && nowNanos - commonRests.getOrDefault(run.handler, nowNanos) < 0);
  }

  boolean isWorkerFree() {
    return permits > 0;
  }

  /** A worker that answers nothing else still gets a trial after the longest rest. */
  boolean mayTry(long nowNanos) {
    return isWorkerFree() || nowNanos - closedNanos > longestRestNanos;
  }

  void onTrialSent(Run run, long nowNanos) {
    lastTrialsHandler = run.handler;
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
      if (closedNanos == lastTrialNanos) {
        boolean blocked = nowNanos - lastTrialNanos > timeoutNanos;
        if (blocked && lastTrialBlocked) {
          commonRests.values().removeIf(until -> nowNanos - until > 0);
          commonRests.put(lastTrialsHandler, nowNanos + longestRestNanos);
        }
        lastTrialBlocked = blocked;
      }
    }
  }

  void onAnswered(Run run) {
    timedOut.remove(run.self);
    timedOut.remove(run.key);
    timedOut.remove(run.handler);
  }

  /** A first strike earns no rest of its own, since another node's run may have caused it. */
  void onTimedOut(Run run, boolean isStrike, long nowNanos) {
    closedNanos = permits > 0 ? nowNanos : closedNanos;
    permits = 0;
    int strikes = strikesOf(run.self) + (isStrike ? 1 : 0);
    long restNanos =
        strikes < 2
            ? 0
            : (long) Math.min(Math.pow(2, strikes) * timeoutNanos, (double) longestRestNanos);
    timedOut.putLast(run.self, new Rest(strikes, nowNanos + restNanos));
    timedOut.putLast(run.key, new Rest(strikesOf(run.key) + (isStrike ? 1 : 0), nowNanos));
    timedOut.putLast(run.handler, new Rest(Math.max(strikes, strikesOf(run.handler)), nowNanos));
    while (timedOut.size() > MOST_REMEMBERED) {
      timedOut.pollFirstEntry();
    }
  }
}
