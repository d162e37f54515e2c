package dev.semel.engine.outbox;

import dev.semel.engine.log.DestinationFold;
import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Key;
import dev.semel.engine.port.Range;
import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sequences of one lane whose effects are only in the store. Nothing changes such an effect, so
 * it can be read at any later checkpoint. At take-over, all that the store holds is spilled.
 */
final class Spill {
  /** An effect as it was read. */
  record Stored(long sequence, EffectRow row) {}

  /** Every effect that was spilled when a read began, from its start through a sequence. */
  record Window(List<Stored> effects, long through) {}

  private final Rows rows;
  private final int number;

  /** Disjoint and rising. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  /** What inherited entries did to stored effects; null once the store is sure to reflect them. */
  private @Nullable DestinationFold inherited;

  private final long inheritedOp;
  private long lastOrigin;

  Spill(Rows rows, int number, DestinationFold inherited, long inheritedOp, long lastOrigin) {
    this.rows = rows;
    this.number = number;
    this.inherited = inherited;
    this.inheritedOp = inheritedOp;
    this.lastOrigin = lastOrigin;
    if (inherited.storedThrough() > 0) {
      ranges.add(new Range(1, inherited.storedThrough()));
    }
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  List<Range> ranges() {
    return List.copyOf(ranges);
  }

  boolean mayHold(long sequence) {
    return ranges.stream().anyMatch(range -> range.first() <= sequence && sequence <= range.last());
  }

  /** This one sequence is in memory again, or closed. */
  void remove(long sequence) {
    for (int count = ranges.size(); count > 0; count--) {
      Range range = ranges.removeFirst();
      if (range.first() < sequence) {
        ranges.add(new Range(range.first(), Math.min(range.last(), sequence - 1)));
      }
      if (range.last() > sequence) {
        ranges.add(new Range(Math.max(range.first(), sequence + 1), range.last()));
      }
    }
  }

  boolean mayHoldOrigin(long origin) {
    return !ranges.isEmpty() && origin <= lastOrigin;
  }

  boolean mayHoldThrough(long sequence) {
    return !ranges.isEmpty() && ranges.getFirst().first() <= sequence;
  }

  /** Whether the store may still lack what inherited entries did to this effect. */
  boolean awaitsCheckpoint(long sequence) {
    return inherited != null && inherited.touches(sequence);
  }

  void onCheckpoint(long op) {
    if (op >= inheritedOp) {
      inherited = null;
    }
  }

  /** Takes an effect that the store has, and that is above all that were added before. */
  void add(OpenEffect effect) {
    boolean joins = !ranges.isEmpty() && ranges.getLast().last() == effect.sequence - 1;
    ranges.add(new Range(joins ? ranges.removeLast().first() : effect.sequence, effect.sequence));
    lastOrigin = Math.max(lastOrigin, effect.row.origin());
  }

  /** The effects through this sequence are in memory again. */
  void removeThrough(long sequence) {
    while (mayHoldThrough(sequence)) {
      Range first = ranges.removeFirst();
      if (first.last() > sequence) {
        ranges.addFirst(new Range(sequence + 1, first.last()));
      }
    }
  }

  /** A background task that reads the first {@code limit} effects above a sequence. */
  Supplier<Window> reader(long after, int limit) {
    List<Range> wanted = ranges();
    DestinationFold changes = inherited;
    return () -> read(wanted, changes, after, limit);
  }

  private Window read(
      List<Range> wanted, @Nullable DestinationFold changes, long after, int limit) {
    List<Stored> effects = new ArrayList<>();
    long through = after;
    for (Range range : wanted) {
      while (through < range.last() && effects.size() < limit) {
        int room = limit - effects.size();
        byte[] from = Key.ofEffect(number, Math.max(through + 1, range.first()));
        List<Row> found = rows.scan(from, Key.ofEffect(number, range.last() + 1), room);
        for (Row row : found) {
          long sequence = Key.sequenceOf(row.key());
          EffectRow effect =
              changes == null
                  ? EffectRow.decode(row.value())
                  : changes.update(sequence, row.value());
          if (effect != null) {
            effects.add(new Stored(sequence, effect));
          }
        }
        through = found.size() < room ? range.last() : Key.sequenceOf(found.getLast().key());
      }
    }
    return new Window(effects, through);
  }
}
