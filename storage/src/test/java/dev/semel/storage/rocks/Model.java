package dev.semel.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** What one group should hold. Its next write depends only on its seed and its op. */
final class Model {
  private static final int KEYS = 300;
  private static final byte[] END = {-1, -1, -1};

  private final long seed;
  private final TreeMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long op;

  Model(long seed) {
    this.seed = seed;
  }

  static Model at(long seed, long op) {
    Model model = new Model(seed);
    while (model.op < op) {
      model.advance();
    }
    return model;
  }

  static Checkpoint checkpoint(long op) {
    return new Checkpoint(op, 7, new Members(1, List.of(new Member(3, -5))));
  }

  /** Of several lengths, the empty one too, and on both sides of the sign bit. */
  static byte[] key(int number) {
    return number == 0 ? new byte[0] : BigInteger.valueOf(number - KEYS / 2).toByteArray();
  }

  static List<Row> drain(StateStore.Snapshot snapshot) {
    List<Row> all = new ArrayList<>();
    List<Row> part;
    do {
      part = snapshot.next(500);
      all.addAll(part);
    } while (!part.isEmpty());
    return all;
  }

  long seed() {
    return seed;
  }

  long op() {
    return op;
  }

  List<Row> rows() {
    return List.copyOf(rows.values());
  }

  void writeNext(StateStore store, int group) {
    List<Change> changes = advance();
    store.write(group, checkpoint(op), changes, op);
  }

  void check(StateStore store, int group) {
    assertThat(store.checkpoints().get(group)).isEqualTo(op == 0 ? null : checkpoint(op));
    Rows stored = store.rows(group);
    for (byte[] key : IntStream.range(0, KEYS).mapToObj(Model::key).toList()) {
      String expected = show(rows.get(key));
      assertThat(show(stored.peek(key))).isIn(expected, "not in memory");
      assertThat(show(live(stored.get(key)))).isEqualTo(expected);
    }
    checkScan(stored, new byte[0], END, KEYS);
    checkScan(stored, key(KEYS / 2 + (int) (op % 50)), key(KEYS / 2 + 90), 1 + (int) (op % 20));
  }

  void checkSnapshot(StateStore.Snapshot snapshot) {
    assertThat(snapshot.checkpoint()).isEqualTo(checkpoint(op));
    assertThat(drain(snapshot).stream().map(this::show))
        .containsExactlyInAnyOrderElementsOf(rows.values().stream().map(this::show).toList());
  }

  private void checkScan(Rows stored, byte[] from, byte[] until, int limit) {
    long throughSeconds = op + 1 + limit % 7;
    List<byte[]> expiring = stored.expiringKeys(from, until, throughSeconds, Integer.MAX_VALUE);
    assertThat(expiring)
        .isSortedAccordingTo(Arrays::compareUnsigned)
        .containsAll(
            rows.subMap(from, until).values().stream()
                .filter(row -> Row.expiresBy(row.bucket(), throughSeconds))
                .map(Row::key)
                .toList());
    assertThat(stored.expiringKeys(from, until, throughSeconds, limit))
        .containsExactlyElementsOf(expiring.stream().limit(limit).toList());
    assertThat(stored.scan(from, until, limit).stream().map(this::show))
        .containsExactlyElementsOf(
            rows.subMap(from, until).values().stream()
                .filter(row -> row.bucket() == Row.PERMANENT)
                .limit(limit)
                .map(this::show)
                .toList());
  }

  /** The watermark is the op, so that buckets come and go. */
  List<Change> advance() {
    Random random = new Random(seed * 1_000_003 + ++op);
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    random.ints(random.nextInt(80), 0, KEYS).forEach(number -> keys.add(key(number)));
    List<Change> changes = new ArrayList<>();
    for (byte[] key : keys) {
      byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(40)];
      long bucket = random.nextBoolean() ? Row.PERMANENT : (op / 4 + random.nextInt(1, 4)) * 4;
      Row old = rows.remove(key);
      if (value != null) {
        random.nextBytes(value);
        rows.put(key, new Row(key, value, bucket));
      }
      changes.add(new Change(key, value, bucket, old == null ? Change.NOTHING : old.bucket()));
    }
    rows.values().removeIf(row -> live(row) == null);
    return changes;
  }

  private Row live(Row row) {
    return row != null && (row.bucket() == Row.PERMANENT || row.bucket() > op) ? row : null;
  }

  @SuppressWarnings("ReferenceEquality")
  private String show(Row row) {
    if (row == Rows.NOT_IN_MEMORY) {
      return "not in memory";
    }
    HexFormat hex = HexFormat.of();
    return live(row) == null
        ? "absent"
        : hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()) + "@" + row.bucket();
  }
}
