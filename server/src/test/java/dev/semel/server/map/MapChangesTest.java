package dev.semel.server.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MapChangesTest {
  private static final ClusterMap FIRST =
      ClusterMap.found(
          List.of(node(1, 1), node(2, 1), node(3, 1)), 2, Map.of(1, "01", 2, "02", 3, "03"));

  @Test
  void aDrainedNodeStaysDrainedAtItsNewAddress() {
    ClusterMap drained = MapChanges.drain(FIRST, List.of(2), true);

    assertThat(MapChanges.add(drained, List.of(node(2, 5))).node(2))
        .contains(node(2, 5).in(NodeEntry.State.DRAINING));
  }

  private static NodeEntry node(int id, int port) {
    return new NodeEntry(
        id,
        new Address("n" + id, port),
        new Address("n" + id, port + 1),
        "",
        NodeEntry.State.ACTIVE);
  }
}
