package dev.semel.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.log.LogTimeline;
import dev.semel.vsr.recovery.GroupLogs;
import dev.semel.vsr.recovery.LogOutline;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Choosing the log to keep, when node 4 has more of node 3's history than node 3 itself. */
class GroupRecoveryTest {
  private static final List<Integer> MEMBERS = List.of(2, 3, 4);

  @Test
  void theLongestLogIsKept() {
    assertThat(keeperInAMapOf(4)).isEqualTo(4);
  }

  @Test
  void aLongestLogOutsideTheMapIsNotGivenUpUnasked() {
    assertThatThrownBy(() -> keeperInAMapOf(3))
        .hasMessageContaining("node 4 has the newest log of that history, but is not in the map");
  }

  @Test
  @ExpectedToFail("Known issue: keep-picks-a-node-outside-the-map")
  void aLongestLogOutsideTheMapCanBeKept() {
    assertThat(keeperInAMapOf(3)).isEqualTo(4);
  }

  private static int keeperInAMapOf(int nodeCount) {
    List<NodeEntry> nodes =
        IntStream.rangeClosed(1, nodeCount).mapToObj(ClusterStatusTest::node).toList();
    ClusterMap map =
        new ClusterMap(
            ClusterMap.FORMAT, "0123456789ab", 2, nodes, List.of(List.of(1, 2, 3)), Map.of());
    Map<Integer, LogOutline> logs = Map.of(3, logThrough(7), 4, logThrough(9));
    Divergence proof = new Divergence(5, 3, 1);
    Map<Integer, NodeStatus.Group> replicas = new TreeMap<>();
    logs.forEach(
        (node, log) ->
            replicas.put(
                node,
                new NodeStatus.Group(
                    0, "diverged", null, null, MEMBERS, MEMBERS, 0, 0, null, proof, log)));
    return GroupRecovery.keeper(3, replicas, new GroupLogs(logs), map);
  }

  private static LogOutline logThrough(long op) {
    EntryId last = new EntryId(1, op);
    EntryId base = new EntryId(1, 1);
    return new LogOutline(
        LogTimeline.FIRST,
        0,
        true,
        false,
        false,
        EntryId.NONE,
        0,
        false,
        base,
        last,
        last,
        List.of());
  }
}
