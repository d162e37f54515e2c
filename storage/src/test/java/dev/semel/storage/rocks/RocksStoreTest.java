package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RocksStoreTest {
  private static final int ROWS = 2_000;
  private static final int GROUP_BYTES = ROWS * 500;

  @TempDir Path folder;
  private RocksStore store;
  private long op;

  @BeforeEach
  void open() throws Exception {
    store = RocksStore.open(folder);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void peekAnswersFromMemoryOrNotAtAll() {
    fill(0, Row.PERMANENT);
    Rows rows = store.rows(0);
    assertThat(rows.peek(key(ROWS / 2)).value()).as("before the flush").hasSize(500);
    store.flush();
    assertThat(rows.peek(key(ROWS / 2))).isSameAs(Rows.NOT_IN_MEMORY);
    byte[] value = rows.get(key(ROWS / 2)).value();
    assertThat(rows.peek(key(ROWS / 2)).value()).hasSize(500).isEqualTo(value);
    assertThat(IntStream.range(ROWS, 2 * ROWS).filter(i -> rows.peek(key(i)) != null))
        .hasSizeLessThan(ROWS / 100);
  }

  @Test
  void peekLeavesAFlushedExpiringRowToAReader() {
    fill(0, 64);
    store.flush();
    Rows rows = store.rows(0);
    assertThat(rows.get(key(ROWS / 2)).value()).hasSize(500);
    assertThat(rows.peek(key(ROWS / 2))).isSameAs(Rows.NOT_IN_MEMORY);
    assertThat(IntStream.range(ROWS, 2 * ROWS).filter(i -> rows.peek(key(i)) != null))
        .hasSizeLessThan(ROWS / 100);
  }

  @Test
  void onlyAPrimarysLookUpsKeepAFilterInUse() {
    fill(0, Row.PERMANENT);
    GroupRows rows = (GroupRows) store.rows(0);
    BucketTable table = rows.state().permanent();
    rows.get(key(1));
    assertThat(table.countIdleFlush()).isTrue();
    rows.peek(key(1));
    assertThat(table.countIdleFlush()).isFalse();
  }

  @Test
  void anExpiredBucketLeavesTheDiskInOneFlush() {
    fill(0, 64);
    store.flush();
    assertThat(store.bytesOnDisk()).isGreaterThan(GROUP_BYTES);
    write(0, List.of(), 64);
    store.flush();
    assertThat(store.bytesOnDisk()).isLessThan(GROUP_BYTES / 10);
    assertThat(store.rows(0).get(key(1))).isNull();
  }

  @Test
  void aGroupWithAHeldWatermarkKeepsOnlyItsOwnRows() throws Exception {
    IntStream.range(0, 4).forEach(group -> fill(group, 64));
    store.flush();
    IntStream.of(0, 1, 3).forEach(group -> write(group, List.of(), 64));
    store.flush();
    store.close();
    open();
    assertThat(store.bytesOnDisk()).isGreaterThan(4 * GROUP_BYTES);

    flushUntilSmallerThan(GROUP_BYTES * 3 / 2);
    assertThat(IntStream.range(0, ROWS)).allMatch(i -> store.rows(2).get(key(i)) != null);
  }

  @Test
  void aDroppedGroupAndAnAbortedInstallLeaveTheDisk() throws Exception {
    fill(0, Row.PERMANENT);
    StateStore.Install install = store.beginInstall(1);
    try (StateStore.Snapshot snapshot = store.openSnapshot(0)) {
      install.add(Model.drain(snapshot));
    }
    store.drop(0);
    install.abort();
    assertThat(store.bytesOnDisk()).isGreaterThan(2 * GROUP_BYTES);
    flushUntilSmallerThan(GROUP_BYTES / 10);
    assertThat(store.checkpoints()).isEmpty();
  }

  /** Every checkpoint moves every row to another bucket, and gives it the checkpoint's op. */
  @Test
  void aReaderNeverSeesPartOfACheckpoint() {
    int keys = 50;
    moveAll(keys);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < 150; round++) {
                moveAll(keys);
                store.flush();
              }
            });
    long latest = 0;
    for (int i = 0; !writer.isDone(); i = (i + 7) % keys) {
      long seen = ByteBuffer.wrap(store.rows(0).get(key(i)).value()).getLong();
      assertThat(seen).isGreaterThanOrEqualTo(latest);
      latest = seen;
      List<Row> scanned = store.rows(0).scan(key(0), key(keys), keys);
      assertThat(scanned.size()).isIn(0, keys);
    }
    writer.join();
  }

  @Test
  void callsAfterCloseThrowInsteadOfReachingFreedMemory() {
    fill(0, 64);
    Rows rows = store.rows(0);
    StateStore.Snapshot snapshot = store.openSnapshot(0);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (true) {
                assertThat(rows.get(key(1))).isNotNull();
              }
            });
    store.close();
    assertThatThrownBy(reader::join).hasCauseInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> snapshot.next(1)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(store::flush).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aSecondOpenOfTheFolderIsRefusedAndIsNotDamage() {
    assertThatThrownBy(() -> RocksStore.open(folder))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("LOCK");
  }

  private void flushUntilSmallerThan(long bytes) throws InterruptedException {
    while (store.bytesOnDisk() >= bytes) {
      store.flush();
      Thread.sleep(1);
    }
  }

  private void moveAll(int keys) {
    long replaces = op == 0 ? Change.NOTHING : bucketAt(op);
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(op + 1).array();
    write(0, changes(keys, i -> new Change(key(i), value, bucketAt(op + 1), replaces)), 0);
  }

  private static long bucketAt(long op) {
    return op % 3 * 64;
  }

  private void fill(int group, long bucket) {
    Random random = new Random(group);
    IntFunction<Change> incompressible =
        i -> {
          byte[] value = new byte[500];
          random.nextBytes(value);
          return new Change(key(i), value, bucket, Change.NOTHING);
        };
    write(group, changes(ROWS, incompressible), 0);
  }

  private void write(int group, List<Change> changes, long watermarkSeconds) {
    store.write(group, Model.checkpoint(++op), changes, watermarkSeconds);
  }

  private static List<Change> changes(int count, IntFunction<Change> change) {
    return IntStream.range(0, count).mapToObj(change).toList();
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
