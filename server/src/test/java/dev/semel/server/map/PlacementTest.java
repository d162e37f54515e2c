package dev.semel.server.map;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.app.HandlerLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final int GROUPS = 64;

  @Test
  void everySizeIsEvenWithFewPeers() {
    for (int size = 5; size <= 320; size++) {
      ClusterMap map = cluster(size, 0);
      assertThat(spread(map, id -> replicas(map, id))).as("replicas on %d", size).isLessThan(2);
      assertThat(spread(map, id -> led(map, id).size())).as("primaries on %d", size).isLessThan(2);
      assertThat(mostPeers(map)).as("peers on %d", size).isLessThanOrEqualTo(size % 5 == 0 ? 4 : 8);
    }
  }

  @Test
  void aNodeOfALargeClusterHasOnlyItsGroupAroundIt() {
    ClusterMap map = cluster(320, 3);
    List<Integer> group = map.placement().get(17);

    assertThat(map.nodesAround(group.getLast()))
        .extracting(NodeEntry::id)
        .containsExactlyInAnyOrderElementsOf(group);
    assertThat(map.nodesAround(321)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7})
  void noZoneHoldsMoreThanTwoMembersAtAnySize(int zones) {
    for (int size = 5; size <= 320; size += size < 40 ? 1 : 7) {
      ClusterMap map = cluster(size, zones);
      assertZonesRespected(map);
      assertAsEvenAsZonesAllow(map);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 7, 10, 20})
  void aDeadNodesPrimariesScatter(int size) {
    ClusterMap map = cluster(size, 0);
    for (int id = 1; id <= size; id++) {
      List<List<Integer>> led = led(map, id);
      Map<Integer, Long> heirs = led.stream().collect(groupingBy(it -> it.get(1), counting()));
      assertThat(Collections.max(heirs.values()))
          .as("groups that pass from node %d to one successor", id)
          .isLessThanOrEqualTo(Math.ceilDiv(led.size(), 4));
    }
  }

  @Test
  void primariesScatterWhicheverViewTheirGroupsHaveReached() {
    List<List<Integer>> groups = cluster(5, 0).placement();
    for (int view = 0; view < 5; view++) {
      int place = view;
      Map<List<Integer>, Long> passed =
          groups.stream()
              .collect(
                  groupingBy(it -> List.of(it.get(place), it.get((place + 1) % 5)), counting()));
      assertThat(passed.values()).as("view %d", view).allMatch(count -> count <= 4);
    }
  }

  @ParameterizedTest
  @CsvSource({"5,6,0", "5,10,0", "10,20,0", "5,20,0", "20,21,0", "20,320,0", "6,12,3", "9,10,3"})
  void growingMovesLittleMoreThanTheNewNodesGet(int from, int to, int zones) {
    ClusterMap small = cluster(from, zones);
    ClusterMap large = MapChanges.add(small, nodes(from + 1, to, zones));

    assertZonesRespected(large);
    assertThat(spread(large, id -> replicas(large, id))).isLessThan(2);

    int least = IntStream.rangeClosed(from + 1, to).map(id -> replicas(large, id)).sum();
    // With zones, evening out takes up to two moves between two old nodes.
    assertThat(moves(small, large)).isBetween(least, zones == 0 ? least : least + 2);
  }

  @ParameterizedTest
  @CsvSource({"6,0", "10,0", "20,0", "101,0", "12,3"})
  void removingMovesLittleMoreThanTheLeaverHeld(int size, int zones) {
    ClusterMap before = cluster(size, zones);
    ClusterMap after = MapChanges.forgetLeavers(MapChanges.remove(before, List.of(2)));

    assertThat(after.node(2)).isEmpty();
    assertZonesRespected(after);
    assertThat(spread(after, id -> replicas(after, id))).isLessThan(2);
    assertThat(moves(before, after)).isLessThanOrEqualTo(replicas(before, 2) * 3 / 2);
  }

  @Test
  void manyGroupsGrownOneNodeAtATimeKeepFewPeers() {
    ClusterMap map = cluster(20, 0, 1024);
    for (int id = 21; id <= 40; id++) {
      map = MapChanges.add(map, nodes(id, id, 0));
    }
    ClusterMap grown = map;

    assertThat(mostPeers(grown)).isLessThanOrEqualTo(18);
    assertThat(grown.nodes()).allMatch(node -> Math.abs(replicas(grown, node.id()) - 128) <= 16);
  }

  @Test
  void theMapOfTheLargestClusterFitsARequest() {
    ClusterMap small = cluster(5, 0, 1024);
    String host = "semel-%d.nodes.production.eu-central-1.compute.larkfield-grocer.example.net";
    ClusterMap map =
        small.next(
            IntStream.rangeClosed(1, 5120)
                .mapToObj(
                    id ->
                        new NodeEntry(
                            id,
                            new Address(host.formatted(id), 1),
                            new Address(host.formatted(id), 2),
                            "",
                            NodeEntry.State.ACTIVE))
                .toList(),
            small.placement());

    assertThat(MapCodec.encode(map)).hasSizeLessThan(HandlerLimits.BODY_BYTES);
    assertThat(MapCodec.decode(MapCodec.encode(map))).isEqualTo(map);
    assertThat(MapCodec.needsLevel7(map)).isTrue();
    assertThat(new String(MapCodec.encode(small), UTF_8))
        .startsWith("{")
        .doesNotContain("dead", "preferred");
  }

  @Test
  void aReplacementGetsExactlyTheLeaversReplicas() {
    ClusterMap before = cluster(12, 0);
    NodeEntry added = nodes(40, 40, 0).getFirst();
    ClusterMap after = MapChanges.replace(before, 3, added);

    assertThat(replicas(after, 3)).isZero();
    assertThat(moves(before, after)).isEqualTo(replicas(before, 3)).isEqualTo(replicas(after, 40));
    assertThat(MapChanges.replace(after, 3, added)).isSameAs(after);
  }

  @Test
  void aLongRandomHistoryStaysEven() {
    Random random = new Random(1);
    ClusterMap map = cluster(8, 0);
    for (int id = 9; id < 150; id++) {
      List<NodeEntry> present = map.nodes();
      ClusterMap next =
          present.size() > 5 && random.nextInt(5) < 2
              ? MapChanges.forgetLeavers(
                  MapChanges.remove(map, List.of(present.get(random.nextInt(present.size())).id())))
              : MapChanges.add(map, nodes(id, id, 0));
      assertThat(spread(next, it -> replicas(next, it))).isLessThan(2);

      map = next;
    }
  }

  @Test
  void changesThatLeaveNoRoomAreRefused() {
    assertThatThrownBy(() -> MapChanges.remove(cluster(5, 0), List.of(1)))
        .hasMessageContaining("4 nodes are too few");
    assertThatThrownBy(() -> MapChanges.remove(cluster(9, 3), List.of(3, 6, 9)))
        .hasMessageContaining("zones");
    assertThatThrownBy(() -> MapChanges.add(cluster(6, 3), nodes(7, 7, 0)))
        .hasMessageContaining("either every node names a zone");
    assertThatThrownBy(() -> MapChanges.drain(cluster(10, 0), List.of(1, 2, 3, 4, 5), true))
        .hasMessageContaining("no node would be left to lead group 0");
    assertThatThrownBy(() -> MapChanges.remove(cluster(6, 0), List.of(7)))
        .hasMessage("node 7 is not in the cluster");
  }

  static ClusterMap cluster(int size, int zones) {
    return cluster(size, zones, GROUPS);
  }

  private static ClusterMap cluster(int size, int zones, int groups) {
    List<NodeEntry> nodes = nodes(1, size, zones);
    Map<Integer, String> disks =
        nodes.stream().collect(Collectors.toMap(NodeEntry::id, it -> "%016x".formatted(it.id())));
    return ClusterMap.found(nodes, groups, disks);
  }

  private static List<NodeEntry> nodes(int first, int last, int zones) {
    List<NodeEntry> nodes = new ArrayList<>();
    for (int id = first; id <= last; id++) {
      String zone = zones == 0 ? "" : "zone-" + id % zones;
      nodes.add(
          new NodeEntry(
              id,
              new Address("n" + id, 1),
              new Address("n" + id, 2),
              zone,
              NodeEntry.State.ACTIVE));
    }
    return nodes;
  }

  private static void assertZonesRespected(ClusterMap map) {
    for (List<Integer> group : map.placement()) {
      Map<String, Long> zones =
          group.stream().collect(groupingBy(id -> map.node(id).orElseThrow().zone(), counting()));
      zones.remove("");
      assertThat(zones.values()).as("zones of %s", group).allMatch(count -> count <= 2);
    }
  }

  /** Zones of unequal size can rule equal loads out, so the loads are compared with the best. */
  private static void assertAsEvenAsZonesAllow(ClusterMap map) {
    Map<NodeEntry, Integer> best = new HashMap<>();
    Map<String, Integer> inZone = new HashMap<>();
    map.nodes().forEach(node -> best.put(node, 0));
    for (int replica = 0; replica < GROUPS * 5; replica++) {
      NodeEntry emptiest =
          map.nodes().stream()
              .filter(node -> inZone.getOrDefault(node.zone(), 0) < GROUPS * 2)
              .min(Comparator.comparing(best::get))
              .orElseThrow();
      best.merge(emptiest, 1, Integer::sum);
      inZone.merge(emptiest.zone(), 1, Integer::sum);
    }
    assertThat(map.nodes().stream().map(node -> replicas(map, node.id())).sorted().toList())
        .isEqualTo(best.values().stream().sorted().toList());
  }

  private static int spread(ClusterMap map, IntUnaryOperator count) {
    IntSummaryStatistics all =
        map.nodes().stream().mapToInt(NodeEntry::id).map(count).summaryStatistics();
    return all.getMax() - all.getMin();
  }

  private static int replicas(ClusterMap map, int id) {
    return (int) map.placement().stream().filter(group -> group.contains(id)).count();
  }

  private static List<List<Integer>> led(ClusterMap map, int id) {
    return map.placement().stream().filter(group -> group.getFirst() == id).toList();
  }

  private static long mostPeers(ClusterMap map) {
    return map.nodes().stream()
        .mapToLong(
            node ->
                map.placement().stream()
                        .filter(group -> group.contains(node.id()))
                        .flatMap(List::stream)
                        .distinct()
                        .count()
                    - 1)
        .max()
        .orElseThrow();
  }

  private static int moves(ClusterMap from, ClusterMap to) {
    int moves = 0;
    for (int group = 0; group < GROUPS; group++) {
      List<Integer> addedNodes = new ArrayList<>(to.placement().get(group));
      addedNodes.removeAll(from.placement().get(group));
      moves += addedNodes.size();
    }
    return moves;
  }
}
