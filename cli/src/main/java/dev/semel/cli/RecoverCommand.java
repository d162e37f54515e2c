package dev.semel.cli;

import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.GroupRecovery;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Lets groups go on although acknowledged commands may be lost.",
      "Every third-party effect that is open in those groups is then in doubt."
    },
    subcommands = {RecoverCommand.Copies.class, RecoverCommand.Keep.class})
final class RecoverCommand {
  private RecoverCommand() {}

  private record Result(List<Integer> groups) {}

  abstract static class Step implements Callable<Integer> {
    @Mixin private ConfigOption config;
    @Mixin private WaitOption wait;
    @Mixin private Output output;

    @Option(
        names = "--without",
        paramLabel = "ID",
        split = ",",
        description = "Nodes that cannot be started. Whatever only they hold is given up.")
    private Set<Integer> without = new HashSet<>();

    abstract List<Integer> run(GroupRecovery recovery)
        throws IOException, InterruptedException, TimeoutException;

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
      try (ClusterAdmin admin = new ClusterAdmin(config.read())) {
        List<Integer> groups =
            run(new GroupRecovery(admin, without, wait.orElse(Duration.ofMinutes(10))));
        output.result(
            new Result(groups),
            groups.isEmpty()
                ? "No group is waiting for this; nothing was changed."
                : ("Groups %s serve again. Their open third-party effects are in doubt;"
                        + " see `semel effects list`.")
                    .formatted(groups));
        return 0;
      }
    }
  }

  @Command(
      name = "copies",
      description = {
        "Lets groups that have too few original data folders go on from their newest copy.",
        "Whatever was committed after that copy was taken is given up."
      })
  static final class Copies extends Step {
    @Override
    List<Integer> run(GroupRecovery recovery)
        throws IOException, InterruptedException, TimeoutException {
      return recovery.acceptCopies();
    }
  }

  @Command(
      name = "keep",
      description = {
        "Lets groups that have stopped for a lost commit go on with one node's log.",
        "The other nodes delete their replicas of those groups, and copy that one."
      })
  static final class Keep extends Step {
    @Parameters(paramLabel = "NODE", description = "The node whose log is kept.")
    private int node;

    @Override
    List<Integer> run(GroupRecovery recovery)
        throws IOException, InterruptedException, TimeoutException {
      return recovery.keep(node);
    }
  }
}
