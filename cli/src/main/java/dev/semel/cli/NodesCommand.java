package dev.semel.cli;

import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeAdvice;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
    name = "nodes",
    description = {
      "Changes which nodes the cluster has, while it serves.",
      "Each command commits a new cluster map, and then only watches. If it is interrupted the"
          + " moves go on, and running it again resumes the watching."
    })
final class NodesCommand {
  private static final String IDS = "The nodes' numbers.";

  @Mixin private ConfigOption config;
  @Mixin private Output output;
  @Mixin private WaitOption wait;

  @Option(
      names = "--no-wait",
      scope = ScopeType.INHERIT,
      description = "Return once the new map is committed.")
  private boolean noWait;

  private String lastProgress = "";
  private List<Integer> blank = List.of();

  private record Verdict(List<Integer> nodes, boolean mayStop, @Nullable String reason) {}

  private record Result(long mapVersion, List<Integer> nodes, boolean finished) {}

  @Command(
      name = "add",
      description = {
        "Adds running nodes that the cluster file lists, and gives them their share of replicas.",
        "For a node that is in the cluster, takes its new addresses or zone from the file."
      })
  void add(@Parameters(paramLabel = "ID", arity = "1..*", description = IDS) List<Integer> ids)
      throws Exception {
    carryOut((map, file) -> MapChanges.add(map, ids.stream().map(file::node).toList()));
  }

  @Command(
      name = "grow",
      description = {
        "Gives every group five members, in a cluster that was founded on fewer nodes.",
        "It first adds the running nodes that are named. This cannot be undone."
      })
  void grow(
      @Parameters(paramLabel = "ID", arity = "0..*", description = IDS) @Nullable List<Integer> ids)
      throws Exception {
    carryOut(
        (map, file) ->
            MapChanges.grow(map, ids == null ? List.of() : ids.stream().map(file::node).toList()));
  }

  @Command(
      name = "remove",
      description = "Moves all replicas off some nodes, running or not, and then forgets them.")
  void remove(@Parameters(paramLabel = "ID", arity = "1..*", description = IDS) List<Integer> ids)
      throws Exception {
    carryOut(
        (map, file) ->
            MapChanges.remove(
                map, ids.stream().filter(id -> !isForgotten(id, map, file)).toList()));
  }

  @Command(
      name = "replace",
      description = "Moves one node's replicas to a new node, and then forgets the old one.")
  void replace(
      @Parameters(paramLabel = "OLD", description = "The node to go, running or not.")
          Integer leaver,
      @Parameters(paramLabel = "NEW", description = "A running node in the cluster file.")
          Integer replacement)
      throws Exception {
    carryOut(
        (map, file) ->
            isForgotten(leaver, map, file) && map.node(replacement).isPresent()
                ? map
                : MapChanges.replace(map, leaver, file.node(replacement)));
  }

  @Command(
      name = "drain",
      description =
          "Has nodes hand over their primaries and take no more. They keep their replicas.")
  void drain(
      @Parameters(paramLabel = "ID", arity = "1..*", description = IDS) List<Integer> ids,
      @Option(names = "--undo", description = "Let the nodes lead again.") boolean undo)
      throws Exception {
    carryOut((map, _) -> MapChanges.drain(map, ids, !undo));
  }

  @Command(
      name = "prefer",
      description = "Has primaries keep to the first of these regions or zones that can take them.")
  void prefer(
      @Parameters(
              paramLabel = "PLACE",
              arity = "0..*",
              description = "Regions or zones, the best first.")
          @Nullable List<String> places,
      @Option(names = "--none", description = "Spread primaries over all nodes again.")
          boolean none)
      throws Exception {
    if (none == (places != null)) {
      throw new IllegalArgumentException("name some regions or zones, or give --none");
    }
    carryOut((map, _) -> MapChanges.prefer(map, places == null ? List.of() : places));
  }

