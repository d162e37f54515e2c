package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.port.Range;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sequences of one lane whose effects are only in the store. Nothing changes such an effect, so
 * it can be read at any later checkpoint. At take-over, all that the store holds is spilled.
 */
public final class OnDiskRanges {
  /** An effect as it was read. */
  public record Stored(long sequence, EffectRow row) {}

  /** Every effect that was spilled when a read began, from its start through a sequence. */
  public record Window(List<Stored> effects, long through) {}

  private final Rows rows;
  private final int number;

  /** Disjoint and rising. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  /** What inherited entries did to stored effects; null once the store is sure to reflect them. */
  private @Nullable AppliedDestination inherited;

  private final long inheritedOp;
  private long lastOrigin;

  public OnDiskRanges(
      Rows rows, int number, AppliedDestination inherited, long inheritedOp, long lastOrigin) {
    this.rows = rows;
    this.number = number;
    this.inherited = inherited;
    this.inheritedOp = inheritedOp;
    this.lastOrigin = lastOrigin;
    if (inherited.storedThrough() > 0) {
      ranges.add(new Range(1, inherited.storedThrough()));
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  List<Range> ranges() {
    return List.copyOf(ranges);
  }

  public boolean mayHold(long sequence) {
    return ranges.stream().anyMatch(range -> range.first() <= sequence && sequence <= range.last());
  }

  /** This one sequence is in memory again, or closed. */
  public void remove(long sequence) {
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

  public boolean mayHoldThrough(long sequence) {
    return !ranges.isEmpty() && ranges.getFirst().first() <= sequence;
  }

  /** Whether the store may still lack what inherited entries did to this effect. */
  boolean awaitsCheckpoint(long sequence) {
    return inherited != null && inherited.touches(sequence);
  }

  public void onCheckpoint(long op) {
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
  public void removeThrough(long sequence) {
    while (mayHoldThrough(sequence)) {
      Range first = ranges.removeFirst();
      if (first.last() > sequence) {
        ranges.addFirst(new Range(sequence + 1, first.last()));
      }
    }
  }

  /** A background task that reads the first {@code limit} effects above a sequence. */
  public Supplier<Window> reader(long after, int limit) {
    List<Range> wanted = ranges();
    AppliedDestination changes = inherited;
    return () -> read(wanted, changes, after, limit);
  }

  private Window read(
      List<Range> wanted, @Nullable AppliedDestination changes, long after, int limit) {
    List<Stored> effects = new ArrayList<>();
    long through = after;
    for (Range range : wanted) {
      while (through < range.last() && effects.size() < limit) {
        int room = limit - effects.size();
        byte[] from = RowKey.ofEffect(number, Math.max(through + 1, range.first()));
        List<Row> found = rows.scan(from, RowKey.ofEffect(number, range.last() + 1), room);
        for (Row row : found) {
          long sequence = RowKey.sequenceOf(row.key());
          EffectRow effect =
              changes == null
                  ? EffectRow.decode(row.value())
                  : changes.update(sequence, row.value());
          if (effect != null) {
            effects.add(new Stored(sequence, effect));
          }
        }
        through = found.size() < room ? range.last() : RowKey.sequenceOf(found.getLast().key());
      }
    }
    return new Window(effects, through);
  }
}
