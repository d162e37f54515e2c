package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import dev.semel.lab.services.Service;
import dev.semel.server.admin.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;

/** Partial failures of the network, each of which must end in a stable primary while it lasts. */
final class OneWay implements Scenario {
  @Override
  public void play(ScenarioContext context) throws Exception {
    deafPrimary(context);
    chain(context);
    flapping(context);
    noRouteToAService(context);
  }

  private static void deafPrimary(ScenarioContext context) throws Exception {
    int deaf = context.busiest(1).getFirst();
    context.trial.mark("node " + deaf + " can send but not hear");
    long dropped = dropped(context);
    context.nodes.link((_, to) -> to != deaf);
    context.awaitService(
        "others lead for a deaf primary", context.nodes.runningExcept(List.of(deaf)));
    ScenarioContext.until(
        "it forwards commands to its successors",
        () -> context.probe.everyGroupTakesACommand(List.of(deaf)));
    settle(context, "a deaf primary", dropped);
  }

  /** The busiest nodes are at its ends, where no majority can be had. */
  private static void chain(ScenarioContext context) throws Exception {
    List<Integer> chain = new ArrayList<>(context.busiest(5));
    Collections.rotate(chain, -1);
    context.trial.mark("the nodes form the chain " + chain);
    long dropped = dropped(context);
    context.nodes.link((from, to) -> Math.abs(chain.indexOf(from) - chain.indexOf(to)) <= 1);
    context.awaitService("the middle of a chain leads", chain.subList(1, 4));
    settle(context, "a chain", dropped);
  }

  /** First one link of a primary comes and goes, which is no reason to move; then all of them. */
  private static void flapping(ScenarioContext context) throws Exception {
    List<Integer> pair = context.busiest(2);
    int node = pair.getFirst();
    context.trial.mark("the link between nodes " + pair + " flaps");
    long dropped = dropped(context);
    flap(context, (from, to) -> !pair.contains(from) || !pair.contains(to));
    context.trial.mark("every link of node " + node + " flaps");
    flap(context, (from, to) -> from != node && to != node);
    settle(context, "a flapping link", dropped);
  }

  private static void flap(ScenarioContext context, BiPredicate<Integer, Integer> carries)
      throws Exception {
    for (int flap = context.sized(12, 2); flap > 0; flap--) {
      context.nodes.link(carries);
      Thread.sleep(context.random.nextInt(100, 900));
      context.nodes.clearFaults();
      Thread.sleep(context.random.nextInt(100, 900));
    }
  }

  private static void noRouteToAService(ScenarioContext context) throws Exception {
    int node = context.busiest(1).getFirst();
    context.trial.mark("node " + node + " alone cannot reach the payment service");
    context.nodes.inject(node, faults -> faults.cutOffFrom.add(Service.PAYMENT.destination()));
    context.awaitService("it hands its groups over", context.nodes.runningExcept(List.of(node)));
    ClusterStatus stable =
        context.awaitStable("primaries settle without that node", context.sized(5, 1));
    context.claims.atMost("none goes back to it", stable.ledBy(node), 0, "groups");
    context.claims.atLeast(
        "its calls had no route",
        context.nodes.faultCount(List.of(node), FaultCounts.UNROUTED_CALLS),
        1,
        "calls");
  }

  private static void settle(ScenarioContext context, String fault, long droppedBefore)
      throws Exception {
    String claim = fault + " ends in stable, working primaries";
    context.awaitStable(claim, context.sized(5, 1));
    context.claims.atLeast(claim, dropped(context) - droppedBefore, 1, "frames lost");
    context.nodes.clearFaults();
    context.awaitWhole();
    context.hold(3);
  }

  private static long dropped(ScenarioContext context) throws IOException {
    return context.nodes.faultCount(context.nodes.all(), FaultCounts.DROPPED_FRAMES);
  }
}
