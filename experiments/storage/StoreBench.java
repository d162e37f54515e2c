import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.OperatingSystemMXBean;
import dev.semel.engine.store.Change;
import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import dev.semel.storage.StateStore;
import dev.semel.storage.rocks.RocksStore;
import dev.semel.vsr.Checkpoint;
import dev.semel.vsr.Member;
import dev.semel.vsr.Members;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * One node's store under Larkfield's rows: 64 groups, checkpoints of 3 s at 160,000 orders a
 * second, run back to back. Arguments: folder, "ingest" or "memtable", rounds, retention in
 * seconds.
 */
public final class StoreBench {
  private static final int GROUPS = 64;
  private static final int LED_GROUPS = 13;
  private static final int CUSTOMERS_A_GROUP = 9_000_000 / GROUPS;
  private static final int ROUND_SECONDS = 3;
  private static final int ORDERS_A_WRITE = 160_000 * ROUND_SECONDS / GROUPS;
  private static final Members MEMBERS = new Members(0, List.of(new Member(1, 1)));

  private final SplittableRandom random = new SplittableRandom(1);
  private final StateStore store;
  private long op;
  private long inventingNanos;
  private long absentNanos;
  private long presentNanos;
  private long misses;

  private StoreBench(StateStore store) {
    this.store = store;
  }

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    try (StateStore store =
        args[1].equals("memtable") ? new MemtableStore(folder) : RocksStore.open(folder)) {
      new StoreBench(store).run(Integer.parseInt(args[2]), Long.parseLong(args[3]));
    }
  }

  /** Leaves a store with the customers, and so many rounds of orders that have not expired. */
  static void fill(StateStore store, int rounds) {
    StoreBench bench = new StoreBench(store);
    bench.loadCustomers();
    for (int round = 0; round < rounds; round++) {
      for (int group = 0; group < GROUPS; group++) {
        Checkpoint checkpoint = new Checkpoint(++bench.op, 0, MEMBERS);
        store.write(group, checkpoint, bench.orders(1000 + round / 8), 0);
      }
      store.flush();
    }
  }

  private void run(int rounds, long retentionSeconds) throws Exception {
    loadCustomers();
    long width = Long.highestOneBit(retentionSeconds * 3 / 4);
    long cpuBefore = processNanos();
    long writtenBefore = procValue("io", "write_bytes");
    long longestNanos = 0;
    long maxDisk = 0;
    for (long now = 0; now < (long) rounds * ROUND_SECONDS; now += ROUND_SECONDS) {
      long bucket = Math.ceilDiv(now + retentionSeconds, width) * width;
      long began = System.nanoTime() - inventingNanos;
      for (int group = 0; group < GROUPS; group++) {
        store.write(group, new Checkpoint(++op, 0, MEMBERS), orders(bucket), now);
      }
      store.flush();
      longestNanos = Math.max(longestNanos, System.nanoTime() - inventingNanos - began);
      maxDisk = Math.max(maxDisk, store.bytesOnDisk());
      for (int group = 0; group < LED_GROUPS; group++) {
        lookUp(store.rows(group));
      }
    }
    double orders = (double) rounds * GROUPS * ORDERS_A_WRITE;
    double led = orders * LED_GROUPS / GROUPS;
    long writeNanos = processNanos() - cpuBefore - inventingNanos - absentNanos - presentNanos;
    System.out.printf(
        "write %.2f us/order, absent %.2f us, present %.2f us, not in memory %.1f%% of orders,"
            + " longest round %.1f s, written %.0f B/order, disk %.1f GB, rss %.1f GB%n",
        writeNanos / orders / 1e3,
        absentNanos / led / 3e3,
        presentNanos / led / 1e3,
        misses * 100 / led,
        longestNanos / 1e9,
        (procValue("io", "write_bytes") - writtenBefore) / orders,
        maxDisk / 1e9,
        procValue("status", "VmHWM") / 1e6);
  }

  private void loadCustomers() {
    for (int group = 0; group < GROUPS; group++) {
      List<Change> changes = new ArrayList<>();
      for (int customer = 0; customer < CUSTOMERS_A_GROUP; customer++) {
        changes.add(new Change(key(customer, "c"), record(), Row.PERMANENT, Change.NOTHING));
      }
      store.write(group, new Checkpoint(++op, 0, MEMBERS), changes, 0);
    }
    store.flush();
  }

  private List<Change> orders(long bucket) {
    long began = threadNanos();
    TreeMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);
    for (int i = 0; i < ORDERS_A_WRITE; i++) {
      int customer = zipf();
      String id = hex(8);
      byte[] reply = new byte[40];
      random.nextBytes(reply);
      for (Change change :
          List.of(
              new Change(key(customer, "c"), record(), Row.PERMANENT, Row.PERMANENT),
              new Change(key(customer, "o" + id), body(id), bucket, Change.NOTHING),
              new Change(key(customer, "s" + id), record(), bucket, Change.NOTHING),
              new Change(key(customer, "i" + hex(16)), reply, bucket, Change.NOTHING))) {
        changes.put(change.key(), change);
      }
    }
    List<Change> sorted = List.copyOf(changes.values());
    inventingNanos += threadNanos() - began;
    return sorted;
  }

  private void lookUp(Rows rows) {
    long began = threadNanos();
    List<byte[]> absent = new ArrayList<>();
    List<byte[]> present = new ArrayList<>();
    for (int i = 0; i < ORDERS_A_WRITE; i++) {
      int customer = zipf();
      present.add(key(customer, "c"));
      absent.addAll(
          List.of(
              key(customer, "o" + hex(8)),
              key(customer, "s" + hex(8)),
              key(customer, "i" + hex(16))));
    }
    inventingNanos += threadNanos() - began;
    absentNanos += read(rows, absent, false);
    presentNanos += read(rows, present, true);
  }

  @SuppressWarnings("ReferenceEquality") // NOT_IN_MEMORY is a marker.
  private long read(Rows rows, List<byte[]> keys, boolean expected) {
    long began = threadNanos();
    for (byte[] key : keys) {
      Row row = rows.peek(key);
      if (row == Rows.NOT_IN_MEMORY) {
        misses++;
        row = rows.get(key);
      }
      if ((row != null) != expected) {
        throw new AssertionError("a wrong answer");
      }
    }
    return threadNanos() - began;
  }

  /** A group's share of Zipf 0.9, scattered over its keys. */
  private int zipf() {
    double low = Math.pow(0.3, 0.1);
    double rank = Math.pow(random.nextDouble(low, Math.pow(CUSTOMERS_A_GROUP, 0.1)), 10);
    return (int) (((long) rank) * 7919 % CUSTOMERS_A_GROUP);
  }

  private byte[] body(String id) {
    StringBuilder json =
        new StringBuilder("{\"id\":\"" + id + "\",\"card\":\"tok\",\"address\":\"");
    json.append(hex(50)).append("\",\"items\":[");
    while (json.length() < 520) {
      json.append("{\"sku\":\"sku-").append(random.nextInt(50_000)).append("\",\"quantity\":");
      json.append(random.nextInt(1, 5))
          .append(",\"cents\":")
          .append(random.nextInt(2000))
          .append("},");
    }
    return json.append("]}").toString().getBytes(US_ASCII);
  }

  private byte[] record() {
    return ("{\"v\":" + random.nextInt(100) + ",\"orders\":" + random.nextInt(9) + "}")
        .getBytes(US_ASCII);
  }

  private String hex(int bytes) {
    byte[] raw = new byte[bytes];
    random.nextBytes(raw);
    return HexFormat.of().formatHex(raw);
  }

  private static byte[] key(int customer, String name) {
    return ("larkfield/" + (1_000_000 + customer) + "/" + name).getBytes(US_ASCII);
  }

  static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static long processNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static long procValue(String file, String name) throws Exception {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[1]))
        .sum();
  }
}
