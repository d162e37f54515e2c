package dev.semel.simulator.world;

import dev.semel.rows.Block;
import dev.semel.rows.BlockReader;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Change;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One group's rows at one moment. Immutable, so keeping an old version costs nothing. */
public final class GroupImage implements Rows {
  public static final GroupImage EMPTY = new GroupImage(List.of(), 0);

  private static final Comparator<Row> BY_KEY = (a, b) -> Arrays.compareUnsigned(a.key(), b.key());

  private final List<Row> rows;
  private final long watermarkSeconds;

  private GroupImage(List<Row> rows, long watermarkSeconds) {
    this.rows = rows;
    this.watermarkSeconds = watermarkSeconds;
  }

  public static GroupImage of(List<Row> rows) {
    return new GroupImage(rows.stream().sorted(BY_KEY).toList(), 0);
  }

  public List<Row> rows() {
    return rows;
  }

  public long watermarkSeconds() {
    return watermarkSeconds;
  }

  /** Applies changes, and checks that they follow the rules that the real store relies on. */
  public GroupImage with(GroupChanges changes) {
    long seconds = changes.watermarkSeconds();
    if (seconds < watermarkSeconds) {
      throw new Violation("the expiry watermark only rises", watermarkSeconds + " to " + seconds);
    }
    List<Row> next = new ArrayList<>(rows);
    Set<byte[]> changed = new TreeSet<>(Arrays::compareUnsigned);
    for (Change change : changes.permanent()) {
      if (!changed.add(change.key())) {
        throw new Violation("a key has one change", HexFormat.of().formatHex(change.key()));
      }

      set(next, change.key(), change.value(), Row.PERMANENT);
    }
    for (Block block : changes.blocks()) {
      BlockReader reader = BlockReader.ofThread().open(block);
      reader.forEach((key, value) -> set(next, key, value, block.bucket()));
    }
    next.removeIf(row -> !isLive(row, seconds));
    for (int i = 1; i < next.size(); i++) {
      if (Arrays.equals(next.get(i - 1).key(), next.get(i).key())) {
        throw new Violation("a key has a value in one bucket at most", describe(next.get(i)));
      }
    }
    return new GroupImage(next, seconds);
  }

  /** Two rows are the same if they have the same description. */
  public static String describe(@Nullable Row row) {
    HexFormat hex = HexFormat.of();
    return row == null
        ? "nothing"
        : hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()) + "@" + row.bucket();
  }

  /** The rows that have not expired at this expiry watermark. */
  public List<Row> liveAt(long seconds) {
    return rows.stream().filter(row -> isLive(row, seconds)).toList();
  }

  @Override
  public @Nullable Row peek(byte[] key) {
    return get(key);
  }

  @Override
  public @Nullable Row get(byte[] key) {
    int index = indexOf(key);
    return index < 0 ? null : rows.get(index);
  }

  @Override
  public List<Row> scan(byte[] from, byte[] until, int limit) {
    return between(from, until).filter(row -> row.bucket() == Row.PERMANENT).limit(limit).toList();
  }

  @Override
  public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
    throw new UnsupportedOperationException("no primary runs over an image");
  }

  @Override
  public KeyPage expiringKeys(
      byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
    throw new UnsupportedOperationException("no primary runs over an image");
  }

  private Stream<Row> between(byte[] from, byte[] until) {
    int index = indexOf(from);
    return rows.subList(index < 0 ? -index - 1 : index, rows.size()).stream()
        .takeWhile(row -> Arrays.compareUnsigned(row.key(), until) < 0);
  }

  private int indexOf(byte[] key) {
    return Collections.binarySearch(rows, new Row(key, key, Row.PERMANENT), BY_KEY);
  }

  private static boolean isLive(Row row, long watermarkSeconds) {
    return row.bucket() == Row.PERMANENT || row.bucket() > watermarkSeconds;
  }

  /** Changes a key's row in one bucket, and leaves any in another bucket. */
  private static void set(List<Row> rows, byte[] key, byte @Nullable [] value, long bucket) {
    Row row = new Row(key, value == null ? key : value, bucket);
    int index = Collections.binarySearch(rows, row, BY_KEY.thenComparingLong(Row::bucket));
    if (index >= 0) {
      rows.remove(index);
    }
    if (value != null) {
      rows.add(index < 0 ? -index - 1 : index, row);
    }
  }
}
