package dev.semel.engine.state;

import dev.semel.engine.report.Counters.Event;
import dev.semel.rows.Row;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads rows from the disk into the index, in batches, and runs the work that waited for them. */
final class RowFetcher {
  private static final int BATCHES_IN_FLIGHT = 4;
  private static final int ROWS_PER_BATCH = 256;

  /**
   * Waking a reader thread costs as much as a read. So while a batch is being read, fewer rows than
   * this wait for it to end, or for the next tick.
   */
  private static final int ROWS_WORTH_A_BATCH = 32;

  /** A row on its way from the disk. Nothing writes it meanwhile. */
  private static final class Fetch {
    final RowRef ref;
    List<RowWaiter> waiters = new ArrayList<>(2);

    /** A fetch of another key with the same hash. */
    @Nullable Fetch sameHash;

    Fetch(RowRef ref) {
      this.ref = ref;
    }
  }

  private final ViewContext context;
  private final DecisionLog log;
  private final RowIndex index;
  private final Long2ObjectLinkedOpenHashMap<Fetch> byHash = new Long2ObjectLinkedOpenHashMap<>();
  private final ArrayDeque<Fetch> unstarted = new ArrayDeque<>();
  private int batches;

  RowFetcher(ViewContext context, DecisionLog log, RowIndex index) {
    this.context = context;
    this.log = log;
    this.index = index;
  }

  boolean isFetching(RowRef ref) {
    return !byHash.isEmpty() && find(ref) != null;
  }

  /** Only queues the row, so that all the rows that one run lacks are read together. */
  void fetch(RowRef ref) {
    Fetch fetch = new Fetch(new RowRef(ref.key, ref.hash));
    link(fetch);
    unstarted.add(fetch);
  }

  void await(RowRef ref, RowWaiter waiter) {
    Objects.requireNonNull(find(ref), "the row is being fetched").waiters.add(waiter);
    if (batches == 0 || unstarted.size() >= ROWS_WORTH_A_BATCH) {
      startBatches();
    }
  }

  /** Gives up the waiters that allow it. The others keep waiting. */
  void abandonWaiters() {
    for (Fetch first : List.copyOf(byHash.values())) {
      for (Fetch fetch = first; fetch != null; fetch = fetch.sameHash) {
        List<RowWaiter> waiters = fetch.waiters;
        fetch.waiters = new ArrayList<>();
        for (RowWaiter waiter : waiters) {
          if (!waiter.abandon()) {
            fetch.waiters.add(waiter);
          }
        }
      }
    }
  }

  void startBatches() {
    while (!unstarted.isEmpty() && batches < BATCHES_IN_FLIGHT) {
      List<Fetch> batch = new ArrayList<>(Math.min(unstarted.size(), ROWS_PER_BATCH));
      while (!unstarted.isEmpty() && batch.size() < ROWS_PER_BATCH) {
        batch.add(unstarted.remove());
      }
      batches++;
      context.counters().add(Event.ROW_FETCHED, batch.size());
      context.ports().background(() -> readAll(batch), rows -> onFetched(batch, rows));
    }
  }

  private List<@Nullable Row> readAll(List<Fetch> batch) {
    List<@Nullable Row> rows = new ArrayList<>(batch.size());
    batch.forEach(fetch -> rows.add(context.rows().get(fetch.ref.key)));
    return rows;
  }

  private void onFetched(List<Fetch> batch, List<@Nullable Row> rows) {
    if (log.isStopped()) {
      return;
    }
    batches--;
    for (int i = 0; i < batch.size(); i++) {
      Row row = rows.get(i);
      Fetch fetch = batch.get(i);
      index.putStored(fetch.ref, row);
      unlink(fetch);
    }
    startBatches();
    for (Fetch fetch : batch) {
      for (RowWaiter waiter : fetch.waiters) {
        if (log.isStopped()) {
          waiter.abandon();
        } else {
          waiter.run();
        }
      }
    }
  }

  private @Nullable Fetch find(RowRef ref) {
    Fetch fetch = byHash.get(ref.hash);
    while (fetch != null && !Arrays.equals(fetch.ref.key, ref.key)) {
      fetch = fetch.sameHash;
    }
    return fetch;
  }

  private void link(Fetch fetch) {
    fetch.sameHash = byHash.put(fetch.ref.hash, fetch);
  }

  @SuppressWarnings("ReferenceEquality")
  private void unlink(Fetch ended) {
    Fetch fetch = byHash.remove(ended.ref.hash);
    while (fetch != null) {
      Fetch next = fetch.sameHash;
      if (fetch != ended) {
        link(fetch);
      }
      fetch = next;
    }
  }
}
