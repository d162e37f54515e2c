package dev.semel.primary.state;

import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.entry.InheritedRows;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.rows.Change;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists applications' rows in key order, as of the last decision. Nothing keeps them in that order,
 * so a range is read off the loop when it is first asked for, and is then kept up to date for a
 * while. A write costs one comparison while no range is kept.
 */
public final class RowListings {
  private static final int LEAST_READ = 128;
  private static final int MOST_READ = 1024;
  private static final int READS_IN_FLIGHT = 2;

  /** A run that needs several ranges, or other rows too, finds the first again for this long. */
  private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Beyond this size, a range is kept only while a run that has read it waits. */
  private static final long KEPT_BYTES = 2 << 20;

  /**
   * What was asked for, or the start of it.
   *
   * @param sources stand for the ranges that it came from. If one is not loaded, the keys are
   *     incomplete, and {@link PendingState#whenLoaded} waits for it as for a row.
   */
  public record Listed(List<byte[]> keys, List<RowRef> sources) {
    public boolean isComplete() {
      return sources.isEmpty() || sources.getLast().isLoaded();
    }
  }

  private static final class Kept {
    final RowListing rows;
    final RowRef ref;
    final int wanted;
    long usedNanos;

    Kept(RowListing rows, RowRef ref, int wanted) {
      this.rows = rows;
      this.ref = ref;
      this.wanted = wanted;
    }
  }

  private final Rows store;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final RowIndex index;
  private final RowFetcher fetcher;
  private final Function<byte[], RowRef> refs;
  private final Supplier<@Nullable InheritedRows> inherited;
  private final MemoryAccount memory;

  /** Beyond this size, even the runs that wait lose their ranges. */
  private final long mostNeededBytes;

  /** By their first keys. No two overlap. */
  private final TreeMap<byte[], Kept> kept = new TreeMap<>(Arrays::compareUnsigned);

  private final ArrayDeque<Kept> unread = new ArrayDeque<>();
  private int reading;
  private long serial;

  /** A row that was last written by this op reads the same in the store or the inherited log. */
  private long storedOp;

  RowListings(
      Rows store,
      PrimaryPorts ports,
      MemoryBudget budget,
      DecisionLog log,
      GroupClock clock,
      RowIndex index,
      RowFetcher fetcher,
      Function<byte[], RowRef> refs,
      Supplier<@Nullable InheritedRows> inherited) {
    this.store = store;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.index = index;
    this.fetcher = fetcher;
    this.refs = refs;
    this.inherited = inherited;
    memory = new MemoryAccount(budget);
    mostNeededBytes = budget.bytes() / 2;
  }

  /**
   * The row keys of the first {@code limit} records whose names have a prefix, and follow a name.
   */
  public Listed records(AppKey key, String prefix, @Nullable String after, int limit) {
    byte[] at = key.record(prefix);
    if (after != null && Arrays.compareUnsigned(key.record(after), at) >= 0) {
      at = RowKey.after(key.record(after));
    }
    byte[] until = key.afterRecords(prefix);
    Listed listed = new Listed(new ArrayList<>(), new ArrayList<>());
    while (listed.keys.size() < limit
        && Arrays.compareUnsigned(at, until) < 0
        && listed.isComplete()) {
      Map.Entry<byte[], Kept> before = kept.floorEntry(at);
      Kept range =
          before != null && before.getValue().rows.covers(at)
              ? before.getValue()
              : begin(key.firstRecordKey(), at, until, limit - listed.keys.size());
      range.usedNanos = ports.nanos();
      listed.sources.add(range.ref);
      for (Map.Entry<byte[], Long> row : range.rows.buckets.subMap(at, until).entrySet()) {
        if (listed.keys.size() == limit) {
          break;
        } else if (row.getValue() != Change.NOTHING && !clock.hasExpired(row.getValue())) {
          listed.keys.add(row.getKey());
        }
      }
      at = range.rows.end;
    }
    return listed;
  }

