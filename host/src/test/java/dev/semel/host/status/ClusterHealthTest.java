package dev.semel.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.status.ClusterHealth.Node;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.SoundNodes;
import dev.semel.vsr.log.Member;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
  @Test
  void aStartingNodeDoesNotLowerTheFeatureLevel() {
    Member self = new Member(1, 1);
    Map<Integer, Node> up =
        Map.of(
            1, new Node(self, SoundNodes.health(10)),
            2, new Node(new Member(2, 2), SoundNodes.health(9)),
            3, new Node(new Member(3, 3), NodeHealth.UNKNOWN));
    assertThat(new ClusterHealth(self, up, 1, Room.ENOUGH, null).lowestFeatureLevel()).isEqualTo(9);
  }
}
