package dev.semel.primary.due;

import static java.util.Objects.requireNonNull;

import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.primary.state.MemoryBudget;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DueQueue} whose rows belong to <i>lines</i>, and can be <i>deferred</i>. A deferred row
 * holds back the later rows of its own line, and no others. A <i>sweep</i> offers all of those
 * again, in order.
 *
 * <p>Deferring writes nothing. The rows stay in their places, so the next primary finds them in the
 * same order. Only a few bytes for each line stay in memory.
 */
public final class DeferringQueue {
  private static final long SWEEP_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int ROWS_PER_PAGE = 64;

  /** Between two ticks a sweep may pass this many rows, and one that it offers counts as a page. */
  private static final int PASSES_A_TICK = 4 * ROWS_PER_PAGE;

  private static final int LINE_BYTES = 64;

  /**
   * Why a row waits.
   *
   * @param times how often a row of its line has been deferred since the line was last free
   */
  public record Wait(String why, int times) {}

  private static final class Line {
    /** How many of its rows are passed over or {@link #retaken}. */
    int rows;

    int times;
    String why = "";

    /** The last sweep that has left one of its rows behind. */
    long heldInSweep;
  }

  private final DueQueue queue;
  private final ToLongFunction<byte[]> lineOfId;
  private final DecisionLog log;
  private final MemoryBudget budget;
  private final MemoryAccount memory;
  private final Long2ObjectMap<Line> lines = new Long2ObjectOpenHashMap<>();

  /** The rows that a sweep has taken, and those of them that it has yet to offer. */
  private final TreeSet<DueRow> retaken = new TreeSet<>(DueRow.ORDER);

  private final ArrayDeque<DueRow> unoffered = new ArrayDeque<>();

  /** No row that a line counts sorts after this one. It is null while there is no line. */
  private @Nullable DueRow last;

  /** The last row of the sweep that is under way, or null if none is. */
  private @Nullable DueRow sweepEnd;

  private long sweep;
  private byte @Nullable [] cursor;
  private @Nullable DueRow lastFound;
  private boolean isReading;
  private boolean hasReadAll;
  private long restedSinceNanos;
  private int passes;

  DeferringQueue(
      DueQueue queue,
      ToLongFunction<byte[]> lineOfId,
      DecisionLog log,
      MemoryBudget budget,
      MemoryAccount memory,
      long nowNanos) {
    this.queue = queue;
    this.lineOfId = lineOfId;
    this.log = log;
    this.budget = budget;
    this.memory = memory;
    restedSinceNanos = nowNanos;
  }

  /** For reading only. */
  public DueQueue rows() {
    return queue;
  }

  /** As {@link DueQueue#add}. */
  public void add(long due, byte[] id, byte[] value) {
    if (isAmongDeferred(new DueRow(due, id, value))) { // The clock has been set back.
      unoffered.forEach(queue::putBack);
      queue.rewind();
      forget();
    }
    queue.add(due, id, value);
  }

  /** As {@link DueQueue#remove}. */
  public void remove(long due, byte[] id) {
    long passed = queue.passed();
    queue.remove(due, id);
    if (queue.passed() < passed
        || (!retaken.isEmpty() && retaken.remove(new DueRow(due, id, DueRow.NOTHING)))) {
      long line = lineOfId.applyAsLong(id);
      if (--lines.get(line).rows == 0) {
        lines.remove(line);
        memory.release(LINE_BYTES);
      }
      if (lines.isEmpty()) {
        forget();
      }
    }
  }

  /** The row that {@link #take} would deal with, or null. */
  public @Nullable DueRow peek(long now) {
    if (hasOffer()) {
      return unoffered.peek();
    }
    boolean isFull =
        last != null && (long) LINE_BYTES * lines.size() > budget.partBytes() && budget.isTight();
    return isFull ? null : queue.peek(now);
  }

