package dev.semel.engine.purge;

import dev.semel.engine.timer.TimerTable;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kinds of rows that a purge removes. Each is listed from the store in its own way. */
enum KeyRows {
  TIMERS,
  PERMANENT_RECORDS,
  EXPIRING_RECORDS,
  ANSWERS;

  private static final int PAGE = 256;

  /** It may wait for a disk. */
  KeyPage page(Rows rows, AppKey appKey, byte @Nullable [] cursor) {
    return switch (this) {
      case TIMERS -> permanent(rows, TimerTable.rowKey(appKey, ""), cursor);
      case PERMANENT_RECORDS -> permanent(rows, appKey.firstRecordKey(), cursor);
      case EXPIRING_RECORDS ->
          rows.expiringKeys(appKey.firstRecordKey(), Long.MAX_VALUE, cursor, PAGE);
      case ANSWERS -> rows.expiringKeys(appKey.idempotencyRecord(""), Long.MAX_VALUE, cursor, PAGE);
    };
  }

  private static KeyPage permanent(Rows rows, byte[] prefix, byte @Nullable [] cursor) {
    List<byte[]> keys =
        rows.scan(cursor == null ? prefix : cursor, RowKey.afterAll(prefix), PAGE).stream()
            .map(Row::key)
            .toList();
    return new KeyPage(keys, keys.isEmpty() ? null : RowKey.after(keys.getLast()));
  }
}
