package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.status.GroupStatus;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history to keep is only on a node that had just been swapped out of the group. */
class KeepALeaverScriptsTest extends RestoreScript {
  KeepALeaverScriptsTest() {
    super(8, List.of());
  }

  /** After three moves, a majority of its members hold no replica in the other history. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void itsMembersFetchItsLogAndMarkTheRestore(int foundersLost) {
    count(1);
    List<FakeDataFolder> copies = copies();
    count(20);
    Machine leaver = moveAndKillTheLastLeaver(3);
    semel.assign(List.of(founders), Set.of());
    restore(copies, allBut(leaver));
    count(2);
    int restores = semel.restores();
    leaver.start();
    semel.run(5 * SECOND);
    founders.stream().skip(5 - foundersLost).map(semel.cluster::machine).forEach(Machine::kill);

    keepAfterTheStop(leaver.node());

    assertThat(semel.count(0)).isEqualTo(22);
    assertThat(semel.restores()).isGreaterThan(restores);
  }

  private Machine moveAndKillTheLastLeaver(int moves) {
    List<Machine> spares = all.stream().filter(it -> !founders.contains(it.node())).toList();
    List<Integer> members = new ArrayList<>(founders);
    Machine leaver = semel.cluster.machine(founders.get(moves - 1));
    for (int i = 0; i < moves; i++) {
      members.set(i, spares.get(i).node());
      semel.cluster.assign(List.of(List.copyOf(members)), Set.of());
      Machine leaving = semel.cluster.machine(founders.get(i));
      semel.await("it is swapped out", () -> !votes(leaving));
    }
    semel.run(20 * MILLI);
    leaver.kill();
    return leaver;
  }

  private static boolean votes(Machine machine) {
    return ScriptedCluster.status(machine, 0)
        .map(GroupStatus::members)
        .filter(members -> members.contains(machine.member()))
        .isPresent();
  }
}
