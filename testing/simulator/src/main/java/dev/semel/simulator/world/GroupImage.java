package dev.semel.simulator.world;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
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
  public GroupImage with(List<Change> changes, long newWatermarkSeconds) {
    if (newWatermarkSeconds < watermarkSeconds) {
      throw new Violation(
          "the expiry watermark only rises", watermarkSeconds + " to " + newWatermarkSeconds);
    }
    List<Row> next = new ArrayList<>(rows.size() + changes.size());
    int copied = 0;
    byte[] previous = null;
    for (Change change : changes) {
      if (previous != null && Arrays.compareUnsigned(previous, change.key()) >= 0) {
        throw new Violation("changes are sorted", HexFormat.of().formatHex(change.key()));
      }
      previous = change.key();
      int index = indexOf(change.key());
      next.addAll(rows.subList(copied, index < 0 ? -index - 1 : index));
      copied = index < 0 ? -index - 1 : index + 1;
      if (index >= 0) {
        checkReplaces(change, rows.get(index), newWatermarkSeconds);
      }
      if (change.value() != null) {
        next.add(new Row(change.key(), change.value(), change.bucket()));
      }
    }
    next.addAll(rows.subList(copied, rows.size()));
    return new GroupImage(next, newWatermarkSeconds);
  }

  /** The rows that have not expired at this expiry watermark. */
  public List<Row> liveAt(long seconds) {
    return rows.stream().filter(row -> isLive(row, seconds)).toList();
  }

  public GroupImage withoutExpired() {
    return new GroupImage(liveAt(watermarkSeconds), watermarkSeconds);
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
  public List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit) {
    return between(from, until)
        .filter(row -> !isLive(row, throughSeconds))
        .limit(limit)
        .map(Row::key)
        .toList();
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

  private static void checkReplaces(Change change, Row old, long watermarkSeconds) {
    if (change.replaces() != old.bucket() && isLive(old, watermarkSeconds)) {
      throw new Violation(
          "a change names the bucket of the row that it replaces",
          "key %s is in %d, not %d"
              .formatted(HexFormat.of().formatHex(old.key()), old.bucket(), change.replaces()));
    }
  }
}
