package dev.semel.primary.state;

import dev.semel.base.Invariant;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReadLane;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.rows.Row;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows from the disk into the index, in batches, and runs the work that waited for them. It
 * reads only while the index has room.
 *
 * <p>Queries can ask for more old rows than any disk gives. So the rows that only they want have a
 * queue and threads of their own, and a row that other work comes to want is read for that anew.
 */
final class RowFetcher {
  private static final int BATCHES_IN_FLIGHT = 4;
  private static final int ROWS_PER_BATCH = 256;

  /** A row's size is unknown until it is read, so a batch ends with the row that reaches this. */
  private static final int BYTES_PER_BATCH = 256 << 10;

  /**
   * Waking a reader thread costs as much as a read. So while a batch is being read, fewer rows than
   * this wait for it to end, or for the next tick.
   */
  private static final int ROWS_WORTH_A_BATCH = 32;

  /** Beyond this many, a row is read only once some work waits for it. */
  private static final int MOST_ROWS_AHEAD = 16_384;

  /**
   * A cold row takes a millisecond or more, and a query waits for its whole batch. Only a longer
   * queue makes larger ones.
   */
  private static final int ROWS_PER_QUERY_BATCH = 8;

  /** A sixteenth of the requests that may wait in a group, so commands always find a place. */
  private static final int MOST_WAITING_QUERIES = 512;

  /** Starts the key of a signal, and of no row. */
  private static final byte SIGNAL = -1;

  private static final GroupReply NO_ROOM =
      new GroupReply.Failure(
          Problem.OVERLOADED, "the primary has no memory for the records that this request uses");

  private static final GroupReply DISK_IS_BEHIND =
      new GroupReply.Failure(
          Problem.OVERLOADED,
          "queries ask for old records faster than this node's disk reads them");

  /** Finds a row that the index lacks. It may wait for a disk. */
  interface Source {
    @Nullable Row get(byte[] key);
  }

  /** Work that starts afresh once its row is loaded. Only a client's can be given up. */
  private record Wait(
      Runnable again,
      List<RowRef> kept,
      RowIndex.Pin pin,
      @Nullable Consumer<GroupReply> client,
      boolean isQuery) {}

  /** A row on its way from the disk, which nothing writes until the fetch has ended. */
  private static final class Fetch {
    final RowRef ref;
    final List<Wait> waits = new ArrayList<>(2);
    boolean started;
    boolean ended;

    /** Whether no other work has waited for it, so that the other queues pass it over. */
    boolean isForQueries;

    Fetch(RowRef wanted) {
      ref = new RowRef(wanted.key, wanted.hint());
    }
  }

  private final Supplier<Source> source;
  private final PrimaryPorts ports;
  private final Counters counters;
  private final DecisionLog log;
  private final RowIndex index;
  private final Turn turn;

  /** The rows that have been read, and are not in the index yet. */
  private final MemoryAccount inTransit;

  private final Map<RowRef, Fetch> fetching = new LinkedHashMap<>();

  // A fetch may be in both queues, and is passed over once it has started or ended.
  private final ArrayDeque<Fetch> awaited = new ArrayDeque<>();
  private final ArrayDeque<Fetch> ahead = new ArrayDeque<>();

  private final ArrayDeque<Fetch> queried = new ArrayDeque<>();

  /** The work whose row has come. */
  private final ArrayDeque<Wait> ready = new ArrayDeque<>();

  private int batches;
  private int queryBatches;
  private int waitingQueries;
  private long signals;
  private int waitingClients;
  private boolean resuming;

  RowFetcher(
      Supplier<Source> source,
      PrimaryPorts ports,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      RowIndex index,
      Turn turn) {
    this.turn = turn;
    this.source = source;
    this.ports = ports;
    this.counters = counters;
    this.log = log;
    this.index = index;
    inTransit = new MemoryAccount(memory);
  }

  boolean isFetching(RowRef ref) {
    return !fetching.isEmpty() && fetching.containsKey(ref);
  }

  /** Only queues the row, so that all the rows that one run lacks are read together. */
  void readAhead(RowRef ref) {
    if (ahead.size() < MOST_ROWS_AHEAD && !isFetching(ref)) {
      ahead.add(fetchOf(ref));
    }
  }

  /** Lets work wait for something that the caller loads, and then passes to {@link #onLoaded}. */
  void expect(RowRef ref) {
    ref.loaded = false;
    fetchOf(ref).started = true;
  }

  /** A row is in the index. Any fetch of it ends, since the row may be written from now on. */
  void onLoaded(RowRef ref) {
    Fetch fetch = fetching.isEmpty() ? null : fetching.remove(ref);
    if (fetch != null) {
      fetch.ended = true;
      fetch.waits.forEach(wait -> index.extend(wait.pin, ref));
      ready.addAll(fetch.waits);
    }
  }

