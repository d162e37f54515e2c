package dev.semel.engine.view;

import dev.semel.engine.log.Key;
import dev.semel.vsr.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that waiting handlers have already been given. No cache may drop them, or a handler that
 * needs two rows from a busy disk could lose the first each time that it waits for the second.
 *
 * <p>While a row is pinned, its one slot serves every reader and writer, so it cannot go stale.
 */
final class PinnedRows {
  private final Map<Key, Slot> slots = new HashMap<>();

  @Nullable Slot find(Key key) {
    return slots.isEmpty() ? null : slots.get(key);
  }

  void pin(List<Slot> rows) {
    for (Slot slot : rows) {
      if (slot.pins++ == 0) {
        Invariant.check(slots.put(slot.key, slot) == null, "a pinned row has one slot");
      }
    }
  }

  void unpin(List<Slot> rows) {
    for (Slot slot : rows) {
      if (--slot.pins == 0) {
        slots.remove(slot.key);
      }
    }
  }
}
