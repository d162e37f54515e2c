package dev.semel.cli;

import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "nodes",
    description = {
      "Changes which nodes the cluster has, while it serves.",
      "Each command commits a new cluster map, and then only watches. If it is interrupted the"
          + " moves go on, and running it again resumes the watching."
    },
    subcommands = {
      NodesCommand.Add.class,
      NodesCommand.Remove.class,
      NodesCommand.Replace.class,
      NodesCommand.Drain.class
    })
final class NodesCommand {
  private NodesCommand() {}

  @Command(
      name = "add",
      description = {
        "Adds running nodes that the cluster file lists, and gives them their share of replicas.",
        "For a node that is in the cluster, takes its new addresses or zone from the file."
      })
  static final class Add extends Change {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes' numbers.")
    private List<Integer> ids;

    @Override
    ClusterMap apply(ClusterMap map, ClusterFile file) {
      return MapChanges.add(map, ids.stream().map(file::node).toList());
    }
  }

  @Command(
      name = "remove",
      description = "Moves all replicas off some nodes, running or not, and then forgets them.")
  static final class Remove extends Change {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes' numbers.")
    private List<Integer> ids;

    @Override
    ClusterMap apply(ClusterMap map, ClusterFile file) {
      return MapChanges.remove(map, ids);
    }
  }

  @Command(
      name = "replace",
      description = "Moves one node's replicas to a new node, and then forgets the old one.")
  static final class Replace extends Change {
    @Parameters(
        index = "0",
        paramLabel = "OLD",
        showDefaultValue = Visibility.NEVER,
        description = "The node to go, running or not.")
    private int leaver;

    @Parameters(
        index = "1",
        paramLabel = "NEW",
        showDefaultValue = Visibility.NEVER,
        description = "A running node in the cluster file.")
    private int replacement;

    @Override
    ClusterMap apply(ClusterMap map, ClusterFile file) {
      return MapChanges.replace(map, leaver, file.node(replacement));
    }
  }

  @Command(
      name = "drain",
      description =
          "Has nodes hand over their primaries and take no more. They keep their replicas.")
  static final class Drain extends Change {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "The nodes' numbers.")
    private List<Integer> ids;

    @Option(names = "--undo", description = "Let the nodes lead again.")
    private boolean undo;

    @Override
    ClusterMap apply(ClusterMap map, ClusterFile file) {
      return MapChanges.drain(map, ids, !undo);
    }
  }

  /** Commits a change, and reports progress until the groups have carried it out. */
  abstract static class Change implements Callable<Integer> {
    @Mixin private ConfigOption config;
    @Mixin private WaitOption wait;
    @Mixin private Output output;

    @Option(names = "--no-wait", description = "Return once the new map is committed.")
    private boolean noWait;

    private String lastProgress = "";

    private record Result(long mapVersion, List<Integer> nodes, boolean finished) {}

    abstract ClusterMap apply(ClusterMap map, ClusterFile file);

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
      ClusterFile file = config.read();
      Duration timeout = wait.orElse(Duration.ofDays(1));
      try (ClusterAdmin admin = new ClusterAdmin(file)) {
        ClusterMap map = admin.change(current -> apply(current, file));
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
        return 0;
      }
    }

    private boolean isCarriedOut(ClusterStatus clusterStatus, long version) {
      if (clusterStatus.map().version() < version) {
        return false;
      }
      Set<Integer> draining = clusterStatus.map().idsIn(NodeEntry.State.DRAINING);
      long toHandOver = draining.stream().mapToLong(clusterStatus::ledBy).sum();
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
}
