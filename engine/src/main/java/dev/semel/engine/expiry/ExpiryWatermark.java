package dev.semel.engine.expiry;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.port.Limits;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.rows.Rows;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far the expiry watermark may advance. Records whose buckets are at or below the
 * watermark have expired.
 *
 * <p>An open effect with an outcome handler keeps the records that were alive when its command ran,
 * because the handler may need any of them. Later commands see a record that is kept so, and their
 * effects keep it in turn. So the watermark moves in two steps. It takes the time of the oldest
 * open effect's command as its goal, and goes there once the effects that were open then have
 * closed. A third step would let a key that always has an effect open keep every record for ever.
 *
 * <p>One stuck effect would stop expiry in the whole group. So after a while a {@link TtlExtender}
 * extends the records that such effects may need, and the watermark passes them.
 */
public final class ExpiryWatermark {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_HOLD_SECONDS = TimeUnit.HOURS.toSeconds(1);

  /** The longest hold while outcomes wait for room on the disks, which only expiry can make. */
  private static final long HOLD_WITHOUT_ROOM_SECONDS = 60;

  /**
   * The hold lasts at least a second for this many open effects. That bounds the mean cost of
   * extending, and leaves a backlog to its drain, which lets the same records expire with no copy.
   */
  private static final long EFFECTS_PER_HELD_SECOND = 32;

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final LongSupplier heldAtSeconds;
  private final LongSupplier openEffects;
  private final long retentionSeconds;

  private @Nullable TtlExtender extender;
  private long extendedThroughSeconds;

  /** How far the open effects let the watermark go. */
  private long releasedSeconds;

  /** The next goal, and the time at which it was taken. */
  private long goalSeconds;

  private long goalTakenSeconds = -1;

  /** When a slow effect with a handler last closed. One may have, just before this view. */
  private long slowClosedSeconds;

  /** An effect is slow if its command is older than this. It is renewed with the watermark. */
  private long slowBeforeSeconds;

  private long checkpointOp;
  private long dueNanos;

  public ExpiryWatermark(
      Rows rows,
      PrimaryPorts ports,
      Limits limits,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      LongSupplier heldAtSeconds,
      LongSupplier openEffects) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.heldAtSeconds = heldAtSeconds;
    this.openEffects = openEffects;
    this.retentionSeconds = limits.idempotencyRetention().toSeconds();
    this.dueNanos = ports.nanos();
    this.slowClosedSeconds = clock.seconds();
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  public void onClosed(EffectRow effect) {
    if (effect.intent().hasHandler() && CommandId.seconds(effect.commandId()) < slowBeforeSeconds) {
      slowClosedSeconds = clock.seconds();
    }
    if (extender != null && !extender.tryInclude(effect)) {
      extender = null; // Effects close faster than their records can be extended.
    }
  }

  public void tick(long nowNanos) {
    if (extender != null && extender.advance(checkpointOp, nowNanos)) {
      extendedThroughSeconds = extender.throughSeconds();
      extender = null;
    }
    if (nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + PERIOD_NANOS;
      release(heldAtSeconds.getAsLong());
      advance(Math.max(extendedThroughSeconds, releasedSeconds));
    }
  }

  private void release(long oldestOpenSeconds) {
    long now = clock.seconds();
    if (oldestOpenSeconds > goalTakenSeconds) {
      releasedSeconds = oldestOpenSeconds == Long.MAX_VALUE ? now : goalSeconds;
      goalSeconds = Math.min(now, oldestOpenSeconds);
      // In a burst, command IDs run ahead of the clock.
      goalTakenSeconds = Math.max(now, CommandId.seconds(clock.lastCommandId()));
    }
  }

  private long holdSeconds() {
    return ports.diskRoom().forOutcomes() > 0
        ? Math.clamp(
            Math.max(retentionSeconds, openEffects.getAsLong() / EFFECTS_PER_HELD_SECOND),
            1,
            LONGEST_HOLD_SECONDS)
        : Math.clamp(retentionSeconds, 1, HOLD_WITHOUT_ROOM_SECONDS);
  }

  private void advance(long limitSeconds) {
    clock.allowWatermark(limitSeconds);
    long holdSeconds = holdSeconds();
    long overdueSeconds = clock.seconds() - holdSeconds;
    slowBeforeSeconds = clock.seconds() - holdSeconds / 4;
    if (extender != null && limitSeconds >= extender.throughSeconds()) {
      extender = null;
    } else if (extender == null
        && limitSeconds < overdueSeconds
        && !clock.hasExpired(overdueSeconds)) {
      // The target is half of the hold time before now. Effects of ordinary traffic are younger
      // than that, so their records are not rewritten. But a younger one may have begun while a
      // slow one, which has closed since, kept its key's records.
      long throughSeconds = clock.seconds() - holdSeconds / 2;
      long beforeSeconds = Math.max(slowBeforeSeconds, slowClosedSeconds + 1);
      extender = new TtlExtender(rows, ports, log, clock, pending, throughSeconds, beforeSeconds);
    }
  }
}
