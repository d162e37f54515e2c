package dev.semel.processes;

import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on this machine, in one folder: {@code cluster.toml}, and for each node its data
 * in {@code node-N} and its log in {@code node-N.log}. They are killed when this is closed.
 */
public final class LocalCluster implements AutoCloseable {
  /** Long enough for many JVMs to start on few cores. */
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A new cluster answers 429 until it has agreed on its first jars, and some tests' never do. */
  private static final Duration JARS_PATIENCE = Duration.ofSeconds(10);

  private final Path folder;
  private final Class<?> main;
  private final List<String> jvmOptions;
  private final Map<Integer, JavaProcess> processes = new ConcurrentSkipListMap<>();
  private final Map<Integer, String> classPaths = new ConcurrentSkipListMap<>();

  /** Starts nothing yet. {@code main} takes the arguments of the {@code semel} command. */
  public LocalCluster(Path folder, Class<?> main, List<String> jvmOptions) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.main = main;
    this.jvmOptions = jvmOptions;
  }

  /** Writes a cluster file: the given TOML, then nodes numbered from 1, on free ports. */
  public LocalCluster configure(String settings, int nodes) throws IOException {
    Files.writeString(config(), settings + "\n");
    for (int id = 1; id <= nodes; id++) {
      declare(id, "");
    }
    return this;
  }

  /** Adds a node on free ports to the cluster file. */
  public void declare(int id, String zone) throws IOException {
    declare(id, FreePorts.next(), zone);
  }

  public void declare(int id, int httpPort, String zone) throws IOException {
    String table =
        "\n[[nodes]]\nid = %s\nhttp = \"127.0.0.1:%s\"\npeer = \"127.0.0.1:%s\"\n%s"
            .formatted(
                id, httpPort, FreePorts.next(), zone.isEmpty() ? "" : "zone = \"" + zone + "\"\n");
    Files.writeString(config(), table, StandardOpenOption.APPEND);
  }

  /** Gives the node that was declared last a port for webhooks. */
  public void declareWebhookPort() throws IOException {
    Files.writeString(
        config(), "webhooks = \"127.0.0.1:" + FreePorts.next() + "\"\n", StandardOpenOption.APPEND);
  }

  /**
   * Starts every node in the file, founds the cluster if it is new, and waits until it is whole.
   */
  public ClusterStatus startAll() throws IOException, InterruptedException, TimeoutException {
    ClusterFile file = file();
    boolean isNew = !file.applications().isEmpty() && processes.isEmpty();
    long jarsDeadline = Long.MAX_VALUE;
    for (NodeEntry node : file.nodes()) {
      start(node.id());
    }
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      while (true) {
        try {
          admin.found(Duration.ofSeconds(1));
          ClusterStatus whole = admin.await(ClusterStatus::healthy, Duration.ofSeconds(1));
          jarsDeadline = Math.min(jarsDeadline, System.nanoTime() + JARS_PATIENCE.toNanos());
          if (!isNew || whole.runsJars() || System.nanoTime() > jarsDeadline) {
            return whole;
          }
          Thread.sleep(20);
        } catch (TimeoutException notYet) {
          checkRunning();
          if (System.nanoTime() - deadline > 0) {
            throw notYet;
          }
        }
      }
    }
  }

  /** Has a node run another build from its next start on, or this one again if that is null. */
  public void setClassPath(int id, @Nullable String classPath) {
    classPaths.compute(id, (_, _) -> classPath);
  }

  /** Starts a node, or starts it again, killing it first if it runs. */
  public JavaProcess start(int id) throws IOException {
    JavaProcess known = processes.get(id);
    List<String> options = new ArrayList<>(jvmOptions);
    if (classPaths.containsKey(id)) {
      options.addAll(List.of("-cp", classPaths.get(id)));
    }
    if (known != null) {
      known.restart(options);
      return known;
    }
    List<String> arguments =
        List.of("node", "--config=" + config(), "--id=" + id, "--data=" + data(id));
    JavaProcess started = new JavaProcess(options, main, arguments, log(id));
    processes.put(id, started);
    return started;
  }

  public ClusterStatus await(Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException, TimeoutException {
    try (ClusterAdmin admin = new ClusterAdmin(file())) {
      return admin.await(condition, PATIENCE);
    }
  }

  public JavaProcess node(int id) {
    return Objects.requireNonNull(processes.get(id), "that node was never started");
  }

  public Path config() {
    return folder.resolve("cluster.toml");
  }

  public ClusterFile file() throws IOException {
    return ClusterFile.read(config());
  }

  public Path data(int id) {
    return folder.resolve("node-" + id);
  }

  public Path log(int id) {
    return folder.resolve("node-" + id + ".log");
  }

  /** Where clients reach the nodes, in the file's order. */
  public List<URI> urls() throws IOException {
    ClusterFile file = file();
    return file.nodes().stream()
        .map(node -> OperatorClient.origin(node, file.credentials()))
        .toList();
  }

  @Override
  public void close() {
    processes.values().forEach(JavaProcess::kill);
  }

  private void checkRunning() throws IOException {
    for (Map.Entry<Integer, JavaProcess> node : processes.entrySet()) {
      if (!node.getValue().process().isAlive()) {
        List<String> lines = node.getValue().output().lines().toList();
        throw new IOException(
            "node %d has exited; %s ends with:%n%s"
                .formatted(
                    node.getKey(),
                    log(node.getKey()),
                    String.join(
                        "\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()))));
      }
    }
  }
}
