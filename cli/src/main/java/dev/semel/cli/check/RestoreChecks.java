package dev.semel.cli.check;

import static dev.semel.cli.check.ProtocolViolation.expectEqual;

import java.util.List;

/**
 * The rules for noticing a restored store. No store is restored: the probe claims effects that it
 * never sent, which looks the same to the receiver.
 */
final class RestoreChecks {
  static final List<Check> ALL =
      List.of(
          new Check("an effect call finds a restore", RestoreChecks::checksAcknowledged),
          new Check("a reservation acts only once it is counted", RestoreChecks::awaitsCount),
          new Check("closed finds a restore", RestoreChecks::checksAcceptedRanges),
          new Check("an effect can be given up", RestoreChecks::closesWhatWasNeverTaken));

  private RestoreChecks() {}

  private static void checksAcknowledged(ProbeSender probe) {
    probe.acknowledging(1).effect(2, 1).expect("restored");
    probe.effect(5, 1).expect("accepted");
    probe.toOtherDestination().acknowledging(5).effect(6, 1).expect("restored");
    probe.acknowledging(6).effect(7, 2).expect("restored");
    probe.acknowledging(6).effect(7, 1).expectStale(2);
    expectEqual(probe.highest(2), "5", "highest, after calls that found a restore,");
    probe.closed(2, "[5,5]").expect("ok");
    probe.acknowledging(5).effect(7, 2).expect("accepted");
  }

  /** A receiver that makes no reservations accepts the first call, and shows no count. */
  private static void awaitsCount(ProbeSender probe) {
    ProbeCall first = probe.counting(0).effect(1, 1).expect("accepted", "reserved");
    long count = probe.fence(1).json().path("reservations").asLong();
    if (count == 0 && first.result().equals("accepted")) {
      return;
    }
    expectEqual(
        Long.toString(first.awaitedCount()),
        Long.toString(count),
        "semel-reservations, which a fence also shows,");
    probe.counting(0).effect(1, 1).expect("reserved");
    expectEqual(
        probe.taken(1, 0, 1, 1).json().path("taken").toString(),
        "[]",
        "taken, while a reservation awaits its next call,");
    probe.counting(count + 1).effect(1, 1).expect("restored");
    probe
        .counting((1L << 53) - 1)
        .withLease(new Time("dry-run", 0))
        .effect(1, 1)
        .expect("restored");
    ProbeCall counted = probe.counting(count).effect(1, 1).expect("accepted", "reserved");
    // The service may have given the ID back, in which case it has been reserved anew.
    if (counted.result().equals("reserved") && counted.awaitedCount() <= count) {
      counted.expect("accepted");
    }
  }

  private static void checksAcceptedRanges(ProbeSender probe) {
    for (long sequence : new long[] {1, 2, 4}) {
      probe.effect(sequence, 1).expect("accepted");
    }
    probe.closed(1, "[1,1]", 0).expect("ok");
    probe.closed(1, "[1,4]", 2).expect("restored");
    probe.effect(2, 1).expect("duplicate");
    probe.effect(3, 1).expect("accepted");
    probe.closed(1, "[1,4]", 0).expect("ok");
    probe.closed(1, "[1,4]", 0).expect("ok");
  }

  private static void closesWhatWasNeverTaken(ProbeSender probe) {
    probe.effect(2, 1).expect("accepted");
    probe.closed(1, "[1,2]", 1).expect("ok");
    probe.effect(1, 1).expect("closed");
  }
}
