package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.primary.expiry.HeldKeys.Hold;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends the lifetimes of records that open effects may need, so that the expiry watermark can
 * pass {@code throughSeconds}. An outcome handler may read any record of its app key. So every
 * record of an included app key that would expire by then is written again into a later bucket.
 *
 * <p>That keeps a key's records in their order of expiry. They go into the very next bucket, which
 * no later watermark leaves alive unless the key is included again. A key with much to copy gets a
 * later bucket, and is among the {@link HeldKeys} until then.
 *
 * <p>Effects and records are read from the store, so each search waits for a checkpoint that covers
 * all that was decided before the work began. Later writes go into later buckets anyway.
 */
final class TtlExtender {
  /** The loop's time that each tick may spend on writing records again. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MOST_READS_UNDER_WAY = 1024;
  private static final int RECORDS_PER_READ = 8192;
  private static final int APP_KEYS_PER_READ = 1024;

  /** The memory of the records that wait. One search finds well under this. */
  private static final int MOST_UNWRITTEN_BYTES = 16 << 20;

  private static final int SEARCH_BYTES = 192;

  /** A record gains a second of life for each this many bytes, so large ones are copied seldom. */
  private static final int BYTES_PER_EXTENDED_SECOND = 1024;

  /** A key with fewer due records and KiB than this is copied in every round, and never held. */
  private static final int LEAST_HELD_COST = 32;

  /** The search of one app key's records. It changes only on the loop. */
  private static final class Search {
    final AppKey appKey;
    long busySinceSeconds = Long.MAX_VALUE;

    /** Whether it is for a hold or an inherited effect, so that no effect's end can excuse it. */
    boolean mustEnd;

    /** Null at its start. */
    byte @Nullable [] cursor;

    long found;

    Search(AppKey appKey) {
      this.appKey = appKey;
    }
  }

  /**
   * What a record's new lifetime depends on.
   *
   * @param records how many due records of its key had been found, if a search found it
   */
  private record Due(AppKey appKey, long records, long busySinceSeconds) {}

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final BusySpells spells;
  private final HeldKeys held;
  private final long throughSeconds;
  private final long longestSeconds;
  private final long startOp;

  /** The keys whose holds began earlier. These are not prolonged, or they might never end. */
  private final Set<RowKey> heldBefore = new HashSet<>();

  private @Nullable EffectScan scan;

  /** The key at which the scan of stored effects resumes, or null if none is under way. */
  private byte @Nullable [] nextEffect;

  /**
   * The app keys whose records must still be searched, or are being searched, by their prefixes.
   */
  private final LinkedHashMap<ByteBuffer, Search> toSearch = new LinkedHashMap<>();

  private final LinkedHashMap<RowKey, Due> toWrite = new LinkedHashMap<>();

  private long toSearchBytes;
  private long toWriteBytes;
  private int readsUnderWay;
  private boolean isAbandoned;

