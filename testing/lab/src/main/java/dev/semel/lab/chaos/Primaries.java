package dev.semel.lab.chaos;

import dev.semel.lab.services.Service;
import dev.semel.primary.report.DestinationReport;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Questions about the primaries in a cluster status. */
final class Primaries {
  private Primaries() {}

  static boolean areAllAmong(ClusterStatus clusterStatus, Collection<Integer> nodes) {
    return clusterStatus.groups().stream()
        .allMatch(group -> group.primary() != null && nodes.contains(group.primary()));
  }

  static List<Integer> groupsLedBy(ClusterStatus clusterStatus, int node) {
    return clusterStatus.groups().stream()
        .filter(group -> Objects.equals(group.primary(), node))
        .map(ClusterStatus.Group::group)
        .toList();
  }

  /** The groups whose view differs between two statuses. */
  static List<Integer> changed(ClusterStatus before, ClusterStatus after) {
    List<ClusterStatus.Group> earlier = before.groups();
    return after.groups().stream()
        .filter(group -> !Objects.equals(group.view(), earlier.get(group.group()).view()))
        .map(ClusterStatus.Group::group)
        .toList();
  }

  /** How many views the replicas of one node have entered between two statuses. */
  static long viewsEntered(ClusterStatus before, ClusterStatus after, int node) {
    return counters(after, node).viewChanges() - counters(before, node).viewChanges();
  }

  /** The most views that any of these nodes has entered between two statuses. */
  static long mostViewsEntered(ClusterStatus before, ClusterStatus after, List<Integer> nodes) {
    return nodes.stream().mapToLong(node -> viewsEntered(before, after, node)).max().orElseThrow();
  }

  /** A figure of the primaries' backlogs, summed over the groups and the chosen destinations. */
  static long sum(
      ClusterStatus clusterStatus,
      Predicate<String> destination,
      ToLongFunction<DestinationReport> figure) {
    return clusterStatus.answers().values().stream()
        .flatMap(node -> node.groups().stream())
        .flatMap(group -> Stream.ofNullable(group.report()))
        .flatMap(report -> report.destinations().stream())
        .filter(report -> destination.test(report.name()))
        .mapToLong(figure)
        .sum();
  }

  /** The effects for one service that are not closed yet. */
  static long open(ClusterStatus clusterStatus, Service service) {
    return sum(clusterStatus, service.destination()::equals, DestinationReport::open);
  }

  static NodeStatus.Counters counters(ClusterStatus clusterStatus, int node) {
    return Objects.requireNonNull(clusterStatus.answers().get(node), "a node did not answer")
        .counters();
  }
}