  /**
   * Takes the row that {@link #peek} has shown, which the caller must remove or defer. It returns
   * null instead if that row must wait behind another of its line, or is gone.
   */
  public @Nullable DueRow take(long now) {
    boolean isRetry = hasOffer();
    DueRow row = isRetry ? unoffered.remove() : requireNonNull(queue.take(now));
    if (last == null) {
      return row;
    }
    Line line = lines.get(lineOfId.applyAsLong(row.id()));
    if (queue.isTaken(row)
        && line != null
        && (!isRetry || line.heldInSweep == sweep || row.due() > now)) {
      passes += isRetry ? 1 : 0;
      passOver(row);
    }
    goOn();
    return queue.isTaken(row) ? row : null;
  }

  /** Gives back a taken row until a sweep, and with it the later taken rows of its line. */
  public void defer(DueRow row, List<DueRow> later, String why) {
    passes += retaken.contains(row) ? ROWS_PER_PAGE : 0;
    passOver(row);
    later.stream().filter(queue::isTaken).forEach(this::passOver);
    Line line = lines.get(lineOfId.applyAsLong(row.id()));
    if (line != null) {
      line.times++;
      line.why = why.intern();
    }
  }

  /** How many rows are deferred, or held back by one that is. */
  public long deferred() {
    return queue.passed() + retaken.size();
  }

  /** Null unless the row is one of those. */
  public @Nullable Wait waitOf(DueRow row) {
    Line line = isAmongDeferred(row) ? lines.get(lineOfId.applyAsLong(row.id())) : null;
    return line == null ? null : new Wait(line.why, line.times);
  }

  /** As {@link DueQueue#scan}, as far as the last of those. */
  public void scanDeferred(byte @Nullable [] from, int limit, Consumer<ScanPage<DueRow>> then) {
    queue.scanThrough(last == null ? DueRow.firstAt(0) : last, from, limit, then);
  }

  public void tick(long nowNanos) {
    passes = 0;
    if (last == null || sweepEnd != null) {
      restedSinceNanos = nowNanos;
    } else if (nowNanos - restedSinceNanos >= SWEEP_GAP_NANOS) {
      sweep++;
      sweepEnd = last;
      cursor = null;
      lastFound = null;
      hasReadAll = false;
    }
    goOn();
  }

  private boolean hasOffer() {
    return !unoffered.isEmpty() && passes < PASSES_A_TICK;
  }

  private boolean isAmongDeferred(DueRow row) {
    return last != null && DueRow.ORDER.compare(row, last) <= 0;
  }

  private void passOver(DueRow row) {
    if (!queue.passOver(row)) {
      return;
    }
    Line line = lines.computeIfAbsent(lineOfId.applyAsLong(row.id()), _ -> new Line());
    if (!retaken.remove(row) && line.rows++ == 0) {
      memory.add(LINE_BYTES);
    }
    if (sweepEnd != null && DueRow.ORDER.compare(row, sweepEnd) <= 0) {
      line.heldInSweep = sweep;
    }
    last = isAmongDeferred(row) ? last : row;
  }

  /**
   * Reads the sweep's next page, or ends it. Slow retries take only some of the caller's places.
   */
  @SuppressWarnings("ReferenceEquality")
  private void goOn() {
    if (sweepEnd == null || isReading || !unoffered.isEmpty()) {
      return;
    } else if (hasReadAll) {
      last = last == sweepEnd && lastFound != null ? lastFound : last;
      sweepEnd = null;
    } else if (retaken.size() <= 2 * ROWS_PER_PAGE) {
      isReading = true;
      long own = sweep;
      queue.scanThrough(sweepEnd, cursor, ROWS_PER_PAGE, page -> onPage(own, page));
    }
  }

  private void onPage(long ofSweep, ScanPage<DueRow> page) {
    isReading = false;
    if (ofSweep == sweep && sweepEnd != null) {
      for (DueRow row : page.rows()) {
        if (lastFound == null) {
          queue.onFirst(row);
        }
        lastFound = row;
        if (queue.takeAgain(row)) {
          retaken.add(row);
          unoffered.add(row);
          log.requestFlush();
        }
      }
      cursor = page.next();
      hasReadAll = cursor == null;
    }
    goOn();
  }

  private void forget() {
    memory.release((long) LINE_BYTES * lines.size());
    lines.clear();
    retaken.clear();
    unoffered.clear();
    last = null;
    sweepEnd = null;
  }
}