  TtlExtender(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      BusySpells spells,
      HeldKeys held,
      long throughSeconds,
      long longestSeconds) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.spells = spells;
    this.throughSeconds = throughSeconds;
    this.longestSeconds = longestSeconds;
    this.startOp = log.tipOp();
    this.held = held;
    for (Hold hold : held.after(throughSeconds)) {
      heldBefore.add(new RowKey(hold.appKey().prefix()));
      searchOf(hold.appKey()).mustEnd = true;
    }
  }

  /** Includes the app key of every open effect with a handler, up to this command's. */
  void includeKeysOfEffectsThrough(long commandId) {
    scan = new EffectScan(rows, commandId);
    nextEffect = EffectScan.START;
  }

  boolean scansEffects() {
    return scan != null;
  }

  /**
   * Whether the scan could miss the key of an effect that closes now. Its handler may have emitted
   * another effect into a part of the store that the scan has already passed.
   */
  boolean mayMissAKey() {
    return nextEffect != null;
  }

  /** Includes the key of a command's effect that was open when the work began. */
  void include(AppKey appKey, long commandId) {
    Search search = searchOf(appKey);
    search.busySinceSeconds =
        Math.min(search.busySinceSeconds, spells.sinceSeconds(appKey, commandId));
    search.mustEnd |= spells.isInherited(commandId);
  }

  private Search searchOf(AppKey appKey) {
    // Any one search that ends finds all the records, so one that has begun goes on.
    ByteBuffer prefix = ByteBuffer.wrap(appKey.prefix());
    Search search = toSearch.get(prefix);
    if (search == null) {
      search = new Search(appKey);
      toSearch.put(prefix, search);
      toSearchBytes += bytesOf(prefix);
    }
    return search;
  }

  /**
   * Ends the search of a key that has fallen idle, since its due records may now expire. If some
   * have been found, the rest must stay with them.
   */
  void exclude(AppKey appKey) {
    Search search = toSearch.isEmpty() ? null : toSearch.get(ByteBuffer.wrap(appKey.prefix()));
    if (search != null && !search.mustEnd && search.found == 0) {
      end(search);
    }
  }

  private void end(Search search) {
    ByteBuffer prefix = ByteBuffer.wrap(search.appKey.prefix());
    toSearch.remove(prefix);
    toSearchBytes -= bytesOf(prefix);
  }

  void includeRecord(AppKey appKey, String name) {
    queue(new RowKey(appKey.record(name)), new Due(appKey, 0, spells.sinceSeconds(appKey)));
  }

  private void queue(RowKey record, Due due) {
    if (toWrite.putIfAbsent(record, due) == null) {
      toWriteBytes += SEARCH_BYTES + record.bytes().length;
    }
  }

  /** The memory of the app keys that wait for their searches. */
  long waitingBytes() {
    return toSearchBytes;
  }

  /** Whether records have come faster than they were written. The caller must then abandon it. */
  boolean isOverrun() {
    return toWriteBytes > MOST_UNWRITTEN_BYTES;
  }

  /** Stops the copying. A late copy could go into a bucket that the next round has searched. */
  void abandon() {
    isAbandoned = true;
  }

  boolean hasCopiesToMake() {
    return !toWrite.isEmpty();
  }

  /** Whether a tick would have records to write or to look for. */
  boolean hasWork(long checkpointOp) {
    return (mayWrite() && !toWrite.isEmpty())
        || (maySearch(checkpointOp) && (!toSearch.isEmpty() || nextEffect != null));
  }

  /**
   * Writes a batch and starts the next read, and returns whether every record has been extended.
   */
  boolean advance(long checkpointOp) {
    if (mayWrite()) {
      write();
    }
    if (readsUnderWay == 0 && toWrite.isEmpty() && maySearch(checkpointOp)) {
      if (!toSearch.isEmpty()) {
        searchRecords();
      } else if (scan != null && nextEffect != null) {
        scanEffects(scan, nextEffect);
      }
    }
    return readsUnderWay == 0 && toWrite.isEmpty() && toSearch.isEmpty() && nextEffect == null;
  }

  /** The clock must have reached the next bucket, in case this work is left half done. */
  private boolean mayWrite() {
    return clock.seconds() > throughSeconds;
  }

  private boolean maySearch(long checkpointOp) {
    return checkpointOp >= startOp && mayWrite();
  }

  private static int bytesOf(ByteBuffer prefix) {
    return SEARCH_BYTES + 2 * prefix.capacity();
  }

  private void scanEffects(EffectScan effects, byte[] from) {
    read(
        () -> effects.readPages(from),
        scanned -> {
          scanned.effects().forEach(it -> include(it.appKey(), it.commandId()));
          nextEffect = scanned.next();
        });
  }

  private void searchRecords() {
    List<Search> searches = toSearch.values().stream().limit(APP_KEYS_PER_READ).toList();
    read(
        () -> findRecords(searches),
        pages -> {
          for (int i = 0; i < pages.size(); i++) {
            onFound(searches.get(i), pages.get(i));
          }
        });
  }

  /** Returns the next page of as many of the searches as one read has room for. */
  private List<KeyPage> findRecords(List<Search> searches) {
    List<KeyPage> pages = new ArrayList<>();
    int records = 0;
    long keyBytes = 0;
    while (pages.size() < searches.size()
        && records < RECORDS_PER_READ
        && keyBytes < Rows.PAGE_BYTES) {
      Search search = searches.get(pages.size());
      byte[] family = search.appKey.firstRecordKey();
      KeyPage page =
          rows.expiringKeys(family, throughSeconds, search.cursor, RECORDS_PER_READ - records);
      pages.add(page);
      records += page.keys().size();
      keyBytes += page.keys().stream().mapToLong(key -> key.length).sum();
    }
    return pages;
  }

  private void onFound(Search search, KeyPage page) {
    if (!search.equals(toSearch.get(ByteBuffer.wrap(search.appKey.prefix())))) {
      return; // Its key fell idle during the read.
    }
    search.found += page.keys().size();
    Due due = new Due(search.appKey, search.found, search.busySinceSeconds);
    page.keys().forEach(record -> queue(new RowKey(record), due));
    search.cursor = page.next();
    if (search.cursor == null) {
      end(search);
    }
  }

  /**
   * Extends a batch of records. It stops early if the memory, the backups or the disks cannot take
   * more, and when the loop can spare no more time.
   */
  private void write() {
    long startNanos = ports.nanos();
    long bytes = 0;
    while (!toWrite.isEmpty()
        && readsUnderWay < MOST_READS_UNDER_WAY
        && bytes < Rows.PAGE_BYTES
        && ports.nanos() - startNanos < SLICE_NANOS
        && log.hasRoomForFreeing()) {
      Map.Entry<RowKey, Due> next = toWrite.pollFirstEntry();
      toWriteBytes -= SEARCH_BYTES + next.getKey().bytes().length;
      bytes += extend(next.getKey(), next.getValue());
    }
  }

  /** Returns how many bytes it has written by now. */
  private int extend(RowKey record, Due due) {
    RowRef ref = pending.findOrFetch(record.bytes());
    if (!ref.isLoaded()) {
      readsUnderWay++;
      pending.whenLoaded(ref, List.of(), () -> onLoaded(record, due), null);
      return 0;
    }
    byte[] value = Row.expiresBy(ref.bucket(), throughSeconds) ? pending.read(ref) : null;
    if (value == null) {
      return 0;
    }
    long bucket = Math.max(throughSeconds + 1, held.untilSeconds(due.appKey()));
    long wantedBucket = wantedBucket(due, value.length);
    if (wantedBucket > bucket) {
      bucket = wantedBucket;
      held.add(new Hold(due.appKey(), bucket));
    }
    pending.write(ref, value, bucket);
    log.sealIfFull();
    return value.length;
  }

  /**
   * The bucket until which to hold a record's key, or 0. The more due records a key has, the longer
   * they gain, or a key that is never idle would have all of them copied in every round. None gains
   * more than twice the length of its key's busy spell, so the records of a key that is soon idle
   * again soon expire.
   */
  private long wantedBucket(Due due, int bytes) {
    long cost = due.records() + bytes / BYTES_PER_EXTENDED_SECOND;
    if (cost < LEAST_HELD_COST
        || heldBefore.contains(new RowKey(due.appKey().prefix()))
        || !held.hasRoomFor(due.appKey())) {
      return 0;
    }
    long spellSeconds = Math.max(0, clock.seconds() - due.busySinceSeconds());
    long mostSeconds = Math.min(2 * spellSeconds, longestSeconds);
    return GroupClock.bucketFor(clock.seconds(), Duration.ofSeconds(Math.min(cost, mostSeconds)));
  }

  private void onLoaded(RowKey record, Due due) {
    readsUnderWay--;
    if (!isAbandoned && log.hasRoomForFreeing()) {
      extend(record, due);
    } else {
      queue(record, due);
    }
  }

  private <T> void read(Supplier<T> task, Consumer<T> then) {
    readsUnderWay++;
    ports.background(
        task,
        result -> {
          readsUnderWay--;
          then.accept(result);
        });
  }
}
