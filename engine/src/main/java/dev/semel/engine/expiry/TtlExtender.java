package dev.semel.engine.expiry;

import dev.semel.engine.entry.AppKey;
import dev.semel.engine.entry.EffectPage;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.RecentEffects;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.RowRef;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends the lifetimes of records that open effects may need, so that the expiry watermark can
 * pass {@code throughSeconds}. An outcome handler may read any record of its app key. So every
 * record of an included app key that would expire by then is written again into a later bucket.
 *
 * <p>Effects and records are read from the store, so each search waits for a checkpoint that covers
 * all that was decided before the work began. Later writes go into later buckets anyway.
 */
final class TtlExtender {
  /** The loop's time that each tick may spend on writing records again. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MOST_READS_UNDER_WAY = 1024;
  private static final int RECORDS_PER_READ = 8192;
  private static final int EFFECTS_PER_READ = 256;
  private static final int PAGES_PER_READ = 16;
  private static final int APP_KEYS_PER_READ = 128;

  /** The memory of the app keys that wait, which is that of 16,384 short ones. */
  private static final int MOST_WAITING_BYTES = 4 << 20;

  /** The memory of the records that wait. One search finds well under this. */
  private static final int MOST_UNWRITTEN_BYTES = 16 << 20;

  private static final int SEARCH_BYTES = 192;
  private static final byte[] FIRST_EFFECT = RowKey.ofEffect(0, 0);

  /** A record gains a second of life for each this many bytes, so large ones are copied seldom. */
  private static final int BYTES_PER_EXTENDED_SECOND = 1024;

  /** The search of one app key's records. It changes only on the loop. */
  private static final class Search {
    final AppKey appKey;
    long busySinceSeconds = Long.MAX_VALUE;

    /** Whether it is for an inherited effect, so that nothing tells when the key falls idle. */
    boolean isForInherited;

    /** Null at its start. */
    byte @Nullable [] cursor;

    long found;

    Search(AppKey appKey) {
      this.appKey = appKey;
    }
  }

  private record KeyedEffect(AppKey appKey, long commandId) {}

  private record Scanned(List<KeyedEffect> effects, byte @Nullable [] next) {}

  /**
   * What a record's new lifetime depends on.
   *
   * @param records how many due records of its key had been found, if a search found it
   */
  private record Due(long records, long busySinceSeconds) {}

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final BusySpells spells;
  private final long throughSeconds;
  private final long longestSeconds;
  private final long startOp;

  /** The last command whose open effects' keys are included, or -1 if effects are not scanned. */
  private long lastCommandId = -1;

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

  TtlExtender(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      BusySpells spells,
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
  }

  /** Includes the app key of every open effect with a handler, up to this command's. */
  void includeKeysOfEffectsThrough(long commandId) {
    lastCommandId = commandId;
    nextEffect = FIRST_EFFECT;
  }

  boolean scansEffects() {
    return lastCommandId >= 0;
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
    // Any one search that ends finds all the records, so one that has begun goes on.
    ByteBuffer prefix = ByteBuffer.wrap(appKey.prefix());
    Search search = toSearch.get(prefix);
    if (search == null) {
      search = new Search(appKey);
      toSearch.put(prefix, search);
      toSearchBytes += bytesOf(prefix);
    }
    search.busySinceSeconds =
        Math.min(search.busySinceSeconds, spells.sinceSeconds(appKey, commandId));
    search.isForInherited |= spells.isInherited(commandId);
  }

  /** Ends the search of a key that has fallen idle, since its due records may now expire. */
  void exclude(AppKey appKey) {
    Search search = toSearch.isEmpty() ? null : toSearch.get(ByteBuffer.wrap(appKey.prefix()));
    if (search != null && !search.isForInherited) {
      end(search);
    }
  }

  private void end(Search search) {
    ByteBuffer prefix = ByteBuffer.wrap(search.appKey.prefix());
    toSearch.remove(prefix);
    toSearchBytes -= bytesOf(prefix);
  }

