package dev.semel.outbox.effect;

import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectProgress.HeldRefusal;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.entry.FullRestart;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import java.util.function.Predicate;

/**
 * Decides which effects must wait for an operator after every member has restarted. A lost history
 * may have sent any effect of an earlier command, or of a timer or a message that it can have run.
 * A fenced receiver would show that, and a service that still has the key would act no second time,
 * so only the remaining effects wait.
 */
public record RestartCheck(
    FullRestart restart, PrimaryPorts ports, DecisionLog log, DestinationState destinationState) {
  private static final String WHY =
      "all of the group's nodes have restarted, so effects of earlier commands wait. If no disk was put back from a snapshot, release them."
          + " Otherwise they may have been sent already: resolve those first";

  /**
   * The reason while no key is known to be too old. The log must tell the two apart, because a
   * second restart replaces the time of the first.
   */
  private static final String WHY_WITH_FRESH_KEYS = WHY + ". Calls that a key protects go on";

  /** Whether a lost history may have called a third party for this effect. */
  public boolean covers(EffectRow effect) {
    // The kind goes first, because the row is out of the cache by the time of its call.
    return destinationState.record().kind() != DestinationKind.FENCED && isUnreleased(effect);
  }

  /** The same, unless an operator has had the effect sent again since. */
  public boolean mayHaveSent(OpenEffect effect) {
    return covers(effect.row()) && !effect.wasRepeatedInThisView();
  }

  private boolean isUnreleased(EffectRow effect) {
    return restart.op() > 0 && restart.earliestMillis(effect) != 0 && releasedOp() < restart.op();
  }

  /** The same test as of now, for any thread. */
  public Predicate<EffectRow> unreleased() {
    return releasedOp() < restart.op() ? row -> restart.earliestMillis(row) != 0 : _ -> false;
  }

  private long releasedOp() {
    return destinationState.record().fields().number(DestinationField.RELEASED_OP);
  }

  /** Whether an effect that is due for a call must wait. If so, the destination gets its hold. */
  public boolean holds(OpenEffect effect) {
    HeldRefusal refusal = effect.heldRefusal();
    if (refusal != null) {
      if (!isUnreleased(effect.row())) {
        return true; // Its refusal is about to be believed.
      }
      return !(refusal.mayAskAgain() && honoursKey(effect)) && holdsWithdrawal(effect);
    } else if (!mayHaveSent(effect) || !(effect.row().progress() instanceof EffectProgress.Plain)) {
      return false;
    }
    if (!honoursKey(effect) || mayHaveGoneElsewhere(effect.row())) {
      return holdsWithdrawal(effect);
    } else if (isKeyRemembered(effect.row())) {
      return false;
    }
    hold(effect, WHY);
    if (!areKeysTooOld()) {
      destinationState.update(destinationState.record().withHold(Hold.RESTART, WHY));
    }
    return true;
  }

  private boolean honoursKey(OpenEffect effect) {
    return destinationState.channel().destination().honoursKey(effect.row().intent());
  }

  /** Whether a lost history may have used its key at an address that is not the present one. */
  private boolean mayHaveGoneElsewhere(EffectRow effect) {
    Fields<DestinationField> fields = destinationState.record().fields();
    return hasMoved()
        || (fields.number(DestinationField.MOVED_OP) > releasedOp()
            && (effect.commandId() <= fields.number(DestinationField.MOVED_THROUGH)
                || effect.fields().number(EffectField.RESTART_MILLIS) != 0));
  }

  /** Whether the log has another address than this node's settings. A new destination has none. */
  private boolean hasMoved() {
    String logged = destinationState.record().calls().address();
    return !logged.isEmpty() && !destinationState.isKeyScope(destinationState.bind(logged));
  }

  /** Logs a third party's present address, and which calls may have gone to its former one. */
  public void logAddress() {
    DestinationRecord record = destinationState.record();
    String address = destinationState.keyScope();
    if (address.equals(record.calls().address())) {
      return;
    } else if (releasedOp() < restart.op() && hasMoved()) {
      record =
          record.withFields(
              record
                  .fields()
                  .with(DestinationField.MOVED_OP, log.tipOp())
                  .with(DestinationField.MOVED_THROUGH, restart.lastCommandId()));
    }
    destinationState.update(record.withAddress(address));
  }

  /** Whether the log can store a refusal that waits for a release. */
  public boolean mayHoldRefusals() {
    return log.featureLevel() >= FeatureLevel.FEWER_CHOICES;
  }

  /** Whether an operator has said that no lost history can have caused its held refusal. */
  public boolean believesRefusal(OpenEffect effect) {
    return effect.heldRefusal() != null
        && !effect.isAnswered()
        && !isUnreleased(effect.row())
        && !destinationState.mayLogBeBehind();
  }

  /**
   * Does what {@link #holds} does, for a cancelled effect. With no call, neither a key nor a
   * receiver can help.
   */
  public boolean holdsWithdrawal(OpenEffect effect) {
    if (!isUnreleased(effect.row())) {
      return false;
    }
    hold(
        effect,
        destinationState.record().kind() == DestinationKind.IDEMPOTENCY_KEY
            ? WHY_WITH_FRESH_KEYS
            : WHY);
    return true;
  }

  private void hold(OpenEffect effect, String why) {
    destinationState.hold(Hold.RESTART, why);
    effect.explain(why);
  }

  private boolean areKeysTooOld() {
    return !destinationState
        .holds()
        .reasons()
        .getOrDefault(Hold.RESTART, WHY_WITH_FRESH_KEYS)
        .equals(WHY_WITH_FRESH_KEYS);
  }

  /** A lost history may have used the key from the restart on, so its age counts from then. */
  public EffectProgress.Marked backdate(OpenEffect effect, EffectProgress.Marked mark) {
    return mayHaveSent(effect) && restart.wallMillis() > 0
        ? mark.since(Math.min(restart.sinceMillis(effect.row(), releasedOp()), mark.wallMillis()))
        : mark;
  }

  /**
   * False once the key has surely grown too old; the call itself waits while it may have. A fifth
   * of the lifetime is left for the call's retries and for clock error.
   */
  private boolean isKeyRemembered(EffectRow effect) {
    long lifetimeMillis = destinationState.record().keyLifetimeMillis();
    long ageMillis =
        restart.wallMillis() == 0
            ? 0
            : ports.agreedTime().earliestMillis() - restart.sinceMillis(effect, releasedOp());
    return !areKeysTooOld() && ageMillis < lifetimeMillis - lifetimeMillis / 5;
  }
}
