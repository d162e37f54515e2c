package dev.semel.cli;

import static java.util.stream.Collectors.joining;

import dev.semel.cli.local.JavaProcess;
import dev.semel.cli.local.LocalCluster;
import dev.semel.cli.terminal.Output;
import dev.semel.server.data.DataFolder;
import dev.semel.server.map.ClusterMap;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "dev",
    description = {
      "Runs a cluster of node processes on this machine, until Ctrl-C.",
      "Its data is kept, and the next run in the same folder carries on with the same nodes."
    })
final class DevCommand implements Callable<Integer> {
  /** The root command, whose class each node is started with. */
  @ParentCommand private Object semel;

  @Mixin private DevFile options;
  @Mixin private Output output;
  private volatile boolean stopping;

  private record Result(String cluster, String config, List<URI> urls) {}

  @Override
  public Integer call() throws Exception {
    try (var _ = DataFolder.open(options.folder());
        LocalCluster cluster =
            new LocalCluster(options.folder(), semel.getClass(), JavaProcess.DEV_OPTIONS)) {
      options.write(cluster.config());
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster), "stop"));
      ClusterMap map = cluster.startAll().map();
      output.result(
          new Result(map.cluster(), cluster.config().toString(), cluster.urls()),
          """
          Cluster %s is serving at %s
          Look at it with: semel status --config %s
          The nodes' logs lie beside that file. Ctrl-C stops them."""
              .formatted(
                  map.cluster(),
                  cluster.urls().stream().map(URI::toString).collect(joining(" ")),
                  cluster.config()));
      // The others carry on without a node, so that killing one is a way to try a fail-over.
      CompletableFuture.allOf(
              cluster.file().nodes().stream()
                  .map(node -> reportExit(cluster, node.id()))
                  .toArray(CompletableFuture[]::new))
          .join();
      return 1;
    }
  }

  private void stop(LocalCluster cluster) {
    stopping = true;
    cluster.close();
  }

  private CompletableFuture<?> reportExit(LocalCluster cluster, int id) {
    return cluster
        .node(id)
        .process()
        .onExit()
        .thenRun(
            () -> {
              if (!stopping) {
                output.progress("Node " + id + " has stopped; its log is " + cluster.log(id));
              }
            });
  }
}
