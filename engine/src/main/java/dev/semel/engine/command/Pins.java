package dev.semel.engine.command;

import dev.semel.api.ReservedNames;
import dev.semel.app.ChainNames;
import dev.semel.app.Decision;
import dev.semel.app.Decision.TimerChange;
import dev.semel.app.Decision.Touched;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.KeptNames;
import dev.semel.primary.expiry.ExpiryWatermark;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowListings;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the records that a timer keeps last until it is due, so that nothing need look at a timer
 * before then. Each of their names gets a <i>pin</i>: an empty row that expires at that time, and
 * before which no later write lets the record expire.
 */
final class Pins {
  /** Covers the differences between the members' clocks. */
  private static final Duration MARGIN = Duration.ofSeconds(10);

  /** The run that follows the pinning of a whole key counts its delays from a later time. */
  private static final Duration SLACK = Duration.ofMinutes(10);

  private static final byte[] EMPTY = new byte[0];

  private final DecisionLog log;
  private final PendingState pending;
  private final ExpiryWatermark watermark;

  /** The bucket that the run's timers need, or 0 if it schedules none. */
  private final long timersBucket;

  /** The same, or that of its key's {@linkplain PinnedKeys pass} if it writes and that is later. */
  private final long bucket;

  private final PinnedKeys.@Nullable Pass pass;

  /** By record, for those whose pins matter to this run. */
  private final Map<RowRef, RowRef> pins = new LinkedHashMap<>();

  private Pins(
      DecisionLog log,
      PendingState pending,
      ExpiryWatermark watermark,
      long timersBucket,
      long leastBucket,
      PinnedKeys.@Nullable Pass pass) {
    this.log = log;
    this.pending = pending;
    this.watermark = watermark;
    this.timersBucket = timersBucket;
    this.pass = pass;
    bucket = Math.max(timersBucket, leastBucket);
  }

  /** Finds the rows that a decision needs, and changes nothing yet. Null if there are none. */
  static @Nullable Pins find(
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      ExpiryWatermark watermark,
      PinnedKeys pinnedKeys,
      long wallMillis,
      AppKey appKey,
      Decision<RowRef> decision,
      @Nullable EffectRow parent) {
    long latest = watermark.latestPinSeconds();
    PinnedKeys.Pass pass = pinnedKeys.of(appKey, clock.seconds());
    if (pass == null && decision.timers().isEmpty() && latest <= clock.watermarkSeconds()) {
      return null;
    }
    long timersBucket = bucketOf(clock, wallMillis, decision.timers());
    long leastBucket =
        pass != null
                && decision.records().stream()
                    .anyMatch(it -> it.hasValue() && mayExpire(it.row().key))
            ? pass.bucket
            : 0;
    Pins found = new Pins(log, pending, watermark, timersBucket, leastBucket, pass);
    for (Touched<RowRef> record : decision.records()) {
      Duration lifetime = record.lifetime();
      if ((found.bucket > 0 || (lifetime != null && clock.bucketFor(lifetime) < latest))
          && !LineNames.include(record)) {
        found.pins.put(record.row(), pending.find(appKey.pinOf(record.row().key)));
      }
    }
    if (timersBucket > 0 && parent != null) {
      for (byte[] key : KeptNames.of(parent).rowKeys(appKey)) {
        // A second look-up could start to fetch a row that this run is about to write.
        if (!found.pins.containsKey(pending.refOf(key))) {
          found.pins.put(pending.find(key), pending.find(appKey.pinOf(key)));
        }
      }
      if (ChainNames.areUnknown(parent)) {
        return found;
      }
    }
    return found.pins.isEmpty() ? null : found;
  }

  /** The libraries give their records no lifetime, and no chain keeps a history's line. */
  private static boolean mayExpire(byte[] rowKey) {
    return !ReservedNames.isBookkeeping(AppKey.nameOf(rowKey));
  }

  private static long bucketOf(
      GroupClock clock, long wallMillis, List<TimerChange<RowRef>> timers) {
    long latest = 0;
    for (TimerChange<RowRef> timer : timers) {
      if (timer.schedules()) {
        long delayMillis = Math.max(0, timer.dueMillis() - wallMillis);
        latest = Math.max(latest, clock.bucketFor(MARGIN.plusMillis(delayMillis)));
      }
    }
    return latest;
  }

