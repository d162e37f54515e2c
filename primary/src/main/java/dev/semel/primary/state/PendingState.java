package dev.semel.primary.state;

import dev.semel.app.HandlerLimits;
import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import dev.semel.format.RowKey;
import dev.semel.format.entry.InheritedRows;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.request.GroupReply;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applications' rows as of the last decision, whether or not it has committed. Every row that
 * differs from the store is in the {@link RowIndex}, or else among those inherited from the log.
 * Any other row can therefore be read from the store, whichever checkpoint that has reached.
 */
public final class PendingState {
  /**
   * No primary has more than one part in this many of the node's cache, because a larger table
   * would stall its loop each time that it grew.
   */
  private static final int LEAST_SHARES = 8;

  /** The loop itself loads this much between two ticks. Reader threads load the rest. */
  private static final int MOST_PEEKED_BYTES = 2 << 20;

  /** Running handlers wait this long for the disk between two ticks, and for one read more. */
  private static final long MOST_WAITED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** However small the node's memory is, a run may use a few of the largest records. */
  private static final long LEAST_RUN_BYTES = 8L * HandlerLimits.DECISION_BYTES;

  private final Rows rows;
  private final PrimaryPorts ports;
  private final Limits limits;
  private final DecisionLog log;
  private final GroupClock clock;
  private final MemoryBudget budget;
  private final RowIndex index;
  private final RowFetcher fetcher;
  private final RowListings listings;

  /** Keeps clients from choosing keys that collide. It has no effect on any result. */
  private final long salt;

  /** What the log held above the checkpoint when the view began; null once it is not needed. */
  private @Nullable InheritedRows inherited;

  private final long inheritedOp;
  private final long startNanos;
  private long checkpointOp;

  private final MemoryAccount inheritedMemory;
  private long peekedBytes;
  private long waitedNanos;

  private boolean version1Rows = true;

  public PendingState(
      Rows rows,
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      GroupClock clock,
      Turn turn,
      InheritedRows inherited) {
    this.rows = rows;
    this.ports = ports;
    this.limits = limits;
    this.log = log;
    this.clock = clock;
    this.inherited = inherited;
    inheritedOp = log.tipOp();
    startNanos = ports.nanos();
    salt = ports.random().nextLong();
    index = new RowIndex(memory, startNanos);
    fetcher = new RowFetcher(this::source, ports, counters, memory, log, index, turn);
    listings =
        new RowListings(
            rows, ports, memory, log, clock, index, fetcher, this::refOf, () -> this.inherited);
    inheritedMemory = new MemoryAccount(memory);
    inheritedMemory.add(inherited.heapBytes());
    budget = memory;
    budget.addPrimaries(1);
  }

  /** The row as it is now. If it is not loaded, a fetch is on its way. */
  public RowRef find(byte[] key) {
    RowRef ref = refOf(key);
    return index.find(ref) ? ref : load(ref);
  }

  /** As {@link #find}, for bulk work. It leaves even the store's cached rows to reader threads. */
  public RowRef findOrFetch(byte[] key) {
    RowRef ref = refOf(key);
    if (!index.find(ref)) {
      fetch(ref);
    }
    return ref;
  }

  /** The first half of {@link #find}. If it returns false, {@link #load} must follow. */
  public boolean findInIndex(RowRef ref) {
    return index.find(ref);
  }

  public RowListings listings() {
    return listings;
  }

  public RowRef refOf(byte[] key) {
    return RowRef.of(key, salt);
  }

  private void fetch(RowRef ref) {
    ref.loaded = false;
    fetcher.readAhead(ref);
  }

  /**
   * Notes that a loaded row is likely to be needed soon, and returns its hash for {@link #touch}.
   * If the store lacks it, the index remembers that, which is far cheaper to ask.
   */
  public int expect(RowRef ref) {
    if (ref.pageId == RowRef.NO_PAGE) {
      index.putStored(ref, null);
      fetcher.onLoaded(ref);
    }
    return ref.hint();
  }

  /** Brings a hash's cell, or its row, into the cache. The result means nothing. */
  public long touch(int hash, boolean wholeRow) {
    return wholeRow ? index.touchRow(hash) : index.touchCell(hash);
  }