  RowRef newSignal() {
    signals++;
    byte[] key = ByteBuffer.allocate(1 + Long.BYTES).put(SIGNAL).putLong(signals).array();
    Fetch fetch = new Fetch(new RowRef(key, (int) signals));
    fetching.put(fetch.ref, fetch);
    return fetch.ref;
  }

  int waitingClients() {
    return waitingClients;
  }

  void await(RowRef ref, List<RowRef> keep, Runnable again, @Nullable Consumer<GroupReply> client) {
    Fetch fetch = addWait(ref, keep, again, client, false);
    fetch.isForQueries = false;
    if (isSignal(ref)) {
      return;
    } else if (resuming) {
      // Work that has begun goes first, so that few runs hold rows at once.
      awaited.addFirst(fetch);
      return;
    }
    awaited.addLast(fetch);
    if (batches == 0 || Math.max(awaited.size(), ahead.size()) >= ROWS_WORTH_A_BATCH) {
      startBatches();
    }
  }

  /** Its run has queued all the rows that it lacks, which move to the queries' queue. */
  void awaitForQuery(RowRef ref, List<RowRef> keep, Runnable again, Consumer<GroupReply> client) {
    List<Fetch> own =
        Stream.concat(Stream.of(ref), keep.stream())
            .filter(row -> !isSignal(row))
            .map(row -> row.equals(ref) ? fetchOf(row) : fetching.get(row))
            .filter(it -> it != null && !it.started && !it.isForQueries && it.waits.isEmpty())
            .distinct()
            .toList();
    if (waitingQueries >= MOST_WAITING_QUERIES && !own.isEmpty() && !resuming) {
      own.forEach(it -> onLoaded(it.ref));
      counters.count(Event.OVERLOAD_REFUSAL);
      client.accept(DISK_IS_BEHIND);
      return;
    }
    addWait(ref, keep, again, client, true);
    for (Fetch fetch : own) {
      fetch.isForQueries = true;
      if (resuming) {
        queried.addFirst(fetch);
      } else {
        queried.addLast(fetch);
      }
    }
    if (!resuming && (queryBatches == 0 || queried.size() >= ROWS_PER_QUERY_BATCH)) {
      startBatches();
    }
  }

  private Fetch addWait(
      RowRef ref,
      List<RowRef> keep,
      Runnable again,
      @Nullable Consumer<GroupReply> client,
      boolean isQuery) {
    Fetch fetch = fetchOf(ref);
    // What the caller is loading comes soon, while any other signal may take long.
    List<RowRef> kept = isSignal(ref) && !fetch.started ? List.of() : keep;
    Wait wait = new Wait(again, kept, index.pin(kept), client, isQuery);
    fetch.waits.add(wait);
    count(wait, 1);
    return fetch;
  }

  private void count(Wait wait, int change) {
    waitingClients += wait.client == null ? 0 : change;
    waitingQueries += wait.isQuery ? change : 0;
  }

  private static boolean isSignal(RowRef ref) {
    return ref.key[0] == SIGNAL;
  }

  /** Those that came by {@link #expect}, among the rows that waiting work keeps. */
  Set<RowRef> keptSignals() {
    return Stream.concat(
            ready.stream(), fetching.values().stream().flatMap(it -> it.waits.stream()))
        .flatMap(wait -> wait.kept.stream())
        .filter(ref -> ref.key[0] == SIGNAL)
        .collect(Collectors.toSet());
  }

  boolean hasReady() {
    return !ready.isEmpty();
  }

  /** Runs the work whose rows have come. Thousands may wait for one row, so it keeps to a time. */
  void resume(BooleanSupplier hasTime) {
    if (ready.isEmpty()) {
      return;
    }
    resuming = true;
    turn.run(
        () -> {
          do {
            Wait wait = ready.remove();
            count(wait, -1);
            turn.run(() -> runAgain(wait), wait.pin::release);
          } while (!ready.isEmpty() && !log.isStopped() && hasTime.getAsBoolean());
        },
        () -> {
          resuming = false;
          startBatches();
        });
  }

  private static void runAgain(Wait wait) {
    try {
      wait.again.run();
    } catch (RuntimeException failure) {
      if (wait.client != null) {
        wait.client.accept(ViewFailures.FAILED);
      }
      throw failure;
    }
  }

  /** Refuses the clients that wait. Other work keeps waiting. */
  void refuseClients() {
    List<Wait> refused = new ArrayList<>();
    ready.removeIf(wait -> wait.client != null && refused.add(wait));
    for (Fetch fetch : fetching.values()) {
      fetch.waits.removeIf(wait -> wait.client != null && refused.add(wait));
    }
    refused.forEach(wait -> giveUp(wait, ViewFailures.NOT_PRIMARY));
  }

  /** Whether rows are awaited, and none can be read until waiting work lets go of its own. */
  boolean isBlocked() {
    return batches + queryBatches == 0
        && ready.isEmpty()
        && awaited.size() + queried.size() > 0
        && !index.hasRoomForStored();
  }

