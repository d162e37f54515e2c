package dev.semel.server.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestorePlanTest {
  @Test
  void aGroupThatHasHeardMoreThanACompleteArchiveHoldsStopsTheRestore() throws Exception {
    RestorePlan plan = planOf(endingAt(10, true), endingAt(20, true), endingAt(30, false));

    assertThat(plan.messageCutOf(0).wholeOps()).containsExactly(10L, 20L, 30L);
    assertThatThrownBy(() -> plan.checkMessageGaps(0, List.of(1)))
        .hasMessageContainingAll("group 1", "--incomplete");
    plan.checkMessageGaps(0, List.of(2));
  }

  @Test
  void noGroupIsExactUnlessAllAre() {
    RestorePlan.Group quiet = endingAt(10, true);
    RestorePlan.Group followed = quiet.with(List.of(new RestorePlan.Log("next", 0)), true, null);

    assertThat(planOf(quiet, quiet).allExact()).isTrue();
    assertThat(planOf(quiet, followed).allExact()).isFalse();
    assertThat(planOf(quiet, endingAt(10, false)).allExact()).isFalse();
  }

  private static RestorePlan.Group endingAt(long op, boolean complete) {
    return new RestorePlan.Group(
        new RestorePlan.Log("old", op), 0, 1, op, null, List.of(), List.of(), complete, null);
  }

  private static RestorePlan planOf(RestorePlan.Group... groups) {
    List<NodeEntry> nodes =
        List.of(
            new NodeEntry(1, new Address("a", 1), new Address("a", 2), "", NodeEntry.State.ACTIVE));
    return new RestorePlan(
        0,
        new RestoreRequest(nodes, true, null, null, RestoreRequest.Trust.AS_FOUND, true, 1, null),
        ClusterMap.found(nodes, groups.length, Map.of(1, "0000000000000001")),
        "old",
        "",
        0,
        "one group was detached",
        List.of(groups),
        null);
  }
}
