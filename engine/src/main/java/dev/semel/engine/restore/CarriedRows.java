package dev.semel.engine.restore;

import dev.semel.base.ByteWriter;
import dev.semel.engine.command.IdempotencyRecord;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.OnceName;
import dev.semel.format.effect.UsedKeys;
import dev.semel.primary.state.GroupClock;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the new history the idempotency keys and once names that dropped entries have used, since
 * clients and providers still know them.
 */
final class CarriedRows {
  private static final int ROWS_AT_ONCE = 8192;

  private final Rows rows;
  private final long restoredClockMillis;
  private final Consumer<Collection<Row>> store;
  private final Duration idempotencyRetention;
  private final Map<RowKey, Row> unstored = new TreeMap<>();
  private long droppedCommands;

  CarriedRows(
      Rows rows,
      long restoredClockMillis,
      Consumer<Collection<Row>> store,
      Duration idempotencyRetention) {
    this.rows = rows;
    this.restoredClockMillis = restoredClockMillis;
    this.store = store;
    this.idempotencyRetention = idempotencyRetention;
  }

  /** Whether a row is a command's idempotency record, or one of a {@link OnceName}'s. */
  static boolean isCarried(byte[] key) {
    return AppKey.isIdempotencyRecord(key) || OnceName.ofRow(key) != null;
  }

  /** Whether such a row adds anything. Another history may have run a command that is kept too. */
  boolean isNew(Row row) {
    Row known = read(row.key());
    return known == null
        || (!AppKey.isIdempotencyRecord(row.key()) && known.bucket() != row.bucket());
  }

  /** Takes such a row of a dropped history, whose group time was then this. */
  void add(Row row, long clockMillis) {
    if (!isNew(row)) {
      return;
    }
    OnceName name = OnceName.ofRow(row.key());
    if (name == null) {
      write(row.key(), IdempotencyRecord.asDropped(row.value()), idempotencyRetention);
      droppedCommands += IdempotencyRecord.isOfARun(row.value()) ? 1 : 0;
    } else {
      addName(name, Duration.ofSeconds(row.bucket() - clockMillis / 1000));
    }
  }

  /** Notes a name that a dropped history has emitted, for at least this long. */
  void addName(OnceName name, Duration least) {
    write(
        name.droppedRow(), OnceName.value(), Collections.max(List.of(least, idempotencyRetention)));
  }

  /** Whether this restore or an earlier one has noted the name. */
  boolean hasName(OnceName name) {
    return read(name.droppedRow()) != null;
  }

  /** Notes a call whose generated key a run of the new history may draw again. */
  void addUsedKey(EffectRow call, Duration keyLifetime) {
    byte[] key = UsedKeys.rowKey(call);
    Row known = read(key);
    ByteWriter value = new ByteWriter();
    if (known != null) {
      value.raw(known.value(), 0, known.value().length);
    }
    write(key, UsedKeys.add(call, value).toArray(), keyLifetime);
  }

  long droppedCommands() {
    return droppedCommands;
  }

  void store() {
    if (!unstored.isEmpty()) {
      store.accept(unstored.values());
      unstored.clear();
    }
  }

  private @Nullable Row read(byte[] key) {
    Row row = unstored.get(new RowKey(key));
    return row != null ? row : rows.get(key);
  }

  private void write(byte[] key, byte[] value, Duration lifetime) {
    long bucket = GroupClock.bucketFor(restoredClockMillis / 1000, lifetime);
    Row known = read(key);
    unstored.put(
        new RowKey(key),
        new Row(key, value, known == null ? bucket : Math.max(bucket, known.bucket())));
    if (unstored.size() == ROWS_AT_ONCE) {
      store();
    }
  }
}
