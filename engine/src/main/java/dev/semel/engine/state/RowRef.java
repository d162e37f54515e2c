package dev.semel.engine.state;

import dev.semel.engine.entry.RowKey;
import dev.semel.rows.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reference to one row of the pending state, which may be absent. It is valid for one run of a
 * handler, or for as long as it is pinned.
 */
public final class RowRef {
  final RowKey key;
  byte @Nullable [] value;

  /** The bucket that holds the row, expired or not; {@link Change#NOTHING} if none does. */
  long bucket = Change.NOTHING;

  /** Not null while the row is being fetched. Until then nothing reads or writes the row. */
  @Nullable List<PendingState.Retry> waiters;

  /** How many waiting handlers have it in {@link PinnedRows}. */
  int pins;

  RowRef(RowKey key) {
    this.key = key;
  }

  public boolean isLoaded() {
    return waiters == null;
  }

  public long bucket() {
    return bucket;
  }

  void set(byte @Nullable [] newValue, long newBucket) {
    value = newValue;
    bucket = newValue == null ? Change.NOTHING : newBucket;
  }
}
