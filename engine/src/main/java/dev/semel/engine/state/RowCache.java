package dev.semel.engine.state;

import dev.semel.rows.Change;
import dev.semel.rows.ChangeTable;
import dev.semel.rows.Row;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A primary's cache of small permanent rows, such as accounts. They are needed again after minutes
 * rather than seconds, and a read of the store costs as much as the rest of a command. It must hear
 * of every change to a permanent row, and may forget any row at any time.
 */
final class RowCache {
  /** The largest row that is cached, counting its key and its value. */
  private static final int LARGEST_ROW_BYTES = 256;

  private final CacheBudget budget;
  private final RandomGenerator random;
  private ChangeTable current;
  private ChangeTable older;

  RowCache(CacheBudget budget, RandomGenerator random) {
    this.budget = budget;
    this.random = random;
    current = new ChangeTable(random.nextLong(), 0);
    older = new ChangeTable(random.nextLong(), 0);
  }

  /** The value of a permanent row, or null if it is not cached. The row may exist all the same. */
  byte @Nullable [] find(byte[] key) {
    Change row = current.find(key);
    row = row == null ? older.find(key) : row;
    return row == null ? null : row.value();
  }

  /**
   * Records a row's new value and bucket. {@code bucketBefore} is the bucket that held it, if any.
   */
  void put(byte[] key, byte @Nullable [] value, long bucket, long bucketBefore) {
    boolean wanted =
        bucket == Row.PERMANENT && value != null && key.length + value.length <= LARGEST_ROW_BYTES;
    if (wanted || bucketBefore == Row.PERMANENT) {
      current.put(new Change(key, wanted ? value : null, Row.PERMANENT, Change.NOTHING));
    }
  }

  void tick() {
    if (current.heapBytes() >= budget.shareBytes() / 2) {
      older = current;
      current = new ChangeTable(random.nextLong(), 0);
    }
  }
}
