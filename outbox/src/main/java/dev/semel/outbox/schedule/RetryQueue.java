package dev.semel.outbox.schedule;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.schedule.StoredEffects.Place;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Effects that have failed, in the order in which they are due. Those in memory cost no write. One
 * that leaves memory gets a row in the due index, until it is loaded again.
 *
 * <p>The index decides only when an effect is loaded. The survey finds an effect that has no row,
 * and a row that has outlived its purpose is dropped when it comes due.
 */
public final class RetryQueue {
  private static final int ROWS_LISTED_AT_ONCE = 4096;

  /** A row of the index. {@code op} is the entry that has added it. */
  public record Retry(
      DueRow row, long sequence, long op, long commandId, boolean hasHandler, int attempts) {
    static Retry of(DueRow row) {
      ByteReader id = new ByteReader(row.id());
      ByteReader in = new ByteReader(row.value());
      return new Retry(row, id.varint(), id.varint(), in.varint(), in.bool(), in.varint32());
    }
  }

  private final DueQueue index;
  private final StoredEffects stored;
  private final DecisionLog log;
  private final GroupClock clock;
  private final long inheritedOp;
  private final TreeSet<OpenEffect> inMemory = new TreeSet<>(RetryQueue::compare);

  /** It tells apart the rows of an effect that an operator has loaded before its time. */
  private long rowsAdded;

  private boolean awaitsFirstPage;

  public RetryQueue(
      DueQueue index, StoredEffects stored, DecisionLog log, GroupClock clock, long inheritedOp) {
    this.index = index;
    this.stored = stored;
    this.log = log;
    this.clock = clock;
    this.inheritedOp = inheritedOp;
  }

  /**
   * Lists the rows of earlier views, so that the survey leaves their effects in the store. Without
   * this call, it loads them and their rows are dropped.
   */
  void inherit() {
    if (index.size() > 0) {
      awaitsFirstPage = true;
      list(null);
    }
  }

  private void list(byte @Nullable [] cursor) {
    index.scan(
        cursor,
        ROWS_LISTED_AT_ONCE,
        page -> {
          for (DueRow row : page.rows()) {
            Retry retry = Retry.of(row);
            if (stored.isUnread(retry.sequence)) {
              stored.addIndexed(retry.sequence, retry.commandId, retry.hasHandler);
            }
          }
          awaitsFirstPage = false;
          if (page.next() != null) {
            list(page.next());
          }
          log.requestFlush();
        });
  }

  boolean awaitsFirstPage() {
    return awaitsFirstPage;
  }

  void add(OpenEffect effect) {
    inMemory.add(effect);
  }

  boolean remove(OpenEffect effect) {
    return inMemory.remove(effect);
  }

  /** The effects in memory, from the one that is due last. */
  Collection<OpenEffect> latestFirst() {
    return inMemory.reversed();
  }

  boolean hasDue(long nowNanos) {
    return isFirstDue(nowNanos) || hasStoredDue(0);
  }

  /** Removes the effect that is due first, unless that one is in the store and can be loaded. */
  @Nullable OpenEffect poll(long nowNanos) {
    return isFirstDue(nowNanos)
            && !(hasStoredDue(inMemory.first().dueNanos() - nowNanos) && log.hasRoomForFreeing())
        ? inMemory.removeFirst()
        : null;
  }

  private boolean isFirstDue(long nowNanos) {
    return !inMemory.isEmpty() && nowNanos - inMemory.first().dueNanos() >= 0;
  }

  boolean hasStoredDue(long inNanos) {
    return index.size() > 0
        && index.peek(clock.millis() + TimeUnit.NANOSECONDS.toMillis(inNanos)) != null;
  }

  long size() {
    return inMemory.size() + storedCount();
  }

  long storedCount() {
    return index.size();
  }

  /** Logs the row of an effect that leaves memory. */
  void store(OpenEffect effect, long waitNanos) {
    log.entry(); // The row names the entry that holds it.
    ByteWriter id =
        new ByteWriter(24).varint(effect.sequence).varint(log.tipOp()).varint(rowsAdded++);
    ByteWriter value =
        new ByteWriter(16)
            .varint(effect.commandId)
            .bool(effect.hasHandler)
            .varint(effect.attempts());
    long waitMillis = Math.ceilDiv(waitNanos, TimeUnit.MILLISECONDS.toNanos(1));
    index.add(Math.max(0, clock.millis() + waitMillis), id.toArray(), value.toArray());
    log.sealIfFull();
  }

  /**
   * Takes rows that are due, by sequence and in the order of their times. Pass each to {@link
   * #onRead} or {@link #putBack}.
   */
  public SequencedMap<Long, Retry> takeStored(int limit) {
    SequencedMap<Long, Retry> due = new LinkedHashMap<>();
    long nowMillis = clock.millis();
    DueRow row;
    for (int left = limit; left > 0 && (row = index.take(nowMillis)) != null; left--) {
      Retry retry = Retry.of(row);
      Place expected = retry.op > inheritedOp ? Place.SET_ASIDE : Place.INDEXED_EARLIER;
      if (stored.placeOf(retry.sequence) != expected
          || due.putIfAbsent(retry.sequence, retry) != null) {
        onRead(retry);
      }
    }
    return due;
  }

  public void onRead(Retry retry) {
    index.remove(retry.row.due(), retry.row.id());
    log.sealIfFull();
  }

  public void putBack(Retry retry) {
    index.putBack(retry.row);
  }

  private static int compare(OpenEffect one, OpenEffect other) {
    int byTime = Long.signum(one.dueNanos() - other.dueNanos());
    return byTime != 0 ? byTime : Long.compare(one.sequence, other.sequence);
  }
}