  /**
   * Takes their rows from all the waiting runs but the one that has come furthest, or else from
   * that one. Clients are refused. Other work starts afresh when its row has come.
   */
  void shed() {
    List<Wait> holders =
        fetching.values().stream()
            .flatMap(fetch -> fetch.waits.stream())
            .filter(wait -> wait.pin.bytes() > 0)
            .sorted(Comparator.comparingLong((Wait wait) -> wait.pin.bytes()).reversed())
            .toList();
    List<Wait> losers = holders.size() > 1 ? holders.subList(1, holders.size()) : holders;
    Set<Wait> lost = new HashSet<>(losers);
    for (Fetch fetch : fetching.values()) {
      fetch.waits.removeIf(wait -> wait.client != null && lost.contains(wait));
    }
    for (Wait wait : losers) {
      counters.add(Event.OVERLOAD_REFUSAL, wait.client == null ? 0 : 1);
      giveUp(wait, NO_ROOM);
    }
  }

  void startBatches() {
    startUsualBatches();
    while (queryBatches < BATCHES_IN_FLIGHT && !queried.isEmpty() && mayRead()) {
      List<Fetch> batch = new ArrayList<>();
      int most =
          Math.clamp(queried.size() / BATCHES_IN_FLIGHT, ROWS_PER_QUERY_BATCH, ROWS_PER_BATCH);
      while (!queried.isEmpty() && batch.size() < most) {
        Fetch fetch = queried.remove();
        if (fetch.isForQueries && !fetch.ended) {
          batch.add(fetch);
        }
      }
      if (!batch.isEmpty()) {
        queryBatches++;
        Source rows = source.get();
        ports.background(
            ReadLane.QUERIES, () -> read(batch, rows), found -> onFetched(batch, found, true));
      }
    }
  }

  private boolean mayRead() {
    return !log.isStopped() && index.hasRoomForStored();
  }

  private void startUsualBatches() {
    while (batches < BATCHES_IN_FLIGHT && mayRead()) {
      List<Fetch> batch = new ArrayList<>();
      take(awaited, batch);
      take(ahead, batch);
      if (batch.isEmpty()) {
        return;
      }
      batches++;
      Source rows = source.get();
      ports.background(() -> read(batch, rows), found -> onFetched(batch, found, false));
    }
  }

  void close() {
    inTransit.close();
  }

  private Fetch fetchOf(RowRef ref) {
    Fetch fetch = fetching.get(ref);
    if (fetch == null) {
      fetch = new Fetch(ref);
      fetching.put(fetch.ref, fetch);
      counters.count(Event.ROW_FETCHED);
    }
    return fetch;
  }

  private static void take(ArrayDeque<Fetch> queue, List<Fetch> batch) {
    while (!queue.isEmpty() && batch.size() < ROWS_PER_BATCH) {
      Fetch fetch = queue.remove();
      if (!fetch.started && !fetch.ended && !fetch.isForQueries) {
        fetch.started = true;
        batch.add(fetch);
      }
    }
  }

  /** Reads the first rows of a batch, in the background. */
  private List<@Nullable Row> read(List<Fetch> batch, Source rows) {
    List<@Nullable Row> found = new ArrayList<>(batch.size());
    long bytes = 0;
    while (found.size() < batch.size() && bytes < BYTES_PER_BATCH) {
      Row row = rows.get(batch.get(found.size()).ref.key);
      found.add(row);
      bytes += bytesOf(row);
    }
    inTransit.add(bytes);
    return found;
  }

  private void onFetched(List<Fetch> batch, List<@Nullable Row> rows, boolean forQueries) {
    if (log.isStopped()) {
      return;
    }
    batches -= forQueries ? 0 : 1;
    queryBatches -= forQueries ? 1 : 0;
    long bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      Fetch fetch = batch.get(i);
      bytes += bytesOf(rows.get(i));
      if (!fetch.ended) {
        Invariant.check(!index.find(fetch.ref), "nothing sets a row while it is being fetched");
        index.putStored(fetch.ref, rows.get(i));
        onLoaded(fetch.ref);
      }
    }
    inTransit.release(bytes);
    for (Fetch unread : batch.subList(rows.size(), batch.size()).reversed()) {
      if (forQueries) {
        queried.addFirst(unread);
      } else {
        unread.started = false;
        (unread.waits.isEmpty() ? ahead : awaited).addFirst(unread);
      }
    }
    if (ready.isEmpty()) {
      startBatches();
    } else {
      log.requestFlush();
    }
  }

  private void giveUp(Wait wait, GroupReply refusal) {
    wait.pin.release();
    if (wait.client != null) {
      count(wait, -1);
      wait.client.accept(refusal);
    }
  }

  private static long bytesOf(@Nullable Row row) {
    return row == null ? 0 : row.value().length;
  }
}
