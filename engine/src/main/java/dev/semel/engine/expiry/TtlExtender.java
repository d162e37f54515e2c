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
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int ROWS_PER_READ = 256;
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

  /**
   * Where the search of an app key's records resumes.
   *
   * @param cursor null at its start
   * @param found how many records it has found so far
   */
  private record Search(AppKey appKey, byte @Nullable [] cursor, long found) {}

  private record Scanned(List<AppKey> appKeys, byte @Nullable [] next) {}

  /** Each record comes with the seconds of life that it is to gain. */
  private record Found(Map<RowKey, Long> records, List<Search> unfinished) {}

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final long throughSeconds;
  private final long longestSeconds;
  private final long startOp;

  /** The last command whose open effects' keys are included, or -1 if effects are not scanned. */
  private long lastCommandId = -1;

  /** The key at which the scan of stored effects resumes, or null if none is under way. */
  private byte @Nullable [] nextEffect;

  /** The app keys whose records must still be searched, by their prefixes. */
  private final LinkedHashMap<ByteBuffer, Search> toSearch = new LinkedHashMap<>();

  /** The records to extend, each with the seconds of life that it is to gain. */
  private final LinkedHashMap<RowKey, Long> toWrite = new LinkedHashMap<>();

  private long toSearchBytes;
  private long toWriteBytes;
  private int readsUnderWay;
  private long dueNanos;

  TtlExtender(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      long throughSeconds,
      long longestSeconds) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.throughSeconds = throughSeconds;
    this.longestSeconds = longestSeconds;
    this.startOp = log.tipOp();
    this.dueNanos = ports.nanos();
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

  void include(AppKey appKey) {
    search(new Search(appKey, null, 0));
  }

  void includeRecord(byte[] record) {
    queue(new RowKey(record), 0);
  }

  private void queue(RowKey record, long gainSeconds) {
    if (toWrite.putIfAbsent(record, gainSeconds) == null) {
      toWriteBytes += SEARCH_BYTES + record.bytes().length;
    }
  }

  /** Whether work has come faster than it was done. The caller must then abandon this extender. */
  boolean isOverrun() {
    return toSearchBytes > MOST_WAITING_BYTES || toWriteBytes > MOST_UNWRITTEN_BYTES;
  }

  /**
   * Starts the next read or batch of writes, and returns whether every record has been extended.
   */
  boolean advance(long checkpointOp, long nowNanos) {
    if (readsUnderWay > 0 || nowNanos - dueNanos < 0) {
      return false;
    } else if (!toWrite.isEmpty()) {
      write();
    } else if (checkpointOp >= startOp && !toSearch.isEmpty()) {
      dueNanos = nowNanos + STEP_NANOS;
      searchRecords();
    } else if (checkpointOp >= startOp && nextEffect != null) {
      scanEffects(nextEffect);
    }
    return readsUnderWay == 0 && toWrite.isEmpty() && toSearch.isEmpty() && nextEffect == null;
  }

  private void search(Search from) {
    ByteBuffer prefix = ByteBuffer.wrap(from.appKey().prefix());
    toSearchBytes += toSearch.containsKey(prefix) ? 0 : bytesOf(from);
    // Any one search that ends finds all the records, so the one that has come further is kept.
    toSearch.merge(prefix, from, (waiting, added) -> waiting.cursor() == null ? added : waiting);
  }

  private static int bytesOf(Search search) {
    return SEARCH_BYTES + 2 * search.appKey().prefix().length;
  }

  private void scanEffects(byte[] from) {
    read(
        () -> readPages(from),
        scanned -> {
          scanned.appKeys().forEach(this::include);
          nextEffect = scanned.next();
        });
  }

  /**
   * Opens pages until they have held enough effects for one step, and keeps only their app keys.
   * The recent effects come first, since a checkpoint may move them into pages.
   */
  private Scanned readPages(byte[] from) {
    List<AppKey> appKeys = new ArrayList<>();
    int effects = 0;
    if (Arrays.equals(from, FIRST_EFFECT)) {
      for (EffectPage page : RecentEffects.read(rows).pages()) {
        effects += addAppKeys(page, appKeys);
      }
    }
    byte[] until = RowKey.ofEffect(Integer.MAX_VALUE, 0);
    for (byte[] next = from; ; ) {
      List<Row> pages = rows.scan(next, until, PAGES_PER_READ);
      if (pages.isEmpty()) {
        return new Scanned(appKeys, null);
      }
      for (Row page : pages) {
        effects += addAppKeys(new EffectPage(page), appKeys);
        next = RowKey.after(page.key());
        if (effects >= ROWS_PER_READ) {
          return new Scanned(appKeys, next);
        }
      }
    }
  }

  /** Returns how many effects the page holds. */
  private int addAppKeys(EffectPage page, List<AppKey> appKeys) {
    for (int i = 0; i < page.sequences().length; i++) {
      EffectRow effect = page.row(i);
      if (effect.intent().hasHandler() && effect.commandId() <= lastCommandId) {
        appKeys.add(effect.appKey());
      }
    }
    return page.sequences().length;
  }

  private void searchRecords() {
    List<Search> starts = new ArrayList<>();
    while (!toSearch.isEmpty() && starts.size() < APP_KEYS_PER_READ) {
      starts.add(toSearch.pollFirstEntry().getValue());
      toSearchBytes -= bytesOf(starts.getLast());
    }
    read(
        () -> findRecords(starts),
        found -> {
          found.records().forEach(this::queue);
          found.unfinished().forEach(this::search);
        });
  }

  private Found findRecords(List<Search> starts) {
    Found found = new Found(new LinkedHashMap<>(), new ArrayList<>());
    long keyBytes = 0;
    for (Search start : starts) {
      if (keyBytes >= Rows.PAGE_BYTES) {
        found.unfinished().add(start);
        continue;
      }
      AppKey appKey = start.appKey();
      KeyPage page =
          rows.expiringKeys(appKey.firstRecordKey(), throughSeconds, start.cursor(), ROWS_PER_READ);
      // The more due records a key has, the longer they gain. Otherwise a key that is never idle
      // would have all of them copied in every round, and every other key's expiry would wait.
      long count = start.found();
      for (byte[] record : page.keys()) {
        found.records().put(new RowKey(record), count++);
      }
      keyBytes += page.keys().stream().mapToLong(key -> key.length).sum();
      if (page.next() != null) {
        found.unfinished().add(new Search(appKey, page.next(), count));
      }
    }
    return found;
  }

  /**
   * Extends a batch of records. It stops early if the memory, the backups or the disks cannot take
   * more, and after as many bytes as the loop can spare the time for.
   */
  private void write() {
    int count = Math.min(toWrite.size(), ROWS_PER_READ);
    long bytes = 0;
    for (int i = 0; i < count && bytes < Rows.PAGE_BYTES && log.hasRoomForFreeing(); i++) {
      Map.Entry<RowKey, Long> next = toWrite.pollFirstEntry();
      toWriteBytes -= SEARCH_BYTES + next.getKey().bytes().length;
      bytes += extend(next.getKey(), next.getValue());
    }
  }

  /** Returns how many bytes it has written by now. */
  private int extend(RowKey record, long gainSeconds) {
    RowRef ref = pending.find(record.bytes());
    if (!ref.isLoaded()) {
      readsUnderWay++;
      pending.whenLoaded(ref, List.of(), () -> onLoaded(record, gainSeconds), null);
      return 0;
    }
    byte[] value = Row.expiresBy(ref.bucket(), throughSeconds) ? pending.read(ref) : null;
    if (value == null) {
      return 0;
    }
    long seconds = Math.min(gainSeconds + value.length / BYTES_PER_EXTENDED_SECOND, longestSeconds);
    pending.write(ref, value, clock.bucketFor(Duration.ofSeconds(seconds)));
    log.sealIfFull();
    return value.length;
  }

  private void onLoaded(RowKey record, long gainSeconds) {
    readsUnderWay--;
    if (log.hasRoomForFreeing()) {
      extend(record, gainSeconds);
    } else {
      queue(record, gainSeconds);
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
