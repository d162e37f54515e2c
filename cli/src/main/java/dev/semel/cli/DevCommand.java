package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.data.DataFolder;
import dev.semel.server.deploy.Deployer;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "dev",
    description = {
      "Runs a cluster of node processes on this machine, until Ctrl-C. It deploys its jars again whenever one changes.",
      "Its data is kept, and the next run in the same folder carries on with the same nodes."
    })
final class DevCommand implements Callable<Integer> {
  /** The heap takes memory only as it needs it, which suits several nodes on a laptop. */
  private static final String JAVA_OPTIONS =
      "--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow"
          + " -XX:-SplitIfBlocks -XX:+UseSerialGC -Xms64m -Xmx3g -XX:+ExitOnOutOfMemoryError ";

  /** Long enough for many JVMs to start on few cores. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration WATCH_PERIOD = Duration.ofMillis(300);

  /** The root command, whose class each node is started with. */
  @ParentCommand private Object semel;

  @Mixin private DevFile options;
  @Mixin private Output output;

  private final Map<Integer, Process> nodes = new ConcurrentSkipListMap<>();
  private volatile boolean stopping;

  private record Result(String cluster, String config, List<URI> urls) {}

  @Override
  public Integer call() throws Exception {
    Path config = options.folder().resolve("cluster.toml");
    try (var _ = DataFolder.open(options.folder())) {
      options.write(config);
      ClusterFile file = ClusterFile.read(config);
      Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stop"));
      for (NodeEntry node : file.nodes()) {
        nodes.put(node.id(), start(config, node.id()));
      }
      ClusterStatus status = awaitWhole(file);
      String cluster = status.map().cluster();
      FileChanges jars = new FileChanges(file.applications());
      deploy(file, status);
      List<URI> urls =
          file.nodes().stream()
              .map(node -> OperatorClient.origin(node, file.credentials()))
              .toList();
      output.result(
          new Result(cluster, config.toString(), urls),
          """
          Cluster %s is serving at %s
          Look at it with: semel status --config %s
          The nodes' logs lie beside that file. Ctrl-C stops them."""
              .formatted(cluster, urls.stream().map(URI::toString).collect(joining(" ")), config));
      // The others carry on without a node, so that killing one is a way to try a fail-over.
      var exits =
          nodes.entrySet().stream()
              .map(node -> node.getValue().onExit().thenRun(() -> reportExit(node.getKey())))
              .toList();
      while (!exits.stream().allMatch(CompletableFuture::isDone)) {
        Thread.sleep(WATCH_PERIOD);
        if (jars.haveChanged()) {
          redeploy(config, status);
        }
      }
      return 1;
    } finally {
      stop();
    }
  }

  private Process start(Path config, int id) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Pattern.compile("\\s+")
        .splitAsStream(JAVA_OPTIONS + System.getenv().getOrDefault("SEMEL_JAVA_OPTS", ""))
        .filter(option -> option.startsWith("-"))
        .forEach(command::add);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), semel.getClass().getName()));
    Path data = options.folder().resolve("node-" + id);
    command.addAll(List.of("node", "--config=" + config, "--id=" + id, "--data=" + data));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log(id).toFile()))
        .start();
  }

  /** Founds the cluster if it is new, and gives up as soon as a node has exited. */
  private ClusterStatus awaitWhole(ClusterFile file) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      while (true) {
        try {
          admin.found(Duration.ofSeconds(1));
          return admin.await(ClusterStatus::healthy, Duration.ofSeconds(1));
        } catch (TimeoutException notYet) {
          checkRunning();
          if (System.nanoTime() - deadline > 0) {
            throw notYet;
          }
        }
      }
    }
  }

  /** Unlike a real cluster, this one runs the jars and the settings of its file at each start. */
  private void deploy(ClusterFile file, ClusterStatus status) throws Exception {
    if (file.applications().isEmpty()) {
      // With no deployment to fail, only the nodes can tell of a table that they refuse.
      status.answers().values().stream()
          .flatMap(node -> node.warnings().stream())
          .distinct()
          .forEach(warning -> output.progress("A node warns that " + warning));
    } else {
      try (ClusterAdmin admin = new ClusterAdmin(file)) {
        Deployer deployer = new Deployer(admin, _ -> {});
        var waivers = EnumSet.allOf(Deployer.Waiver.class);
        deployer.await(
            deployer.deploy(file.applications(), file.writtenSettings(), waivers), PATIENCE);
      }
    }
  }

  private void redeploy(Path config, ClusterStatus status) throws Exception {
    try {
      deploy(ClusterFile.read(config), status);
      output.progress("Every group runs the changed jars.");
    } catch (IOException | IllegalArgumentException | TimeoutException e) {
      output.progress("The changed jars do not run: " + e.getMessage());
    }
  }

  private void checkRunning() throws IOException {
    for (Map.Entry<Integer, Process> node : nodes.entrySet()) {
      if (!node.getValue().isAlive()) {
        Path log = log(node.getKey());
        List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
        String end = String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
        throw new IOException(
            "node %d has exited; %s ends with:%n%s".formatted(node.getKey(), log, end));
      }
    }
  }

  private void stop() {
    stopping = true;
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  private void reportExit(int id) {
    if (!stopping) {
      output.progress("Node " + id + " has stopped; its log is " + log(id));
    }
  }

  private Path log(int id) {
    return options.folder().resolve("node-" + id + ".log");
  }
}