  void includeRecord(AppKey appKey, String name) {
    queue(new RowKey(appKey.record(name)), new Due(0, spells.sinceSeconds(appKey)));
  }

  private void queue(RowKey record, Due due) {
    if (toWrite.putIfAbsent(record, due) == null) {
      toWriteBytes += SEARCH_BYTES + record.bytes().length;
    }
  }

  /** Whether work has come faster than it was done. The caller must then abandon this extender. */
  boolean isOverrun() {
    return toSearchBytes > MOST_WAITING_BYTES || toWriteBytes > MOST_UNWRITTEN_BYTES;
  }

  /** Whether a tick would have records to write or to look for. */
  boolean hasWork(long checkpointOp) {
    return !toWrite.isEmpty()
        || (checkpointOp >= startOp && (!toSearch.isEmpty() || nextEffect != null));
  }

  /**
   * Writes a batch and starts the next read, and returns whether every record has been extended.
   */
  boolean advance(long checkpointOp) {
    write();
    if (readsUnderWay == 0 && toWrite.isEmpty() && checkpointOp >= startOp) {
      if (!toSearch.isEmpty()) {
        searchRecords();
      } else if (nextEffect != null) {
        scanEffects(nextEffect);
      }
    }
    return readsUnderWay == 0 && toWrite.isEmpty() && toSearch.isEmpty() && nextEffect == null;
  }

  private static int bytesOf(ByteBuffer prefix) {
    return SEARCH_BYTES + 2 * prefix.capacity();
  }

  private void scanEffects(byte[] from) {
    read(
        () -> readPages(from),
        scanned -> {
          scanned.effects().forEach(it -> include(it.appKey(), it.commandId()));
          nextEffect = scanned.next();
        });
  }

  /**
   * Opens pages until they have held enough effects for one step, and keeps none of their bodies.
   * The recent effects come first, since a checkpoint may move them into pages.
   */
  private Scanned readPages(byte[] from) {
    List<KeyedEffect> kept = new ArrayList<>();
    int effects = 0;
    if (Arrays.equals(from, FIRST_EFFECT)) {
      for (EffectPage page : RecentEffects.read(rows).pages()) {
        effects += addEffects(page, kept);
      }
    }
    byte[] until = RowKey.ofEffect(Integer.MAX_VALUE, 0);
    for (byte[] next = from; ; ) {
      List<Row> pages = rows.scan(next, until, PAGES_PER_READ);
      if (pages.isEmpty()) {
        return new Scanned(kept, null);
      }
      for (Row page : pages) {
        effects += addEffects(new EffectPage(page), kept);
        next = RowKey.after(page.key());
        if (effects >= EFFECTS_PER_READ) {
          return new Scanned(kept, next);
        }
      }
    }
  }

  /** Returns how many effects the page holds. */
  private int addEffects(EffectPage page, List<KeyedEffect> kept) {
    for (int i = 0; i < page.sequences().length; i++) {
      EffectRow effect = page.row(i);
      if (effect.intent().hasHandler() && effect.commandId() <= lastCommandId) {
        kept.add(new KeyedEffect(effect.appKey(), effect.commandId()));
      }
    }
    return page.sequences().length;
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
    Due due = new Due(search.found, search.busySinceSeconds);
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
    pending.write(ref, value, clock.bucketFor(gainOf(due, value.length)));
    log.sealIfFull();
    return value.length;
  }

  /**
   * The more due records a key has, the longer they gain, or a key that is never idle would have
   * all of them copied in every round. None gains more than twice the length of its key's busy
   * spell, so the records of a key that is soon idle again soon expire.
   */
  private Duration gainOf(Due due, int bytes) {
    long spellSeconds = Math.max(0, clock.seconds() - due.busySinceSeconds());
    long mostSeconds = Math.min(2 * spellSeconds, longestSeconds);
    return Duration.ofSeconds(
        Math.min(due.records() + bytes / BYTES_PER_EXTENDED_SECOND, mostSeconds));
  }

  private void onLoaded(RowKey record, Due due) {
    readsUnderWay--;
    if (log.hasRoomForFreeing()) {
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
