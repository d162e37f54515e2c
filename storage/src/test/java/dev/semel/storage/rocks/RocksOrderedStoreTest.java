package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.storage.CorruptStore;
import dev.semel.storage.Folders;
import dev.semel.storage.OrderedStore;
import java.io.File;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Status;

@Timeout(120)
class RocksOrderedStoreTest {
  private static final int ROW_BYTES = 100_000;

  @TempDir Path folder;

  @Test
  void batchesThatDeleteARangeAndPutRowsCanBeWrittenAtOnce() throws Exception {
    int writers = 6;
    int rounds = 500;
    try (RocksOrderedStore store = open(true, () -> Long.MAX_VALUE)) {
      IntStream.range(0, writers)
          .mapToObj(
              writer ->
                  CompletableFuture.runAsync(
                      () -> replaceRow(store, writer, rounds), task -> new Thread(task).start()))
          .toList()
          .forEach(CompletableFuture::join);
      store.sync();

      for (int writer = 0; writer < writers; writer++) {
        assertThat(ByteBuffer.wrap(store.get(key(0, writer))).getInt()).isEqualTo(rounds);
      }
    }
  }

  @Test
  void itsThreadsCanBeSlowedAndAClosedStoreIgnoresThat() throws Exception {
    RocksTuning tuning = new RocksTuning(true);
    RocksOrderedStore store = RocksOrderedStore.open(folder, true, () -> Long.MAX_VALUE, tuning);
    try (store) {
      store.slowTo(0.25);
      assertThat(tuning.writeRate.getBytesPerSecond()).isEqualTo(24 << 20);
    }
    store.slowTo(1);
  }

