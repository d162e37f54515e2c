package dev.semel.primary.due;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import dev.semel.format.RowKey;
import dev.semel.format.entry.EntryWriter;
import dev.semel.primary.state.DecisionLog;
import dev.semel.rows.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stored rows in order of due time, as of the last decision. Only the <i>head</i> is in memory: the
 * first rows, as far as they are due soon and fit. Writes read nothing, so the caller must know
 * whether a row exists.
 *
 * <p>A stored summary has the number of rows, and a time before which there is none. A new primary
 * reads from that time on, and never far past the present. So it does not wade through the store's
 * tombstones of the rows that have been handled, or cancelled in advance.
 */
public final class DueQueue {
  /** The head is read this far ahead of the clock, once it reaches less than half as far. */
  private static final long AHEAD_MILLIS = 4_000;

  /**
   * While no row is found, added or removed, each read looks twice as far, so that the group can
   * sleep.
   */
  private static final long FURTHEST_MILLIS = 64_000;

  private final byte[] prefix;
  private final byte[] summaryKey;
  private final OrderedRows rows;
  private final DecisionLog log;
  private final LongSupplier mostHeadBytes;
  private final TreeSet<DueRow> head = new TreeSet<>(DueRow.ORDER);
  private final TreeSet<DueRow> taken = new TreeSet<>(DueRow.ORDER);

  /** The head holds exactly the rows that sort before this one and are neither taken nor passed. */
  private DueRow bound;

  /** How many rows have been passed over. They sort before the head, and are not in memory. */
  private long passed;

  /** None of those is due before this. */
  private long passedFloor;

  private long headBytes;
  private long size;
  private long aheadMillis = AHEAD_MILLIS;
  private boolean reading;
  private boolean summaryOwed;

  DueQueue(
      byte[] prefix,
      byte[] summaryKey,
      byte @Nullable [] summary,
      OrderedRows rows,
      DecisionLog log,
      LongSupplier mostHeadBytes) {
    this.prefix = prefix;
    this.summaryKey = summaryKey;
    this.rows = rows;
    this.log = log;
    this.mostHeadBytes = mostHeadBytes;
    ByteReader in = summary == null ? null : new ByteReader(summary);
    size = in == null ? 0 : in.varint();
    bound = DueRow.firstAt(in == null ? 0 : in.varint());
  }

  /** How many rows there are, the taken ones included. */
  public long size() {
    return size;
  }

  /** Adds a row to the open entry. There must be none with this time and ID. */
  public void add(long due, byte[] id, byte[] value) {
    Invariant.check(due >= 0, "a due time is not negative");
    DueRow row = new DueRow(due, id, value);
    rows.insert(keyOf(row), value);
    if (isBeforeBound(row)) {
      Invariant.check(!taken.contains(row), "a row of the due index is added only once");
      hold(row);
    } else if (unread() == 0 && due > bound.due()) {
      bound = DueRow.firstAt(due);
    }
    resize(1);
  }

  /** Removes a row in the open entry, whether or not it is taken. It must exist. */
  public void remove(long due, byte[] id) {
    DueRow row = new DueRow(due, id, DueRow.NOTHING);
    if (!taken.remove(row)) {
      Invariant.check(
          isBeforeBound(row) ? release(row) || --passed >= 0 : unread() > 0,
          "a row of the due index exists when it is removed");
    }
    rows.delete(keyOf(row));
    resize(-1);
  }

  /**
   * The first row that is due by now and not taken. It is null if there is none, or if it is still
   * being read; a flush is requested when a read has brought one. Only this call starts reads.
   */
  public @Nullable DueRow peek(long now) {
    if (!reading && unread() > 0 && bound.due() - AHEAD_MILLIS / 2 <= now) {
      read(now);
    }
    DueRow first = head.isEmpty() ? null : head.first();
    return first != null && first.due() <= now ? first : null;
  }

  /**
   * As {@link #peek}, and hides the row from both until it is removed or put back. It stays stored,
   * so the next primary finds it again.
   */
  public @Nullable DueRow take(long now) {
    DueRow row = peek(now);
    if (row != null) {
      release(row);
      taken.add(row);
    }
    return row;
  }

  /** Whether this very object came from {@link #take}, and has not been removed or put back. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isTaken(DueRow row) {
    return taken.ceiling(row) == row;
  }

  /** Undoes {@link #take}, unless the row has been removed since. */
  public void putBack(DueRow row) {
    if (isTaken(row) && taken.remove(row) && isBeforeBound(row)) {
      hold(row);
    }
  }

  /**
   * Lets a taken row leave memory, and stay hidden from {@link #peek}. If an earlier row has yet to
   * be taken, it puts the row back instead, and returns false.
   */
  boolean passOver(DueRow row) {
    if (!isBeforeBound(row) || head.lower(row) != null) {
      putBack(row);
      return false;
    }
    Invariant.check(taken.remove(row), "only a taken row is passed over");
    passedFloor = passed++ == 0 ? row.due() : Math.min(passedFloor, row.due());
    return true;
  }

  /** Takes a row that a scan has just found before the head, unless it is taken already. */
  boolean takeAgain(DueRow row) {
    boolean wasPassed = taken.add(row);
    Invariant.check(!wasPassed || --passed >= 0, "a row before the head is taken or passed");
    return wasPassed;
  }

  long passed() {
    return passed;
  }

