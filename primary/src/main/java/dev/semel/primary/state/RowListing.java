package dev.semel.primary.state;

import dev.semel.format.RowKey;
import dev.semel.format.entry.InheritedRows;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the rows in one range of one family. Once it is loaded, it has exactly those that
 * exist as of the last decision, because it hears of every write from before its first read on.
 */
final class RowListing {
  private static final int MOST_KEYS = 4096;
  private static final int ENTRY_BYTES = 96;
  private static final int KEYS_PER_READ = 1024;

  final byte[] family;
  final byte[] from;

  /**
   * A deleted row has {@link Change#NOTHING}, which hides what a read may yet find in the store.
   */
  final TreeMap<byte[], Long> buckets = new TreeMap<>(Arrays::compareUnsigned);

  private final int limit;

  /** Above every key here. It falls as far as the limit requires. */
  byte[] end;

  long heapBytes = 4L * ENTRY_BYTES;

  RowListing(byte[] family, byte[] from, byte[] until) {
    this(family, from, until, MOST_KEYS);
  }

  private RowListing(byte[] family, byte[] from, byte[] until, int limit) {
    this.family = family;
    this.from = from;
    this.limit = limit;
    end = until;
  }

  /** An empty listing of this range, for another thread to fill. */
  RowListing part(int mostKeys) {
    return new RowListing(family, from, end, mostKeys);
  }

  boolean covers(byte[] key) {
    return Arrays.compareUnsigned(key, from) >= 0 && Arrays.compareUnsigned(key, end) < 0;
  }

  void put(byte[] key, long bucket) {
    if (covers(key) && buckets.put(key, bucket) == null) {
      heapBytes += ENTRY_BYTES + key.length;
      if (buckets.size() > limit) {
        endAt(buckets.lastKey());
      }
    }
  }

  void remove(byte[] key) {
    heapBytes -= buckets.remove(key) == null ? 0 : ENTRY_BYTES + key.length;
  }

  void endAt(byte[] key) {
    end = Arrays.compareUnsigned(key, end) < 0 ? key : end;
    while (!buckets.isEmpty() && !covers(buckets.lastKey())) {
      remove(buckets.lastKey());
    }
  }

  /** Adds the rows that the store and the inherited log have. It waits for the disk. */
  RowListing read(Rows store, @Nullable InheritedRows inherited) {
    Consumer<byte[]> candidate =
        key -> {
          Row row =
              covers(key) && !buckets.containsKey(key)
                  ? InheritedRows.find(key, inherited, store::get)
                  : null;
          if (row != null) {
            put(key, row.bucket());
          }
        };
    for (byte[] next = from; covers(next); ) {
      List<Row> page = store.scan(next, end, limit + 1);
      page.forEach(row -> candidate.accept(row.key()));
      next = page.isEmpty() ? end : RowKey.after(page.getLast().key());
    }
    byte[] cursor = null;
    do {
      KeyPage page = store.expiringKeys(family, Long.MAX_VALUE, cursor, KEYS_PER_READ);
      page.keys().forEach(candidate);
      cursor = page.next();
    } while (cursor != null);
    if (inherited != null) {
      inherited.forEachKey(family, candidate);
    }
    return this;
  }
}
