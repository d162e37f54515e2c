package dev.semel.lab.chaos;

import dev.semel.lab.faults.Faults;
import dev.semel.lab.report.Report;
import dev.semel.node.admin.Survey;
import dev.semel.node.cluster.ClusterMap;
import dev.semel.node.cluster.MapChanges;
import dev.semel.node.cluster.NodeEntry;
import dev.semel.node.local.LocalCluster;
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
  public void play(Drill drill) throws Exception {
    if (!drill.claims.brief()) {
      growAndShrink(drill, false);
    }
    growAndShrink(drill, true);
  }

  @Override
  public void judge(Report report, Claims claims) {
    if (!claims.brief()) {
      claims.timed(
          "waits stay short while it grows", Events.p99Wait(report, CALM_MARK), 50, "ms at p99");
    }
  }

  private void growAndShrink(Drill drill, boolean withKills) throws Exception {
    Survey small = drill.awaitWhole();
    List<Integer> founders = drill.nodes.all();
    List<NodeEntry> newcomers = startNewcomers(drill);
    List<Integer> ids = newcomers.stream().map(NodeEntry::id).toList();

    drill.stage.mark((withKills ? "adding" : CALM_MARK) + " nodes " + ids);
    UnaryOperator<ClusterMap> add = map -> MapChanges.add(map, newcomers);
    if (withKills) {
      changeAndKill(
          drill, add, ids.getFirst(), founders.get(drill.random.nextInt(founders.size())));
    } else {
      change(drill, add);
    }
    Survey large = awaitMoved(drill, founders.size() + NEWCOMERS);
    drill.stage.mark("ten nodes are whole");
    long least = ids.stream().mapToLong(id -> seats(large, id)).min().orElseThrow();
    drill.claims.atLeast(
        "each newcomer took its share", least, large.map().groups() / 2 - 1, "seats");
    drill.awaitService("ten nodes serve");
    drill.hold(10);

    drill.stage.mark("removing nodes " + ids);
    UnaryOperator<ClusterMap> remove = map -> MapChanges.remove(map, ids);
    if (withKills) {
      changeAndKill(
          drill, remove, founders.get(drill.random.nextInt(founders.size())), ids.getLast());
    } else {
      change(drill, remove);
    }
    awaitMoved(drill, founders.size() + NEWCOMERS);
    change(drill, MapChanges::forgetLeavers);
    ids.forEach(drill.nodes::retire);
    drill.awaitService("five nodes serve again");
    Survey smallAgain = awaitMoved(drill, founders.size());
    drill.claims.check(
        "the fence only rose",
        rose(small, large) && rose(large, smallAgain),
        "in every group's view");
    drill.hold(5);
  }

  private List<NodeEntry> startNewcomers(Drill drill) throws Exception {
    LocalCluster cluster = drill.stage.bed().cluster();
    List<NodeEntry> newcomers = new ArrayList<>();
    for (; newcomers.size() < NEWCOMERS; nextId++) {
      cluster.declare(nextId, "");
      newcomers.add(cluster.file().node(nextId));
    }
    for (NodeEntry newcomer : newcomers) {
      drill.nodes.start(newcomer.id());
    }
    drill.refreshOperator();
    drill.await(
        "the new nodes answer", survey -> survey.answers().keySet().containsAll(drill.nodes.all()));
    return newcomers;
  }

  /**
   * The first victim is one that takes replicas on, so moves are left while it is dead. Its disk
   * stalls until then, since small groups could otherwise all move before the kill.
   */
  private static void changeAndKill(
      Drill drill, UnaryOperator<ClusterMap> change, int taker, int giver) throws Exception {
    drill.nodes.afflict(taker, faults -> faults.syncMillis = Faults.STALLED);
    change(drill, change);
    drill.await(
        "the change spreads", survey -> survey.moves() > 0 && nodesWithNewestMap(survey) > 2);
    drill.stage.mark("killed node " + taker + ", which takes replicas on");
    drill.nodes.kill(taker);
    Thread.sleep(drill.random.nextInt(1000));
    drill.stage.mark("killed node " + giver + ", which gives replicas up");
    drill.nodes.kill(giver);
    drill.claims.atLeast("the kills came during moves", drill.survey().moves(), 1, "moves left");
    drill.hold(3);
    drill.nodes.healAll();
  }

  /** If more than two have it, one of them survives the kills. */
  private static long nodesWithNewestMap(Survey survey) {
    return survey.answers().values().stream()
        .filter(node -> node.mapVersion() == survey.map().version())
        .count();
  }

  /** A change is refused while a group that would move is choosing a primary. */
  private static void change(Drill drill, UnaryOperator<ClusterMap> change) throws Exception {
    Drill.until(
        "the map changes",
        () -> {
          try {
            drill.operator().change(change);
            return true;
          } catch (IllegalArgumentException | IOException notNow) {
            return false;
          }
        });
  }

  private static Survey awaitMoved(Drill drill, int nodes) throws Exception {
    return drill.await(
        "every replica moves", survey -> survey.map().nodes().size() == nodes && survey.healthy());
  }

  private static long seats(Survey survey, int node) {
    return survey.groups().stream().filter(group -> group.members().contains(node)).count();
  }

  private static boolean rose(Survey before, Survey after) {
    List<Survey.Group> earlier = before.groups();
    return after.groups().stream()
        .allMatch(group -> view(group) >= view(earlier.get(group.group())));
  }

  private static long view(Survey.Group whole) {
    return Objects.requireNonNull(whole.view());
  }
}
