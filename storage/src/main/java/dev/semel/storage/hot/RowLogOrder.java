package dev.semel.storage.hot;

import static java.util.Objects.requireNonNull;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.FileBytes;
import dev.semel.storage.hot.RowLogIndex.Sorted;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Reads a {@link RowLog} in key order. The first scan sorts its rows' offsets, so a log that nobody
 * scans pays nothing. Later scans search those, and read what has been appended since. Thread-safe.
 */
final class RowLogOrder {
  /** The log is sorted again once one part in this many is newer than the order. */
  private static final int NEWER_PARTS = 8;

  private RowLogOrder() {}

  static List<Row> scan(RowLog log, byte[] from, byte[] until, int limit, FileBytes files) {
    Sorted older = sortedFor(log.file(), log.index(), files);
    TreeMap<byte[], Change> found = new TreeMap<>(Arrays::compareUnsigned);
    RowBytes newer = RowLog.readFrom(older.length(), log.file(), files);
    for (int row = 0; row < log.file().length() - older.length(); row = newer.end(row)) {
      if (newer.compareKey(row, from) >= 0 && newer.compareKey(row, until) < 0) {
        Change change = newer.change(row);
        found.put(change.key(), change);
      }
    }
    for (int at = firstFrom(from, older, log, files), left = limit;
        at < older.rows().size() && left > 0;
        at++) {
      RowBytes row = log.readOne(older.rows().getInt(at), files);
      if (row.compareKey(0, until) >= 0) {
        break;
      }
      Change change = row.change(0);
      left -= found.putIfAbsent(change.key(), change) == null ? 1 : 0;
    }
    return found.values().stream()
        .filter(it -> it.value() != null)
        .limit(limit)
        .map(it -> new Row(it.key(), requireNonNull(it.value()), Row.PERMANENT))
        .toList();
  }

  private static int firstFrom(byte[] key, Sorted order, RowLog log, FileBytes files) {
    int low = 0;
    for (int high = order.rows().size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (log.readOne(order.rows().getInt(middle), files).compareKey(0, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static Sorted sortedFor(BlockFile file, RowLogIndex index, FileBytes files) {
    Sorted known = index.sorted;
    int newerBytes = file.length() - known.length();
    if (newerBytes < 0 || newerBytes > file.length() / NEWER_PARTS) {
      RowBytes bytes = RowLog.read(file, files);
      IntArrayList rows =
          RowLog.of(file, bytes, new RowLogIndex(0, RowLogIndex.WHOLE_TAGS)).live(bytes).rows();
      bytes.sort(rows.elements(), 0, rows.size());
      known = new Sorted(rows, file.length());
      index.sorted = known;
    }
    return known;
  }
}
