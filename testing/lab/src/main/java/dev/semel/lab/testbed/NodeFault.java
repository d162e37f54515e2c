package dev.semel.lab.testbed;

import dev.semel.lab.faults.Faults;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.deploy.Deployer;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeoutException;

/** A fault of the node with the most primaries, which is later healed; or a deploy. */
public enum NodeFault {
  /** It crashes, so its connections close. */
  KILL("killed"),
  /** It freezes with its connections open, as when a machine loses power, and is later started. */
  SILENCE("silenced"),
  /** It freezes, and later carries on. */
  PAUSE("paused"),
  /** Its syncs take half a second. */
  SLOW("given a slow disk"),
  /** It is told to stop, so it hands its primaries over. */
  STOP("told to stop"),
  /** Every node switches to a copy of its jar, whose classes it has to load and compile anew. */
  DEPLOY("a new jar deployed");

  private static final String CATCH_UP = "catch_up_ms";

  private final String done;

  NodeFault(String done) {
    this.done = done;
  }

  /** Strikes and heals at so many seconds after the warm-up, then times the node's catching up. */
  public Trial.Script between(double fromSeconds, double toSeconds) {
    return trial -> trial.note(CATCH_UP, play(trial, fromSeconds, toSeconds, ""));
  }

  /**
   * Gives each fault an equal part of the measured time, and lets it last for that part's second
   * quarter. The first is marked as such, because it meets code that has never run.
   */
  public static Trial.Script inTurn(List<NodeFault> faults, int seconds) {
    return trial -> {
      double part = (double) seconds / faults.size();
      long slowestMillis = 0;
      for (int i = 0; i < faults.size(); i++) {
        boolean first = faults.subList(0, i).stream().allMatch(DEPLOY::equals);
        String which = first ? ", as the first fault" : ", as a later fault";
        long millis = faults.get(i).play(trial, (i + 0.25) * part, (i + 0.5) * part, which);
        slowestMillis = Math.max(slowestMillis, millis);
        trial.note(CATCH_UP, slowestMillis);
      }
    };
  }

  /** Returns the milliseconds that the node took to catch up. */
  private long play(TrialContext trial, double fromSeconds, double toSeconds, String which)
      throws IOException, InterruptedException, TimeoutException {
    trial.at(fromSeconds - 1);
    int node = trial.bed().busiestNode();
    trial.at(fromSeconds);
    trial.mark(this == DEPLOY ? done : "node " + node + " " + done + which);
    strike(trial.bed(), node);
    if (this == DEPLOY) {
      return 0;
    }
    trial.at(toSeconds);
    trial.mark("node " + node + " back");
    long healedNanos = System.nanoTime();
    heal(trial.bed(), node);
    awaitCaughtUp(trial.bed().cluster(), node);
    return (System.nanoTime() - healedNanos) / 1_000_000;
  }

  private static void deployCopy(Testbed bed)
      throws IOException, InterruptedException, TimeoutException {
    ClusterFile file = bed.cluster().file();
    if (file.applications().isEmpty()) {
      throw new IOException("these nodes run no jar");
    }
    String name = UUID.randomUUID().toString();
    Path copy = Files.copy(file.applications().getFirst(), bed.folder().resolve(name + ".jar"));
    try (FileSystem entries = FileSystems.newFileSystem(copy)) {
      Files.createFile(entries.getPath(name));
    }
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      Deployer deployer = new Deployer(admin, _ -> {});
      deployer.await(deployer.deploy(List.of(copy), null, Set.of()), LocalCluster.PATIENCE);
    }
  }

  private void strike(Testbed bed, int node)
      throws IOException, InterruptedException, TimeoutException {
    JavaProcess process = bed.cluster().node(node);
    switch (this) {
      case KILL -> process.kill();
      case SILENCE, PAUSE -> process.pause();
      case SLOW -> bed.faults(node).change(faults -> faults.syncMillis = Faults.SLOW_SYNC_MILLIS);
      case STOP -> process.stop();
      case DEPLOY -> deployCopy(bed);
    }
  }

  private void heal(Testbed bed, int node) throws IOException, InterruptedException {
    switch (this) {
      case KILL, SILENCE, STOP -> bed.cluster().start(node);
      case PAUSE -> bed.cluster().node(node).resume();
      case SLOW -> bed.faults(node).change(faults -> faults.syncMillis = 0);
      case DEPLOY -> {}
    }
  }

  /** Waits until, in each of its groups, the node has committed what any had a moment before. */
  private static void awaitCaughtUp(LocalCluster cluster, int node)
      throws IOException, InterruptedException, TimeoutException {
    Map<Integer, Long> earlier = new HashMap<>();
    cluster.await(
        clusterStatus -> {
          NodeStatus status = clusterStatus.answers().get(node);
          boolean caughtUp = status != null && hasCommitted(status, earlier);
          for (NodeStatus any : clusterStatus.answers().values()) {
            any.groups().forEach(group -> earlier.merge(group.group(), group.commit(), Math::max));
          }
          return caughtUp;
        });
  }

  private static boolean hasCommitted(NodeStatus node, Map<Integer, Long> ops) {
    return !node.groups().isEmpty()
        && node.groups().stream()
            .allMatch(group -> group.commit() >= ops.getOrDefault(group.group(), Long.MAX_VALUE));
  }
}
