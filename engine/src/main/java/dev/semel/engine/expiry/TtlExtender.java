package dev.semel.engine.expiry;

import dev.semel.engine.entry.AppKey;
import dev.semel.engine.entry.CommandId;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.RowKey;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.RowRef;
import dev.semel.engine.state.ViewContext;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes it safe for the horizon to reach a time, although effects from before it are still open. A
 * handler may read any record of its subject, so every record of those subjects that would expire
 * by then is written again, into a later bucket.
 *
 * <p>It finds effects and records in the store, once that has all that was decided before it began.
 * Later writes go into later buckets, and later commands hold the horizon themselves.
 */
final class TtlExtender {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int ROWS_PER_READ = 256;
  private static final int SUBJECTS_PER_READ = 128;
  private static final int MOST_SUBJECTS_WAITING = 16_384;

  /** A record's key; or the key at which the search of a subject's records goes on. */
  private record Place(AppKey appKey, byte[] key) {}

  private record Found(List<Place> records, List<Place> unfinished) {}

  private final ViewContext view;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final long throughSeconds;
  private final long startOp;

  /** Where the scan of stored effects goes on; null once it has seen them all. */
  private byte @Nullable [] nextEffect = RowKey.ofEffect(0, 0);

  /** By the key at which each goes on. */
  private final LinkedHashMap<RowKey, Place> toSearch = new LinkedHashMap<>();

  private final ArrayDeque<Place> toWrite = new ArrayDeque<>();
  private int readsUnderWay;
  private long dueNanos;

  TtlExtender(
      ViewContext view,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      long throughSeconds) {
    this.view = view;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.throughSeconds = throughSeconds;
    this.startOp = log.tipOp();
    this.dueNanos = view.ports().nanos();
  }

  long throughSeconds() {
    return throughSeconds;
  }

  /**
   * Takes an effect that is being closed: its handler may have emitted another, at a place that the
   * scan has passed. Returns false if too many wait, and the renewal must be given up.
   */
  boolean tryInclude(EffectRow closed) {
    if (nextEffect != null) {
      include(closed);
    }
    return toSearch.size() <= MOST_SUBJECTS_WAITING;
  }

  /** Does a little more, and returns whether all is done. */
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

  private void include(EffectRow effect) {
    if (effect.intent().hasHandler() && CommandId.seconds(effect.origin()) < throughSeconds) {
      search(new Place(effect.appKey(), effect.appKey().firstRecordKey()));
    }
  }

  private void search(Place from) {
    toSearch.put(new RowKey(from.key()), from);
  }

  private void scanEffects(byte[] from) {
    read(
        () -> view.rows().scan(from, RowKey.ofEffect(Integer.MAX_VALUE, 0), ROWS_PER_READ),
        rows -> {
          rows.forEach(row -> include(EffectRow.decode(row.value())));
          nextEffect = rows.size() < ROWS_PER_READ ? null : RowKey.after(rows.getLast().key());
        });
  }

  private void searchRecords() {
    List<Place> starts = new ArrayList<>();
    while (!toSearch.isEmpty() && starts.size() < SUBJECTS_PER_READ) {
      starts.add(toSearch.pollFirstEntry().getValue());
    }
    read(
        () -> findRecords(starts),
        found -> {
          toWrite.addAll(found.records());
          found.unfinished().forEach(this::search);
        });
  }

  private Found findRecords(List<Place> starts) {
    Found found = new Found(new ArrayList<>(), new ArrayList<>());
    for (Place start : starts) {
      AppKey appKey = start.appKey();
      List<byte[]> keys =
          view.rows()
              .expiringKeys(start.key(), appKey.keyAfterRecords(), throughSeconds, ROWS_PER_READ);
      keys.forEach(key -> found.records().add(new Place(appKey, key)));
      if (keys.size() == ROWS_PER_READ) {
        found.unfinished().add(new Place(appKey, RowKey.after(keys.getLast())));
      }
    }
    return found;
  }

  /** Writes some records again, while the log has room. */
  private void write() {
    int count = Math.min(toWrite.size(), ROWS_PER_READ);
    for (int i = 0; i < count && log.uncommittedBytes() < view.limits().uncommittedBytes(); i++) {
      Place record = toWrite.remove();
      RowRef ref = pending.find(new RowKey(record.key()));
      if (ref.isLoaded()) {
        renew(record.appKey(), ref);
      } else {
        readsUnderWay++;
        pending.whenLoaded(
            ref,
            () -> {
              readsUnderWay--;
              toWrite.addFirst(record);
            });
      }
    }
  }

  private void renew(AppKey appKey, RowRef ref) {
    byte[] value = pending.read(ref);
    if (value != null && Row.expiresBy(ref.bucket(), throughSeconds)) {
      pending.write(appKey, ref, value, clock.bucketFor(Duration.ZERO));
      log.sealIfFull();
    }
  }

  private <T> void read(Supplier<T> task, Consumer<T> then) {
    readsUnderWay++;
    view.ports()
        .background(
            task,
            result -> {
              readsUnderWay--;
              then.accept(result);
            });
  }
}
