package dev.semel.host.loop;

import dev.semel.engine.TurnBudget.Share;
import dev.semel.host.policy.Policy.Pace;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls and outcomes of one loop's primaries. No client waits for them, so they come after the
 * turn's seals, in slices between which the loop answers what has committed.
 */
final class OwedWork {
  private final LongSupplier nanoTime;
  private final ArrayDeque<Resident> callers = new ArrayDeque<>();
  private final ArrayDeque<Resident> withOutcomes = new ArrayDeque<>();

  // What is left of this turn's time.
  private long callNanos;
  private Share outcomes = new Share(0);

  private @Nullable Resident calling;
  private long callsEndNanos;

  /** The group whose outcomes are running. Between two slices, one of its handlers has stuck. */
  private @Nullable Resident running;

  OwedWork(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  void addCalls(Resident resident) {
    if (resident.wantCalls()) {
      callers.add(resident);
    }
  }

  void addOutcomes(Resident resident) {
    if (resident.wantOutcomes()) {
      withOutcomes.add(resident);
    }
  }

  void remove(Resident resident) {
    callers.remove(resident);
    withOutcomes.remove(resident);
  }

  boolean isEmpty() {
    return callers.isEmpty() && withOutcomes.isEmpty();
  }

  boolean hasOutcomes() {
    return !withOutcomes.isEmpty();
  }

  boolean mayCall(Resident resident) {
    return resident.equals(calling) && nanoTime.getAsLong() - callsEndNanos < 0;
  }

  void beginTurn(long callNanos, Share outcomes) {
    this.callNanos = callNanos;
    this.outcomes = outcomes;
  }

  /** Whether some work waits for which this turn still has time. */
  boolean hasSlice() {
    return (!callers.isEmpty() && callNanos > 0) || (hasOutcomes() && outcomes.leftNanos() > 0);
  }

  /** The groups take turns, and one that is cut short goes last. Returns the time spent. */
  long runSlice() {
    if (running != null) {
      // This only finishes what the old thread began. The sockets are read before any more is done.
      var _ = running.runOutcomes(0);
      addOutcomes(running);
      running = null;
      beginTurn(0, new Share(0));
      return 0;
    }
    long startNanos = nanoTime.getAsLong();
    long nowNanos = startNanos;
    callsEndNanos = startNanos + Math.min(Pace.SLICE_NANOS, callNanos);
    while (!callers.isEmpty() && nowNanos - callsEndNanos < 0) {
      calling = callers.remove();
      calling.makeCalls();
      nowNanos = nanoTime.getAsLong();
    }
    calling = null;
    callNanos -= nowNanos - startNanos;

    long calledNanos = nowNanos;
    long endNanos =
        nowNanos + Math.min(startNanos + Pace.SLICE_NANOS - nowNanos, outcomes.leftNanos());
    while (hasOutcomes() && nowNanos - endNanos < 0) {
      Resident next = withOutcomes.remove();
      running = next;
      boolean more = next.runOutcomes(endNanos - nowNanos);
      running = null;
      if (more) {
        addOutcomes(next);
      }
      nowNanos = nanoTime.getAsLong();
    }
    outcomes.spend(nowNanos - calledNanos);
    return nowNanos - startNanos;
  }
}
