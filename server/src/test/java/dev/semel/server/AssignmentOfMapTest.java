package dev.semel.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssignmentOfMapTest {
  @ParameterizedTest
  @CsvSource({"eu/a eu/b us/a us/b asia/a, eu", "eu/a eu/b eu/c us/a us/b, eu/a"})
  void theStepsOfAMoveRespectRegionsIfGroupsOutliveThem(String zones, String domainOfFirst) {
    List<NodeEntry> nodes = new ArrayList<>();
    for (String zone : zones.split(" ", -1)) {
      int id = nodes.size() + 1;
      nodes.add(
          new NodeEntry(
              id,
              new Address("n" + id, 1),
              new Address("n" + id, 2),
              zone,
              NodeEntry.State.ACTIVE));
    }
    ClusterMap map =
        new ClusterMap(
            ClusterMap.FORMAT, "0123456789ab", 2, nodes, Placement.first(nodes, 1), Map.of());

    assertThat(HostSupervisor.assignment(map).zoneOf(1)).isEqualTo(domainOfFirst);
  }
}
