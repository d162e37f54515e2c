package dev.semel.cli;

import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.GroupRecovery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
    name = "recover",
    description = {
      "Lets groups go on although acknowledged commands may be lost.",
      "Every third-party effect that is open in those groups is then in doubt."
    })
final class RecoverCommand {
  @Mixin private ConfigOption config;
  @Mixin private Output output;
  @Mixin private WaitOption wait;

  @Option(
      names = "--without",
      paramLabel = "ID",
      split = ",",
      scope = ScopeType.INHERIT,
      description = "Nodes that cannot be started. Whatever only they hold is given up.")
  private Set<Integer> without = new HashSet<>();

  private record Result(List<Integer> groups) {}

  @Command(
      name = "copies",
      description = {
        "Lets groups that have too few original data folders go on from their newest copy.",
        "Whatever was committed after that copy was taken is given up."
      })
  void copies() throws Exception {
    try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
      report(
          recovery(admin).acceptCopies(),
          "Search the nodes' logs for \"check these outcomes\" too.");
    }
  }

  @Command(
      name = "keep",
      description = {
        "Lets groups that have stopped for a lost commit go on with one node's log.",
        "The other nodes delete their replicas of those groups, and copy that one."
      })
  void keep(
      @Parameters(paramLabel = "NODE", description = "The node whose log is kept.") Integer node)
      throws Exception {
    try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
      // A closed effect leaves no row, and the entries since the fork are usually gone.
      report(
          recovery(admin).keep(node),
          "Also check with the providers each effect that was refused or given up since the"
              + " histories parted: the other may have sent it again. No log lists them all.");
    }
  }

  private GroupRecovery recovery(ClusterAdmin admin) {
    return new GroupRecovery(admin, without, wait.orElse(Duration.ofMinutes(10)));
  }

  private void report(List<Integer> groups, String aboutOutcomes) {
    output.result(
        new Result(groups),
        groups.isEmpty()
            ? "No group is waiting for this; nothing was changed in any."
            : ("Groups %s serve again. Their open effects may be in doubt or unknown;"
                    + " see `semel effects list`. %s")
                .formatted(groups, aboutOutcomes));
  }
}
