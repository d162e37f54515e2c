package dev.semel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.world.Prng;
import org.junit.jupiter.api.Test;

/** The group that decides the cluster map's versions. */
class MapScriptsTest {
  private static final HostSettings SETTINGS = ClusterShape.draw(new Prng(1)).host();

  private final ScriptedCluster semel = new ScriptedCluster(5, 1, SETTINGS);
  private int proposals;

  @Test
  void aChangeToAMapThatARestoreTookFromItsGroupIsAcceptedOnceAndSpreads() {
    ClusterMap lost = unchangedAfter(requireNonNull(semel.cluster.machine(1).data().map()));
    ClusterMap next = unchangedAfter(lost);

    assertThat(propose(next)).isEqualTo(200);
    assertThat(propose(next)).isEqualTo(409);
    assertThat(propose(lost)).isEqualTo(409);
    semel.await(
        "every node has it",
        () -> semel.cluster.machines().stream().allMatch(it -> next.equals(it.data().map())));
  }

  private static ClusterMap unchangedAfter(ClusterMap map) {
    return map.next(map.nodes(), map.placement());
  }

  private int propose(ClusterMap map) {
    GroupRequest change =
        new GroupRequest.Command(
            "semel", "cluster", "change", "" + proposals++, StatusJson.write(map), 0);
    return ((GroupReply.Done) semel.ask(semel.primary(0), 0, change)).status();
  }
}