  /** RocksDB fails a read that names a timestamp, since this store keeps none. */
  @Test
  void aPeekThatFailsIsNotTakenForAnAbsentRow() throws Exception {
    RocksTuning tuning = new RocksTuning(true);
    try (Slice timestamp = new Slice(new byte[Long.BYTES]);
        RocksOrderedStore store =
            RocksOrderedStore.open(folder, true, () -> Long.MAX_VALUE, tuning)) {
      replaceRow(store, 0, 1);
      assertThat(store.peek(key(0, 0))).isNotEmpty();

      tuning.peeks.setTimestamp(timestamp);
      assertThatThrownBy(() -> store.peek(key(0, 0))).isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void aThousandSmallGroupsCanShareOneTable() throws Exception {
    try (RocksOrderedStore store =
        RocksOrderedStore.open(folder, true, () -> Long.MAX_VALUE, new RocksTuning(false))) {
      for (int file = 0; file < RocksTuning.LEVEL_0_FILES; file++) {
        OrderedStore.Batch batch = store.newBatch();
        IntStream.range(0, 1024).forEach(group -> batch.put(key(group, 0), new byte[1]));
        batch.commit();
        store.sync();
      }
      await(() -> store.checks().size() == 1);
    }
  }

  /** A folder that has a file's name keeps RocksDB from writing it, as a full disk does. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCompactionWaitsForRoomAndThenFreesOldVersions(boolean canRecordOptions) throws Exception {
    AtomicLong freeBytes = new AtomicLong();
    try (RocksOrderedStore store = open(true, freeBytes::get)) {
      for (int number = 0; number < 500 && !canRecordOptions; number++) {
        Files.createDirectory(folder.resolve("OPTIONS-%06d.dbtmp".formatted(number)));
      }
      rewriteAndSync(store);
      await(() -> store.reservedBytes() > ROW_BYTES);
      Thread.sleep(500);
      int versions = 2 * RocksTuning.LEVEL_0_FILES;
      for (int i = 1; i < versions; i++) {
        rewriteAndSync(store);
      }
      await(() -> store.reservedBytes() == store.bytesOnDisk());
      assertThat(store.bytesOnDisk()).isGreaterThan((long) versions * ROW_BYTES);

      freeBytes.set(2 * store.bytesOnDisk());
      await(() -> store.bytesOnDisk() < 2 * ROW_BYTES && store.reservedBytes() < 2 * ROW_BYTES);
    }
  }

  /** The disk has the node's reserve free, and room for a compaction, but not for a third copy. */
  @Test
  void rowsThatASnapshotReplacesGiveTheirSpaceBackOnATightDisk() throws Exception {
    int rows = 3000;
    long copyBytes = (long) rows * ROW_BYTES;
    long diskBytes = 2 * copyBytes + (512 << 20);
    try (RocksOrderedStore store = open(true, () -> diskBytes - bytesInFolder())) {
      putNoise(store, 1, rows / 10);
      store.sync();
      putNoise(store, 1, rows);
      store.sync();
      await(() -> store.bytesOnDisk() < copyBytes * 21 / 20);

      putNoise(store, 2, rows);
      deleteAll(store, 1);
      store.sync();

      await(() -> store.bytesOnDisk() < copyBytes * 11 / 10);
      assertThat(IntStream.range(0, rows)).allMatch(row -> store.get(key(2, row)) != null);
    }
  }

  @Test
  void filesOfDeletedRowsAreDroppedWithNoRoomButOnlyOnceTheDeletionIsDurable() throws Exception {
    AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
    try (RocksOrderedStore store = open(true, freeBytes::get)) {
      for (int file = 0; file < RocksTuning.LEVEL_0_FILES; file++) {
        putNoise(store, 1, 4);
        putNoise(store, 2, 1);
        store.sync();
      }
      await(() -> store.bytesOnDisk() < 6 * ROW_BYTES);
      deleteAll(store, 1);
      Thread.sleep(500);
    }

    freeBytes.set(0);
    try (RocksOrderedStore store = open(false, freeBytes::get)) {
      assertThat(store.get(key(1, 0))).hasSize(ROW_BYTES);
      deleteAll(store, 1);
      store.sync();

      await(() -> store.bytesOnDisk() < 2 * ROW_BYTES);
      assertThat(store.get(key(2, 0))).hasSize(ROW_BYTES);
    }
  }

  @Test
  void aCompactionOfDeadRowsRunsWithNoRoomForACopyOfItsInput() throws Exception {
    long freeBytes = (long) ROW_BYTES * RocksTuning.LEVEL_0_FILES * 3 / 2;
    try (RocksOrderedStore store = open(true, () -> freeBytes)) {
      for (int i = 1; i < RocksTuning.LEVEL_0_FILES; i++) {
        rewriteAndSync(store);
      }
      await(() -> store.reservedBytes() == store.bytesOnDisk());
      rewriteAndSync(store);
      await(() -> store.bytesOnDisk() < 2 * ROW_BYTES);
      assertThat(store.get(key(0, 0))).hasSize(ROW_BYTES);
    }
  }

  @Test
  void filesDoNotPileUpWhileCompactionsWaitForRoom() throws Exception {
    int rounds = 5 * RocksTuning.LEVEL_0_FILES;
    try (RocksOrderedStore store = open(true, () -> 10L * ROW_BYTES)) {
      putNoise(store, 1, 20);
      store.sync();
      await(() -> store.reservedBytes() == store.bytesOnDisk());
      Thread.sleep(500);
      for (int round = 1; round <= rounds; round++) {
        OrderedStore.Batch batch = store.newBatch();
        batch.put(key(0, 0), key(0, round));
        batch.put(key(2, round), key(0, round));
        batch.commit();
        store.sync();
      }

      await(() -> store.checks().size() < RocksTuning.LEVEL_0_FILES);
      assertThat(store.get(key(0, 0))).isEqualTo(key(0, rounds));
      assertThat(IntStream.rangeClosed(1, rounds)).allMatch(it -> store.get(key(2, it)) != null);
      assertThat(store.get(key(1, 0))).hasSize(ROW_BYTES);
    }
  }

  @Test
  void rowsThatShrinkInTheLogShrinkHereToo() throws Exception {
    try (RocksOrderedStore store = open(true, () -> Long.MAX_VALUE)) {
      IntStream.range(0, 100).forEach(i -> put(store, key(0, i)));
      store.sync();
      assertThat(store.bytesOnDisk()).isLessThan(ROW_BYTES);
    }
  }

  @Test
  void aFailedFlushFailsEveryLaterCallAndHoldsNoWriter() throws Exception {
    Path lost = folder.resolve("lost");
    try (RocksOrderedStore store =
        RocksOrderedStore.open(lost, true, () -> Long.MAX_VALUE, new RocksTuning(true))) {
      Folders.delete(lost);
      Files.createFile(lost);

      assertThatThrownBy(
              () -> {
                for (int i = 0; ; i++) {
                  put(store, key(0, i));
                }
              })
          .hasMessageContaining(lost.toString());
      await(() -> catchThrowable(store::reservedBytes) != null);
      assertThatThrownBy(() -> store.get(key(0, 0))).isInstanceOf(UncheckedIOException.class);
    }
  }

  /** A folder opens as a file does, and then every read of it fails. */
  @Test
  void aFileThatCannotBeReadIsDamageAndIsNamed() throws Exception {
    open(true, () -> Long.MAX_VALUE).close();
    Path manifest = folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    Files.delete(manifest);
    Files.createDirectory(manifest);

    Throwable failure =
        catchThrowable(() -> RocksOrderedStore.open(folder, false, () -> 0, new RocksTuning(true)));

    assertThat(RocksFailures.translate((RocksDBException) failure))
        .isInstanceOf(CorruptStore.class)
        .hasMessageContaining(manifest + " cannot be read");
  }

  @Test
  void aReadThatFailedOnlyOnceIsNotDamage() throws Exception {
    Path table = Files.writeString(folder.resolve("000009.sst"), "readable");
    String text = "While pread offset 0 len 8: " + table + ": Input/output error";
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, text);

    assertThat(RocksFailures.translate(new RocksDBException(text, status)))
        .isInstanceOf(UncheckedIOException.class);
  }

  /** RocksDB only moves files that hold a single key, so the deletion gives each a range. */
  private static void rewriteAndSync(OrderedStore store) {
    OrderedStore.Batch batch = store.newBatch();
    byte[] noise = new byte[ROW_BYTES];
    new Random(1).nextBytes(noise);
    batch.put(key(0, 0), noise);
    batch.delete(key(0, 1));
    batch.commit();
    store.sync();
  }

  private RocksOrderedStore open(boolean isNew, LongSupplier freeBytes) throws RocksDBException {
    return RocksOrderedStore.open(folder, isNew, freeBytes, new RocksTuning(true));
  }

  private static void putNoise(OrderedStore store, int generation, int rows) {
    byte[] noise = new byte[ROW_BYTES];
    new Random(1).nextBytes(noise);
    for (int row = 0; row < rows; row++) {
      OrderedStore.Batch batch = store.newBatch();
      batch.put(key(generation, row), noise);
      batch.commit();
    }
  }

  private static void deleteAll(OrderedStore store, int generation) {
    OrderedStore.Batch batch = store.newBatch();
    batch.deleteRange(key(generation, 0), key(generation + 1, 0));
    batch.commit();
  }

  private long bytesInFolder() {
    return Stream.of(folder.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private static void put(OrderedStore store, byte[] key) {
    OrderedStore.Batch batch = store.newBatch();
    batch.put(key, new byte[ROW_BYTES]);
    batch.commit();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private static void replaceRow(OrderedStore store, int writer, int rounds) {
    for (int round = 1; round <= rounds; round++) {
      OrderedStore.Batch batch = store.newBatch();
      batch.deleteRange(key(1 + writer, round), key(1 + writer, round + 1));
      batch.put(key(0, writer), ByteBuffer.allocate(20_000).putInt(round).array());
      batch.commit();
    }
  }

  private static byte[] key(int high, int low) {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(high).putInt(low).array();
  }
}