  /** A scan has just found this row to be the first of all. */
  void onFirst(DueRow row) {
    passedFloor = row.due();
  }

  /** Forgets which rows were passed over, and starts again from the first as a new primary does. */
  void rewind() {
    bound = DueRow.firstAt(floor());
    head.clear();
    headBytes = 0;
    passed = 0;
  }

  /** Lists rows as {@link OrderedRows#scan} does. The first page's cursor is null. */
  public void scan(byte @Nullable [] cursor, int limit, Consumer<ScanPage<DueRow>> then) {
    scan(cursor, endKey(), limit, then);
  }

  /** The least key above all of this queue's. */
  public byte[] endKey() {
    return RowKey.afterAll(prefix);
  }

  void scanThrough(
      DueRow last, byte @Nullable [] cursor, int limit, Consumer<ScanPage<DueRow>> then) {
    scan(cursor, RowKey.after(keyOf(last)), limit, then);
  }

  private void scan(
      byte @Nullable [] cursor, byte[] until, int limit, Consumer<ScanPage<DueRow>> then) {
    long floor = floor();
    byte[] first = keyOf(DueRow.firstAt(floor));
    rows.scan(
        cursor == null || Arrays.compareUnsigned(cursor, first) < 0 ? first : cursor,
        until,
        limit,
        page -> {
          if (floor() < floor) { // An earlier row has come meanwhile.
            scan(cursor, until, limit, then);
          } else {
            then.accept(
                new ScanPage<>(page.rows().stream().map(this::rowOf).toList(), page.next()));
          }
        });
  }

  /** Reads one row, if it exists, as a scan does. */
  public void get(long due, byte[] id, Consumer<Optional<DueRow>> then) {
    byte[] key = keyOf(new DueRow(due, id, DueRow.NOTHING));
    rows.scan(
        key,
        RowKey.after(key),
        1,
        page -> then.accept(page.rows().stream().findFirst().map(this::rowOf)));
  }

  long headBytes() {
    return headBytes;
  }

  @SuppressWarnings("ReferenceEquality")
  private void read(long now) {
    long roomBytes = mostHeadBytes.getAsLong() - headBytes;
    if (roomBytes < headBytes) {
      return;
    }
    DueRow from = bound;
    DueRow until = DueRow.firstAt(Math.min(now, Long.MAX_VALUE - aheadMillis) + aheadMillis);
    aheadMillis = head.isEmpty() ? Math.min(2 * aheadMillis, FURTHEST_MILLIS) : AHEAD_MILLIS;
    reading = true;
    rows.scan(
        keyOf(from),
        keyOf(until),
        (int) (roomBytes / (2 * DueRow.OBJECT_BYTES)) + 1,
        page -> {
          reading = false;
          // If the bound has moved meanwhile, the page does not join on to the head.
          if (bound == from) {
            byte[] next = page.next();
            bound = next == null ? until : rowOf(new Row(next, DueRow.NOTHING, Row.PERMANENT));
            for (Row stored : page.rows()) {
              DueRow row = rowOf(stored);
              if (isBeforeBound(row) && !taken.contains(row)) {
                hold(row);
              }
            }
          }
          if (peek(now) != null) {
            log.requestFlush();
          }
        });
  }

  /** Puts a row into the head, and lowers the bound until that is at most one row too large. */
  private void hold(DueRow row) {
    Invariant.check(head.add(row), "a row of the due index is added only once");
    headBytes += row.heapBytes();
    while (headBytes - head.last().heapBytes() > mostHeadBytes.getAsLong()) {
      bound = head.removeLast();
      headBytes -= bound.heapBytes();
    }
  }

  /** Takes the row with this time and ID out of the head, and returns whether it was there. */
  private boolean release(DueRow row) {
    DueRow held = head.ceiling(row);
    if (held == null || !head.remove(row)) {
      return false;
    }
    headBytes -= held.heapBytes();
    return true;
  }

  private boolean isBeforeBound(DueRow row) {
    return DueRow.ORDER.compare(row, bound) < 0;
  }

  private long unread() {
    return size - head.size() - taken.size() - passed;
  }

  /** No row is due before this. */
  public long floor() {
    long due = head.isEmpty() ? bound.due() : head.first().due();
    due = passed == 0 ? due : Math.min(due, passedFloor);
    return taken.isEmpty() ? due : Math.min(due, taken.first().due());
  }

  private void resize(int change) {
    size += change;
    aheadMillis = AHEAD_MILLIS;
    if (!summaryOwed) {
      summaryOwed = true;
      log.addAtSeal(this::writeSummary);
    }
  }

  private void writeSummary(EntryWriter entry) {
    summaryOwed = false;
    if (size == 0) {
      entry.delete(summaryKey, Row.PERMANENT);
    } else {
      byte[] summary = new ByteWriter(20).varint(size).varint(floor()).toArray();
      entry.put(summaryKey, summary, Row.PERMANENT, Row.PERMANENT);
    }
  }

  private byte[] keyOf(DueRow row) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES + row.id().length)
        .put(prefix)
        .putLong(row.due())
        .put(row.id())
        .array();
  }

  private DueRow rowOf(Row stored) {
    byte[] key = stored.key();
    return new DueRow(
        ByteBuffer.wrap(key).getLong(prefix.length),
        Arrays.copyOfRange(key, prefix.length + Long.BYTES, key.length),
        stored.value());
  }
}
