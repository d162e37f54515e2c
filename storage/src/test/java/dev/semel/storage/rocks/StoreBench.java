package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.storage.Folders;
import dev.semel.storage.Model;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prices one replica's store, with rows of Larkfield's number and size: {@code StoreBench PART
 * ROUNDS ORDERS}. Each round writes that many orders to each of 16 groups, which hold a quarter of
 * the 9 million customers. The part is {@code blocks}, {@code permanent} or {@code both}. Nothing
 * expires, and each fifth of the rounds is priced by itself.
 */
final class StoreBench {
  private static final int GROUPS = Integer.getInteger("groups", 16);
  private static final int CUSTOMERS = Integer.getInteger("customers", 140_000);
  private static final int ORDERS_A_BLOCK = 6;
  private static final int ORDER_BYTES = 320;
  private static final long BUCKET = 1_000_000;
  private static final RowHash HASH = new RowHash(1, -1);

  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private StoreBench() {}

  static void main(String[] args) throws Exception {
    int rounds = Integer.parseInt(args[1]);
    int orders = Integer.parseInt(args[2]);
    Path folder = Files.createTempDirectory("store-bench");
    try (StoreFolder opened = StoreFolder.open(folder.resolve("a"), BlockStore.Settings.DEFAULT);
        StoreFolder empty = StoreFolder.open(folder.resolve("b"), BlockStore.Settings.DEFAULT)) {
      StateStore store = opened.store();
      for (int group = 0; group < GROUPS; group++) {
        List<Change> all = customers(IntStream.range(0, CUSTOMERS));
        store.write(group, Model.checkpoint(0), new GroupChanges(all, List.of(), 0));
      }
      for (int fifth = rounds / 5, op = 1; op + fifth <= rounds + 1; op += fifth) {
        double nanos = write(store, args[0], op, fifth, orders);
        System.out.printf("%s: %.2f us an order%n", args[0], nanos / 1e3 / fifth / GROUPS / orders);
      }
      peek(store);
      copy(store, empty.store());
    } finally {
      Folders.delete(folder);
    }
  }

  /** Returns the CPU time of the whole process, less that of making the rows. */
  private static long write(StateStore store, String part, int firstOp, int rounds, int orders) {
    long nanos = -processNanos();
    for (int op = firstOp; op < firstOp + rounds; op++) {
      for (int group = 0; group < GROUPS; group++) {
        nanos += threadNanos();
        // Zipf 0.9, scattered over the keys.
        IntStream buyers =
            IntStream.generate(
                    () ->
                        (int)
                            Math.pow(1 + (Math.pow(CUSTOMERS, 0.1) - 1) * RANDOM.nextDouble(), 10))
                .map(rank -> (int) (rank * 7_919L % CUSTOMERS))
                .limit(part.equals("blocks") ? 0 : orders);
        GroupChanges changes =
            new GroupChanges(
                customers(buyers), blocks(part.equals("permanent") ? 0 : orders, op), 0);
        nanos -= threadNanos();
        store.write(group, Model.checkpoint(op), changes);
      }
      store.flush();
    }
    return nanos + processNanos();
  }

  /** Asks for absent keys. The caches are emptied now and then, as other work does on a loop. */
  private static void peek(StateStore store) {
    long[] other = new long[16 << 20];
    long nanos = 0;
    int passes = 600;
    for (int pass = -200; pass < passes; pass++) {
      for (int i = 0; i < other.length; i += 8) {
        other[i]++;
      }
      List<byte[]> keys = Stream.generate(() -> randomBytes(40)).limit(16L * GROUPS).toList();
      long begun = System.nanoTime();
      for (int i = 0; i < keys.size(); i++) {
        other[0] += store.rows(i % GROUPS).peek(keys.get(i)) == null ? 0 : 1;
      }
      nanos += pass < 0 ? 0 : System.nanoTime() - begun;
    }
    System.out.printf("peek: %d ns an absent key%n", nanos / passes / (16L * GROUPS));
  }

  private static void copy(StateStore from, StateStore to) {
    long cpu = processNanos();
    long wall = System.nanoTime();
    long bytes = 0;
    for (int group = 0; group < GROUPS; group++) {
      StateStore.Install install = to.beginInstall(group);
      try (StateStore.Snapshot snapshot = from.openSnapshot(group, install.inventory(), false)) {
        for (byte[] chunk = snapshot.next(1 << 20);
            chunk.length > 0;
            chunk = snapshot.next(1 << 20)) {
          bytes += chunk.length;
          install.add(chunk);
        }
        install.commit(snapshot.checkpoint());
      }
    }
    System.out.printf(
        "copy, both ends on one thread: %d MB in %.1f s, with %.1f s of CPU%n",
        bytes / 1_000_000, (System.nanoTime() - wall) / 1e9, (processNanos() - cpu) / 1e9);
  }

  private static List<Change> customers(IntStream numbers) {
    return numbers
        .sorted()
        .distinct()
        .mapToObj(number -> ByteBuffer.allocate(30).put((byte) 2).putInt(18, number).array())
        .map(
            key ->
                new Change(
                    key,
                    ("{\"version\":"
                            + RANDOM.nextInt(99)
                            + ",\"orders\":"
                            + RANDOM.nextInt(99)
                            + "}")
                        .getBytes(UTF_8),
                    Row.PERMANENT))
        .toList();
  }

  /** An order has three rows, and writes the smallest in five blocks. */
  private static List<Block> blocks(int orders, int op) {
    List<Block> blocks = new ArrayList<>();
    List<byte[]> rewritten = new ArrayList<>();
    BlockWriter block = new BlockWriter(HASH);
    for (int order = 0; order < orders; order++) {
      block.add(randomBytes(16), randomBytes(ORDER_BYTES));
      block.add(randomBytes(16), randomBytes(16));
      rewritten.add(randomBytes(16));
      for (int at = order; at >= Math.max(0, order - 4 * ORDERS_A_BLOCK); at -= ORDERS_A_BLOCK) {
        block.add(rewritten.get(at), new byte[32]);
      }
      if (order % ORDERS_A_BLOCK == 0) {
        blocks.add(block.seal(op, BUCKET, BlockCompressor.PLAIN));
      }
    }
    return blocks;
  }

  private static byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static long processNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
