package dev.semel.server.admin;

import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The statuses of the nodes that answered, and why each other node did not. */
record NodeStatuses(Map<Integer, NodeStatus> answers, Map<Integer, String> unreachable) {
  /**
   * The node with the newest map. If the file lists nodes of two clusters by mistake, the cluster
   * with more of them is chosen.
   */
  Optional<NodeStatus> newestMap() {
    return answers.values().stream()
        .filter(node -> node.cluster() != null)
        .collect(Collectors.groupingBy(node -> Objects.requireNonNull(node.cluster())))
        .values()
        .stream()
        .max(Comparator.comparingLong(List::size))
        .flatMap(members -> members.stream().max(Comparator.comparingLong(NodeStatus::mapVersion)));
  }

  String firstUnreachable() {
    Map.Entry<Integer, String> first = unreachable.entrySet().iterator().next();
    String more = unreachable.size() > 1 ? " (nor do " + (unreachable.size() - 1) + " more)" : "";
    return "node " + first.getKey() + " does not answer" + more + ": " + first.getValue();
  }

  /** Asks all the nodes at once, and blocks until each has answered or failed. */
  static NodeStatuses of(
      List<NodeEntry> nodes, Function<NodeEntry, CompletableFuture<NodeStatus>> ask) {
    Map<NodeEntry, CompletableFuture<NodeStatus>> asked = new LinkedHashMap<>();
    nodes.forEach(node -> asked.put(node, ask.apply(node)));
    NodeStatuses all = new NodeStatuses(new TreeMap<>(), new TreeMap<>());
    asked.forEach(
        (node, answer) -> {
          try {
            NodeStatus status = answer.join();
            if (status.node() == node.id()) {
              all.answers.put(node.id(), status);
            } else {
              all.unreachable.put(node.id(), node.http() + " is node " + status.node());
            }
          } catch (CompletionException e) {
            all.unreachable.put(node.id(), OperatorClient.reason(e));
          }
        });
    return all;
  }

  /** Adds those of other nodes to these. */
  NodeStatuses with(NodeStatuses others) {
    answers.putAll(others.answers);
    unreachable.putAll(others.unreachable);
    return this;
  }

  ClusterStatus statusOf(ClusterMap map) {
    for (NodeStatus node : List.copyOf(answers.values())) {
      if (node.cluster() != null && !node.cluster().equals(map.cluster())) {
        answers.remove(node.node());
        unreachable.put(node.node(), "it belongs to another cluster, " + node.cluster());
      }
    }
    return new ClusterStatus(map, answers, unreachable);
  }
}
