package dev.semel.engine.command;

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
import dev.semel.primary.state.RowRef;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the records that a timer keeps last until it is due, so that nothing need look at a timer
 * before then. Each of their names gets a <i>pin</i>: an empty row that expires at that time, and
 * before which no later write lets the record expire.
 */
final class Pins {
  /** Covers the differences between the members' clocks. */
  private static final Duration MARGIN = Duration.ofSeconds(10);

  private static final byte[] EMPTY = new byte[0];

  private final DecisionLog log;
  private final PendingState pending;
  private final ExpiryWatermark watermark;

  /** The bucket that the run's timers need, or 0 if it schedules none. */
  private final long bucket;

  /** By record, for those whose pins matter to this run. */
  private final Map<RowRef, RowRef> pins = new LinkedHashMap<>();

  private Pins(DecisionLog log, PendingState pending, ExpiryWatermark watermark, long bucket) {
    this.log = log;
    this.pending = pending;
    this.watermark = watermark;
    this.bucket = bucket;
  }

  /** Finds the rows that a decision needs, and changes nothing yet. Null if there are none. */
  static @Nullable Pins find(
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      ExpiryWatermark watermark,
      long wallMillis,
      AppKey appKey,
      Decision<RowRef> decision,
      @Nullable EffectRow parent) {
    long latest = watermark.latestPinSeconds();
    if (decision.timers().isEmpty() && latest <= clock.watermarkSeconds()) {
      return null;
    }
    Pins found = new Pins(log, pending, watermark, bucketOf(clock, wallMillis, decision.timers()));
    for (Touched<RowRef> record : decision.records()) {
      Duration lifetime = record.lifetime();
      if (found.bucket > 0 || (lifetime != null && clock.bucketFor(lifetime) < latest)) {
        found.pins.put(record.row(), pending.find(appKey.pinOf(record.row().key)));
      }
    }
    if (found.bucket > 0 && parent != null) {
      for (byte[] key : KeptNames.of(parent).rowKeys(appKey)) {
        // A second look-up could start to fetch a row that this run is about to write.
        if (!found.pins.containsKey(pending.refOf(key))) {
          found.pins.put(pending.find(key), pending.find(appKey.pinOf(key)));
        }
      }
    }
    return found.pins.isEmpty() ? null : found;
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

  /** Whether it pins anything, for which the group must know the time. */
  boolean addsAny() {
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

  /** The earliest bucket into which a record may be written. */
  long leastBucket(RowRef record) {
    RowRef pin = pins.get(record);
    return pin == null ? 0 : pin.bucket();
  }
}
