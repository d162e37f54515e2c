package dev.semel.engine.command;

import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.effect.Lineage;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.format.effect.UsedKeys;
import dev.semel.format.entry.KeyBasis;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the effects of a run begin, when a history that a restore left behind may have made
 * that run too.
 *
 * @param group its fields as this run sees them, with the deployment and the {@link KeyBasis}
 * @param parent the effect whose outcome is being handled, or null if the run begins its chain
 * @param ledger its command's row of {@link LedgerCall}s, if it has a parent
 * @param usedKeys its chain's row of {@link UsedKeys}, unless a client's command begins the chain
 * @param twinMillis see {@link EffectField#TWIN_MILLIS}; or 0
 * @param stableNames whether the operator has declared that both runs use the same paths, targets
 *     and timers' names
 * @param holdsAll whether no key is trusted to recur, not even that of a once name
 */
record FollowOns(
    RestoreDoubts doubts,
    Fields<GroupField> group,
    GroupClock clock,
    PendingState pending,
    @Nullable EffectRow parent,
    @Nullable RowRef ledger,
    @Nullable RowRef usedKeys,
    long twinMillis,
    boolean stableNames,
    boolean holdsAll) {
  private static final EffectProgress HELD =
      new EffectProgress.Unknown(
          "what caused it may have come before a restore, and the lost history may have sent it under another ID");
  private static final EffectProgress HELD_FOR_ITS_KEY =
      new EffectProgress.Unknown(
          "a history that a restore left behind may have sent it under another key, since backup.stable-names is not set");
  private static final EffectProgress HELD_FOR_ITS_CODE =
      new EffectProgress.Unknown(
          "a history that a restore left behind may have sent it under another key, since it may have run another deployment");

  private static final EffectProgress KEY_TAKEN =
      new EffectProgress.Unknown(
          "a history that a restore dropped made a different call in its place, which the restore's findings list; a repeat would be a second action");

  /** Those that must be loaded before the run's decision is written. */
  void addRowsTo(List<RowRef> rows) {
    Stream.of(ledger, usedKeys).filter(Objects::nonNull).forEach(rows::add);
  }

  boolean mayNamesDiffer() {
    return earliestMillis() != 0 && !(stableNames && runsTwinsCode());
  }

  private boolean runsTwinsCode() {
    return KeyBasis.of(group).isSharedBy(group, earliestMillis());
  }

  /** The earliest wall time at which a lost history can have made this run, or 0 if none has. */
  long earliestMillis() {
    if (parent == null) {
      return twinMillis;
    }
    return doubts.isCleared(parent) ? 0 : Math.max(1, doubts.sinceMillis(parent));
  }

  /** The row to emit in place of a plain one. */
  EffectRow begin(String destination, EffectRow emitted) {
    EffectRow plain =
        emitted.withFields(emitted.fields().with(EffectField.TWIN_MILLIS, twinMillis));
    EffectProgress fate = ledger == null ? null : takeFate(ledger, destination, plain);
    if (fate != null) {
      return plain.with(fate.equals(LedgerCall.WITHDRAWAL_DROPPED) ? afterWithdrawal(plain) : fate);
    } else if (isKeyTaken(plain)) {
      // Without a drawn key it gets one from its ID, so that a repeat is an action of its own.
      Lineage chain = Objects.requireNonNull(Lineage.of(plain.fields()));
      byte[] keyless =
          chain
              .with(chain.forked(), chain.earlier(), Lineage.NO_CALL)
              .toFields()
              .bytes(EffectField.LINEAGE);
      return plain.withFields(plain.fields().with(EffectField.LINEAGE, keyless)).with(KEY_TAKEN);
    } else if (parent != null && doubts.isCleared(parent)) {
      return doubts.cleared(plain);
    } else if (holdsAll || !plain.hasTrustedKey()) {
      return plain.with(HELD);
    } else if (!stableNames) {
      return plain.with(HELD_FOR_ITS_KEY);
    } else if (!runsTwinsCode()) {
      return plain.with(HELD_FOR_ITS_CODE);
    }
    Long lifetimeMillis = KeyBasis.of(group).lifetimesMillis().get(destination);
    if (lifetimeMillis == null || lifetimeMillis == 0) {
      return plain.with(HELD);
    }
    // Its key is the same in every history, so this call is a retry of any other.
    String origin = doubts.origin(plain, destination);
    return plain.with(
        new EffectProgress.Marked(doubts.sinceMillis(plain), clock.millis(), origin)
            .withKey(origin, lifetimeMillis));
  }

  /** The fate of a call that the ledger withdrew, for a reason that may have been dropped. */
  private EffectProgress afterWithdrawal(EffectRow call) {
    if (doubts.coversRepeatedly(call)) {
      // The ledger's row may be from an earlier restore, whose history had the call repeated.
      return LedgerCall.WITHDRAWAL_IN_DOUBT;
    }
    Terms terms = call.intent().terms();
    return terms != null && terms.isCancelledAtOnce()
        ? new EffectProgress.Answered(ServiceAnswer.WITHDRAWN)
        : LedgerCall.WITHDRAWAL_DROPPED;
  }

  private boolean isKeyTaken(EffectRow call) {
    byte[] used = usedKeys == null ? null : pending.read(usedKeys);
    return used != null && UsedKeys.isTaken(call, used);
  }

  /**
   * As {@link #begin}, for a message. Only its target can tell whether another history's copy has
   * run.
   */
  EffectRow beginMessage(EffectRow plain) {
    long millis = earliestMillis();
    return millis == 0
        ? doubts.cleared(plain)
        : plain.withFields(plain.fields().with(EffectField.TWIN_MILLIS, millis));
  }

  /** Removes the first call like this one from the ledger, so that each answers only one effect. */
  private @Nullable EffectProgress takeFate(RowRef ledger, String destination, EffectRow row) {
    byte[] stored = pending.read(ledger);
    List<LedgerCall> calls = LedgerCall.decodeRow(stored == null ? new byte[0] : stored);
    for (int i = 0; i < calls.size(); i++) {
      if (calls.get(i).isSameCall(destination, row)) {
        EffectProgress fate = calls.remove(i).fate();
        ByteWriter rest = new ByteWriter();
        calls.forEach(call -> call.writeTo(rest));
        pending.write(ledger, calls.isEmpty() ? null : rest.toArray(), Row.PERMANENT);
        return fate;
      }
    }
    return null;
  }
}
