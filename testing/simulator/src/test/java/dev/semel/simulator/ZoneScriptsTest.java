package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.host.status.GroupStatus;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group moves from five nodes to the three others and two of the five. */
class ZoneScriptsTest {
  private final ScriptedCluster semel = new ScriptedCluster(8, 1, HostSettings.DEFAULTS);
  private final List<Integer> founders = semel.cluster.assignment().groups().getFirst();
  private final List<Integer> joiners =
      IntStream.rangeClosed(1, 8).filter(node -> !founders.contains(node)).boxed().toList();
  private final Map<Integer, String> zones = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"abcab, abc", "abcab, bca", "abcab, cab", "abcab, cba", "aabbc, cba", "ccabb, aca"})
  void noStepOfAMoveGivesAZoneAMajority(String before, String joining) {
    Set<Integer> wanted = move(before, joining);

    semel.await("the group has moved", () -> checkedMembers().equals(wanted));
  }

  @Test
  void aDeadMemberIsNotReplacedFromAZoneThatIsFull() {
    semel.cluster.machine(founders.get(2)).kill();
    semel.cluster.machine(joiners.get(2)).kill();
    Set<Integer> wanted = move("abcab", "abc");

    semel.await("one has joined", () -> checkedMembers().stream().anyMatch(joiners::contains));
    semel.run(5 * SECOND);
    assertThat(checkedMembers()).contains(founders.get(2));

    semel.cluster.machine(joiners.get(2)).start();
    semel.await("the group has moved", () -> checkedMembers().equals(wanted));
  }

  @Test
  void aLeaverWithAnEmptyDiskRejoinsWhileItsSuccessorIsDown() {
    joiners.forEach(node -> semel.cluster.machine(node).kill());
    Set<Integer> wanted = move("abcab", "abc");
    Machine emptied = semel.cluster.machine(founders.get(2));
    emptied.wipe();
    emptied.start();

    semel.await("it is a member with its new disk", () -> isMember(emptied));

    joiners.forEach(node -> semel.cluster.machine(node).start());
    semel.await("the group has moved", () -> checkedMembers().equals(wanted));
  }

  private static boolean isMember(Machine machine) {
    return ScriptedCluster.status(machine, 0)
        .filter(it -> it.members().contains(machine.member()))
        .isPresent();
  }

  /** Each letter is a node's zone. The first three founders are to leave. */
  private Set<Integer> move(String before, String joining) {
    List<Integer> all = new ArrayList<>(founders);
    all.addAll(joiners);
    for (int i = 0; i < all.size(); i++) {
      zones.put(all.get(i), (before + joining).substring(i, i + 1));
    }
    List<Integer> wanted = all.subList(3, 8);
    semel.cluster.assign(List.of(wanted), Set.of(), zones);
    return Set.copyOf(wanted);
  }

  /** The members that a primary reports, if there is one, once every replica's are checked. */
  private Set<Integer> checkedMembers() {
    Set<Integer> current = Set.of();
    for (GroupStatus status :
        semel.cluster.machines().stream().flatMap(it -> Cluster.statusOf(it).stream()).toList()) {
      List<Integer> nodes = status.members().stream().map(Member::node).toList();
      assertThat(nodes.stream().collect(groupingBy(zones::get, counting())).values())
          .as("the members in each zone, of %s in %s", nodes, zones)
          .allMatch(count -> count <= 2);
      current = status.state() == GroupStatus.State.PRIMARY ? Set.copyOf(nodes) : current;
    }
    return current;
  }
}
