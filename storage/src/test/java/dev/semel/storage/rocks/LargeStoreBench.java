package dev.semel.storage.rocks;

import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.storage.Folders;
import dev.semel.storage.Model;
import dev.semel.storage.PageCache;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Shows what grows with a store: {@code LargeStoreBench FOLDER GROUPS ROUNDS}. Each round gives
 * each group 5,000 orders with Larkfield's keys and tiny values, so 312 rounds are a group's share
 * of 100 million. They fill four buckets, and the page cache is emptied after every round. Linux
 * only.
 */
final class LargeStoreBench {
  private static final int ORDERS = 5_000;
  private static final int ORDERS_A_BLOCK = 6;
  private static final int LOOK_UPS = 4_000;
  private static final RowHash HASH = new RowHash(1, -1);
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private final Path folder;
  private final StateStore store;
  private final int groups;

  private LargeStoreBench(Path folder, StateStore store, int groups) {
    this.folder = folder;
    this.store = store;
    this.groups = groups;
  }

  static void main(String[] args) throws Exception {
    Path folder = Files.createDirectory(Path.of(args[0]));
    int groups = Integer.parseInt(args[1]);
    int rounds = Integer.parseInt(args[2]);
    try {
      try (StoreFolder opened = StoreFolder.open(folder, BlockStore.Settings.DEFAULT)) {
        LargeStoreBench bench = new LargeStoreBench(folder, opened.store(), groups);
        int from = 0;
        for (int until : new int[] {8, 24, rounds / 3, rounds}) {
          bench.write(from, until, Math.ceilDiv(rounds, 4));
          bench.peekAtAbsentKeys();
          bench.readOldOrders(until);
          from = until;
        }
      }
      try (StoreFolder opened = StoreFolder.open(folder, BlockStore.Settings.DEFAULT)) {
        new LargeStoreBench(folder, opened.store(), groups).awaitKeyMaps();
      }
    } finally {
      Folders.delete(folder);
    }
  }

  private void write(int from, int until, int roundsABucket) throws IOException {
    long cpuNanos = 0;
    long longestNanos = 0;
    for (int round = from; round < until; round++) {
      GroupChanges changes = new GroupChanges(List.of(), blocks(round, round / roundsABucket), 0);
      long begun = System.nanoTime();
      cpuNanos -= threadNanos();
      for (int group = 0; group < groups; group++) {
        store.write(group, Model.checkpoint(round + 1), changes);
      }
      store.flush();
      cpuNanos += threadNanos();
      longestNanos = Math.max(longestNanos, System.nanoTime() - begun);
      emptyPageCache();
    }
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "%d rounds: heap %d MB; writing %.2f us an order, longest round %d ms;",
        until,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
        cpuNanos / 1e3 / (until - from) / groups / ORDERS,
        longestNanos / 1_000_000);
    System.out.print(" " + store.keyMapUse() + ";");
  }

  /** The processor's caches are emptied now and then, as other work does on a loop. */
  private void peekAtAbsentKeys() {
    long[] other = new long[8 << 20];
    long nanos = 0;
    long doubts = 0;
    int passes = 400;
    for (int pass = -passes; pass < passes; pass++) {
      for (int i = 0; pass >= 0 && i < other.length; i += 8) {
        other[i]++;
      }
      List<byte[]> keys = RANDOM.longs(256).mapToObj(order -> key(order, 3)).toList();
      long begun = threadNanos();
      for (int i = 0; i < keys.size(); i++) {
        doubts += store.rows(i % groups).peek(keys.get(i)) == null ? 0 : 1;
      }
      nanos += pass < 0 ? 0 : threadNanos() - begun;
    }
    System.out.printf(
        " absent %d ns, %.3f%% in doubt;", nanos / passes / 256, 100.0 * doubts / passes / 512);
  }

  private void readOldOrders(int rounds) throws IOException {
    long[] waits = new long[LOOK_UPS];
    long cpuNanos = 0;
    long reads = -threadIo("syscr");
    long bytes = -threadIo("read_bytes");
    for (int i = 0; i < LOOK_UPS; i++) {
      if (i % 100 == 0) {
        emptyPageCache();
      }
      long order = RANDOM.nextLong((long) rounds * ORDERS);
      Rows rows = store.rows(i % groups);
      long begun = System.nanoTime();
      cpuNanos -= threadNanos();
      if (rows.get(key(order, 0)).value()[0] != (byte) order) {
        throw new AssertionError("order " + order + " has another value");
      }
      cpuNanos += threadNanos();
      waits[i] = System.nanoTime() - begun;
    }
    Arrays.sort(waits);
    System.out.printf(
        " present %d us of CPU, p99 %d us, %.1f reads, %d KB%n",
        cpuNanos / 1000 / LOOK_UPS,
        waits[LOOK_UPS * 99 / 100] / 1000,
        (reads + threadIo("syscr")) / (double) LOOK_UPS,
        (bytes + threadIo("read_bytes")) / 1000 / LOOK_UPS);
  }

  private void awaitKeyMaps() throws Exception {
    emptyPageCache();
    long begun = System.nanoTime();
    for (int group = 0; group < groups; group++) {
      while (store.rows(group).peek(key(RANDOM.nextLong(), 3)) != null) {
        Thread.sleep(1);
      }
    }
    System.out.printf(
        "after a boot: %d ms a group to map%n", (System.nanoTime() - begun) / 1_000_000 / groups);
  }

  private void emptyPageCache() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve(StoreFolder.BLOCKS))) {
      files.forEach(PageCache::drop);
    }
  }

  /** An order has three rows, and writes the last in five blocks. */
  private static List<Block> blocks(int round, int bucket) {
    List<Block> blocks = new ArrayList<>();
    BlockWriter block = new BlockWriter(HASH);
    for (int i = 1; i <= ORDERS; i++) {
      long order = (long) round * ORDERS + i - 1;
      byte[] value = {(byte) order};
      block.add(key(order, 0), value);
      block.add(key(order, 1), value);
      for (int back = 0; back < 5; back++) {
        block.add(key(order - (long) back * ORDERS_A_BLOCK, 2), value);
      }
      if (i % ORDERS_A_BLOCK == 0 || i == ORDERS) {
        blocks.add(block.seal(round + 1, 1_000_000 + bucket, BlockCompressor.PLAIN));
      }
    }
    return blocks;
  }

  private static byte[] key(long order, int row) {
    return ByteBuffer.allocate(9).put((byte) row).putLong(order).array();
  }

  private static long threadIo(String counter) throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
        .filter(line -> line.startsWith(counter))
        .mapToLong(line -> Long.parseLong(line.substring(counter.length() + 2)))
        .sum();
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
