package dev.semel.primary.expiry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.rows.Row;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys whose records have been extended far ahead, each with the latest bucket that was used.
 * No record of such a key expires before that bucket, or it could go before one that was written
 * earlier. The list is one row, so that later primaries honour it. For the same reason, the row
 * ends with the clock's {@link GroupClock#earliestStartSeconds}.
 */
final class HeldKeys {
  /** The row is written whole at each change. */
  private static final int MOST_BYTES = 16 << 10;

  record Hold(AppKey appKey, long untilSeconds) {
    private static Hold readFrom(ByteReader in) {
      return new Hold(AppKey.of(in.text(), in.text()), in.varint());
    }

    private void writeTo(ByteWriter out) {
      out.text(appKey.app()).text(appKey.key()).varint(untilSeconds);
    }
  }

  private final DecisionLog log;
  private final GroupClock clock;
  private final Map<RowKey, Hold> byPrefix = new LinkedHashMap<>();
  private int prefixBytes;

  HeldKeys(DecisionLog log, GroupClock clock) {
    this.log = log;
    this.clock = clock;
  }

  /** Takes on the holds in the row that earlier primaries left, which may be empty. */
  void inherit(byte[] row) {
    if (row.length > 0) {
      ByteReader in = new ByteReader(row);
      in.list(Hold::readFrom).forEach(this::put);
      clock.startLifetimesAt(in.hasMore() ? in.varint() : 0);
    }
  }

  List<Hold> after(long seconds) {
    return byPrefix.values().stream().filter(hold -> hold.untilSeconds > seconds).toList();
  }

  /** The bucket until which the key is held, or 0. */
  long untilSeconds(AppKey appKey) {
    Hold hold = byPrefix.isEmpty() ? null : byPrefix.get(new RowKey(appKey.prefix()));
    return hold == null ? 0 : hold.untilSeconds;
  }

  boolean hasRoomFor(AppKey appKey) {
    return untilSeconds(appKey) > 0 || prefixBytes + appKey.prefix().length <= MOST_BYTES;
  }

  /** Logs a hold. It must come before any record is extended under it. */
  void add(Hold hold) {
    put(hold);
    logRow();
  }

  /** Has every key's new lifetimes start no sooner than that second, also under later primaries. */
  void startLifetimesAt(long seconds) {
    clock.startLifetimesAt(seconds);
    logRow();
  }

  private void logRow() {
    ByteWriter out = new ByteWriter().list(byPrefix.values(), Hold::writeTo);
    byte[] row = out.varint(clock.earliestStartSeconds()).toArray();
    log.entry().put(RowKey.ofHeldKeys(), row, Row.PERMANENT, Row.PERMANENT);
  }

  /** Forgets the holds that end by then. They leave the row when it is next written. */
  void dropThrough(long seconds) {
    byPrefix.values().removeIf(hold -> hold.untilSeconds <= seconds);
    prefixBytes = byPrefix.keySet().stream().mapToInt(prefix -> prefix.bytes().length).sum();
  }

  private void put(Hold hold) {
    if (byPrefix.put(new RowKey(hold.appKey.prefix()), hold) == null) {
      prefixBytes += hold.appKey.prefix().length;
    }
  }
}
