package dev.semel.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Block;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.rows.Rows;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * What one group should hold. Each op's changes depend only on the seed and the op. They put,
 * delete and move rows between buckets, and the watermark is the op, so buckets come and go.
 */
public final class Model {
  public static final int KEYS = 120;

  private static final int FAMILIES = 5;
  private static final byte[] END = {-1};

  /** With odd seeds only 16 hashes are left, of four families, so nearly every key collides. */
  private static final long COLLIDING = 0xC000_0000_0000_0003L;

  private final long seed;
  private final TreeMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long op;

  public Model(long seed) {
    this.seed = seed;
  }

  public static Model at(long seed, long op) {
    Model model = new Model(seed);
    model.advance((int) op);
    return model;
  }

  /** The model at whichever op a store has the group. */
  public static Model asIn(StateStore store, int group, long seed) {
    Checkpoint checkpoint = store.checkpoints().get(group);
    return at(seed, checkpoint == null ? 0 : checkpoint.op());
  }

  public static Checkpoint checkpoint(long op) {
    return new Checkpoint(op, 7, new Members(1, List.of(new Member(3, -5))));
  }

  /** Of several lengths, and on both sides of the sign bit. */
  public static byte[] key(int number) {
    byte[] family = family(number % FAMILIES);
    byte[] key = Arrays.copyOf(family, family.length + 1 + number % 3);
    key[family.length] = (byte) (2 * number);
    return key;
  }

  /** Sends a group from one store to another, and returns the bytes that this took. */
  public static long copy(StateStore from, StateStore to, int group) {
    return send(from, to, group, false);
  }

  /** Sends only the sealed files, and returns the bytes that this took. */
  public static long copyFiles(StateStore from, StateStore to, int group) {
    return send(from, to, group, true);
  }

  private static long send(StateStore from, StateStore to, int group, boolean filesOnly) {
    StateStore.Install install = to.beginInstall(group);
    try (StateStore.Snapshot snapshot = from.openSnapshot(group, install.inventory(), filesOnly)) {
      long bytes = 0;
      for (byte[] chunk = snapshot.next(700); chunk.length > 0; chunk = snapshot.next(700)) {
        bytes += chunk.length;
        install.add(chunk);
      }
      if (filesOnly) {
        install.abort();
      } else {
        install.commit(snapshot.checkpoint());
      }
      return bytes;
    }
  }

  public long op() {
    return op;
  }

  public List<Row> rows() {
    return List.copyOf(rows.values());
  }

  /** Writes the next ops as one checkpoint. */
  public void write(StateStore store, int group, int ops) {
    GroupChanges changes = advance(ops);
    store.write(group, checkpoint(op), changes);
  }

  public void check(BlockStore store, int group) {
    assertThat(store.checkpoints().get(group)).isEqualTo(op == 0 ? null : checkpoint(op));
    Rows stored = store.rows(group);
    for (int number = 0; number < KEYS; number++) {
      String expected = expected(number);
      assertThat(show(stored.peek(key(number)))).isIn(expected, "not in memory");
      assertThat(show(stored.get(key(number)))).isEqualTo(expected);
    }
    assertThat(show(stored.get(Row.transientKey()))).isEqualTo(show(rows.get(Row.transientKey())));
    assertThat(show(store.allRows(group))).isEqualTo(show(rows()));
    checkScan(stored, new byte[] {3}, END, KEYS);
    checkScan(stored, key((int) (op % KEYS) / FAMILIES * FAMILIES + 3), END, 1 + (int) (op % 20));
    checkPermanentRows(stored, 1 + (int) (op % 7));
    assertThat(show(expiringRows(stored)))
        .containsExactlyInAnyOrderElementsOf(
            show(rows().stream().filter(row -> row.bucket() != Row.PERMANENT).toList()));
    checkExpiringKeys(stored, family((int) (op % FAMILIES)), op + 1 + op % 13);
  }

  public String expected(int number) {
    return show(rows.get(key(number)));
  }

