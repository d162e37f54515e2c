package dev.semel.lab.chaos;

import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.testbed.Setup;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.NodeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Every node of one zone dies at once, and returns; in a full run, each of three zones in turn. */
final class ZoneLoss implements Scenario {
  private static final String MARK = "lost ";

  @Override
  public boolean sharesItsRun() {
    return false;
  }

  @Override
  public void prepare(Setup setup, Workload workload, boolean brief) {
    setup.zones = 3;
    setup.nodes = brief ? 6 : 9;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    Map<String, List<Integer>> zones = new TreeMap<>();
    for (NodeEntry node : context.clusterStatus().map().nodes()) {
      zones.computeIfAbsent(node.zone(), _ -> new ArrayList<>()).add(node.id());
    }
    for (String zone : List.copyOf(zones.keySet()).subList(0, context.sized(3, 1))) {
      List<Integer> nodes = Objects.requireNonNull(zones.get(zone));
      ClusterStatus before = context.awaitWhole();
      long most =
          before.groups().stream()
              .mapToLong(group -> group.members().stream().filter(nodes::contains).count())
              .max()
              .orElseThrow();
      context.claims.atMost("a zone holds a minority of each group", most, 2, "members");
      context.claims.atLeast(
          "it had primaries", nodes.stream().mapToLong(before::ledBy).sum(), 1, "groups");
      context.trial.mark(MARK + zone + ", with nodes " + nodes);
      nodes.forEach(context.nodes::kill);
      context.awaitService("the other zones serve");
      context.hold(8);
      context.trial.mark(zone + " returns");
      context.nodes.healAll();
      context.awaitWhole();
      context.hold(5);
    }
  }

  @Override
  public void judge(Report report, Claims claims) {
    claims.timed("no customer waits long", Events.longestWait(report, MARK), 1000, "ms");
  }
}
