package dev.semel.storage.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockStoreModelTest {
  private static final int GROUPS = 2;

  static LongStream seeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoReplicasAgreeWithTheModelThroughWritesSnapshotsAndCrashes(long seed) throws Exception {
    Random random = new Random(seed);
    List<StoreRig> rigs = List.of(newRig(random), newRig(random));
    long[][] flushed = new long[2][GROUPS];
    for (int step = 0; step < 80; step++) {
      int side = random.nextInt(2);
      StoreRig rig = rigs.get(side);
      int group = random.nextInt(GROUPS);
      Model model = Model.asIn(rig.store, group, seed + group);
      switch (random.nextInt(12)) {
        case 0, 1 -> {
          rig.store.flush();
          flushed[side][group] = model.op();
        }
        case 2, 3 -> rig.maintain();
        case 4 -> {
          if (random.nextBoolean()) {
            rig.cutPower(random);
          }
          rig.reopen();
        }
        case 5 -> {
          StoreRig source = rigs.get(1 - side);
          if (source.store.checkpoints().containsKey(group)) {
            if (random.nextBoolean()) {
              Model.copyFiles(source.store, rig.store, group);
            }
            flushed[side][group] = copyWhileBothGoOn(source, rig, group, seed + group, random);
          }
        }
        case 6 -> {
          if (random.nextInt(4) == 0) {
            rig.store.drop(group);
            flushed[side][group] = 0;
          }
        }
        default -> model.write(rig.store, group, random.nextInt(1, 4));
      }
      Model reached = Model.asIn(rig.store, group, seed + group);
      assertThat(reached.op()).isGreaterThanOrEqualTo(flushed[side][group]);
      reached.check(rig.store, group);
    }
    for (StoreRig rig : rigs) {
      rig.store.checkpoints().keySet().forEach(rig.store::drop);
      rig.letSparesGo();
      assertThat(rig.blockFiles()).as("no file is left behind").isEmpty();
      assertThat(rig.store.bytesOnDisk()).isZero();
      assertThat(rig.ordered.openCursor(new byte[0], new byte[] {-1}).next()).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void groupsThatAreShortOfRoomNeverTakeItByTurns(long seed) throws Exception {
    Random random = new Random(seed);
    int groups = 6;
    StoreRig rig = new StoreRig(300, random.nextInt(2_000, 20_000));
    long nanos = 0;
    for (int round = 0; round < 40; round++) {
      int written = random.nextInt(groups);
      Model.asIn(rig.store, written, seed).write(rig.store, written, random.nextInt(1, 8));
      random.ints(3, 0, groups).forEach(rig.store::prepareToLead);
      nanos += random.nextLong(1_000_000_000, 3_000_000_000L);
      for (int steps = 0; rig.store.maintain(nanos); steps++) {
        assertThat(steps).isLessThan(6 * groups);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3})
  void aCrashAtAnyStepLeavesAWholeCheckpointThatIsNoOlderThanTheLastFlush(long seed)
      throws Exception {
    StoreRig source = new StoreRig(300, 1 << 20);
    new Model(seed).write(source.store, 0, 22);
    Random random = new Random(seed);
    int crashes = 0;
    for (boolean finished = false; !finished; crashes++) {
      for (int attempt = 0; attempt < 4; attempt++) {
        StoreRig rig = new StoreRig(300, 1 << 20);
        long[] flushed = {0};
        rig.disk.failAfter(crashes);
        finished = runScript(rig, source, seed, flushed);
        rig.disk.failAfter(Integer.MAX_VALUE / 2);
        if (attempt == 0) {
          // A kill, and then a power cut that may undo what the next boot has not synced.
          rig.reopen();
          flushed[0] = Model.asIn(rig.store, 0, seed).op();
          rig.maintain();
        }
        rig.cutPower(random);
        rig.reopen();
        Model model = Model.asIn(rig.store, 0, seed);
        assertThat(model.op()).isGreaterThanOrEqualTo(flushed[0]);
        model.check(rig.store, 0);
        model.write(rig.store, 0, 1);
        rig.maintain();
        model.check(rig.store, 0);
      }
    }
    assertThat(crashes).isGreaterThan(50);
  }

  /** Returns whether it reached its end before the disk failed. */
  private static boolean runScript(StoreRig rig, StoreRig source, long seed, long[] flushed)
      throws Exception {
    try {
      Model model = new Model(seed);
      for (int i = 0; i < 4; i++) {
        model.write(rig.store, 0, 4);
        if (i % 2 == 1) {
          rig.store.flush();
          flushed[0] = model.op();
          rig.maintain();
        }
      }
      Model.copy(source.store, rig.store, 0);
      flushed[0] = 22;
      rig.maintain();
      rig.reopen();
      flushed[0] = 0;
      rig.store.drop(0);
      rig.maintain();
      rig.store.flush();
      return true;
    } catch (UncheckedIOException | IOException failed) {
      return false;
    }
  }

  /** Returns the op of the snapshot, or 0 if the install was given up. */
  private static long copyWhileBothGoOn(
      StoreRig source, StoreRig target, int group, long seed, Random random) {
    StateStore.Install install = target.store.beginInstall(group);
    try (StateStore.Snapshot snapshot =
        source.store.openSnapshot(group, install.inventory(), false)) {
      for (byte[] chunk = snapshot.next(random.nextInt(1, 2000));
          chunk.length > 0;
          chunk = snapshot.next(random.nextInt(1, 2000))) {
        install.add(chunk);
        if (random.nextInt(4) == 0) {
          StoreRig busy = random.nextBoolean() ? source : target;
          Model.asIn(busy.store, group, seed).write(busy.store, group, random.nextInt(1, 8));
          busy.store.flush();
          busy.maintain();
        }
        if (random.nextInt(30) == 0) {
          install.abort();
          return 0;
        }
      }
      install.commit(snapshot.checkpoint());
      return snapshot.checkpoint().op();
    }
  }

  private static StoreRig newRig(Random random) throws Exception {
    return new StoreRig(random.nextBoolean() ? 400 : 1 << 20, random.nextBoolean() ? 400 : 1 << 20);
  }
}
