package dev.semel.cli;

import static java.util.stream.Collectors.joining;

import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "init",
    description = {
      "Founds a cluster on the nodes of the cluster file, and waits until it can take commands.",
      "Every node must be running. On a cluster that exists it changes nothing.",
      "It waits a minute each for the nodes, the groups and the jars, unless told otherwise."
    })
final class InitCommand implements Callable<Integer> {
  @Mixin private ConfigOption config;
  @Mixin private WaitOption wait;
  @Mixin private Output output;

  private record Result(String cluster, boolean founded, int nodes, int groups) {}

  @Override
  public Integer call() throws Exception {
    Duration timeout = wait.orElse(Duration.ofMinutes(1));
    ClusterFile file = config.read();
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      boolean founded = admin.found(timeout);
      // A new group has every feature only once its primary has heard from every member.
      ClusterMap map =
          admin.await(founded ? ClusterStatus::healthy : ClusterStatus::serving, timeout).map();
      if (!file.applications().isEmpty()) {
        awaitJars(admin, timeout);
      }
      output.result(
          new Result(map.cluster(), founded, map.nodes().size(), map.groups()),
          "Cluster %s %s: %d groups of %d on %d nodes."
              .formatted(
                  map.cluster(),
                  founded ? "is founded" : "exists already",
                  map.groups(),
                  map.groupSize(),
                  map.nodes().size()));
      return 0;
    }
  }

  private static void awaitJars(ClusterAdmin admin, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    try {
      var _ = admin.await(ClusterStatus::runsJars, timeout);
    } catch (TimeoutException e) {
      throw new TimeoutException(
          "the cluster exists, but its applications take no commands yet; "
              + e.getMessage()
              + admin.clusterStatus().answers().values().stream()
                  .flatMap(node -> node.warnings().stream())
                  .distinct()
                  .map(warning -> "\nA node warns that " + warning)
                  .collect(joining()));
    }
  }
}