  @SuppressWarnings("ReferenceEquality")
  public static String show(Row row) {
    if (row == Rows.NOT_IN_MEMORY) {
      return "not in memory";
    }
    HexFormat hex = HexFormat.of();
    return row == null
        ? "absent"
        : hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()) + "@" + row.bucket();
  }

  public GroupChanges advance(int ops) {
    TreeMap<byte[], Change> permanent = new TreeMap<>(Arrays::compareUnsigned);
    List<Block> blocks = new ArrayList<>();
    List<GroupChanges.Repeat> repeated = new ArrayList<>();
    for (int i = 0; i < ops; i++) {
      Random random = new Random(seed * 1_000_003 + ++op);
      Map<Long, BlockWriter> writers = new TreeMap<>();
      for (int changes = random.nextInt(40); changes > 0; changes--) {
        change(random, permanent, writers);
      }
      int first = blocks.size();
      String dictionary = op / 3 % 3 > 0 ? ("dictionary " + op / 3).repeat(4) : "";
      BlockCompressor compressor = new BlockCompressor(dictionary.getBytes(UTF_8));
      writers.forEach((bucket, writer) -> blocks.add(writer.seal(op, bucket, compressor)));
      changeTransientRow(random, permanent, blocks.subList(first, blocks.size()), repeated);
      rows.values().removeIf(row -> Row.expiresBy(row.bucket(), op));
    }
    blocks.removeIf(block -> block.bucket() <= op);
    repeated.removeIf(it -> it.block().bucket() <= op);
    return new GroupChanges(List.copyOf(permanent.values()), blocks, op, repeated);
  }

  private void change(Random random, Map<byte[], Change> permanent, Map<Long, BlockWriter> blocks) {
    // At times a few keys take all the changes, so that files fill with their old versions.
    byte[] key = key(random.nextInt(op / 10 % 2 == 0 ? KEYS : 3));
    long bucket = random.nextInt(3) == 0 ? Row.PERMANENT : (op / 6 + random.nextInt(1, 4)) * 6;
    // Values repeat the dictionary's text, so that the wrong dictionary gives a wrong value.
    String text = ("dictionary " + op / 3).repeat(random.nextInt(3));
    byte[] value = (text.isEmpty() ? "" : text + random.nextInt()).getBytes(UTF_8);
    boolean deletes = random.nextInt(4) == 0;
    Row old = rows.remove(key);
    if (old != null && (deletes || old.bucket() != bucket)) {
      record(new Change(key, null, old.bucket()), permanent, blocks);
    }
    if (!deletes) {
      rows.put(key, new Row(key, value, bucket));
      record(new Change(key, value, bucket), permanent, blocks);
    }
  }

  /** Its value repeats some of the op's blocks, and may outlive their files. */
  private void changeTransientRow(
      Random random,
      Map<byte[], Change> permanent,
      List<Block> blocks,
      List<GroupChanges.Repeat> repeated) {
    if (random.nextInt(4) == 0) {
      return;
    }
    repeated.clear();
    byte[] key = Row.transientKey();
    byte[] value = random.nextInt(4) == 0 ? null : transientValue(random, blocks, repeated);
    rows.compute(key, (_, _) -> value == null ? null : new Row(key, value, Row.PERMANENT));
    permanent.put(key, new Change(key, value, Row.PERMANENT));
  }

  private byte[] transientValue(
      Random random, List<Block> blocks, List<GroupChanges.Repeat> repeated) {
    byte[] text = ("at " + op).repeat(random.nextInt(30)).getBytes(UTF_8);
    ByteWriter out = new ByteWriter().raw(text, 0, text.length);
    for (Block block : blocks) {
      if (random.nextBoolean()) {
        repeated.add(new GroupChanges.Repeat(block, out.size()));
        out.raw(block.bytes(), block.payloadOffset(), block.payloadLength());
        out.raw(text, 0, random.nextBoolean() ? 0 : text.length);
      }
    }
    return out.toArray();
  }

  private void record(Change change, Map<byte[], Change> permanent, Map<Long, BlockWriter> blocks) {
    if (change.bucket() == Row.PERMANENT) {
      permanent.put(change.key(), change);
    } else {
      // The hash changes early on, as it does after an upgrade.
      RowHash hash = new RowHash(op < 5 ? 0 : seed, seed % 2 == 0 ? -1 : COLLIDING);
      blocks
          .computeIfAbsent(change.bucket(), _ -> new BlockWriter(hash))
          .add(change.key(), change.value());
    }
  }

  private void checkScan(Rows stored, byte[] from, byte[] until, int limit) {
    assertThat(show(stored.scan(from, until, limit)))
        .isEqualTo(
            show(
                rows.subMap(from, until).values().stream()
                    .filter(row -> row.bucket() == Row.PERMANENT)
                    .limit(limit)
                    .toList()));
  }

  private void checkPermanentRows(Rows stored, int limit) {
    byte[] first = family((int) (op % 2));
    byte[] until = op % 3 == 0 ? family(2) : new byte[] {3};
    List<Row> found = new ArrayList<>();
    for (byte[] from = first; found.addAll(stored.scan(from, until, limit)); ) {
      from = Arrays.copyOf(found.getLast().key(), found.getLast().key().length + 1);
    }
    assertThat(show(found))
        .isEqualTo(
            show(
                rows.subMap(first, until).values().stream()
                    .filter(row -> row.bucket() == Row.PERMANENT)
                    .toList()));
  }

  private static List<Row> expiringRows(Rows stored) {
    List<Row> found = new ArrayList<>();
    for (BucketPage page = new BucketPage(List.of(), BucketPage.FIRST, new byte[0]);
        page.bucket() != BucketPage.END; ) {
      page = stored.expiringRows(page.bucket(), page.position(), _ -> true);
      found.addAll(page.rows());
    }
    return found;
  }

  private void checkExpiringKeys(Rows stored, byte[] family, long throughSeconds) {
    List<byte[]> keys = new ArrayList<>();
    byte[] cursor = null;
    do {
      KeyPage page = stored.expiringKeys(family, throughSeconds, cursor, 3);
      keys.addAll(page.keys());
      cursor = page.next();
    } while (cursor != null);
    assertThat(keys)
        .allMatch(key -> Arrays.mismatch(key, family) == family.length)
        .containsAll(
            rows.values().stream()
                .filter(row -> Row.expiresBy(row.bucket(), throughSeconds))
                .map(Row::key)
                .filter(key -> Arrays.mismatch(key, family) == family.length)
                .toList());
  }

  private static byte[] family(int number) {
    return new byte[] {
      (byte) (number < 3 ? Row.APPLICATION : 3), 1, 'a', 1, (byte) (number * 60), 'r'
    };
  }

  private static List<String> show(List<Row> rows) {
    return rows.stream().map(Model::show).toList();
  }
}