  /**
   * Finds, off the loop, the keys of one family's rows that may differ from the store. They are in
   * no order, may repeat, and include deleted rows.
   */
  public void unstored(byte[] family, Consumer<List<byte[]>> then) {
    RowIndex.Pin pin = index.pin(List.of());
    List<RowPage.Keys> pages = index.pinWrittenAfter(storedOp, pin);
    InheritedRows logged = inherited.get();
    ports.background(
        () -> {
          List<byte[]> keys = new ArrayList<>();
          pages.forEach(page -> page.forEach(family, keys::add));
          if (logged != null) {
            logged.forEachKey(family, keys::add);
          }
          return keys;
        },
        keys -> {
          pin.release();
          then.accept(keys);
        });
  }

  /** The bucket of a deleted row is {@link Change#NOTHING}. */
  void onWritten(byte[] key, long bucket) {
    Map.Entry<byte[], Kept> before = kept.isEmpty() ? null : kept.floorEntry(key);
    if (before == null) {
      return;
    }
    if (bucket == Change.NOTHING && before.getValue().ref.loaded) {
      before.getValue().rows.remove(key);
    } else {
      before.getValue().rows.put(key, bucket);
    }
  }

  void evict(long nowNanos, long nowStoredOp) {
    storedOp = nowStoredOp;
    if (!kept.isEmpty()) {
      long keepNanos = heapBytes() > KEPT_BYTES && !fetcher.hasReady() ? 0 : KEEP_NANOS;
      Predicate<Kept> isOld = it -> it.ref.loaded && nowNanos - it.usedNanos >= keepNanos;
      if (kept.values().stream().anyMatch(isOld)) {
        Set<RowRef> needed = heapBytes() > mostNeededBytes ? Set.of() : fetcher.keptSignals();
        kept.values().removeIf(isOld.and(it -> !needed.contains(it.ref)));
      }
      memory.set(heapBytes());
    }
  }

  void close() {
    memory.close();
  }

  private long heapBytes() {
    return kept.values().stream().mapToLong(it -> it.rows.heapBytes).sum();
  }

  private Kept begin(byte[] family, byte[] from, byte[] until, int wanted) {
    byte[] next = kept.higherKey(from);
    byte[] end = next != null && Arrays.compareUnsigned(next, until) < 0 ? next : until;
    // No row's key starts with this byte.
    RowRef ref = refs.apply(new ByteWriter().int8(0xFF).int64(++serial).toArray());
    Kept range =
        new Kept(new RowListing(family, from, end), ref, Math.clamp(wanted, LEAST_READ, MOST_READ));
    fetcher.expect(ref);
    kept.put(from, range);
    unread.add(range);
    startReads();
    return range;
  }

  /** A read first finds the rows that differ from the store, in the pages that hold them. */
  private void startReads() {
    for (; reading < READS_IN_FLIGHT && !unread.isEmpty(); reading++) {
      Kept range = unread.remove();
      RowIndex.Pin pin = index.pin(List.of());
      List<RowPage.Keys> pages = index.pinWrittenAfter(storedOp, pin);
      RowListing written = range.rows.part(range.wanted);
      ports.background(
          () -> {
            pages.forEach(page -> page.forEach(written.family, key -> written.put(key, 0)));
            return written;
          },
          _ -> {
            pin.release();
            if (!log.isStopped()) {
              readStore(range, written);
            }
          });
    }
  }

  private void readStore(Kept range, RowListing written) {
    range.rows.endAt(written.end);
    for (byte[] key : written.buckets.keySet()) {
      RowRef row = refs.apply(key);
      if (index.find(row)) {
        range.rows.put(key, row.bucket);
      }
    }
    RowListing part = range.rows.part(range.wanted);
    InheritedRows logged = inherited.get();
    ports.background(() -> part.read(store, logged), stored -> onRead(range, stored));
  }

  private void onRead(Kept range, RowListing stored) {
    if (log.isStopped()) {
      return;
    }
    range.rows.endAt(stored.end);
    stored.buckets.forEach(
        (key, bucket) -> range.rows.put(key, range.rows.buckets.getOrDefault(key, bucket)));
    range.ref.loaded = true;
    range.usedNanos = ports.nanos();
    fetcher.onLoaded(range.ref);
    log.requestFlush();
    reading--;
    startReads();
  }
}
