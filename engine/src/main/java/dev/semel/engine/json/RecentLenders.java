package dev.semel.engine.json;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the unknown fields that a run holds for the records that it takes objects from. */
final class RecentLenders {
  /** Any two records fit. Their fields take about 25 times as much memory. */
  private static final int MOST_STORED_BYTES = 2 << 20;

  private final SequencedSet<StoredRecord<?>> records = new LinkedHashSet<>();
  private long storedBytes;

  /** Makes room for this record's fields. */
  void onUse(StoredRecord<?> record) {
    storedBytes += records.contains(record) ? 0 : record.size();
    records.addLast(record);
    while (storedBytes > MOST_STORED_BYTES && records.size() > 1) {
      StoredRecord<?> oldest = records.removeFirst();
      storedBytes -= oldest.size();
      oldest.releaseFields();
    }
  }
}
