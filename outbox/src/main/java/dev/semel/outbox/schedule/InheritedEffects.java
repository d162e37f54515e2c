package dev.semel.outbox.schedule;

import dev.semel.format.Range;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.effect.RangeList;
import dev.semel.outbox.schedule.EffectReader.Scanned;
import dev.semel.outbox.schedule.EffectReader.Selection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The stored effects of earlier views that this primary has not loaded yet. They are known only by
 * a cursor, so a backlog of any size takes the same memory. A <i>survey</i> runs ahead of the
 * cursor once, and picks out those that wait for something other than their turn. An effect does
 * not change while it is here, so it can be read at any later checkpoint.
 */
public final class InheritedEffects {
  /** A survey or a search passes over about this much at a time, so that loads can come between. */
  private static final long PASSED_BYTES = 2 << 20;

  private final EffectReader reader;
  private final long through;
  private final long lastOp;
  private final long lastCommandId;
  private long loadedThrough;
  private long surveyedThrough;

  /** No effect above this sequence is left. Those at the end may have closed, or been loaded. */
  private long lastHeld;

  /** The sequences above the cursor that were loaded early, by the survey or for an operator. */
  private final Roaring64NavigableMap loadedEarly = new Roaring64NavigableMap();

  /** What earlier views' entries did to effects. It is null once a checkpoint has stored them. */
  private @Nullable AppliedDestination changes;

  public InheritedEffects(
      EffectReader reader, AppliedDestination inherited, long lastOp, long lastCommandId) {
    this.reader = reader;
    this.changes = inherited;
    this.through = inherited.storedThrough();
    this.lastHeld = through;
    this.lastOp = lastOp;
    this.lastCommandId = lastCommandId;
  }

  public boolean isEmpty() {
    return loadedThrough >= through;
  }

  public boolean mayHold(long sequence) {
    return sequence > loadedThrough && sequence <= through && !loadedEarly.contains(sequence);
  }

  /** An op from whose checkpoint on the store has an inherited effect's current row. */
  public long opOf(long sequence) {
    return changes != null && changes.touches(sequence) ? lastOp : 0;
  }

  /** A background task that reads the next page. Give its result to {@link #remove(Scanned)}. */
  public Supplier<Scanned> next(int limit, long bytes) {
    return above(0, limit, bytes, Selection.WHOLE);
  }

  /** A background task that reads one effect. Give its sequence to {@link #remove(long)}. */
  public Supplier<Scanned> only(long sequence) {
    return reader.scan(
        new Range(sequence, sequence), 1, Long.MAX_VALUE, Long.MAX_VALUE, changes, Selection.WHOLE);
  }

  /** The sequence that is this far through those that may be here, from 0 to 1. */
  public long at(double fraction) {
    return loadedThrough + 1 + Math.round(fraction * Math.max(0, lastHeld - loadedThrough - 1));
  }

  /** Notes that a read has found no effect from this sequence on. */
  public void onNoneFrom(long sequence) {
    lastHeld = Math.min(lastHeld, sequence - 1);
  }

  /** A background task that reads the first selected effects above a sequence. */
  public Supplier<Scanned> above(long sequence, int limit, long bytes, Selection selection) {
    return above(sequence, limit, bytes, Long.MAX_VALUE, selection);
  }

  private Supplier<Scanned> above(
      long sequence, int limit, long bytes, long passedBytes, Selection selection) {
    Roaring64NavigableMap loaded = new Roaring64NavigableMap();
    loaded.or(loadedEarly);
    return reader.scan(
        new Range(Math.max(sequence, loadedThrough) + 1, through),
        limit,
        bytes,
        passedBytes,
        changes,
        (each, row) -> loaded.contains(each) ? null : selection.select(each, row));
  }

  /** Whether every effect has been loaded or surveyed. */
  public boolean isSurveyed() {
    return isEmpty() || surveyedThrough >= through;
  }

  /** A background task that surveys on. Give its result to {@link #onSurveyed}. */
  public Supplier<Scanned> survey(int limit, long bytes, Selection selection) {
    return above(surveyedThrough, limit, bytes, PASSED_BYTES, selection);
  }

  public void onSurveyed(Scanned part) {
    surveyedThrough = part.through();
    part.effects().forEach(effect -> remove(effect.sequence()));
  }

  /** A background task that reads on among all stored rows, whichever view has emitted them. */
  Supplier<Scanned> searchAbove(long sequence, Selection selection) {
    Range rest = new Range(sequence + 1, Long.MAX_VALUE);
    return reader.scan(rest, Integer.MAX_VALUE, PASSED_BYTES, PASSED_BYTES, changes, selection);
  }

  public void remove(Scanned page) {
    loadedThrough = page.through();
  }

  public void remove(long sequence) {
    loadedEarly.addLong(sequence);
    lastHeld -= sequence == lastHeld ? 1 : 0;
  }

  void onCheckpoint(long op) {
    if (op >= lastOp) {
      changes = null;
    }
  }

  boolean mayHoldCommand(long commandId) {
    return !isEmpty() && commandId <= lastCommandId;
  }

  boolean mayHoldThrough(long sequence) {
    return !isEmpty() && loadedThrough < sequence;
  }

  void addTo(RangeList open) {
    if (!isEmpty()) {
      open.add(loadedThrough + 1, through);
    }
  }
}
