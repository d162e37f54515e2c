package dev.semel.server.monitor;

import dev.semel.format.message.MessageState;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.map.NodeEntry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster as the status page shows it. Its components are the fields of the API's JSON.
 *
 * @param advice what needs an operator
 * @param stuckGroups those with an unknown or refused effect, or an answer that waits for its
 *     handler
 */
public record ClusterSummary(
    String cluster,
    String summary,
    List<String> advice,
    List<Backlog> destinations,
    List<Node> nodes,
    List<ClusterStatus.Group> groups,
    List<Integer> stuckGroups,
    List<StuckMessages> stuckMessages,
    long timers) {
  /** A group that has messages in a state from which they do not go on by themselves. */
  public record StuckMessages(int group, String state) {}

  /**
   * A node of the map. It has no counters if it does not answer, and its one warning then says why.
   */
  public record Node(
      NodeEntry entry, NodeStatus.@Nullable Counters counters, List<String> warnings) {}

  public static ClusterSummary of(ClusterStatus status) {
    List<PrimaryReport> primaries = status.primaries();
    return new ClusterSummary(
        status.map().cluster(),
        status.summary(),
        Advice.on(status),
        DestinationText.backlogs(status),
        status.map().nodes().stream().map(entry -> nodeOf(entry, status)).toList(),
        status.groups(),
        primaries.stream()
            .filter(ClusterSummary::hasStuckEffects)
            .map(PrimaryReport::group)
            .sorted()
            .toList(),
        primaries.stream().flatMap(ClusterSummary::stuckMessages).toList(),
        primaries.stream().mapToLong(it -> it.timers().pending()).sum());
  }

  private static Node nodeOf(NodeEntry entry, ClusterStatus status) {
    NodeStatus answer = status.answers().get(entry.id());
    return answer == null
        ? new Node(
            entry, null, List.of("it does not answer: " + status.unreachable().get(entry.id())))
        : new Node(entry, answer.counters(), answer.warnings());
  }

  private static Stream<StuckMessages> stuckMessages(PrimaryReport group) {
    return Stream.of(MessageState.values())
        .filter(state -> state != MessageState.WAITING && group.messages().in(state) > 0)
        .map(state -> new StuckMessages(group.group(), state.label()));
  }

  private static boolean hasStuckEffects(PrimaryReport group) {
    return group.pendingOutcomes() > 0
        || group.destinations().stream().anyMatch(it -> it.unknown() + it.refused() > 0);
  }
}
