package dev.semel.engine.timer;

import dev.semel.format.AppKey;
import dev.semel.format.DueKind;
import dev.semel.format.Fields;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.timer.StoredTimer;
import dev.semel.format.timer.TimerId;
import dev.semel.primary.due.DeferringQueue;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.due.OrderedRows;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.KeyHash;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's timers as of the last decision. Each is a row of one of two queues by due time, and has
 * a row by its name that says where. So firing one reads only its queue, and replacing or
 * unscheduling one reads only its name's row.
 */
public final class TimerTable {
  // The parts of the index.
  private static final int WAITING = 0;
  private static final int STUCK = 1;

  // The bits of twinsOfWait.
  public static final int AFTER_RESTORE = 1;
  public static final int AFTER_RESTART = 2;

  private static final int PLACE_BYTES = 1 + Long.BYTES;

  private final PendingState pending;
  private final OrderedRows names;
  private final DeferringQueue[] queues;

  public TimerTable(PendingState pending, DueIndex index) {
    this.pending = pending;
    names = index.ordered(SystemTable.TIMERS.key().toArray());
    queues =
        new DeferringQueue[] {
          index.deferring(DueKind.TIMER, WAITING, TimerTable::lineOf),
          index.deferring(DueKind.TIMER, STUCK, TimerTable::lineOf)
        };
  }

  /** Two keys with one hash would only wait for each other. */
  private static long lineOf(byte[] id) {
    byte[] key = TimerId.decode(id).appKey().prefix();
    return KeyHash.of(key, 0, key.length, 0);
  }

  /** Whether a store holds any timer. It may wait for a disk. */
  public static boolean hasAny(Rows rows) {
    return IntStream.of(WAITING, STUCK)
        .anyMatch(part -> rows.get(DueKind.TIMER.prefix(SystemTable.DUE_SUMMARIES, part)) != null);
  }

  /** The timers that have not run, by due time. Only this class adds and removes rows. */
  public DueQueue waiting() {
    return queues[WAITING].rows();
  }

  /** The timers whose runs have failed, by the time of their next. */
  public DueQueue stuck() {
    return queues[STUCK].rows();
  }

  /** {@link #waiting}, to take timers from. Each key's timers form a line. */
  public DeferringQueue firstRuns() {
    return queues[WAITING];
  }

  /** The same for {@link #stuck}. */
  public DeferringQueue retries() {
    return queues[STUCK];
  }

  public long size() {
    return waiting().size() + stuck().size();
  }

  /** The key of the row that {@link #set} needs. */
  public static byte[] rowKey(AppKey appKey, String name) {
    return TimerId.rowKey(new TimerId(appKey, name).encode());
  }

  /** Replaces whatever timer has this loaded row's name. A null timer only removes it. */
  public void set(RowRef name, long dueMillis, @Nullable StoredTimer timer) {
    byte[] id = TimerId.inRowKey(name.key);
    byte[] place = pending.read(name);
    if (place != null) {
      queueAt(place).remove(millisAt(place), id);
    } else if (timer == null) {
      return;
    }
    place = timer == null ? null : add(WAITING, dueMillis, id, timer);
    pending.write(name, place, Row.PERMANENT);
    names.onLogged(name.key, place);
  }

  /** Removes a timer that has fired, unless its own command has replaced or unscheduled it. */
  public void consume(DeferringQueue queue, DueRow row) {
    if (queue.rows().isTaken(row)) {
      queue.remove(row.due(), row.id());
      point(row.id(), null);
    }
  }

  /** Moves a taken timer to the stuck ones. */
  public void postpone(DeferringQueue queue, DueRow row, long retryMillis, StoredTimer failed) {
    queue.remove(row.due(), row.id());
    point(row.id(), add(STUCK, retryMillis, row.id(), failed));
  }

  /** Lists the waiting timers as far as some are deferred, and then the stuck ones. */
  void scanTroubled(byte @Nullable [] cursor, int limit, Consumer<ScanPage<DueRow>> then) {
    byte[] firstStuck = waiting().endKey();
    if (cursor != null && Arrays.compareUnsigned(cursor, firstStuck) >= 0) {
      stuck().scan(cursor, limit, then);
    } else {
      firstRuns()
          .scanDeferred(
              cursor,
              limit,
              page ->
                  then.accept(
                      page.next() == null && stuck().size() > 0
                          ? new ScanPage<>(page.rows(), firstStuck)
                          : page));
    }
  }

  /** Reads the first timer of a key from a row's key on, or from its first if that is null. */
  void firstOf(AppKey appKey, byte @Nullable [] cursor, Consumer<ScanPage<DueRow>> then) {
    byte[] prefix = rowKey(appKey, "");
    names.scan(
        cursor == null || Arrays.compareUnsigned(cursor, prefix) < 0 ? prefix : cursor,
        RowKey.afterAll(prefix),
        1,
        page -> {
          if (page.rows().isEmpty()) {
            then.accept(new ScanPage<>(List.of(), page.next()));
            return;
          }
          Row name = page.rows().getFirst();
          queueAt(name.value())
              .rows()
              .get(
                  millisAt(name.value()),
                  TimerId.inRowKey(name.key()),
                  row -> {
                    if (row.isEmpty()) { // It has moved or gone meanwhile.
                      firstOf(appKey, name.key(), then);
                    } else {
                      then.accept(new ScanPage<>(List.of(row.get()), page.next()));
                    }
                  });
        });
  }

  /** Returns the timer's <i>place</i>, which is the value of its name's row. */
  private byte[] add(int part, long millis, byte[] id, StoredTimer timer) {
    queues[part].add(millis, id, timer.encode());
    int twins = twinsOfWait(timer.fields());
    ByteBuffer place = ByteBuffer.allocate(PLACE_BYTES + (twins == 0 ? 0 : 1));
    place.put((byte) part).putLong(millis);
    return (twins == 0 ? place : place.put((byte) twins)).array();
  }

  private static int twinsOfWait(Fields<StoredTimer.Field> fields) {
    return fields.number(StoredTimer.Field.DOUBTED_WAIT) == 0
        ? 0
        : (fields.number(StoredTimer.Field.TWIN_MILLIS) == 0 ? 0 : AFTER_RESTORE)
            | (fields.number(StoredTimer.Field.RESTART_MILLIS) == 0 ? 0 : AFTER_RESTART);
  }

  /**
   * Which kinds of lost history may have ended a {@link StoredTimer.Field#DOUBTED_WAIT}, from the
   * value of its name's row. That is all that a run which ends the wait has read.
   */
  public static int twinsOfWait(byte @Nullable [] place) {
    return place == null || place.length == PLACE_BYTES ? 0 : place[PLACE_BYTES];
  }

  private DeferringQueue queueAt(byte[] place) {
    return queues[place[0]];
  }

  private static long millisAt(byte[] place) {
    return ByteBuffer.wrap(place).getLong(1);
  }

  private void point(byte[] id, byte @Nullable [] place) {
    byte[] key = TimerId.rowKey(id);
    pending.overwrite(key, place);
    names.onLogged(key, place);
  }
}
