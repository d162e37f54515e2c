package dev.semel.cli;

import static java.util.stream.Collectors.joining;

import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.format.Deployment;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.monitor.Advice;
import dev.semel.server.monitor.Backlog;
import dev.semel.server.monitor.ClusterSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Shows the nodes, the backlog of each destination, and every group that is not whole.",
      "Exits with 0 if all is whole, 3 if every group serves but something is down, moving,"
          + " not ready, barred on every key, crowded into one zone or not at the map's address,"
          + " or if effects are unknown or a destination is held or halted,"
          + " or if timers are stuck or paused by a restore,"
          + " and 1 if a group does not serve."
    })
final class StatusCommand implements Callable<Integer> {
  private static final int DEGRADED = 3;

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Option(names = "--groups", description = "List every group.")
  private boolean allGroups;

  @Option(
      names = "--wait",
      description =
          "First wait until all is whole and every node can lead, so that one may stop (for 10m).")
  private boolean waits;

  @Mixin private WaitOption wait;

  private record Result(
      String cluster,
      long mapVersion,
      Set<Integer> dead,
      List<String> preferred,
      Deployment deployment,
      boolean serving,
      boolean healthy,
      boolean ready,
      List<ClusterStatus.Group> groups,
      List<String> advice,
      Map<Integer, NodeStatus> nodes,
      Map<Integer, String> unreachable) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
      ClusterStatus clusterStatus = waits ? awaitReady(admin) : admin.settledStatus();
      List<Integer> crowded = clusterStatus.map().crowdedGroups();
      Result result =
          new Result(
              clusterStatus.map().cluster(),
              clusterStatus.map().version(),
              clusterStatus.map().dead(),
              clusterStatus.map().preferred(),
              clusterStatus.deployment(),
              clusterStatus.serving(),
              clusterStatus.healthy(),
              clusterStatus.ready(),
              clusterStatus.groups(),
              Advice.on(clusterStatus),
              clusterStatus.answers(),
              clusterStatus.unreachable());
      output.result(
          result,
          "Cluster %s, map version %d%s\n%s%s%s\n%s%s"
              .formatted(
                  result.cluster(),
                  result.mapVersion(),
                  jars(clusterStatus)
                      + (result.preferred().isEmpty()
                          ? ""
                          : "; primaries prefer " + String.join(", then ", result.preferred())),
                  nodes(clusterStatus),
                  backlogs(ClusterSummary.of(clusterStatus)),
                  groups(result.groups()),
                  result.advice().stream().map(advice -> advice + "\n\n").collect(joining()),
                  clusterStatus.summary()));
      boolean barred =
          result.nodes().values().stream().anyMatch(it -> it.handlersBarredOnEveryKey() > 0);
      // A wait asks only whether one node may stop, which neither of these prevents.
      boolean mapIsRight =
          crowded.isEmpty() && clusterStatus.movedNodes().isEmpty() && result.dead().isEmpty();
      boolean decided = !Advice.awaitsDecisions(clusterStatus);
      boolean archived =
          result.nodes().values().stream().allMatch(it -> it.archive().warnings().isEmpty());
      return result.ready() && !barred && (waits || (mapIsRight && decided && archived))
          ? 0
          : result.serving() ? DEGRADED : 1;
    }
  }

  private static String jars(ClusterStatus clusterStatus) {
    Deployment newest = clusterStatus.deployment();
    List<Integer> behind = clusterStatus.groupsBefore(newest);
    return newest.number() == 0
        ? ""
        : ", "
            + newest
            + (behind.isEmpty() ? "" : "; " + behind.size() + " groups do not run it now");
  }

  /** After the timeout it gives the status as it is, which shows what is still wrong. */
  private ClusterStatus awaitReady(ClusterAdmin admin) throws IOException, InterruptedException {
    try {
      return admin.await(ClusterStatus::ready, wait.orElse(Duration.ofMinutes(10)));
    } catch (TimeoutException notReady) {
      return admin.settledStatus();
    }
  }

  private static Columns nodes(ClusterStatus clusterStatus) {
    Columns table =
        new Columns("NODE", "HTTP", "ZONE", "STATE", "REPLICAS", "LEADS", "DISK", "VERSION", "");
    Map<Integer, String> unready = clusterStatus.unready();
    for (NodeEntry node : clusterStatus.map().nodes()) {
      NodeStatus status = clusterStatus.answers().get(node.id());
      if (status == null) {
        String why = Objects.toString(clusterStatus.unreachable().get(node.id()));
        table.add(
            node.id(),
            node.http(),
            node.zone(),
            clusterStatus.map().dead().contains(node.id()) ? "dead" : "down",
            "",
            "",
            "",
            "",
            why);
        continue;
      }
      Enum<?> state = node.state() == NodeEntry.State.ACTIVE ? status.state() : node.state();
      table.add(
          node.id(),
          node.http(),
          node.zone(),
          state,
          status.groups().size(),
          clusterStatus.ledBy(node.id()),
          (status.counters().diskBytes() >> 20) + " MiB",
          versionOf(status),
          status.warnings().isEmpty()
              ? unready.getOrDefault(node.id(), "")
              : String.join("; ", status.warnings()));
    }
    return table;
  }

  /** Builds of one version differ in their feature levels. A node that is starting names none. */
  private static String versionOf(NodeStatus status) {
    int level = status.condition().featureLevel();
    return Objects.toString(status.version(), "1.0.0")
        + (level == 0 ? "" : " (level " + level + ")");
  }

  /** A table of the backlogs, followed by a line for each problem with a destination. */
  private static String backlogs(ClusterSummary summary) {
    Columns table = new Columns("DESTINATION", "KIND", "OPEN", "UNKNOWN", "REFUSED", "OLDEST");
    Columns notes = new Columns("DESTINATION", "TROUBLE");
    for (Backlog it : summary.destinations()) {
      table.add(
          it.name(), it.kind(), it.open(), it.unknown(), it.refused(), it.oldestSeconds() + " s");
      it.troubles().forEach(trouble -> notes.add(it.name(), trouble));
    }
    return table.toString() + notes;
  }

  private Columns groups(List<ClusterStatus.Group> groups) {
    Columns table = new Columns("GROUP", "PRIMARY", "VIEW", "MEMBERS", "SOUND", "TO MOVE", "");
    for (ClusterStatus.Group group : groups) {
      if (allGroups || !group.whole()) {
        table.add(
            group.group(),
            Objects.toString(group.primary(), "-"),
            Objects.toString(group.view(), "-"),
            group.members(),
            group.sound().size(),
            group.moves(),
            Objects.toString(group.trouble(), ""));
      }
    }
    return table;
  }
}
