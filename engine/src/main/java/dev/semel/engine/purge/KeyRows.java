package dev.semel.engine.purge;

import dev.semel.engine.timer.TimerTable;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kinds of rows that a purge removes. Each is listed from the store in its own way. */
enum KeyRows {
  TIMERS,
  PERMANENT_RECORDS,
  EXPIRING_RECORDS,
  ANSWERS;

  private static final int PAGE = 256;

  /** In the order of a sweep. */
  static final List<KeyRows> ALL =
      Stream.concat(
              Stream.of(SystemTable.values()).flatMap(KeyRows::sweptIn),
              Stream.of(PERMANENT_RECORDS, EXPIRING_RECORDS, ANSWERS))
          .toList();

  /** In memory both kinds of record are found together, and a sweep spares counts among these. */
  static final List<KeyRows> UNSTORED = ALL.stream().filter(it -> it != PERMANENT_RECORDS).toList();

  /** It has no default, so that a new table must say what a purge does to it. */
  private static Stream<KeyRows> sweptIn(SystemTable table) {
    return switch (table) {
      case TIMERS -> Stream.of(TIMERS);
      // Only a timer's row holds data, and that goes with the row of its name.
      case DUE -> Stream.empty();
      // The pass for orphans deals with these, and with calls.
      case MESSAGES, RECEIPTS -> Stream.empty();
      // A restore's record of the calls that were made must stay, or they would be made again.
      case LEDGER -> Stream.empty();
      // These hold only names, numbers and hashes.
      case BARS,
          CHOSEN_KEYS,
          ONCE_NAMES,
          USED_KEYS,
          CONTACTS,
          DUE_SUMMARIES,
          EFFECT_NAMES,
          CANCELLATIONS,
          PURGES,
          ERASURES ->
          Stream.empty();
    };
  }

  /** It may wait for a disk. */
  KeyPage page(Rows rows, AppKey appKey, byte @Nullable [] cursor) {
    return switch (this) {
      case TIMERS, PERMANENT_RECORDS -> permanent(rows, prefix(appKey), cursor);
      case EXPIRING_RECORDS, ANSWERS ->
          rows.expiringKeys(prefix(appKey), Long.MAX_VALUE, cursor, PAGE);
    };
  }

  byte[] prefix(AppKey appKey) {
    return switch (this) {
      case TIMERS -> TimerTable.rowKey(appKey, "");
      case PERMANENT_RECORDS, EXPIRING_RECORDS -> appKey.firstRecordKey();
      case ANSWERS -> appKey.idempotencyRecord("");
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
