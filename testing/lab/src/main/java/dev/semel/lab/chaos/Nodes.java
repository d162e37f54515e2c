package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import dev.semel.lab.faults.Faults;
import dev.semel.lab.testbed.Testbed;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The node processes, and what the script has done to each. */
final class Nodes {
  private static final Pattern BALANCING =
      Pattern.compile("group (\\d+): handing over to node \\d+: to spread the load");

  private static final Pattern HAND_OVER = Pattern.compile("group (\\d+): handing over to node");

  private final Testbed bed;
  private final LocalCluster cluster;
  private final Set<Integer> members = new TreeSet<>();
  private final Set<Integer> down = new TreeSet<>();
  private final Set<Integer> paused = new TreeSet<>();
  private final Set<Integer> diedUnasked = new TreeSet<>();

  /** The disk identity that each node must still have. */
  private final Map<Integer, String> identities = new TreeMap<>();

  Nodes(Testbed bed, ClusterStatus first) {
    this.bed = bed;
    this.cluster = bed.cluster();
    first.map().nodes().forEach(node -> members.add(node.id()));
    first.answers().forEach((node, status) -> identities.put(node, status.disk()));
  }

  List<Integer> all() {
    return List.copyOf(members);
  }

  List<Integer> running() {
    return members.stream().filter(id -> !down.contains(id) && !paused.contains(id)).toList();
  }

  List<Integer> runningExcept(Collection<Integer> some) {
    return running().stream().filter(id -> !some.contains(id)).toList();
  }

  Path data(int node) {
    return cluster.data(node);
  }

  JavaProcess process(int node) {
    return cluster.node(node);
  }

  /** How many times the nodes' logs say that each group was handed over to spread the load. */
  Map<Integer, Long> balancingMoves() throws IOException {
    return movesByGroup(BALANCING);
  }

  /** How many times they say that each group was handed over, for any reason. */
  Map<Integer, Long> handOversByGroup() throws IOException {
    return movesByGroup(HAND_OVER);
  }

  long handOvers() throws IOException {
    return handOversByGroup().values().stream().mapToLong(Long::longValue).sum();
  }

  private Map<Integer, Long> movesByGroup(Pattern line) throws IOException {
    Map<Integer, Long> moves = new TreeMap<>();
    for (int node : members) {
      line.matcher(process(node).output())
          .results()
          .forEach(move -> moves.merge(Integer.valueOf(move.group(1)), 1L, Long::sum));
    }
    return moves;
  }

  void kill(int node) {
    markDown(node);
    process(node).kill();
  }

  /** Signals every node before it waits for any, so that none outlives the others. */
  void killAll() {
    members.forEach(this::markDown);
    members.forEach(node -> process(node).process().destroyForcibly());
    members.forEach(this::kill);
  }

  /** Tells a node to stop, and gives its exit code. */
  int stop(int node) throws InterruptedException {
    markDown(node);
    return process(node).stop();
  }

  /** Waits for a node that a fault must end, and gives its exit code. */
  int awaitExit(int node) throws IOException, InterruptedException, TimeoutException {
    ScenarioContext.until("node " + node + " halts", () -> !process(node).process().isAlive());
    down.add(node);
    return process(node).process().exitValue();
  }

  void start(int node) throws IOException {
    members.add(node);
    down.remove(node);
    cluster.start(node);
  }

  /** Ends a node that has left the cluster. */
  void retire(int node) {
    kill(node);
    members.remove(node);
    down.remove(node);
    identities.remove(node);
  }

  void pause(int node) throws IOException, InterruptedException {
    paused.add(node);
    process(node).pause();
  }

  void resume(int node) throws IOException, InterruptedException {
    if (paused.remove(node)) {
      process(node).resume();
    }
  }

  /** Changes some nodes' faults, and waits until those that run have seen it. */
  void inject(Collection<Integer> nodes, BiConsumer<Integer, Faults> change)
      throws IOException, InterruptedException, TimeoutException {
    for (int node : nodes) {
      bed.faults(node).change(faults -> change.accept(node, faults));
    }
    awaitInForce(nodes);
  }

  void inject(int node, Consumer<Faults> change)
      throws IOException, InterruptedException, TimeoutException {
    inject(List.of(node), (_, faults) -> change.accept(faults));
  }

  /** Sets every link: frames get from one node to another only if the test allows. */
  void link(BiPredicate<Integer, Integer> carries)
      throws IOException, InterruptedException, TimeoutException {
    inject(
        members,
        (from, faults) -> {
          faults.muteTo.clear();
          members.stream().filter(to -> !carries.test(from, to)).forEach(faults.muteTo::add);
        });
  }

  void clearFaults() throws IOException, InterruptedException, TimeoutException {
    for (int node : members) {
      bed.faults(node).heal();
    }
    awaitInForce(members);
  }

  void healAll() throws IOException, InterruptedException, TimeoutException {
    clearFaults();
    for (int node : members) {
      noteIfDead(node);
      resume(node);
      if (!process(node).process().isAlive()) {
        start(node);
      }
    }
  }

  long faultCount(Collection<Integer> nodes, FaultCounts kind) throws IOException {
    long sum = 0;
    for (int node : nodes) {
      sum += bed.faults(node).faultCount(kind);
    }
    return sum;
  }

  /** Records the node's disk identity in this status as the one that it must keep from now on. */
  void acceptIdentity(ClusterStatus clusterStatus, int node) {
    identities.put(node, Objects.requireNonNull(clusterStatus.answers().get(node)).disk());
  }

  List<Integer> changedIdentity(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream()
        .filter(node -> !identities.getOrDefault(node.node(), node.disk()).equals(node.disk()))
        .map(NodeStatus::node)
        .toList();
  }

  List<Integer> diedUnasked() {
    members.forEach(this::noteIfDead);
    return List.copyOf(diedUnasked);
  }

  private void markDown(int node) {
    noteIfDead(node);
    down.add(node);
    paused.remove(node);
  }

  private void noteIfDead(int node) {
    if (!down.contains(node) && !process(node).process().isAlive()) {
      diedUnasked.add(node);
    }
  }

  private void awaitInForce(Collection<Integer> nodes)
      throws IOException, InterruptedException, TimeoutException {
    for (int node : nodes) {
      ScenarioContext.until(
          "node " + node + " sees its faults",
          () ->
              paused.contains(node)
                  || !process(node).process().isAlive()
                  || bed.faults(node).isInForce());
    }
  }
}
