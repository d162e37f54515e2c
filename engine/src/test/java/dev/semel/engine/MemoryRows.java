package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.RowKey;
import dev.semel.primary.port.Limits;
import dev.semel.rows.Block;
import dev.semel.rows.BlockReader;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A store that checks what the engine promises of its changes. */
final class MemoryRows implements Rows {
  final TreeMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);
  BooleanSupplier cold = () -> false;
  Runnable beforeRead = () -> {};
  Consumer<byte[]> beforeScan = _ -> {};
  boolean hasVersion1Rows;

  /** How many rows all scans have returned. */
  int scanned;

  /** The most bytes of permanent rows that one write has held. */
  long largestWriteBytes;

  /** Stores all the entries, and returns in how many writes. */
  int apply(List<Entry> entries) {
    return apply(new Engine(List.of(), Map.of(), List.of(), Limits.DEFAULT), entries);
  }

  int apply(Engine engine, List<Entry> entries) {
    int writes = 0;
    for (int done = 0; done < entries.size(); writes++) {
      Engine.Applied applied = engine.applySome(this, entries.subList(done, entries.size()));
      write(applied.changes());
      done += applied.count();
    }
    return writes;
  }

  void write(GroupChanges changes) {
    largestWriteBytes =
        Math.max(
            largestWriteBytes,
            changes.permanent().stream()
                .mapToLong(it -> it.value() == null ? 0 : it.value().length)
                .sum());
    Map<Long, TreeMap<byte[], Row>> buckets = new HashMap<>();
    Function<Long, TreeMap<byte[], Row>> bucket =
        number -> buckets.computeIfAbsent(number, _ -> new TreeMap<>(Arrays::compareUnsigned));
    rows.forEach((key, row) -> bucket.apply(row.bucket()).put(key, row));

    assertThat(changes.permanent()).map(it -> new RowKey(it.key())).doesNotHaveDuplicates();
    for (Change change : changes.permanent()) {
      set(bucket.apply(Row.PERMANENT), change.key(), change.value(), Row.PERMANENT);
    }
    for (Block block : changes.blocks()) {
      BlockReader.ofThread()
          .open(block)
          .forEach((key, value) -> set(bucket.apply(block.bucket()), key, value, block.bucket()));
    }
    buckets.keySet().removeIf(number -> Row.expiresBy(number, changes.watermarkSeconds()));
    rows.clear();
    buckets.values().forEach(rows::putAll);
    assertThat(rows)
        .as("no key has a value in two buckets")
        .hasSize(buckets.values().stream().mapToInt(Map::size).sum());
  }

  private static void set(Map<byte[], Row> rows, byte[] key, byte[] value, long bucket) {
    rows.compute(key, (_, _) -> value == null ? null : new Row(key, value, bucket));
  }

  @Override
  public Row peek(byte[] key) {
    return cold.getAsBoolean() ? NOT_IN_MEMORY : get(key);
  }

  @Override
  public Row get(byte[] key) {
    beforeRead.run();
    return rows.get(key);
  }

  @Override
  public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
    List<Row> left =
        rows.values().stream()
            .filter(row -> row.bucket() != Row.PERMANENT && wanted.test(row.key()))
            .filter(
                row ->
                    row.bucket() < bucket
                        || (row.bucket() == bucket
                            && Arrays.compareUnsigned(row.key(), position) >= 0))
            .sorted(Comparator.comparingLong(Row::bucket).reversed())
            .limit(8)
            .toList();
    return left.size() < 8
        ? BucketPage.last(left)
        : new BucketPage(left.subList(0, 7), left.getLast().bucket(), left.getLast().key());
  }

  @Override
  public KeyPage expiringKeys(byte[] family, long throughSeconds, byte[] cursor, int limit) {
    byte[] until = family.clone();
    until[until.length - 1]++;
    List<byte[]> keys =
        rows.subMap(cursor == null ? family : cursor, until).values().stream()
            .filter(row -> Row.expiresBy(row.bucket(), throughSeconds))
            .limit(limit)
            .map(Row::key)
            .toList();
    return new KeyPage(keys, keys.size() < limit ? null : RowKey.after(keys.getLast()));
  }

  @Override
  public boolean mayHoldVersion1Rows() {
    return hasVersion1Rows;
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    beforeRead.run();
    beforeScan.accept(from);
    List<Row> found = rows.subMap(from, until).values().stream().limit(limit).toList();
    scanned += found.size();
    return found;
  }
}
