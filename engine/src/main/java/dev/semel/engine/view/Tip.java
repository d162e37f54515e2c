package dev.semel.engine.view;

import dev.semel.engine.log.Key;
import dev.semel.engine.log.Subject;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.store.Change;
import dev.semel.engine.store.ChangeTable;
import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import dev.semel.vsr.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The subjects' rows as of the last decision. A row that differs from the store is among the recent
 * ones, so for any other row the store is right, whichever checkpoint it has reached.
 */
public final class Tip {
  private static final int FETCHES_IN_FLIGHT = 4;
  private static final int ROWS_PER_FETCH = 256;

  /** Waking a reader costs as much as a read. Fewer rows wait for a fetch to end, or for a tick. */
  private static final int ROWS_WORTH_A_FETCH = 32;

  /** Work that needs a row from the disk. */
  public interface Retry {
    /** The row is loaded: start afresh. */
    void run();

    /** The primary has stopped, or has lost its majority. Returns whether the work is given up. */
    default boolean abandon() {
      return false;
    }
  }

  private final ViewContext context;
  private final DecisionLog log;
  private final GroupClock clock;

  private final RecentRows recent;
  private final LastingRows lasting;
  private final PinnedRows pinned = new PinnedRows();

  /** The rows on their way from the disk. Nothing writes them meanwhile. */
  private final Map<Key, Slot> unloaded = new LinkedHashMap<>();

  private final ArrayDeque<Slot> toFetch = new ArrayDeque<>();
  private int fetches;
  private long checkpointOp;

  public Tip(ViewContext context, DecisionLog log, GroupClock clock, ChangeTable inherited) {
    this.context = context;
    this.log = log;
    this.clock = clock;
    recent =
        new RecentRows(
            inherited, log.tipOp(), context.limits().cachedBytes(), context.ports().random());
    lasting = new LastingRows(context.cacheBudget(), context.ports().random());
  }

  /** The row as it is now. If it is not loaded, a fetch is on its way. */
  @SuppressWarnings("ReferenceEquality")
  public Slot find(Key key) {
    Slot slot = pinned.find(key);
    if (slot == null && !unloaded.isEmpty()) {
      slot = unloaded.get(key);
    }
    if (slot != null) {
      return slot;
    }
    slot = new Slot(key);
    Change known = recent.find(key.bytes());
    if (known != null) {
      slot.set(known.value(), known.bucket());
      return slot;
    }
    byte[] kept = lasting.find(key.bytes());
    Row row =
        kept != null ? new Row(key.bytes(), kept, Row.PERMANENT) : context.rows().peek(key.bytes());
    if (row == Rows.NOT_IN_MEMORY) {
      slot.waiters = new ArrayList<>(1);
      unloaded.put(key, slot);
      toFetch.add(slot);
      if (fetches == 0 || toFetch.size() >= ROWS_WORTH_A_FETCH) {
        fetch();
      }
    } else if (row != null) {
      set(slot, row.value(), row.bucket());
    }
    return slot;
  }

  /** The value, or null if the row is absent or has expired. */
  public byte @Nullable [] read(Slot slot) {
    Invariant.check(slot.isLoaded(), "a row is loaded before it is read");
    return clock.hasExpired(slot.bucket) ? null : slot.value;
  }

  /** Decides a row's next value; null deletes it. */
  public void write(Subject subject, Slot slot, byte @Nullable [] value, long bucket) {
    Invariant.check(slot.isLoaded(), "a row is loaded before it is replaced");
    if (value != null) {
      log.entry().put(subject, slot.key, value, bucket, slot.bucket);
      set(slot, value, bucket);
    } else if (slot.value != null) {
      log.entry().delete(subject, slot.key, slot.bucket);
      set(slot, null, Change.NOTHING);
    }
  }

  public void whenLoaded(Slot slot, Retry retry) {
    Objects.requireNonNull(slot.waiters, "the slot is loaded").add(retry);
  }

  /**
   * Waits for one row, and keeps others in memory until the retry has run or been given up. Those
   * must have been found since the last write of any row, or be pinned for the retry now running.
   */
  public void whenLoaded(Slot slot, List<Slot> keep, Retry retry) {
    pinned.pin(keep);
    whenLoaded(
        slot,
        new Retry() {
          @Override
          public void run() {
            retry.run();
            pinned.unpin(keep);
          }

          @Override
          public boolean abandon() {
            boolean givenUp = retry.abandon();
            if (givenUp) {
              pinned.unpin(keep);
            }
            return givenUp;
          }
        });
  }

  /** Refuses the requests that wait for the disk. Outcomes wait on. */
  public void abandonRetries() {
    for (Slot slot : List.copyOf(unloaded.values())) {
      List<Retry> waiters = Objects.requireNonNull(slot.waiters);
      slot.waiters = new ArrayList<>();
      for (Retry retry : waiters) {
        if (!retry.abandon()) {
          whenLoaded(slot, retry);
        }
      }
    }
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  public void tick() {
    recent.tick(log.tipOp(), checkpointOp);
    lasting.tick();
    fetch();
  }

  private void set(Slot slot, byte @Nullable [] value, long bucket) {
    lasting.put(slot.key.bytes(), value, bucket, slot.bucket);
    slot.set(value, bucket);
    recent.put(slot.key.bytes(), value, bucket);
  }

  private void fetch() {
    while (!toFetch.isEmpty() && fetches < FETCHES_IN_FLIGHT) {
      List<Slot> batch = new ArrayList<>();
      while (!toFetch.isEmpty() && batch.size() < ROWS_PER_FETCH) {
        batch.add(toFetch.remove());
      }
      fetches++;
      context.counters().add(Event.ROW_FETCHED, batch.size());
      context.ports().background(() -> readAll(batch), rows -> onFetched(batch, rows));
    }
  }

  private List<@Nullable Row> readAll(List<Slot> batch) {
    List<@Nullable Row> rows = new ArrayList<>(batch.size());
    batch.forEach(slot -> rows.add(context.rows().get(slot.key.bytes())));
    return rows;
  }

  private void onFetched(List<Slot> batch, List<@Nullable Row> rows) {
    if (log.isStopped()) {
      return;
    }
    fetches--;
    List<Retry> retries = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      Slot slot = batch.get(i);
      Row row = rows.get(i);
      set(slot, row == null ? null : row.value(), row == null ? Change.NOTHING : row.bucket());
      unloaded.remove(slot.key);
      retries.addAll(Objects.requireNonNull(slot.waiters));
      slot.waiters = null;
    }
    fetch();
    for (Retry retry : retries) {
      if (log.isStopped()) {
        retry.abandon();
      } else {
        retry.run();
      }
    }
  }
}
