package dev.semel.server.admin;

import dev.semel.server.map.HealingPlan;
import dev.semel.server.map.LivenessReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What a cluster's status means for nodes that are absent, or that are about to be. */
public record NodeAdvice(ClusterStatus status) {
  /** What healing has done, and what it waits for. */
  public List<String> onHealing() {
    List<String> advice = new ArrayList<>();
    List<LivenessReport> reports =
        status.answers().values().stream().flatMap(it -> Stream.ofNullable(it.liveness())).toList();
    HealingPlan plan = new HealingPlan(status.map(), reports);
    for (int node : status.map().dead()) {
      NodeStatus answer = status.answers().get(node);
      if (answer == null) {
        advice.add(
            "Node %d is dead, so others have been given its replicas.\nStart it again, or run `semel nodes remove %<d`."
                .formatted(node));
      } else {
        String why =
            answer.liveness() == null ? "it runs an earlier version" : plan.whyNotBack(node);
        advice.add(
            "Node %d was dead and is back. It has yet to get replicas%s."
                .formatted(node, why == null ? "" : ": " + why));
      }
    }
    if (reports.size() == status.answers().size()) {
      Map<String, List<Integer>> nodesByReason = new LinkedHashMap<>();
      plan.waits()
          .forEach(
              (node, why) -> nodesByReason.computeIfAbsent(why, _ -> new ArrayList<>()).add(node));
      nodesByReason.forEach(
          (why, nodes) ->
              advice.add(
                  "The replicas of nodes %s are not being rebuilt: %s.".formatted(nodes, why)));
    }
    return advice;
  }

  /** Why some group might not serve if these nodes stopped together now, if any might not. */
  public Optional<String> whyNotStop(Collection<Integer> stopping) {
    return status.whyNotStop(stopping);
  }
}
