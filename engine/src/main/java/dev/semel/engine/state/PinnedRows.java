package dev.semel.engine.state;

import dev.semel.base.Invariant;
import dev.semel.engine.entry.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that waiting handlers have already been given. No cache may drop them, or a handler that
 * needs two rows from a busy disk could lose the first each time that it waits for the second.
 *
 * <p>While a row is pinned, its one {@link RowRef} serves every reader and writer, so it cannot go
 * stale.
 */
final class PinnedRows {
  private final Map<RowKey, RowRef> refs = new HashMap<>();

  @Nullable RowRef find(RowKey key) {
    return refs.isEmpty() ? null : refs.get(key);
  }

  void pin(List<RowRef> rows) {
    for (RowRef ref : rows) {
      if (ref.pins++ == 0) {
        Invariant.check(refs.put(ref.key, ref) == null, "a pinned row has one RowRef");
      }
    }
  }

  void unpin(List<RowRef> rows) {
    for (RowRef ref : rows) {
      if (--ref.pins == 0) {
        refs.remove(ref.key);
      }
    }
  }
}
