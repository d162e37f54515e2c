package dev.semel.node.cli;

import dev.semel.node.terminal.Output;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "destinations",
    description = {
      "Stops and restarts the calls to an outside service. Each group records the change in its"
          + " log, so it outlasts fail-overs and restarts.",
      "Exits with 0 if every group has, 1 if some have not (running it again is safe), and 2 if"
          + " there is no such destination."
    },
    subcommands = {DestinationsCommand.Pause.class, DestinationsCommand.Resume.class})
final class DestinationsCommand {
  /** Sets a destination's switch in every chosen group. */
  abstract static class Switch implements Callable<Integer> {
    @Mixin private ConfigOption config;
    @Mixin private Output output;

    @Parameters(paramLabel = "NAME", description = "The destination, as the cluster file names it.")
    private String name;

    @Option(
        names = "--group",
        paramLabel = "N",
        showDefaultValue = Visibility.NEVER,
        description = "Only in this group. Repeatable.")
    private List<Integer> groups = new ArrayList<>();

    private record Result(
        String destination, boolean paused, Set<Integer> groups, Map<Integer, String> failures) {}

    final int set(boolean paused) throws IOException {
      String path = "/destinations/" + Primaries.escape(name) + (paused ? "/pause" : "/resume");
      try (Primaries primaries = new Primaries(config.read())) {
        Primaries.Round round = primaries.askEach(groups, "POST", path);
        int done = round.answers().size();
        output.result(
            new Result(name, paused, round.answers().keySet(), round.failures()),
            "%s %s in %d of %d groups.%s"
                .formatted(
                    paused ? "Paused" : "Resumed",
                    name,
                    done,
                    done + round.failures().size(),
                    round.complaint()));
        return round.exitCode();
      }
    }
  }

  @Command(
      name = "pause",
      description =
          "Starts no more calls to it. Its effects wait, and commands are still taken until its"
              + " backlog quota is full.")
  static final class Pause extends Switch {
    @Override
    public Integer call() throws IOException {
      return set(true);
    }
  }

  @Command(name = "resume", description = "Calls it again, and clears an alarm that halted it.")
  static final class Resume extends Switch {
    @Override
    public Integer call() throws IOException {
      return set(false);
    }
  }
}
