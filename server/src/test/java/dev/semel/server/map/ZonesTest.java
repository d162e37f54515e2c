package dev.semel.server.map;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small groups, and regions. In a string of zones, each word or else each letter is one node's. */
class ZonesTest {
  @ParameterizedTest
  @CsvSource({
    "abc, a, abc",
    "abc, aab, abc",
    "abcd, ab, abcd",
    "aab, c, abc",
    "aabb, cd, abcd",
    "aab, b, aab"
  })
  void addedNodesCrowdNoZoneAndSpreadWhatTheyCan(String founded, String added, String expected) {
    ClusterMap map = MapChanges.add(found(founded), nodes(founded.length() + 1, added));

    assertThat(zonesOfGroups(map)).containsOnly(expected);
    assertThat(map.placement().stream().flatMap(List::stream).distinct())
        .hasSameSizeAs(map.nodes());
    assertThat(map.crowdedGroups()).isEmpty();
  }

  @Test
  void aClusterThatOutlivesAnyZoneRefusesAChangeThatWouldEndThat() {
    ClusterMap map = MapChanges.add(found("abc"), nodes(4, "a"));

    assertThatThrownBy(() -> MapChanges.remove(map, List.of(3)))
        .hasMessageContaining("a zone holds at most 1 of a group's 3 members");
    assertThatThrownBy(() -> MapChanges.replace(map, 3, nodes(5, "b").getFirst()))
        .hasMessageContaining("too few: {a=2, b=2}");
  }

  @Test
  void aClusterInTwoZonesCanStillChangeItsNodes() {
    ClusterMap map = MapChanges.add(found("aab"), nodes(4, "b"));

    assertThat(zonesOfGroups(MapChanges.remove(map, List.of(1)))).containsOnly("abb");
  }

  @Test
  void groupsThatAnEarlierVersionCrowdedAreNamedAndSpreadByAddingAnyMember() {
    List<NodeEntry> nodes = nodes(1, "abca");
    ClusterMap crowded = found("abc").next(nodes, List.of(List.of(1, 2, 3), List.of(1, 4, 3)));
    assertThat(crowded.crowdedGroups()).containsExactly(1);

    ClusterMap spread = MapChanges.add(crowded, nodes.subList(0, 1));

    assertThat(zonesOfGroups(spread)).containsOnly("abc");
    assertThat(MapChanges.add(spread, nodes.subList(0, 1))).isSameAs(spread);
  }

  @Test
  void aRegionHoldsNoMajorityHoweverManyZonesItHas() {
    ClusterMap map = found("eu/a eu/b eu/c eu/d eu/e us/a us/b asia/a");

    assertThat(zonesOfGroups(map)).allMatch(zones -> zones.matches("asia/a(eu/.){2}us/aus/b"));
    assertThatThrownBy(() -> MapChanges.remove(map, List.of(8)))
        .hasMessageContaining("outlive the loss of any region");
  }

  private static ClusterMap found(String zones) {
    List<NodeEntry> nodes = nodes(1, zones);
    return ClusterMap.found(nodes, 16, nodes.stream().collect(toMap(NodeEntry::id, _ -> "01")));
  }

  private static List<NodeEntry> nodes(int first, String zones) {
    List<String> names = List.of(zones.split(zones.contains(" ") ? " " : "", 0));
    return IntStream.range(first, first + names.size())
        .mapToObj(
            id ->
                new NodeEntry(
                    id,
                    new Address("n" + id, 1),
                    new Address("n" + id, 2),
                    names.get(id - first),
                    NodeEntry.State.ACTIVE))
        .toList();
  }

  private static List<String> zonesOfGroups(ClusterMap map) {
    return map.placement().stream()
        .map(it -> it.stream().map(id -> map.node(id).orElseThrow().zone()).sorted())
        .map(zones -> zones.collect(joining()))
        .toList();
  }
}
