package dev.semel.storage.blocks;

import dev.semel.simulator.store.MemoryOrderedStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.wal.FakeDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;

/** One machine's store on a disk in memory. Both of its ports count their changes together. */
final class StoreRig {
  final FakeDisk disk = new FakeDisk(Runnable::run);
  final MemoryOrderedStore ordered =
      new MemoryOrderedStore() {
        @Override
        public synchronized byte[] peek(byte[] key) {
          peeks++;
          return super.peek(key);
        }

        @Override
        public synchronized Cursor openCursor(byte[] from, byte[] until) {
          scans++;
          return super.openCursor(from, until);
        }

        @Override
        protected void beforeChange() {
          try {
            disk.write(COUNTER, 0, new byte[0], 0);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        }
      };

  /** An empty file. Writing nothing to it counts as a change of the disk, and may fail. */
  private static final String COUNTER = "counter";

  private final BlockStore.Settings settings;
  private long nowNanos;
  BlockStore store;

  /** How many peeks have reached the ordered store. */
  int peeks;

  int scans;

  StoreRig(int fileBytes, long keyMapBytes) throws Exception {
    settings = new BlockStore.Settings(fileBytes, keyMapBytes, 0, 0);
    disk.create(COUNTER, 0);
    disk.syncFolder(() -> {});
    reopen();
  }

  /** Starts a new process, as after a kill. */
  void reopen() throws DamagedDisk, IOException {
    if (store != null) {
      store.close();
    }
    store = BlockStore.open(disk, ordered, settings);
  }

  void cutPower(Random random) {
    disk.cutPower(random, random.nextInt(3) / 2.0);
    ordered.crash(random);
  }

  /** Lets a second pass, and does all the background work that is due. */
  void maintain() {
    nowNanos += 1_000_000_000;
    for (boolean again = true; again; ) {
      again = store.maintain(nowNanos);
    }
  }

  /** Lets a minute pass, and deletes every file that is no longer needed. */
  void letSparesGo() {
    nowNanos += 60_000_000_000L;
    maintain();
    store.flush();
    maintain();
  }

  List<String> blockFiles() {
    return disk.list().stream().filter(name -> BlockFile.idOf(name) >= 0).toList();
  }
}
