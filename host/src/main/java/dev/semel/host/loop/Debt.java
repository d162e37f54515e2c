package dev.semel.host.loop;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Overload;
import java.util.ArrayDeque;

/**
 * The requests of one loop whose calls and outcomes have yet to get its time. Those are taken in
 * order, so they are the requests that have run since the oldest of that work fell due. Unlike that
 * work's age, their number rises as soon as too much is admitted.
 */
final class Debt {
  private record Turn(long nanos, int requests) {}

  private final ArrayDeque<Turn> unpaid = new ArrayDeque<>();
  private final MovingAverage paidANano = new MovingAverage(Overload.MEMORY_NANOS);
  private long requests;
  private long paidNanos;
  private long turnNanos;

  Debt(long nowNanos) {
    paidNanos = nowNanos;
  }

  void add(int ran, long nowNanos) {
    unpaid.add(new Turn(nowNanos, ran));
    requests += ran;
  }

  /** Begins a turn, in which the oldest owed work has waited so long. */
  void pay(long behindNanos, long nowNanos) {
    long before = requests;
    while (!unpaid.isEmpty() && nowNanos - unpaid.element().nanos >= behindNanos) {
      requests -= unpaid.remove().requests;
    }
    turnNanos = Math.max(1, nowNanos - paidNanos);
    paidNanos = nowNanos;
    paidANano.add((double) (before - requests) / turnNanos, turnNanos);
  }

  /** The time since the turn before. */
  long turnNanos() {
    return turnNanos;
  }

  /** What the loop has lately got through, which is its capacity while it is behind. */
  double paidANano() {
    return paidANano.value();
  }

  /**
   * How many requests this turn may run: as many as are paid for if the debt would take {@code
   * aimNanos} to pay, twice that with no debt, and none with twice the debt.
   */
  double room(double aimNanos) {
    return turnNanos * (2 * paidANano() - requests / aimNanos);
  }
}
