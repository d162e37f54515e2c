package dev.semel.lab.chaos;

import dev.semel.lab.faults.Toll;
import dev.semel.lab.services.Service;
import dev.semel.node.admin.Survey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;

/** Partial failures of the network, each of which must end in a stable primary while it lasts. */
final class OneWay implements Scenario {
  @Override
  public void play(Drill drill) throws Exception {
    deafPrimary(drill);
    chain(drill);
    flapping(drill);
    noRouteToAService(drill);
  }

  private static void deafPrimary(Drill drill) throws Exception {
    int deaf = drill.busiest(1).getFirst();
    drill.stage.mark("node " + deaf + " can send but not hear");
    long dropped = dropped(drill);
    drill.nodes.link((_, to) -> to != deaf);
    drill.awaitService("others lead for a deaf primary", drill.nodes.runningExcept(List.of(deaf)));
    Drill.until(
        "it forwards commands to its successors",
        () -> drill.probe.everyGroupTakesACommand(List.of(deaf)));
    settle(drill, "a deaf primary", dropped);
  }

  /** The busiest nodes are at its ends, where no majority can be had. */
  private static void chain(Drill drill) throws Exception {
    List<Integer> chain = new ArrayList<>(drill.busiest(5));
    Collections.rotate(chain, -1);
    drill.stage.mark("the nodes form the chain " + chain);
    long dropped = dropped(drill);
    drill.nodes.link((from, to) -> Math.abs(chain.indexOf(from) - chain.indexOf(to)) <= 1);
    drill.awaitService("the middle of a chain leads", chain.subList(1, 4));
    settle(drill, "a chain", dropped);
  }

  /** First one link of a primary comes and goes, which is no reason to move; then all of them. */
  private static void flapping(Drill drill) throws Exception {
    List<Integer> pair = drill.busiest(2);
    int node = pair.getFirst();
    drill.stage.mark("the link between nodes " + pair + " flaps");
    long dropped = dropped(drill);
    flap(drill, (from, to) -> !pair.contains(from) || !pair.contains(to));
    drill.stage.mark("every link of node " + node + " flaps");
    flap(drill, (from, to) -> from != node && to != node);
    settle(drill, "a flapping link", dropped);
  }

  private static void flap(Drill drill, BiPredicate<Integer, Integer> carries) throws Exception {
    for (int flap = drill.sized(12, 2); flap > 0; flap--) {
      drill.nodes.link(carries);
      Thread.sleep(drill.random.nextInt(100, 900));
      drill.nodes.clearFaults();
      Thread.sleep(drill.random.nextInt(100, 900));
    }
  }

  private static void noRouteToAService(Drill drill) throws Exception {
    int node = drill.busiest(1).getFirst();
    drill.stage.mark("node " + node + " alone cannot reach the payment service");
    drill.nodes.afflict(node, faults -> faults.cutOffFrom.add(Service.PAYMENT.destination()));
    drill.awaitService("it hands its groups over", drill.nodes.runningExcept(List.of(node)));
    Survey stable = drill.awaitStable("primaries settle without that node", drill.sized(5, 1));
    drill.claims.atMost("none goes back to it", stable.ledBy(node), 0, "groups");
    drill.claims.atLeast(
        "its calls had no route", drill.nodes.toll(List.of(node), Toll.UNROUTED_CALLS), 1, "calls");
  }

  private static void settle(Drill drill, String fault, long droppedBefore) throws Exception {
    String claim = fault + " ends in stable, working primaries";
    drill.awaitStable(claim, drill.sized(5, 1));
    drill.claims.atLeast(claim, dropped(drill) - droppedBefore, 1, "frames lost");
    drill.nodes.clearFaults();
    drill.awaitWhole();
    drill.hold(3);
  }

  private static long dropped(Drill drill) throws IOException {
    return drill.nodes.toll(drill.nodes.all(), Toll.DROPPED_FRAMES);
  }
}