  /** The most that the records of one run may come to, since all must be in memory at once. */
  public long mostRunBytes() {
    return Math.max(LEAST_RUN_BYTES, budget.bytes() / 2);
  }

  /** A copy of the value, or null if the row is absent or has expired. */
  public byte @Nullable [] read(RowRef ref) {
    Invariant.check(ref.isLoaded(), "a row is loaded before it is read");
    return clock.hasExpired(ref.bucket) ? null : ref.copyValue();
  }

  /** Appends the value, or returns false if the row is absent or has expired. */
  public boolean read(RowRef ref, ByteWriter out) {
    Invariant.check(ref.isLoaded(), "a row is loaded before it is read");
    return !clock.hasExpired(ref.bucket) && ref.appendValue(out);
  }

  /** As {@link #read}, for a row that is not loaded. It waits for the disk. */
  public byte @Nullable [] readFromStore(RowRef ref) {
    Invariant.check(!ref.isLoaded(), "a row that the index holds may differ from the store");
    Row row = source().get(ref.key);
    return row == null || clock.hasExpired(row.bucket()) ? null : row.value().clone();
  }

  /** Loads a row, waiting for the disk, unless there is no memory for it. */
  public boolean tryLoadNow(RowRef ref) {
    if (index.hasRoomForStored()) {
      long beganNanos = ports.nanos();
      index.putStored(ref, source().get(ref.key));
      ref.loaded = true;
      fetcher.onLoaded(ref);
      waitedNanos += ports.nanos() - beganNanos;
    }
    return ref.loaded;
  }

  /** False once {@link #tryLoadNow} has held the loop up for long enough in this tick. */
  public boolean hasTimeToWaitForDisk() {
    return waitedNanos < MOST_WAITED_NANOS;
  }

  /** How long {@link #tryLoadNow} has held the loop up in this tick. */
  public long waitedNanos() {
    return waitedNanos;
  }

  /** A clock that stands still during those waits. Compare only readings of one tick. */
  public long nanosLessWaits() {
    return ports.nanos() - waitedNanos;
  }

  /** Decides a row's next value; null deletes it. */
  public void write(RowRef ref, byte @Nullable [] value, long bucket) {
    if (value != null) {
      write(ref, value, 0, value.length, bucket);
      return;
    }
    Invariant.check(ref.isLoaded(), "a row is loaded before it is deleted");
    listings.onWritten(ref.key, Change.NOTHING);
    if (ref.exists()) {
      log.entry().delete(ref.key, ref.bucket);
      index.put(ref, null, Change.NOTHING, log.tipOp());
    }
  }

  /** The same for a value that lies inside an array. */
  public void write(RowRef ref, byte[] values, int start, int length, long bucket) {
    Invariant.check(ref.isLoaded(), "a row is loaded before it is replaced");
    listings.onWritten(ref.key, bucket);
    if (bucket == Row.PERMANENT && ref.bucket == Change.NOTHING && ref.key[0] == RowKey.SYSTEM) {
      log.entry().insert(ref.key, Arrays.copyOfRange(values, start, start + length));
    } else {
      log.entry().put(ref.key, values, start, length, bucket, ref.bucket);
    }
    index.put(ref, values, start, length, bucket, log.tipOp());
    // An absent row is not in the index, so a second look-up may have begun to fetch it.
    fetcher.onLoaded(ref);
  }

  /** As {@link #write}, for a row that is permanent if it exists, and so need not be loaded. */
  public void overwrite(byte[] key, byte @Nullable [] value) {
    overwrite(key, value, Row.PERMANENT);
  }

  /** The same, with the bucket that the row is to have from now on. */
  public void overwrite(byte[] key, byte @Nullable [] value, long bucket) {
    RowRef ref = refOf(key);
    if (value == null) {
      log.entry().delete(key, Row.PERMANENT);
    } else {
      log.entry().put(key, value, bucket, Row.PERMANENT);
    }
    listings.onWritten(key, value == null ? Change.NOTHING : bucket);
    index.put(ref, value, bucket, log.tipOp());
    fetcher.onLoaded(ref);
  }

