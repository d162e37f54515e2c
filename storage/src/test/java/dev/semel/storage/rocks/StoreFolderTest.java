package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.storage.FileDisk;
import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StoreFolderTest {
  private static final BlockStore.Settings SMALL = new BlockStore.Settings(500, 1 << 20, 0, 0);

  @TempDir Path folder;

  @Test
  void aReaderSeesEachRowAsSomeCheckpointDuringItsCallHadIt() throws Exception {
    int ops = 300;
    List<List<String>> history = new ArrayList<>();
    for (Model model = new Model(3); model.op() <= ops; model.advance(1)) {
      history.add(IntStream.range(0, Model.KEYS).mapToObj(model::expected).toList());
    }
    AtomicInteger written = new AtomicInteger();
    try (StoreFolder opened = StoreFolder.open(folder.resolve("read"), SMALL);
        StoreFolder source = StoreFolder.open(folder.resolve("source"), SMALL)) {
      StateStore store = opened.store();
      CompletableFuture<Void> reader =
          CompletableFuture.runAsync(
              () -> readUntil(ops, store.rows(0), written, history),
              task -> new Thread(task).start());
      try {
        Model model = new Model(3);
        for (int op = 1; op <= ops; op++) {
          var changes = model.advance(1);
          source.store().write(0, Model.checkpoint(op), changes);
          if (op % 10 == 0) {
            Model.copy(source.store(), store, 0);
          } else {
            store.write(0, Model.checkpoint(op), changes);
          }
          written.set(op);
        }
      } finally {
        written.set(ops);
        reader.join();
      }
    }
  }

  private static void readUntil(
      int ops, Rows rows, AtomicInteger written, List<List<String>> history) {
    Random random = new Random(1);
    for (int first = written.get(); first < ops; first = written.get()) {
      int number = random.nextInt(Model.KEYS);
      boolean peeks = random.nextBoolean();
      String seen = Model.show(peeks ? rows.peek(Model.key(number)) : rows.get(Model.key(number)));
      List<List<String>> possible = history.subList(first, Math.min(ops, written.get() + 1) + 1);
      if (!peeks || !seen.equals("not in memory")) {
        assertThat(possible.stream().map(each -> each.get(number))).contains(seen);
      }
    }
  }

  @Test
  void aReaderNeverSeesPartOfACheckpoint() throws Exception {
    int keys = 50;
    try (StoreFolder opened = StoreFolder.open(folder, SMALL)) {
      StateStore store = opened.store();
      moveAll(store, keys, 1);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int op = 2; op <= 151; op++) {
                  moveAll(store, keys, op);
                  store.flush();
                }
              });
      try {
        long latest = 0;
        for (int i = 0; !writer.isDone(); i = (i + 7) % keys) {
          long seen = ByteBuffer.wrap(store.rows(0).get(Model.key(i)).value()).getLong();
          assertThat(seen).isGreaterThanOrEqualTo(latest);
          latest = seen;
          assertThat(store.rows(0).scan(new byte[] {3}, new byte[] {4}, keys).size())
              .isIn(0, keys * 2 / 5);
        }
      } finally {
        writer.join();
      }
    }
  }

  /** Gives each key the op as its value, and moves it on among two buckets and permanent rows. */
  private static void moveAll(StateStore store, int keys, long op) {
    TreeMap<byte[], Change> permanent = new TreeMap<>(Arrays::compareUnsigned);
    List<Block> blocks = new ArrayList<>();
    for (long at = op - 1; at <= op; at++) {
      long bucket = at % 3 == 0 ? Row.PERMANENT : at % 3 * 64;
      byte[] value = at == op ? ByteBuffer.allocate(Long.BYTES).putLong(op).array() : null;
      Stream<byte[]> all = IntStream.range(0, keys).mapToObj(Model::key);
      if (bucket == Row.PERMANENT) {
        all.forEach(key -> permanent.put(key, new Change(key, value, bucket)));
      } else {
        BlockWriter block = new BlockWriter(new RowHash(1, -1));
        all.forEach(key -> block.add(key, value));
        blocks.add(block.seal(op, bucket, new BlockCompressor(new byte[0])));
      }
    }
    blocks.sort(Comparator.comparingLong(Block::bucket));
    store.write(
        0, Model.checkpoint(op), new GroupChanges(List.copyOf(permanent.values()), blocks, 0));
  }

  @Test
  void aSecondOpenOfTheFolderIsRefusedAndIsNotDamage() throws Exception {
    try (StoreFolder _ = StoreFolder.open(folder, SMALL)) {
      assertThatThrownBy(() -> StoreFolder.open(folder, SMALL))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("LOCK");
    }
  }

  @Test
  void aClosedStoreThrowsAndDoesNotCrashTheProcess() throws Exception {
    StoreFolder opened = StoreFolder.open(folder, SMALL);
    new Model(2).write(opened.store(), 0, 3);
    Rows rows = opened.store().rows(0);
    StateStore.Snapshot snapshot = opened.store().openSnapshot(0, new byte[1], false);
    CountDownLatch reading = new CountDownLatch(1);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (true) {
                IntStream.range(0, Model.KEYS).forEach(number -> rows.get(Model.key(number)));
                reading.countDown();
              }
            });
    reading.await();

    opened.close();

    assertThatThrownBy(reader::join).hasCauseInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> rows.scan(new byte[0], new byte[1], 1))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> snapshot.next(1 << 20)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(opened.store()::flush).isInstanceOf(IllegalStateException.class);
    snapshot.close();
  }

  @Test
  void aMigratedStoreGoesOnAndCatchesUpFromOneThatMigratedAtAnotherOp() throws Exception {
    Model ahead = Model.at(6, 9);
    OldLayout.write(folder.resolve("ahead"), List.of(ahead));
    OldLayout.write(folder.resolve("behind"), List.of(Model.at(6, 7)));
    assertThat(StoreFolder.checkpointsIn(folder.resolve("ahead")).get(0).op()).isEqualTo(9);

    try (StoreFolder source = StoreFolder.open(folder.resolve("ahead"), SMALL);
        StoreFolder behind = StoreFolder.open(folder.resolve("behind"), SMALL)) {
      ahead.write(source.store(), 0, 3);
      ahead.check(source.store(), 0);
      Model.at(6, 7).write(behind.store(), 0, 3);
      Model.at(6, 10).check(behind.store(), 0);

      Model.copy(source.store(), behind.store(), 0);
      ahead.check(behind.store(), 0);
    }
  }

  @Test
  void onlyAMigratedStoreAndItsCopiesSayThatTheyHoldRowsOfTheFirstRelease() throws Exception {
    OldLayout.write(folder.resolve("old"), List.of(Model.at(6, 9)));
    try (StoreFolder migrated = StoreFolder.open(folder.resolve("old"), SMALL);
        StoreFolder fresh = StoreFolder.open(folder.resolve("new"), SMALL)) {
      new Model(3).write(fresh.store(), 0, 3);
      assertThat(fresh.store().rows(0).mayHoldVersion1Rows()).isFalse();
      assertThat(migrated.store().rows(0).mayHoldVersion1Rows()).isTrue();

      Model.copy(migrated.store(), fresh.store(), 0);
      assertThat(fresh.store().rows(0).mayHoldVersion1Rows()).isTrue();
    }
  }

  @Test
  void aMigrationThatWouldFillTheDiskDoesNotBegin() throws Exception {
    OldLayout.write(folder, List.of(Model.at(6, 9)));

    assertThatThrownBy(() -> Migration.checkSpace(folder, 1_000))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("needs 1 MB of free disk space, and there are 0 MB");
  }

  @Test
  void manyThreadsReadMoreFilesThanMayBeOpen() throws Exception {
    try (FileDisk disk = new FileDisk(folder, 2)) {
      for (byte i = 0; i < 8; i++) {
        disk.create("" + i, 0);
        disk.write("" + i, 0, new byte[] {i}, 1);
      }
      assertThat(IntStream.range(0, 20_000).parallel().filter(i -> firstByte(disk, i % 8) != i % 8))
          .isEmpty();
    }
  }

  /** It needs Linux, and a temporary folder on a file system with a page cache. */
  @Test
  @Tag("external")
  void bytesInThePageCacheAreReadUntilTheirFileIsDeleted() throws Exception {
    try (FileDisk disk = new FileDisk(folder, 2)) {
      disk.create("file", 0);
      disk.write("file", 0, new byte[] {1, 2, 3}, 3);

      assertThat(disk.readCached("file", 1, 2)).containsExactly(2, 3);
      assertThat(disk.readCached("file", 1, 3)).isNull();
      disk.delete("file");
      assertThat(disk.readCached("file", 1, 2)).isNull();
    }
  }

  private static int firstByte(FileDisk disk, int file) {
    try {
      byte[] cached = disk.readCached("" + file, 0, 1);
      return (cached == null ? disk.read("" + file, 0, 1) : cached)[0];
    } catch (IOException failure) {
      throw new AssertionError(failure);
    }
  }
}
