package dev.semel.cli.check;

import static dev.semel.cli.check.ProtocolViolation.expectEqual;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The rules for leases, which bind a receiver that shows a clock. */
final class LeaseChecks {
  static final List<Check> ALL =
      List.of(
          new Check("the clock counts milliseconds", LeaseChecks::countsMilliseconds),
          new Check("an effect is taken only within a lease", LeaseChecks::takesOnlyWithinALease),
          new Check("a lease is renewed by a control call", LeaseChecks::remembersRenewals),
          new Check("a renewal covers no lease of another clock", LeaseChecks::keepsClocksApart),
          new Check("a lease covers one view of one group", LeaseChecks::keepsLeasesApart));

  private static final long HOUR_MILLIS = 3_600_000;
  private static final long PAUSE_MILLIS = 300;

  /** A sender allows for clocks whose rates differ by a tenth. */
  private static final long TOLERANCE_MILLIS = PAUSE_MILLIS / 10;

  private LeaseChecks() {}

  /** A lease that was made from the earlier reading would last too long if the clock went back. */
  static void expectNotBack(Time earlier, Time later) {
    if (earlier.clock().equals(later.clock()) && later.millis() < earlier.millis()) {
      throw new ProtocolViolation(
          "semel-clock went back from %s to %s; a clock that starts again needs a new identity"
              .formatted(earlier, later));
    }
  }

  private static void countsMilliseconds(ProbeSender probe) {
    long startNanos = System.nanoTime();
    Time first = probe.fence(1).clock();
    pause();
    Time second = probe.closed(1, "").clock();
    long mostMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    expectEqual(second.clock(), first.clock(), "the clock's identity in a later reply");
    long counted = second.millis() - first.millis();
    if (counted < PAUSE_MILLIS - TOLERANCE_MILLIS || counted > mostMillis + mostMillis / 10) {
      throw new ProtocolViolation(
          "semel-clock should advance by %d to %d between two replies, but went from %s to %s"
              .formatted(PAUSE_MILLIS, mostMillis, first, second));
    }
  }

  private static void takesOnlyWithinALease(ProbeSender probe) {
    Time now = probe.fence(1).clock();
    ProbeSender late = probe.withLease(now.plusMillis(PAUSE_MILLIS / 3));
    pause();
    late.effect(1, 1).expect("lease-expired");
    Time elsewhere = new Time("another-clock", now.millis() + HOUR_MILLIS);
    probe.withLease(elsewhere).effect(1, 1).expect("lease-expired");
    expectEqual(late.highest(1), "0", "highest, after calls whose leases had ended,");
    late.closed(1, "").expect("ok");
    probe.effect(2, 1).expect("accepted");
    probe.withLease(now.plusMillis(HOUR_MILLIS)).effect(1, 1).expect("accepted");
  }

  private static void remembersRenewals(ProbeSender probe) {
    Time ended = probe.fence(1).clock();
    ProbeSender renewed = probe.withLease(ended.plusMillis(HOUR_MILLIS));
    renewed.toOtherDestination().fence(1).expect("ok");
    probe.withLease(ended).effect(1, 1).expect("accepted");
    probe.withLease(ended).effect(2, 1).expect("accepted");
    renewed.closed(2, "").expect("ok");
    probe.withLease(ended).effect(3, 2).expect("accepted");
  }

  private static void keepsClocksApart(ProbeSender probe) {
    Time running = probe.fence(1).clock().plusMillis(HOUR_MILLIS);
    probe.withLease(running).toOtherDestination().fence(1).expect("ok");
    probe
        .withLease(new Time("another-clock", running.millis()))
        .effect(1, 1)
        .expect("lease-expired");
  }

  private static void keepsLeasesApart(ProbeSender probe) {
    Time ended = probe.fence(1).clock();
    ProbeSender late = probe.withLease(ended);
    ProbeSender renewed = probe.withLease(ended.plusMillis(HOUR_MILLIS));
    renewed.fence(1).expect("ok");
    late.inOtherGroup().effect(1, 1).expect("lease-expired");
    late.inNewCluster().effect(1, 1).expect("lease-expired");
    late.effect(1, 2).expect("lease-expired");
    renewed.fence(1).expectStale(2);
    late.effect(1, 2).expect("lease-expired");
  }

  private static void pause() {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS);
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
