package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.primary.expiry.Waiting.Chain;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One pass over everything that waits, which writes the records that it keeps into a later bucket,
 * so that the expiry watermark can reach {@link #goalSeconds}. Besides the named records, it
 * searches each key for the counts of calls, which a chain's branches share.
 */
final class Renewal {
  /** The loop's time that each tick may spend on writing records again. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MOST_READS_UNDER_WAY = 1024;
  private static final int KEYS_PER_READ = 8192;

  /** The memory of the work that waits. One read finds well under this. */
  private static final int MOST_QUEUED_BYTES = 16 << 20;

  private static final int QUEUED_OBJECT_BYTES = 192;

  private record Search(RowKey prefix, boolean isForWholeKey) {}

  /**
   * What one read has found.
   *
   * @param ended how many of its searches, in order
   * @param cursor where the next of them goes on
   */
  private record Found(List<byte[]> records, int ended, byte @Nullable [] cursor) {}

  final long goalSeconds;

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final PendingState pending;
  private final long bucket;

  /** Reads see only the store, so they wait until a checkpoint covers this op. */
  private final long startOp;

  private final Deque<Waiting> toScan;
  private byte @Nullable [] scanCursor;

  private final SequencedSet<Search> toSearch = new LinkedHashSet<>();
  private byte @Nullable [] searchCursor;

  /** Those that took several reads, which a key's other effects must not repeat. */
  private final Set<Search> longSearches = new HashSet<>();

  private final SequencedSet<RowKey> toWrite = new LinkedHashSet<>();
  private long queuedBytes;
  private int readsUnderWay;
  private boolean isAbandoned;

  Renewal(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      PendingState pending,
      List<Waiting> waiting,
      long goalSeconds,
      long bucket) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.pending = pending;
    this.goalSeconds = goalSeconds;
    this.bucket = bucket;
    toScan = new ArrayDeque<>(waiting);
    startOp = log.tipOp();
  }

  /** A chain that moves on to another effect may get behind the scan. */
  void onContinued(Chain chain) {
    if (!toScan.isEmpty()) {
      include(chain);
    }
  }

  /** Whether work has come faster than it was done. The caller must then abandon it. */
  boolean isOverrun() {
    return queuedBytes > MOST_QUEUED_BYTES;
  }

  void abandon() {
    isAbandoned = true;
  }

  /** Whether a tick would have records to write or to look for. */
  boolean hasWork(long checkpointOp) {
    return toWrite.isEmpty() ? checkpointOp >= startOp : log.hasRoomForFreeing();
  }

  /** Writes a batch and starts the next read, and returns whether every record has been renewed. */
  boolean advance(long checkpointOp) {
    write();
    if (readsUnderWay > 0 || !toWrite.isEmpty() || checkpointOp < startOp) {
      return false;
    } else if (!toSearch.isEmpty()) {
      search();
      return false;
    } else if (!toScan.isEmpty()) {
      readsUnderWay++;
      toScan.getFirst().scan(scanCursor, this::onScanned);
      return false;
    }
    return true;
  }

  private void onScanned(Waiting.Page page) {
    readsUnderWay--;
    page.chains().forEach(this::include);
    scanCursor = page.next();
    if (scanCursor == null) {
      toScan.removeFirst();
    }
  }

  private void include(Chain chain) {
    chain.names().rowKeys(chain.appKey()).forEach(this::queue);
    Search search = new Search(new RowKey(chain.appKey().prefix()), chain.names().isWholeKey());
    if (!longSearches.contains(search) && toSearch.add(search)) {
      queuedBytes += bytesOf(search.prefix);
    }
  }

  private void queue(byte[] record) {
    RowKey key = new RowKey(record);
    queuedBytes += toWrite.add(key) ? bytesOf(key) : 0;
  }

  private static int bytesOf(RowKey key) {
    return QUEUED_OBJECT_BYTES + key.bytes().length;
  }

  private void search() {
    List<Search> searches = List.copyOf(toSearch);
    byte[] from = searchCursor;
    readsUnderWay++;
    ports.background(() -> find(searches, from), this::onFound);
  }

  /** Runs off the loop, through as many of the searches as one read has room for. */
  private Found find(List<Search> searches, byte @Nullable [] from) {
    List<byte[]> records = new ArrayList<>();
    byte[] cursor = from;
    int ended = 0;
    long seenBytes = 0;
    do {
      Search search = searches.get(ended);
      AppKey appKey = AppKey.parse(search.prefix.bytes());
      KeyPage page = rows.expiringKeys(appKey.firstRecordKey(), goalSeconds, cursor, KEYS_PER_READ);
      seenBytes += QUEUED_OBJECT_BYTES;
      for (byte[] key : page.keys()) {
        seenBytes += key.length;
        if (search.isForWholeKey || appKey.isCallCount(key)) {
          records.add(key);
        }
      }
      cursor = page.next();
    } while (cursor == null && ++ended < searches.size() && seenBytes < Rows.PAGE_BYTES);
    return new Found(records, ended, cursor);
  }

  private void onFound(Found found) {
    readsUnderWay--;
    found.records.forEach(this::queue);
    for (int i = 0; i < found.ended; i++) {
      queuedBytes -= bytesOf(toSearch.removeFirst().prefix);
    }
    searchCursor = found.cursor;
    if (searchCursor != null) {
      longSearches.add(toSearch.getFirst());
    }
  }

  /** Stops if the memory, the backups or the disks cannot take more, or the loop lacks the time. */
  private void write() {
    long startNanos = ports.nanos();
    long bytes = 0;
    while (!toWrite.isEmpty()
        && readsUnderWay < MOST_READS_UNDER_WAY
        && bytes < Rows.PAGE_BYTES
        && ports.nanos() - startNanos < SLICE_NANOS
        && log.hasRoomForFreeing()) {
      RowKey next = toWrite.removeFirst();
      queuedBytes -= bytesOf(next);
      bytes += renew(next.bytes());
    }
  }

  /** Returns how many bytes it has written by now. */
  private int renew(byte[] record) {
    RowRef ref = pending.findOrFetch(record);
    if (!ref.isLoaded()) {
      readsUnderWay++;
      pending.whenLoaded(ref, List.of(), () -> onLoaded(record), null);
      return 0;
    }
    byte[] value = Row.expiresBy(ref.bucket(), goalSeconds) ? pending.read(ref) : null;
    if (value == null) {
      return 0;
    }
    pending.write(ref, value, bucket);
    log.sealIfFull();
    return value.length;
  }

  private void onLoaded(byte[] record) {
    readsUnderWay--;
    if (!isAbandoned && log.hasRoomForFreeing()) {
      renew(record);
    } else {
      queue(record);
    }
  }
}
