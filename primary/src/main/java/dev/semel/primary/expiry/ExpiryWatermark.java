package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectRow;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.primary.state.PendingState;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far the expiry watermark may advance. Records whose buckets are at or below the
 * watermark have expired.
 *
 * <p>No record expires while its key has an open effect with an outcome handler, because the
 * handler may need any of them. Only such effects count here. While a group has some, the watermark
 * moves in rounds. A round takes the present time as its goal, and waits until the effects of
 * earlier commands have closed. A key that has had no open effect at some moment since then has
 * lost its due records at that moment, as far as anybody can tell. A {@link TtlExtender} moves the
 * other due records past the goal:
 *
 * <ul>
 *   <li>all those of a key that had a later command's effect open when an earlier one closed,
 *       unless it falls idle before they are found;
 *   <li>each one that a handler reads while its key has a later command's effect open;
 *   <li>all those of the {@link HeldKeys}, for which there are rounds even with no open effect.
 * </ul>
 *
 * <p>One stuck effect would stop expiry in the whole group. So once the watermark lags too far, a
 * round does not wait, but extends the due records of every key that has an open effect.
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

  /**
   * The app keys that wait may always take this much memory, which is that of 16,384 short ones.
   */
  private static final int OWN_WAITING_BYTES = 4 << 20;

  /** A watermark that lags less than this leaves few enough buckets alive as they are. */
  private static final long LEAST_ROUNDED_LAG_SECONDS = 16;

  /**
   * One step of the watermark.
   *
   * @param lastCommandId tells earlier commands from later ones
   * @param busy the keys with open effects of later commands
   */
  private record Round(long goalSeconds, long lastCommandId, BusyKeys busy, TtlExtender extender) {
    boolean isLater(EffectRow effect) {
      return effect.commandId() > lastCommandId;
    }

    boolean outlasted(long oldestOpenSeconds) {
      // In a burst, command IDs run ahead of the clock.
      return oldestOpenSeconds > CommandId.seconds(lastCommandId);
    }
  }

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final LongSupplier heldAtSeconds;
  private final LongSupplier openEffects;
  private final long retentionSeconds;
  private final BusySpells spells;
  private final HeldKeys held;
  private final MemoryBudget budget;
  private final MemoryAccount waitingKeys;

  private @Nullable Round round;

  /** As of the last period. */
  private long oldestOpenSeconds;

  private long checkpointOp;
  private long dueNanos;

  public ExpiryWatermark(
      Rows rows,
      PrimaryPorts ports,
      Limits limits,
      MemoryBudget budget,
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
    this.spells = new BusySpells(clock.lastCommandId());
    this.budget = budget;
    this.waitingKeys = new MemoryAccount(budget);
    this.held = new HeldKeys(log, clock);
    this.dueNanos = ports.nanos();
  }

  /** Call it before the first tick, with the row of the keys that earlier primaries held. */
  public void inherit(byte[] heldKeys) {
    held.inherit(heldKeys);
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  /**
   * How far the watermark may move with no regard for an effect that this command emits now. Every
   * later round takes it into account.
   */
  public long reachSeconds(long commandId) {
    long goalSeconds = round != null && commandId > round.lastCommandId ? round.goalSeconds : 0;
    return Math.max(goalSeconds, clock.nextWatermarkSeconds());
  }

  /** The bucket for a key's new record. One of a held key goes where it needs no extending. */
  public long bucketFor(AppKey appKey, Duration lifetime) {
    return Math.max(clock.bucketFor(lifetime), held.untilSeconds(appKey));
  }

  /**
   * The same for a record that need only outlast its key's open effects. It shares a bucket that
   * entries have anyway.
   */
  public long bucketOfRetention(AppKey appKey) {
    return bucketFor(appKey, Duration.ofSeconds(retentionSeconds));
  }

  /** Call it once the effect is in the open entry. */
  public void onEmitted(EffectRow effect) {
    if (effect.intent().hasHandler()) {
      // What was allowed to expire while no effect was open must not be seen under this one.
      clock.advanceWatermark();
      spells.onEmitted(effect);
      if (round != null && round.isLater(effect)) {
        round.busy.add(effect);
      }
    }
  }

  public void onClosed(EffectRow effect) {
    if (!effect.intent().hasHandler()) {
      return;
    }
    boolean fellIdle = spells.onClosed(effect);
    if (round == null) {
      return;
    }
    if (round.isLater(effect)) {
      // A round that waits includes the key again if an earlier effect closes under a later one.
      fellIdle |= round.busy.remove(effect.appKey()) && !round.extender.scansEffects();
    }
    if (fellIdle) {
      round.extender.exclude(effect.appKey());
    } else if (!round.isLater(effect)
        && (round.extender.mayMissAKey() || round.busy.mayContain(effect.appKey()))) {
      round.extender.include(effect.appKey(), effect.commandId());
      dropRoundIfOverrun(round);
    }
  }

  /** Call it for each record that a run has read, with the bucket that holds it. */
  public void onRead(AppKey appKey, String name, long bucket) {
    if (round != null
        && Row.expiresBy(bucket, round.goalSeconds)
        && !clock.hasExpired(bucket)
        && round.busy.mayContain(appKey)) {
      round.extender.includeRecord(appKey, name);
      dropRoundIfOverrun(round);
    }
  }

  private void dropRoundIfOverrun(Round current) {
    long waitingBytes = current.extender.waitingBytes();
    waitingKeys.set(waitingBytes);
    if (current.extender.isOverrun() || (waitingBytes > OWN_WAITING_BYTES && budget.isTight())) {
      dropRound();
    }
  }

  private void dropRound() {
    if (round != null) {
      round.extender.abandon();
      round = null;
      waitingKeys.set(0);
    }
  }

  public void stop() {
    waitingKeys.close();
  }

  public boolean needsPromptTicks() {
    return round != null && round.extender.hasWork(checkpointOp);
  }

  public void tick(long nowNanos) {
    boolean isDue = nowNanos - dueNanos >= 0;
    if (isDue) {
      dueNanos = nowNanos + PERIOD_NANOS;
      oldestOpenSeconds = heldAtSeconds.getAsLong();
      long nowSeconds = clock.seconds();
      if (oldestOpenSeconds == Long.MAX_VALUE && held.after(nowSeconds).isEmpty()) {
        dropRound();
        clock.allowWatermark(nowSeconds);
        return;
      }
      if (oldestOpenSeconds == Long.MAX_VALUE
          && isDiskFull()
          && round != null
          && round.extender.hasCopiesToMake()) {
        dropRound(); // They may be for effects that have closed, so the next round may need none.
      }
    }
    if (round != null
        && round.extender.advance(checkpointOp)
        && (round.extender.scansEffects() || round.outlasted(oldestOpenSeconds))) {
      finish(round);
    }
    waitingKeys.set(round == null ? 0 : round.extender.waitingBytes());
    if (isDue) {
      beginRoundIfNeeded();
      roundUpLifetimes();
    }
  }

  /**
   * While the watermark lags, short lifetimes would fill ever more buckets. So all that start
   * within a quarter to a half of the lag are counted from the same second. A full disk can make
   * the lag days long, and new records must not stay for days because of that.
   */
  private void roundUpLifetimes() {
    long nowSeconds = clock.seconds();
    long lagSeconds = Math.min(nowSeconds - clock.watermarkSeconds(), LONGEST_HOLD_SECONDS);
    if (lagSeconds >= LEAST_ROUNDED_LAG_SECONDS
        && nowSeconds >= clock.earliestStartSeconds()
        && !isDiskFull()) {
      held.startLifetimesAt(nowSeconds + Long.highestOneBit(lagSeconds / 2));
    }
  }

  /** The watermark moves at once, since no round would notice a later read of a due record. */
  private void finish(Round finished) {
    round = null;
    if (clock.watermarkSeconds() < finished.goalSeconds) {
      log.entry();
      clock.allowWatermark(finished.goalSeconds);
      clock.advanceWatermark();
    }
  }

  private void beginRoundIfNeeded() {
    long holdSeconds = holdSeconds();
    boolean overdue = clock.seconds() - clock.watermarkSeconds() > holdSeconds;
    if (round == null || (overdue && !round.extender.scansEffects())) {
      long goalSeconds = clock.seconds();
      long lastCommandId = clock.lastCommandId();
      held.dropThrough(goalSeconds);
      TtlExtender extender =
          new TtlExtender(rows, ports, log, clock, pending, spells, held, goalSeconds, holdSeconds);
      // A round that waits comes first, since it costs far less, and often ends within a second.
      if (round != null) {
        extender.includeKeysOfEffectsThrough(lastCommandId);
      }
      dropRound();
      round = new Round(goalSeconds, lastCommandId, new BusyKeys(lastCommandId), extender);
    }
  }

  /** Backups may then refuse an entry that writes anything, and with it all that follow. */
  private boolean isDiskFull() {
    return ports.diskRoom().forFreeing() == 0;
  }

  private long holdSeconds() {
    return ports.diskRoom().forOutcomes() > 0
        ? Math.clamp(
            Math.max(retentionSeconds, openEffects.getAsLong() / EFFECTS_PER_HELD_SECOND),
            1,
            LONGEST_HOLD_SECONDS)
        : Math.clamp(retentionSeconds, 1, HOLD_WITHOUT_ROOM_SECONDS);
  }
}