  /** Whether it pins anything for a timer, for which the group must know the time. */
  boolean isForTimers() {
    return timersBucket > 0;
  }

  private boolean addsAny() {
    return bucket > 0;
  }

  /** The rows that must be loaded before {@link #write}. */
  void addRowsTo(List<RowRef> rows) {
    rows.addAll(pins.keySet());
    rows.addAll(pins.values());
  }

  /**
   * Pins the kept records, and moves those that would expire too soon. That changes no value, so it
   * goes before the decision, into as many entries as it fills.
   */
  void write() {
    if (!addsAny()) {
      return;
    }

    watermark.onPinned(bucket);
    watermark.extend(pins.keySet(), bucket - 1, bucket);
    for (RowRef pin : pins.values()) {
      if (pin.bucket() < bucket) {
        pending.write(pin, EMPTY, bucket);
        log.sealIfFull();
      }
    }
  }

  /** The size of the records that {@link #write} would move. */
  long movedBytes() {
    long bytes = 0;
    for (RowRef record : pins.keySet()) {
      bytes += addsAny() && Row.expiresBy(record.bucket(), bucket - 1) ? record.valueBytes() : 0;
    }
    return bytes;
  }

  /** Whether its timers need a later bucket than this, and than its key's last pass has given. */
  boolean outlast(long otherBucket) {
    return timersBucket > Math.max(otherBucket, pass != null && pass.isDone ? pass.bucket : 0);
  }

  /**
   * Starts to pin all of a key's records, and returns a signal for when that has stopped. {@code
   * onDone} gets their bucket first, unless the log has run out of room.
   */
  RowRef coverWholeKey(
      AppKey appKey, GroupClock clock, PinnedKeys pinnedKeys, LongConsumer onDone) {
    long until = clock.bucketFor(SLACK.plusSeconds(timersBucket - clock.seconds()));
    PinnedKeys.Pass own = pinnedKeys.begin(appKey, until, clock.seconds());
    WholeKey job =
        new WholeKey(
            appKey,
            until,
            done -> {
              own.isDone = true;
              onDone.accept(done);
            });
    // The caller has yet to wait for the signal.
    RowRef start = pending.newSignal();
    pending.whenLoaded(start, List.of(), job, null);
    pending.raise(start);
    return job.stopped;
  }

  /** It takes a few records at a time, since a key can have more than fit in memory. */
  private final class WholeKey implements Runnable {
    private static final int NAMES_PER_LISTING = 1000;
    private static final int RECORDS_AT_ONCE = 4;

    final RowRef stopped = pending.newSignal();
    private final AppKey appKey;
    private final long until;
    private final LongConsumer onDone;
    private final ArrayDeque<byte[]> listed = new ArrayDeque<>();
    private @Nullable String after;

    WholeKey(AppKey appKey, long until, LongConsumer onDone) {
      this.until = until;
      this.appKey = appKey;
      this.onDone = onDone;
    }

    @Override
    public void run() {
      while (log.hasRoom()) {
        Pins some = new Pins(log, pending, watermark, until, 0, null);
        if (listed.isEmpty()) {
          RowListings.Listed page =
              pending.listings().records(appKey, "", after, NAMES_PER_LISTING);
          if (waitsFor(page.sources())) {
            return;
          } else if (page.keys().isEmpty()) {
            onDone.accept(until);
            break;
          }
          after = AppKey.nameOf(page.keys().getLast());
          page.keys().stream().filter(Pins::mayExpire).forEach(listed::add);
        }
        listed.stream()
            .limit(RECORDS_AT_ONCE)
            .forEach(key -> some.pins.put(pending.find(key), pending.find(appKey.pinOf(key))));
        List<RowRef> rows = new ArrayList<>();
        some.addRowsTo(rows);
        if (waitsFor(rows)) {
          return;
        }
        some.write();
        some.pins.forEach((_, _) -> listed.remove());
      }
      pending.raise(stopped);
    }

    private boolean waitsFor(List<RowRef> rows) {
      RowRef missing = rows.stream().filter(it -> !it.isLoaded()).findFirst().orElse(null);
      if (missing != null) {
        pending.whenLoaded(missing, rows, this, null);
      }
      return missing != null;
    }
  }

  /** The earliest bucket into which a record may be written. */
  long leastBucket(RowRef record) {
    RowRef pin = pins.get(record);
    return pin == null ? 0 : pin.bucket();
  }
}
