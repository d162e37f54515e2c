package dev.semel.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.lab.faults.SlowSyncs;
import dev.semel.lab.faults.SlowSyncs.Sync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrainTest {
  private static final long START_MICROS = 77_300_000;

  private final Strain strain = new Strain(START_MICROS);

  @TempDir Path folder;

  @Test
  void whatIsNotMeasuredIsUnknownAndNotZero() {
    strain.watch(new SlowSyncs(folder));
    strain.readSteal(folder.resolve("no-stat"), at(0));

    assertThat(strain.in(0)).isEqualTo(new Report.Strain(null, null, null, null));
  }

  @Test
  void refusalsOfAllNodesCountInTheSecondThatHasJustEndedAndAcrossARestart() {
    strain.readTurnedAway(1, 500, at(0.01));
    strain.readTurnedAway(2, 0, at(0.01));
    strain.readTurnedAway(1, 530, at(0.99));
    strain.readTurnedAway(2, 4, at(0.99));
    strain.readTurnedAway(1, 7, at(2.2));

    assertThat(strain.in(0).turnedAway()).isEqualTo(34);
    assertThat(strain.in(1).turnedAway()).isEqualTo(7);
    assertThat(strain.in(2).turnedAway()).isZero();
  }

  @Test
  void aSecondCountsOnceHoweverManyNodesAreShortOfRoom() {
    assertThat(strain.shortOfRoom()).isEmpty();
    strain.readShortOfRoom(at(90));
    strain.readShortOfRoom(at(90));
    strain.readShortOfRoom(at(93.01));

    assertThat(strain.shortOfRoom().orElseThrow()).startsWith("for 2 s from second 90,");
  }

  @Test
  void stealIsTheRiseOfTheWholeMachinesEighthFigure() throws IOException {
    Path stat = folder.resolve("stat");
    strain.readSteal(Files.writeString(stat, "cpu  1 2 3 4 5 6 7 800 9 10\ncpu0 1\n"), at(0));
    strain.readSteal(Files.writeString(stat, "cpu  2 4 6 8 10 12 14 925 18 20\ncpu0 2\n"), at(1));

    assertThat(strain.in(0).stealMs()).isEqualTo(1250);
  }

  @Test
  void slowSyncsOfAllNodesCountOnceInTheSecondOfTheirEnd() throws IOException {
    strain.watch(new SlowSyncs(folder));
    append("node-1", new Sync(at(-0.5), 900_000), new Sync(at(0.1), 40_000));
    append("node-2", new Sync(at(0.9), 15_000));
    assertThat(strain.in(0)).isEqualTo(new Report.Strain(null, 2L, 40L, null));

    append("node-2", new Sync(at(0.95), 50_000), new Sync(at(2), 700_000));
    assertThat(strain.in(0)).isEqualTo(new Report.Strain(null, 3L, 50L, null));
    assertThat(strain.in(1)).isEqualTo(new Report.Strain(null, 0L, 0L, null));
    assertThat(strain.in(2)).isEqualTo(new Report.Strain(null, 1L, 700L, null));
  }

  private void append(String node, Sync... syncs) throws IOException {
    SlowSyncs.append(folder.resolve(node), List.of(syncs));
  }

  private static long at(double seconds) {
    return START_MICROS + Math.round(seconds * 1e6);
  }
}
