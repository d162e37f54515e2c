package dev.semel.server.admin;

import dev.semel.host.wire.NodeHealth;
import dev.semel.server.map.HealingPlan;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.NodeEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
    Set<Integer> heirs = new TreeSet<>(status.map().idsIn(NodeEntry.State.ACTIVE));
    heirs.removeAll(status.unready().keySet());
    heirs.removeAll(stopping);
    for (ClusterStatus.Group group : status.groups()) {
      // A node that is to join may become a member at any moment.
      Set<Integer> missing = new TreeSet<>(status.map().placement().get(group.group()));
      missing.addAll(group.members());
      missing.retainAll(stopping);
      if (missing.isEmpty()) {
        continue;
      }
      group.members().stream()
          .filter(it -> !group.sound().contains(it) || !takesCommands(it))
          .forEach(missing::add);
      if (group.primary() == null) {
        return Optional.of("group %d does not serve: %s".formatted(group.group(), group.trouble()));
      } else if (2 * missing.size() >= group.members().size()) {
        return Optional.of(
            "group %d would have no majority without nodes %s, which stop, are down, lag, or have a slow or full disk"
                .formatted(group.group(), missing));
      } else if (group.sound().stream().noneMatch(heirs::contains)) {
        return Optional.of(
            "no other member of group %d is ready to lead it".formatted(group.group()));
      }
      List<Integer> staying =
          group.members().stream().filter(it -> !missing.contains(it)).sorted().toList();
      if (staying.stream()
          .filter(heirs::contains)
          .noneMatch(heir -> 2 * reachedBy(heir, staying) > group.members().size())) {
        return Optional.of(
            "links between nodes %s are broken, so none that could lead group %d would reach a majority"
                .formatted(staying, group.group()));
      }
    }
    return Optional.empty();
  }

  /** A primary needs a link in both directions to each backup. Backups need none to each other. */
  private long reachedBy(int node, List<Integer> others) {
    return others.stream().filter(it -> hears(node, it) && hears(it, node)).count();
  }

  /** A node of an earlier release does not say whom it hears, and passes for hearing all. */
  private boolean hears(int node, int other) {
    LivenessReport report = Objects.requireNonNull(status.answers().get(node)).liveness();
    return report == null || !report.hearing().misses(other);
  }

  /** In a quiet group, a member counts as caught up even if it can store nothing more. */
  private boolean takesCommands(int node) {
    NodeHealth health = Objects.requireNonNull(status.answers().get(node)).condition();
    return health.canLead() || !(health.shortOfRoom() || health.hasSlowDisk());
  }
}
