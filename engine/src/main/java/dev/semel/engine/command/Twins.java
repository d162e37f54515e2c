package dev.semel.engine.command;

import dev.semel.app.RunOrigin;
import dev.semel.format.GroupField;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.effect.Lineage;
import dev.semel.format.effect.UsedKeys;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows which runs may have a <i>twin</i>: the same run in a history that a restore left behind. A
 * run that has none gets no {@link FollowOns}. See journal/decisions/restore/action-keys.md.
 */
record Twins(
    PrimaryPorts ports,
    Limits limits,
    DecisionLog log,
    GroupClock clock,
    PendingState pending,
    Outbox outbox) {

  /**
   * Logs the length of this node's periods, unless retries must yet be compared with the restored
   * one.
   */
  Twins {
    long period = TimerRoots.periodSeconds(limits, outbox);
    if (log.groupFields().number(GroupField.ROOT_PERIOD) != period && !awaitsRetries(outbox)) {
      log.setGroupFields(log.groupFields().with(GroupField.ROOT_PERIOD, period));
    }
  }

  @Nullable FollowOns ofOutcome(EffectRow effect) {
    return outbox.doubts().covers(effect)
        ? new FollowOns(
            outbox.doubts(),
            log.groupFields(),
            clock,
            pending,
            effect,
            pending.find(LedgerCall.rowKey(effect)),
            pending.find(UsedKeys.rowKey(ActionKeys.chainOf(log.secret(), effect))),
            RestoreDoubts.twinMillis(effect),
            limits.stableNames(),
            /* holdsAll= */ false)
        : null;
  }

  /**
   * For a run that begins a chain, and that a lost history may have made from this wall time on.
   */
  @Nullable FollowOns since(long wallMillis, Lineage root) {
    return outbox.doubts().all().isEmpty()
        ? null
        : ofFirstRun(wallMillis, pending.find(UsedKeys.rowKey(root)));
  }

  private FollowOns ofFirstRun(long wallMillis, @Nullable RowRef usedKeys) {
    return new FollowOns(
        outbox.doubts(),
        log.groupFields(),
        clock,
        pending,
        null,
        null,
        usedKeys,
        wallMillis,
        limits.stableNames(),
        /* holdsAll= */ false);
  }

  /**
   * For an effect that has waited in a record. Any run of a history that a later restore left
   * behind may have emitted it. And if the run that stored it has a twin, that may have stored it
   * under another name. Otherwise it has no twin, whichever run emits it.
   *
   * @param own what the emitting run has by itself
   */
  @Nullable FollowOns ofStored(@Nullable FollowOns own, RunOrigin stored) {
    RestoreDoubts doubts = outbox.doubts();
    long millis = twinMillisOf(stored, doubts);
    if (millis == 0 || doubts.all().isEmpty()) {
      return null;
    }
    return new FollowOns(
        doubts,
        log.groupFields(),
        clock,
        pending,
        null,
        own == null ? null : own.ledger(),
        null,
        RunOrigin.earlier(millis, own == null ? 0 : own.earliestMillis()),
        limits.stableNames(),
        /* holdsAll= */ stored.twinMillis() != 0);
  }

  /** From when a lost history can have emitted an effect with this origin, or 0 if none can. */
  static long twinMillisOf(RunOrigin stored, RestoreDoubts doubts) {
    long sharedMillis = stored.restores() < doubts.all().size() ? doubts.partingMillis() : 0;
    return RunOrigin.earlier(stored.twinMillis(), sharedMillis);
  }

  /** For a run that ends a wait which a run with a twin has opened. */
  FollowOns ofWait() {
    return ofFirstRun(outbox.doubts().partingMillis(), null);
  }

  /**
   * Nothing tells the retry of a lost command from a new command. So each may be one, until an
   * operator has said by a release that the retries are over.
   */
  @Nullable FollowOns ofCommand() {
    return awaitsRetries(outbox) ? ofFirstRun(outbox.doubts().partingMillis(), null) : null;
  }

  private static boolean awaitsRetries(Outbox outbox) {
    if (outbox.doubts().all().isEmpty()) {
      return false;
    }
    List<DestinationQueue> queues = outbox.destinations().all();
    return !queues.isEmpty() && queues.stream().allMatch(it -> it.record().holds().awaitRetries());
  }

  /**
   * Whether a command's twin may have run in another period, or one of another length, and so drawn
   * another root. Since the histories parted, neither's group time has gained more than the wall
   * time has.
   */
  boolean mayPeriodDiffer() {
    long nowMillis = Math.max(ports.wallMillis(), ports.agreedTime().earliestMillis());
    long apart = Math.ceilDiv(Math.abs(nowMillis - outbox.doubts().partingMillis()), 1000);
    long period = Math.max(1, TimerRoots.periodSeconds(limits, outbox));
    return log.groupFields().number(GroupField.ROOT_PERIOD) != period
        || Math.max(0, clock.seconds() - apart) / period != (clock.seconds() + apart) / period;
  }
}
