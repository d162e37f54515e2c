package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Shortfall;
import dev.semel.host.port.HostSettings;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeArchive;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveScriptsTest {
  /** Otherwise each note causes the next, and the archive never counts as complete again. */
  @Test
  void aNewPrimaryAnswersAnothersNoteOfALossWithNoneOfItsOwn() throws IOException {
    ScriptedCluster semel = new ScriptedCluster(5, 1, HostSettings.DEFAULTS);
    ArchivedHistory archived =
        semel.cluster.archiveTo(new FakeArchive(semel.world, true, Duration.ofDays(1)));
    semel.cluster.machines().forEach(Machine::kill);
    semel.cluster.machines().forEach(Machine::start);

    List<String> notes = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      semel.run(5 * SECOND);
      semel.store(0, 10);
      semel.run(SECOND);
      Machine primary = semel.primary(0);
      notes.add("note-" + round);
      archived.note(notes.getLast(), new Shortfall("it lost objects", List.of(0L)));
      primary.kill();
      semel.store(0, 10);
      primary.start();
    }
    semel.run(5 * SECOND);

    assertThat(archived.notes()).containsExactlyInAnyOrderElementsOf(notes);
  }
}
