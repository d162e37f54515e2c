package dev.semel.outbox;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.RestoreRecord;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.Doubt;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.send.TakeOver;
import dev.semel.primary.port.Destination;
import dev.semel.primary.state.GroupClock;
import java.util.function.LongToIntFunction;

/** Brings the logged progress of an inherited effect up to date as the effect is loaded. */
record InheritedMarks(
    GroupClock clock,
    Destination declared,
    boolean undeclared,
    DestinationState destinationState,
    ProgressLog progress,
    LongToIntFunction timesUncertain) {
  void update(OpenEffect effect) {
    if (effect.row().wouldSendChosenKey()) {
      progress.amend(effect, EffectProgress.CHOSEN_KEY);
      effect.addDoubt(Doubt.UNANSWERED);
    }
    makeUnknownIfUncertain(effect);
    markIfRestored(effect);
    updateKey(effect);
  }

  /**
   * Neither its ID nor a drawn key protects an uncertain effect. An operator who has had it
   * repeated since has looked at the service's records.
   */
  private void makeUnknownIfUncertain(OpenEffect effect) {
    EffectRow row = effect.row();
    boolean wouldBeSent =
        row.progress() instanceof EffectProgress.Plain
            || row.progress() instanceof EffectProgress.Marked;
    if (timesUncertain.applyAsInt(effect.sequence) > 0
        && wouldBeSent
        && !wasRepeatedSinceTheRestore(effect)) {
      progress.amend(effect, new EffectProgress.Unknown(TakeOver.UNCERTAIN));
      effect.addDoubt(Doubt.UNANSWERED);
    }
  }

  /**
   * No third party's effect can be repeated while its restore is pending. A fenced destination's
   * restore ends before its effects are loaded, so there the row counts the restores behind it.
   */
  private boolean wasRepeatedSinceTheRestore(OpenEffect effect) {
    return declared.kind() == DestinationKind.FENCED
        ? effect.row().isRepeatedSince(timesUncertain.applyAsInt(effect.sequence))
        : effect.row().repeats() > 0 && !destinationState.record().restore().isPending();
  }

  /**
   * Logs what this node's settings say about a marked effect's key. Its lifetime can only shrink.
   * Older data stored no account in a mark, and format 1 no address, so such a mark gets the
   * present ones.
   */
  private void updateKey(OpenEffect effect) {
    if (!undeclared && effect.row().progress() instanceof EffectProgress.Marked mark) {
      EffectProgress next =
          mark.withKey(
              destinationState.bind(mark.address()),
              Math.min(mark.keyLifetimeMillis(), declared.keyLifetime().toMillis()));
      if (!next.equals(mark)) {
        progress.amend(effect, next);
      }
    }
  }

  /**
   * Marks a third party's effect that was open in a restored copy of the log. Its call may have
   * been made after the copy was taken, so it is in doubt from the time of its emission.
   */
  private void markIfRestored(OpenEffect effect) {
    RestoreRecord restore = destinationState.record().restore();
    if (declared.kind() == DestinationKind.FENCED || effect.sequence > restore.through()) {
      return;
    }
    if (effect.row().progress() instanceof EffectProgress.Plain) {
      long emittedMillis = Nonce.wallMillis(effect.row().nonce());
      progress.amend(
          effect, new EffectProgress.Marked(emittedMillis, clock.millis(), restore.origin()));
    } else if (effect.row().progress() instanceof EffectProgress.Marked mark
        && !mark.equals(mark.reopened())) {
      progress.amend(effect, mark.reopened());
    } else if (effect.row().progress() instanceof EffectProgress.Marked mark
        && mark.address().isEmpty()) {
      progress.amend(effect, mark.withKey(restore.origin(), mark.keyLifetimeMillis()));
    }
    effect.addDoubt(Doubt.UNANSWERED);
  }
}
