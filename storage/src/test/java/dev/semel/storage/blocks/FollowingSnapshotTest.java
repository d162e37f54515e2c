package dev.semel.storage.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Change;
import dev.semel.rows.Erasure;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowingSnapshotTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, 1 << 20})
  void itInstallsTheGroupAsOfItsLastCheckpointWhateverIsWrittenMeanwhile(long memoryBytes)
      throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      StoreRig source = new StoreRig(400, 1 << 20);
      StoreRig target = new StoreRig(400, 1 << 20);
      Model model = new Model(seed);
      model.write(source.store, 0, 30);
      StateStore.Install install = target.store.beginInstall(0);
      try (var snapshot = source.store.followSnapshot(0, install.inventory(), memoryBytes)) {
        for (byte[] chunk = snapshot.next(100); chunk.length > 0; chunk = snapshot.next(100)) {
          install.add(chunk);
          if (random.nextInt(3) == 0) {
            model.write(source.store, 0, random.nextInt(1, 4));
            source.store.flush();
            source.maintain();
          }
        }
        install.commit(snapshot.checkpoint());
        Model.at(seed, snapshot.checkpoint().op()).check(target.store, 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 100})
  void itCarriesAnErasureThatItsSourceEndsMeanwhile(byte table) throws Exception {
    StoreRig source = new StoreRig(400, 1 << 20);
    StoreRig target = new StoreRig(400, 1 << 20);
    for (byte row = 1; row <= 3; row++) {
      write(source, row, new byte[] {table, row}, new byte[] {row});
    }
    StateStore.Install install = target.store.beginInstall(0);
    try (var snapshot = source.store.followSnapshot(0, install.inventory(), 1 << 20)) {
      install.add(snapshot.next(1));
      byte[] erasure = new Erasure(1, Erasure.noFamily()).rowKey();
      write(source, 4, new byte[] {table, 1}, null);
      write(source, 5, erasure, new byte[0]);
      write(source, 6, erasure, null);
      for (byte[] chunk = snapshot.next(1); chunk.length > 0; chunk = snapshot.next(1)) {
        install.add(chunk);
      }
      assertThat(snapshot.checkpoint().op()).isEqualTo(6);
      install.commit(snapshot.checkpoint());
    }
    assertThat(Erasure.oldestIn(target.store.rows(0), 9)).hasSize(1);
  }

  private static void write(StoreRig rig, long op, byte[] key, byte[] value) {
    List<Change> changes = List.of(new Change(key, value, Row.PERMANENT));
    rig.store.write(0, Model.checkpoint(op), new GroupChanges(changes, List.of(), 0));
  }

  @Test
  void itFollowsWritesUntilItsGroupIsDropped() throws Exception {
    StoreRig source = new StoreRig(400, 1 << 20);
    StoreRig target = new StoreRig(400, 1 << 20);
    Model model = new Model(2);
    model.write(source.store, 0, 30);
    StateStore.Install install = target.store.beginInstall(0);
    try (var snapshot = source.store.followSnapshot(0, install.inventory(), 1 << 20)) {
      install.add(snapshot.next(1));
      model.write(source.store, 0, 10);
      source.store.drop(0);
      source.letSparesGo();
      for (byte[] chunk = snapshot.next(100); chunk.length > 0; chunk = snapshot.next(100)) {
        install.add(chunk);
      }
      assertThat(snapshot.checkpoint().op()).isEqualTo(40);
      install.commit(snapshot.checkpoint());
    }
    model.check(target.store, 0);
    source.letSparesGo();
    assertThat(source.blockFiles()).isEmpty();
  }
}
