package dev.semel.lab.chaos;

import dev.semel.cli.local.LocalCluster;
import dev.semel.lab.faults.Faults;
import dev.semel.lab.report.Report;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Five nodes become ten and then five again: once calmly, and once with kills during the moves. */
final class Grow implements Scenario {
  private static final String CALM_MARK = "calmly adding";
  private static final int NEWCOMERS = 5;

  private int nextId = 6;

  @Override
  public void play(ScenarioContext context) throws Exception {
    if (!context.claims.brief()) {
      growAndShrink(context, false);
    }
    growAndShrink(context, true);
  }

  @Override
  public void judge(Report report, Claims claims) {
    if (!claims.brief()) {
      claims.timed(
          "waits stay short while it grows", Events.p99Wait(report, CALM_MARK), 50, "ms at p99");
    }
  }

  private void growAndShrink(ScenarioContext context, boolean withKills) throws Exception {
    ClusterStatus small = context.awaitWhole();
    List<Integer> founders = context.nodes.all();
    List<NodeEntry> newcomers = startNewcomers(context);
    List<Integer> ids = newcomers.stream().map(NodeEntry::id).toList();

    context.stage.mark((withKills ? "adding" : CALM_MARK) + " nodes " + ids);
    UnaryOperator<ClusterMap> add = map -> MapChanges.add(map, newcomers);
    if (withKills) {
      changeAndKill(
          context, add, ids.getFirst(), founders.get(context.random.nextInt(founders.size())));
    } else {
      change(context, add);
    }
    ClusterStatus large = awaitMoved(context, founders.size() + NEWCOMERS);
    context.stage.mark("ten nodes are whole");
    long least = ids.stream().mapToLong(id -> seats(large, id)).min().orElseThrow();
    context.claims.atLeast(
        "each newcomer took its share", least, large.map().groups() / 2 - 1, "seats");
    context.awaitService("ten nodes serve");
    context.hold(10);

    context.stage.mark("removing nodes " + ids);
    UnaryOperator<ClusterMap> remove = map -> MapChanges.remove(map, ids);
    if (withKills) {
      changeAndKill(
          context, remove, founders.get(context.random.nextInt(founders.size())), ids.getLast());
    } else {
      change(context, remove);
    }
    awaitMoved(context, founders.size() + NEWCOMERS);
    change(context, MapChanges::forgetLeavers);
    ids.forEach(context.nodes::retire);
    context.awaitService("five nodes serve again");
    ClusterStatus smallAgain = awaitMoved(context, founders.size());
    context.claims.check(
        "the fence only rose",
        rose(small, large) && rose(large, smallAgain),
        "in every group's view");
    context.hold(5);
  }

  private List<NodeEntry> startNewcomers(ScenarioContext context) throws Exception {
    LocalCluster cluster = context.stage.bed().cluster();
    List<NodeEntry> newcomers = new ArrayList<>();
    for (; newcomers.size() < NEWCOMERS; nextId++) {
      cluster.declare(nextId, "");
      newcomers.add(cluster.file().node(nextId));
    }
    for (NodeEntry newcomer : newcomers) {
      context.nodes.start(newcomer.id());
    }
    context.refreshOperator();
    context.await(
        "the new nodes answer",
        clusterStatus -> clusterStatus.answers().keySet().containsAll(context.nodes.all()));
    return newcomers;
  }

  /**
   * The first victim is one that takes replicas on, so moves are left while it is dead. Its disk
   * stalls until then, since small groups could otherwise all move before the kill.
   */
  private static void changeAndKill(
      ScenarioContext context, UnaryOperator<ClusterMap> change, int taker, int giver)
      throws Exception {
    context.nodes.afflict(taker, faults -> faults.syncMillis = Faults.STALLED);
    change(context, change);
    context.await(
        "the change spreads",
        clusterStatus -> clusterStatus.moves() > 0 && nodesWithNewestMap(clusterStatus) > 2);
    context.stage.mark("killed node " + taker + ", which takes replicas on");
    context.nodes.kill(taker);
    Thread.sleep(context.random.nextInt(1000));
    context.stage.mark("killed node " + giver + ", which gives replicas up");
    context.nodes.kill(giver);
    context.claims.atLeast(
        "the kills came during moves", context.clusterStatus().moves(), 1, "moves left");
    context.hold(3);
    context.nodes.healAll();
  }

  /** If more than two have it, one of them survives the kills. */
  private static long nodesWithNewestMap(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream()
        .filter(node -> node.mapVersion() == clusterStatus.map().version())
        .count();
  }

  /** A change is refused while a group that would move is choosing a primary. */
  private static void change(ScenarioContext context, UnaryOperator<ClusterMap> change)
      throws Exception {
    ScenarioContext.until(
        "the map changes",
        () -> {
          try {
            context.operator().change(change);
            return true;
          } catch (IllegalArgumentException | IOException notNow) {
            return false;
          }
        });
  }

  private static ClusterStatus awaitMoved(ScenarioContext context, int nodes) throws Exception {
    return context.await(
        "every replica moves",
        clusterStatus -> clusterStatus.map().nodes().size() == nodes && clusterStatus.healthy());
  }

  private static long seats(ClusterStatus clusterStatus, int node) {
    return clusterStatus.groups().stream().filter(group -> group.members().contains(node)).count();
  }

  private static boolean rose(ClusterStatus before, ClusterStatus after) {
    List<ClusterStatus.Group> earlier = before.groups();
    return after.groups().stream()
        .allMatch(group -> view(group) >= view(earlier.get(group.group())));
  }

  private static long view(ClusterStatus.Group whole) {
    return Objects.requireNonNull(whole.view());
  }
}