  @Command(
      name = "may-stop",
      description = {
        "Says whether these nodes may stop together now, and changes nothing.",
        "Exits with 0 if every group would go on serving, and otherwise with 2."
      })
  int mayStop(
      @Parameters(paramLabel = "ID", arity = "0..*", description = IDS)
          @Nullable List<Integer> numbers,
      @Option(
              names = {"--zone", "--region"},
              paramLabel = "NAME",
              description = "All of its nodes.")
          @Nullable String place,
      @Option(names = "--wait", description = "First wait until they may (for 10m).") boolean waits)
      throws Exception {
    if (numbers == null && place == null) {
      throw new IllegalArgumentException("name some nodes, or give --zone or --region");
    }
    try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
      ClusterStatus status = admin.settledStatus();
      List<Integer> ids = nodesNamed(numbers == null ? List.of() : numbers, place, status.map());
      if (waits) {
        try {
          status =
              admin.await(
                  it -> new NodeAdvice(it).whyNotStop(ids).isEmpty(),
                  wait.orElse(Duration.ofMinutes(10)));
        } catch (TimeoutException stillUnsafe) {
          status = admin.settledStatus();
        }
      }
      String why = new NodeAdvice(status).whyNotStop(ids).orElse(null);
      output.result(
          new Verdict(ids, why == null, why),
          "Nodes "
              + ids
              + (why == null ? " may stop together." : " may not stop now: " + why + "."));
      return why == null ? ExitCode.OK : ExitCode.USAGE;
    }
  }

  private static List<Integer> nodesNamed(
      List<Integer> numbers, @Nullable String place, ClusterMap map) {
    for (int id : numbers) {
      if (map.node(id).isEmpty()) {
        throw new IllegalArgumentException("node " + id + " is not in the cluster");
      }
    }
    List<Integer> placed = place == null ? List.of() : map.nodesIn(NodeEntry.normalize(place));
    return Stream.concat(numbers.stream(), placed.stream()).distinct().sorted().toList();
  }

  /**
   * Whether an earlier run may have seen this node out. A number that the file lacks is a mistake,
   * and so is one of a node that has never been in the cluster.
   */
  private boolean isForgotten(int id, ClusterMap map, ClusterFile file) {
    return map.node(id).isEmpty()
        && map.version() > 1
        && !blank.contains(id)
        && file.nodes().stream().anyMatch(node -> node.id() == id);
  }

  /** Commits a change, and reports progress until the groups have carried it out. */
  private void carryOut(BiFunction<ClusterMap, ClusterFile, ClusterMap> change)
      throws IOException, InterruptedException, TimeoutException {
    ClusterFile file = config.read();
    Duration timeout = wait.orElse(Duration.ofDays(1));
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      ClusterStatus before = admin.clusterStatus();
      blank =
          before.answers().values().stream()
              .filter(it -> it.state() == NodeStatus.State.BLANK)
              .map(NodeStatus::node)
              .toList();
      ClusterMap map = admin.change(current -> change.apply(current, file));
      if (map.equals(before.map())) {
        output.progress("The map needs no change for this.");
      }
      if (!noWait) {
        long version = map.version();
        ClusterMap reached = admin.await(it -> isCarriedOut(it, version), timeout).map();
        // Had anyone changed the map since, its leavers might still be members.
        map = admin.change(it -> it.equals(reached) ? MapChanges.forgetLeavers(it) : it);
      }
      List<Integer> nodes = map.nodes().stream().map(NodeEntry::id).toList();
      output.result(
          new Result(map.version(), nodes, !noWait),
          "%s. The map is at version %d, with %d nodes."
              .formatted(noWait ? "Begun" : "Done", map.version(), nodes.size()));
    }
  }

  private boolean isCarriedOut(ClusterStatus clusterStatus, long version) {
    if (clusterStatus.map().version() < version) {
      return false;
    }
    Set<Integer> draining = clusterStatus.map().idsIn(NodeEntry.State.DRAINING);
    List<Integer> withoutHeir = clusterStatus.map().drainedGroups();
    long toHandOver =
        clusterStatus.answers().values().stream()
            .filter(node -> draining.contains(node.node()))
            .flatMap(node -> node.groups().stream())
            .filter(it -> it.view() != null && !withoutHeir.contains(it.group()))
            .count();
    String progress =
        "%d replicas to move, %d primaries to hand over"
            .formatted(clusterStatus.moves(), toHandOver);
    if (!progress.equals(lastProgress)) {
      output.progress(progress);
      lastProgress = progress;
    }
    // A node with an older map could still reconfigure a group to include a leaving node.
    return clusterStatus.serving()
        && clusterStatus.moves() == 0
        && toHandOver == 0
        && clusterStatus.answers().values().stream()
            .allMatch(node -> node.groups().isEmpty() || node.mapVersion() >= version);
  }
}