  /**
   * Waits for one row, and keeps others in memory until the work has run or been given up.
   * Otherwise a handler that needs two rows from a busy disk could lose the first each time that it
   * waited for the second.
   *
   * @param client refused by {@link #abandonRetries}, or for want of memory; null for work that
   *     cannot be given up
   */
  public void whenLoaded(
      RowRef ref, List<RowRef> keep, Runnable again, @Nullable Consumer<GroupReply> client) {
    fetcher.await(ref, keep, again, client);
  }

  /** The same for a query, whose reads delay no other work. It is refused if too many wait. */
  public void whenLoadedForQuery(
      RowRef ref, List<RowRef> keep, Runnable again, Consumer<GroupReply> client) {
    fetcher.awaitForQuery(ref, keep, again, client);
  }

  /**
   * Stands for an event other than a read. Work waits for it {@linkplain #whenLoaded as for a row},
   * but keeps no rows in memory meanwhile.
   */
  public RowRef newSignal() {
    return fetcher.newSignal();
  }

  /** Lets the work that waits for a signal go on, in order, in the next turn. */
  public void raise(RowRef signal) {
    if (!log.isStopped()) {
      fetcher.onLoaded(signal);
      log.requestFlush();
    }
  }

  /** Whether work waits whose row has come. */
  public boolean hasWorkToResume() {
    return fetcher.hasReady();
  }

  /** Runs such work for as long as there is time, and at least one piece. */
  public void resume(BooleanSupplier hasTime) {
    fetcher.resume(hasTime);
  }

  /** How many clients' requests wait for the disk. They have changed nothing so far. */
  public int waitingClients() {
    return fetcher.waitingClients();
  }

  /** Refuses the requests that wait for the disk. Outcome handlers keep waiting. */
  public void abandonRetries() {
    fetcher.refuseClients();
  }

  /** False only if no row with a lifetime that release 1.0.0 wrote is left. */
  public boolean mayHoldVersion1Rows() {
    return version1Rows;
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  public void tick() {
    peekedBytes = 0;
    waitedNanos = 0;
    evict();
    if (fetcher.isBlocked()) {
      fetcher.shed();
      evict();
    }
    fetcher.startBatches();
  }

  /** Gives the memory back to the node. Called once, when the primary stops. */
  public void stop() {
    index.close();
    fetcher.close();
    listings.close();
    inheritedMemory.close();
    budget.addPrimaries(-1);
  }

  private void evict() {
    long now = ports.nanos();
    // The cache gives way, so that a full one cannot keep the budget tight.
    long cacheBytes = limits.cacheBytes() / (budget.isTight() ? 2 : 1);
    long share = cacheBytes / Math.max(LEAST_SHARES, budget.primaries());
    long keepNanos = budget.isTight() || share == 0 ? 0 : RowIndex.KEEP_NANOS;
    if (checkpointOp >= inheritedOp && now - startNanos >= keepNanos) {
      inherited = null;
      inheritedMemory.close();
    }
    version1Rows = inherited != null || rows.mayHoldVersion1Rows();
    // While the inherited rows are kept, dropping a later write would uncover one of them.
    long storedOp = inherited == null ? checkpointOp : Math.min(checkpointOp, inheritedOp);

    listings.evict(now, storedOp);
    index.evict(now, storedOp, share / 5, keepNanos, share / 5 * 4);
  }

  /** Looks for a row that the index lacks. */
  @SuppressWarnings("ReferenceEquality")
  public RowRef load(RowRef ref) {
    boolean mayPeek =
        !fetcher.isFetching(ref) && peekedBytes < MOST_PEEKED_BYTES && index.hasRoomForStored();
    Row row = mayPeek ? InheritedRows.find(ref.key, inherited, rows::peek) : Rows.NOT_IN_MEMORY;
    if (row == Rows.NOT_IN_MEMORY) {
      fetch(ref);
    } else if (row != null) {
      index.putStored(ref, row);
      peekedBytes += row.value().length;
    }
    return ref;
  }

  /** For a batch that starts now. Its rows cannot be written until it ends, so it stays right. */
  private RowFetcher.Source source() {
    InheritedRows logged = inherited;
    return key -> InheritedRows.find(key, logged, rows::get);
  }
}
