package dev.semel.lab.chaos;

import dev.semel.lab.faults.Toll;
import dev.semel.lab.report.Report;
import dev.semel.lab.services.RunningService.Counters;
import dev.semel.lab.services.Service;
import java.util.List;

/**
 * Only a deposed primary reaches the payment service, so no fence gets there and the lease alone
 * must stop its calls. Some of them trickle in during the fail-over, which the audit would notice
 * if a successor served too early. The rest arrive after it.
 */
final class UnfencedService implements Scenario {
  private static final Service SERVICE = Service.PAYMENT;

  @Override
  public void play(Drill drill) throws Exception {
    depose(drill, false);
    drill.nodes.clearFaults();
    drill.awaitWhole();
    drill.hold(5);
    depose(drill, true);
  }

  @Override
  public void judge(Report report, Claims claims) {
    claims.atLeast("its ledger shows it", report.audit().expiredLeaseRejects(), 1, "calls");
  }

  private static void depose(Drill drill, boolean frozen) throws Exception {
    int old = drill.busiest(1).getFirst();
    List<Integer> others = drill.nodes.runningExcept(List.of(old));
    String how = frozen ? "frozen" : "cut off";
    jam(drill, old);
    drill.nodes.afflict(others, (_, faults) -> faults.cutOffFrom.add(SERVICE.destination()));
    drill.stage.mark("node " + old + " alone reaches the payment service, and is " + how);
    if (frozen) {
      drill.nodes.pause(old);
    }
    // A frozen node wakes cut off too. Otherwise it would be handed the groups, and would fence.
    drill.nodes.link((from, to) -> from != old && to != old);
    Drill.until(
        "successors serve without the service", () -> drill.probe.everyGroupTakesACommand(others));
    Counters before = drill.outside.counters(SERVICE);
    drill.hold(3);

    drill.stage.mark("its calls arrive");
    long rejectedBefore = drill.outside.counters(SERVICE).expiredLeases();
    drill.nodes.afflict(old, faults -> faults.jammedTo.clear());
    drill.nodes.resume(old);
    Drill.until(
        "the late calls arrive",
        () -> {
          Counters now = drill.outside.counters(SERVICE);
          return now.expiredLeases() > rejectedBefore || now.accepted() > before.accepted();
        });
    drill.hold(3);
    Counters after = drill.outside.counters(SERVICE);
    drill.claims.atLeast(
        "the calls of a primary that was " + how + " are rejected for their lease",
        after.expiredLeases() - rejectedBefore,
        1,
        "calls");
    drill.claims.atMost("none is accepted", after.accepted() - before.accepted(), 0, "calls");
  }

  /** Holds up a node's calls to the service, until enough of them are on their way. */
  private static void jam(Drill drill, int node) throws Exception {
    long wanted = drill.nodes.toll(List.of(node), Toll.HELD_CALLS) + drill.sized(1000, 20);
    drill.nodes.afflict(node, faults -> faults.jammedTo.add(SERVICE.destination()));
    Drill.until(
        "calls are on their way", () -> drill.nodes.toll(List.of(node), Toll.HELD_CALLS) >= wanted);
  }
}
