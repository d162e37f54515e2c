package dev.semel.engine.expiry;

import dev.semel.engine.entry.AppKey;
import dev.semel.engine.entry.CommandId;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends the lifetimes of the records that old open effects may need, so that the expiry watermark
 * can pass those effects. An outcome handler may read any record of its app key. So for each effect
 * that has a handler and is older than {@code beforeSeconds}, every record of its app key that
 * would expire by {@code throughSeconds} is written again into a later bucket.
 *
 * <p>Effects and records are read from the store, so the work waits for a checkpoint that covers
 * all that was decided before it began. Later decisions need no extension: their writes go into
 * later buckets, and their effects hold the watermark back themselves.
 */
final class TtlExtender {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int ROWS_PER_READ = 256;
  private static final int PAGES_PER_READ = 16;
  private static final int APP_KEYS_PER_READ = 128;

  /** The memory of the app keys that wait, which is that of 16,384 short ones. */
  private static final int MOST_WAITING_BYTES = 4 << 20;

  private static final int SEARCH_BYTES = 192;
  private static final byte[] FIRST_EFFECT = RowKey.ofEffect(0, 0);

  /** Where the search of an app key's records resumes; the cursor is null at its start. */
  private record Search(AppKey appKey, byte @Nullable [] cursor) {}

  private record Scanned(List<AppKey> appKeys, byte @Nullable [] next) {}

  private record Found(List<byte[]> records, List<Search> unfinished) {}

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final long throughSeconds;
  private final long beforeSeconds;
  private final long startOp;

  /** The key at which the scan of stored effects resumes, or null once the scan is complete. */
  private byte @Nullable [] nextEffect = FIRST_EFFECT;

  /** The app keys whose records must still be searched, by their prefixes. */
  private final LinkedHashMap<ByteBuffer, Search> toSearch = new LinkedHashMap<>();

  private long toSearchBytes;
  private final ArrayDeque<byte[]> toWrite = new ArrayDeque<>();
  private int readsUnderWay;
  private long dueNanos;

  TtlExtender(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      long throughSeconds,
      long beforeSeconds) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.throughSeconds = throughSeconds;
    this.beforeSeconds = beforeSeconds;
    this.startOp = log.tipOp();
    this.dueNanos = ports.nanos();
  }

  long throughSeconds() {
    return throughSeconds;
  }

  /**
   * Includes the app key of an effect that is being closed. Its handler may have emitted another
   * effect into a part of the store that the scan has already passed. Returns false if too many app
   * keys wait, in which case the caller must abandon this extender.
   */
  boolean tryInclude(EffectRow closed) {
    if (nextEffect != null && mayNeedRecords(closed)) {
      search(new Search(closed.appKey(), null));
    }
    return toSearchBytes <= MOST_WAITING_BYTES;
  }

  /**
   * Starts the next read or batch of writes, and returns whether every record has been extended.
   */
  boolean advance(long checkpointOp, long nowNanos) {
    if (checkpointOp < startOp || readsUnderWay > 0 || nowNanos - dueNanos < 0) {
      return false;
    } else if (!toWrite.isEmpty()) {
      write();
    } else if (!toSearch.isEmpty()) {
      dueNanos = nowNanos + STEP_NANOS;
      searchRecords();
    } else if (nextEffect != null) {
      scanEffects(nextEffect);
    } else {
      return true;
    }
    return false;
  }

  private boolean mayNeedRecords(EffectRow effect) {
    return effect.intent().hasHandler() && CommandId.seconds(effect.commandId()) < beforeSeconds;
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
          scanned.appKeys().forEach(appKey -> search(new Search(appKey, null)));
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
      if (mayNeedRecords(effect)) {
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
          toWrite.addAll(found.records());
          found.unfinished().forEach(this::search);
        });
  }

  private Found findRecords(List<Search> starts) {
    Found found = new Found(new ArrayList<>(), new ArrayList<>());
    long keyBytes = 0;
    for (Search start : starts) {
      if (keyBytes >= Rows.PAGE_BYTES) {
        found.unfinished().add(start);
        continue;
      }
      AppKey appKey = start.appKey();
      KeyPage page =
          rows.expiringKeys(appKey.firstRecordKey(), throughSeconds, start.cursor(), ROWS_PER_READ);
      found.records().addAll(page.keys());
      keyBytes += page.keys().stream().mapToLong(key -> key.length).sum();
      if (page.next() != null) {
        found.unfinished().add(new Search(appKey, page.next()));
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
      bytes += extend(toWrite.remove());
    }
  }

  /** Returns how many bytes it has written by now. */
  private int extend(byte[] record) {
    RowRef ref = pending.find(record);
    if (!ref.isLoaded()) {
      readsUnderWay++;
      pending.whenLoaded(ref, List.of(), () -> onLoaded(record), null);
      return 0;
    }
    byte[] value = Row.expiresBy(ref.bucket(), throughSeconds) ? pending.read(ref) : null;
    if (value == null) {
      return 0;
    }
    pending.write(ref, value, clock.bucketFor(Duration.ZERO));
    log.sealIfFull();
    return value.length;
  }

  private void onLoaded(byte[] record) {
    readsUnderWay--;
    if (log.hasRoomForFreeing()) {
      extend(record);
    } else {
      toWrite.addFirst(record);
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
