package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.Intent;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one destination's sequences whose effects are only in the store. An effect does not
 * change while it is here, so it can be read at any later checkpoint. A new primary starts with all
 * stored effects here.
 */
public final class OnDiskRanges {
  /** A scan returns whole rows before their sizes are known, so each scan is short. */
  private static final int ROWS_PER_SCAN = 32;

  /** An effect's row as it was read from the store. */
  public record Stored(long sequence, EffectRow row) {
    Stored withoutBodies() {
      byte[] none = new byte[0];
      Intent intent = new Intent(row.intent().handler(), "", row.intent().path(), none);
      EffectProgress progress =
          row.progress() instanceof EffectProgress.Answered(ServiceAnswer answer)
              ? new EffectProgress.Answered(
                  new ServiceAnswer(answer.succeeded(), answer.status(), none))
              : row.progress();
      return new Stored(
          sequence,
          new EffectRow(
              row.commandId(), row.appKey(), intent, progress, row.nonce(), row.repeats()));
    }
  }

  /**
   * The result of one read: every effect that was on disk when the read began, from the read's
   * starting point up to the sequence {@code through}.
   */
  public record Window(List<Stored> effects, long through) {}

  private final Rows rows;
  private final int number;

  /** The ranges do not overlap, and are in ascending order. */
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  /**
   * What the entries of earlier views did to stored effects. It is null once a checkpoint has
   * written those entries to the store.
   */
  private @Nullable AppliedDestination inherited;

  private final long inheritedOp;
  private long lastCommandId;

  public OnDiskRanges(
      Rows rows, int number, AppliedDestination inherited, long inheritedOp, long lastCommandId) {
    this.rows = rows;
    this.number = number;
    this.inherited = inherited;
    this.inheritedOp = inheritedOp;
    this.lastCommandId = lastCommandId;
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

  /** Removes one sequence, because its effect is in memory again or is closed. */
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

  boolean mayHoldCommand(long commandId) {
    return !ranges.isEmpty() && commandId <= lastCommandId;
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

  /** Adds an effect whose row is in the store. Its sequence must be above all that are here. */
  void add(OpenEffect effect) {
    boolean joins = !ranges.isEmpty() && ranges.getLast().last() == effect.sequence - 1;
    ranges.add(new Range(joins ? ranges.removeLast().first() : effect.sequence, effect.sequence));
    lastCommandId = Math.max(lastCommandId, effect.row.commandId());
  }

  /** Removes the sequences up to this one, because their effects are in memory again. */
  public void removeThrough(long sequence) {
    while (mayHoldThrough(sequence)) {
      Range first = ranges.removeFirst();
      if (first.last() > sequence) {
        ranges.addFirst(new Range(sequence + 1, first.last()));
      }
    }
  }

  /**
   * A background task that reads the first {@code limit} effects above a sequence. It stops early
   * once they fill {@code bytes}.
   */
  public Supplier<Window> reader(long after, int limit, long bytes) {
    return reader(after, limit, bytes, UnaryOperator.identity());
  }

  /** Like {@link #reader}, for an operator's list, which needs no bodies. */
  public Supplier<Window> summaries(long after, int limit) {
    return reader(after, limit, Long.MAX_VALUE, Stored::withoutBodies);
  }

  private Supplier<Window> reader(long after, int limit, long bytes, UnaryOperator<Stored> keep) {
    List<Range> wanted = ranges();
    AppliedDestination changes = inherited;
    return () -> {
      List<Stored> effects = new ArrayList<>();
      long bytesLeft = bytes;
      long through = after;
      for (Range range : wanted) {
        while (through < range.last()) {
          int room = Math.min(ROWS_PER_SCAN, limit - effects.size());
          byte[] from = RowKey.ofEffect(number, Math.max(through + 1, range.first()));
          List<Row> found = rows.scan(from, RowKey.ofEffect(number, range.last() + 1), room);
          for (Row row : found) {
            through = RowKey.sequenceOf(row.key());
            EffectRow effect =
                changes == null
                    ? EffectRow.decode(row.value())
                    : changes.update(through, row.value());
            if (effect != null) {
              effects.add(keep.apply(new Stored(through, effect)));
              bytesLeft -= OpenEffect.bytesOf(effect);
            }
            if (bytesLeft <= 0 || effects.size() == limit) {
              return new Window(effects, through);
            }
          }
          through = found.size() < room ? range.last() : through;
        }
      }
      return new Window(effects, through);
    };
  }
}
