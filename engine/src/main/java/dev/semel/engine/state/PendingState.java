package dev.semel.engine.state;

import dev.semel.base.Invariant;
import dev.semel.engine.entry.AppKey;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.report.Counters.Event;
import dev.semel.rows.Change;
import dev.semel.rows.ChangeTable;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applications' rows as of the last decision, whether or not it has committed. Every row that
 * differs from the store is in {@link RecentRows}. Any other row can therefore be read from the
 * store, whichever checkpoint that has reached.
 */
public final class PendingState {
  private static final int FETCHES_IN_FLIGHT = 4;
  private static final int ROWS_PER_FETCH = 256;

  /**
   * Waking a reader thread costs as much as a read. So while a fetch is running, fewer rows than
   * this wait for it to end, or for the next tick.
   */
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
  private final RowCache cache;
  private final PinnedRows pinned = new PinnedRows();

  /** The rows on their way from the disk. Nothing writes them meanwhile. */
  private final Map<RowKey, RowRef> unloaded = new LinkedHashMap<>();

  private final ArrayDeque<RowRef> toFetch = new ArrayDeque<>();
  private int fetches;
  private long checkpointOp;

  public PendingState(
      ViewContext context, DecisionLog log, GroupClock clock, ChangeTable inherited) {
    this.context = context;
    this.log = log;
    this.clock = clock;
    recent =
        new RecentRows(
            inherited, log.tipOp(), context.limits().cachedBytes(), context.ports().random());
    cache = new RowCache(context.cacheBudget(), context.ports().random());
  }

  /** The row as it is now. If it is not loaded, a fetch is on its way. */
  @SuppressWarnings("ReferenceEquality")
  public RowRef find(RowKey key) {
    RowRef ref = pinned.find(key);
    if (ref == null && !unloaded.isEmpty()) {
      ref = unloaded.get(key);
    }
    if (ref != null) {
      return ref;
    }
    ref = new RowRef(key);
    Change known = recent.find(key.bytes());
    if (known != null) {
      ref.set(known.value(), known.bucket());
      return ref;
    }
    byte[] kept = cache.find(key.bytes());
    Row row =
        kept != null ? new Row(key.bytes(), kept, Row.PERMANENT) : context.rows().peek(key.bytes());
    if (row == Rows.NOT_IN_MEMORY) {
      ref.waiters = new ArrayList<>(1);
      unloaded.put(key, ref);
      toFetch.add(ref);
      if (fetches == 0 || toFetch.size() >= ROWS_WORTH_A_FETCH) {
        fetch();
      }
    } else if (row != null) {
      set(ref, row.value(), row.bucket());
    }
    return ref;
  }

  /** The value, or null if the row is absent or has expired. */
  public byte @Nullable [] read(RowRef ref) {
    Invariant.check(ref.isLoaded(), "a row is loaded before it is read");
    return clock.hasExpired(ref.bucket) ? null : ref.value;
  }

  /** Decides a row's next value; null deletes it. */
  public void write(AppKey appKey, RowRef ref, byte @Nullable [] value, long bucket) {
    Invariant.check(ref.isLoaded(), "a row is loaded before it is replaced");
    if (value != null) {
      log.entry().put(appKey, ref.key, value, bucket, ref.bucket);
      set(ref, value, bucket);
    } else if (ref.value != null) {
      log.entry().delete(appKey, ref.key, ref.bucket);
      set(ref, null, Change.NOTHING);
    }
  }

  public void whenLoaded(RowRef ref, Retry retry) {
    Objects.requireNonNull(ref.waiters, "the row is loaded").add(retry);
  }

  /**
   * Waits for one row, and keeps others in memory until the retry has run or been given up. Those
   * must have been found since the last write of any row, or be pinned for the retry now running.
   */
  public void whenLoaded(RowRef ref, List<RowRef> keep, Retry retry) {
    pinned.pin(keep);
    whenLoaded(
        ref,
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

  /** Refuses the requests that wait for the disk. Outcome handlers keep waiting. */
  public void abandonRetries() {
    for (RowRef ref : List.copyOf(unloaded.values())) {
      List<Retry> waiters = Objects.requireNonNull(ref.waiters);
      ref.waiters = new ArrayList<>();
      for (Retry retry : waiters) {
        if (!retry.abandon()) {
          whenLoaded(ref, retry);
        }
      }
    }
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  public void tick() {
    recent.tick(log.tipOp(), checkpointOp);
    cache.tick();
    fetch();
  }

  private void set(RowRef ref, byte @Nullable [] value, long bucket) {
    cache.put(ref.key.bytes(), value, bucket, ref.bucket);
    ref.set(value, bucket);
    recent.put(ref.key.bytes(), value, bucket);
  }

  private void fetch() {
    while (!toFetch.isEmpty() && fetches < FETCHES_IN_FLIGHT) {
      List<RowRef> batch = new ArrayList<>();
      while (!toFetch.isEmpty() && batch.size() < ROWS_PER_FETCH) {
        batch.add(toFetch.remove());
      }
      fetches++;
      context.counters().add(Event.ROW_FETCHED, batch.size());
      context.ports().background(() -> readAll(batch), rows -> onFetched(batch, rows));
    }
  }

  private List<@Nullable Row> readAll(List<RowRef> batch) {
    List<@Nullable Row> rows = new ArrayList<>(batch.size());
    batch.forEach(ref -> rows.add(context.rows().get(ref.key.bytes())));
    return rows;
  }

  private void onFetched(List<RowRef> batch, List<@Nullable Row> rows) {
    if (log.isStopped()) {
      return;
    }
    fetches--;
    List<Retry> retries = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      RowRef ref = batch.get(i);
      Row row = rows.get(i);
      set(ref, row == null ? null : row.value(), row == null ? Change.NOTHING : row.bucket());
      unloaded.remove(ref.key);
      retries.addAll(Objects.requireNonNull(ref.waiters));
      ref.waiters = null;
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
