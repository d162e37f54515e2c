package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A second restore lands in an epoch that the first has passed, and no fence lifts it higher. */
class SecondRestoreScriptsTest extends RestoreScript {
  SecondRestoreScriptsTest() {
    super(7, List.of());
  }

  @Test
  void aNodeThatJoinedByASnapshotDoesNotUndoTheSecondRestoreThatLeftItOut() {
    count(1);
    List<FakeDataFolder> copies = copies();
    restore(copies);
    Machine added = joinByASnapshotOfTheNextEpoch();
    added.kill();
    semel.assign(List.of(founders), Set.of());
    restore(copies, allBut(added));
    count(2);

    added.start();

    keepAfterTheStop(founders.getFirst());
    assertThat(semel.count(0)).isEqualTo(4);
  }

  @Test
  void copiesFromBothSidesOfASecondRestoreStopTheGroup() {
    count(1);
    List<FakeDataFolder> copies = copies();
    restore(copies);
    Machine added = joinByASnapshotOfTheNextEpoch();
    List<FakeDataFolder> between = copies();
    semel.assign(List.of(founders), Set.of());
    restore(copies);
    count(2);
    List<FakeDataFolder> after = copies();

    restore(all.stream().map(it -> (it == added ? between : after).get(it.node() - 1)).toList());

    keepAfterTheStop(founders.getFirst());
    assertThat(semel.count(0)).isEqualTo(4);
  }

  @Test
  void aMemberThatLeftBetweenTwoRestoresAndMissedTheSecondRejoins() {
    count(1);
    List<FakeDataFolder> copies = copies();
    restore(copies);
    Machine leaver = semel.cluster.machine(founders.getLast());
    moveOneMember();
    semel.await("it has left", () -> ScriptedCluster.status(leaver, 0).isEmpty());
    semel.run(3 * SECOND);
    leaver.kill();
    semel.assign(List.of(founders), Set.of());
    restore(copies, allBut(leaver));
    count(2);

    leaver.start();

    semel.await("the group is whole", () -> semel.isWhole(0));
    assertThat(semel.count(0)).isEqualTo(4);
  }

  /** Returns a machine that has never held an entry of the restore's own epoch. */
  private Machine joinByASnapshotOfTheNextEpoch() {
    moveOneMember();
    count(20);
    IntStream.range(0, 6).forEach(_ -> semel.overwrite(0, 1 << 19));
    count(20);
    Machine added = moveOneMember();
    count(1);
    return added;
  }
}
