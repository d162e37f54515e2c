package dev.semel.outbox.effect;

import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.entry.FullRestart;
import dev.semel.primary.port.PrimaryPorts;

/**
 * Decides which effects must wait for an operator after every member has restarted. A lost history
 * may have sent any effect of an earlier command, or of a timer or a message that it can have run.
 * A fenced receiver would show that, and a service that still has the key would act no second time,
 * so only the remaining effects wait.
 */
public record RestartCheck(
    FullRestart restart, PrimaryPorts ports, DestinationState destinationState) {
  private static final String WHY =
      "all of the group's nodes have restarted, so effects of earlier commands wait. If no disk was put back from a snapshot, release them."
          + " Otherwise they may have been sent already: resolve those first";

  /** Whether a lost history may have called a third party for this effect. */
  public boolean covers(EffectRow effect) {
    // The kind goes first, because the row is out of the cache by the time of its call.
    return destinationState.record().kind() != DestinationKind.FENCED && isUnreleased(effect);
  }

  private boolean isUnreleased(EffectRow effect) {
    return restart.op() > 0
        && restart.earliestMillis(effect) != 0
        && destinationState.record().fields().number(DestinationField.RELEASED_OP) < restart.op();
  }

  /** Whether an effect that is due for a call must wait. If so, the destination gets its hold. */
  public boolean holds(OpenEffect effect) {
    if (!covers(effect.row())
        || effect.wasRepeatedInThisView()
        || !(effect.row().progress() instanceof EffectProgress.Plain)
        || isKeyRemembered()) {
      return false;
    }
    return holdsWithdrawal(effect);
  }

  /** Does the same for a cancelled effect. With no call, neither a key nor a receiver can help. */
  public boolean holdsWithdrawal(OpenEffect effect) {
    if (!isUnreleased(effect.row())) {
      return false;
    }
    destinationState.hold(Hold.RESTART, WHY);
    effect.explain(WHY);
    return true;
  }

  /** A lost history may have used the key from the restart on, so its age counts from then. */
  public EffectProgress.Marked backdate(OpenEffect effect, EffectProgress.Marked mark) {
    return covers(effect.row()) && !effect.wasRepeatedInThisView() && restart.wallMillis() > 0
        ? mark.since(Math.min(restart.wallMillis(), mark.wallMillis()))
        : mark;
  }

  /** A fifth of the lifetime is left for the call's retries and for clock error. */
  private boolean isKeyRemembered() {
    long lifetimeMillis = destinationState.record().keyLifetimeMillis();
    long ageMillis = restart.wallMillis() == 0 ? 0 : ports.wallMillis() - restart.wallMillis();
    return lifetimeMillis > 0
        && ageMillis < lifetimeMillis - lifetimeMillis / 5
        && !destinationState.holds().has(Hold.RESTART);
  }
}
