package dev.semel.receiver;

import org.jspecify.annotations.Nullable;

/**
 * What is kept of an effect until it is closed. The outcome is null while it is in progress.
 *
 * @param awaitedCount the count of reservations that a call must show for the action to start, or 0
 *     once it may have started. It is not stored, so after a restart every action may have.
 */
record TakenEffect(int fingerprint, @Nullable Outcome outcome, long awaitedCount) {
  TakenEffect(int fingerprint, @Nullable Outcome outcome) {
    this(fingerprint, outcome, 0);
  }

  boolean awaitsCall() {
    return awaitedCount > 0;
  }

  /** The answer to another call for the same effect, or null if the action awaits that call. */
  @Nullable Answer answerRepeat(Call.Effect repeat) {
    if (repeat.fingerprint() != fingerprint) {
      return Answer.Refusal.DIFFERENT_BODY;
    } else if (outcome != null) {
      return new Answer.Duplicate(outcome);
    }
    return awaitsCall() ? null : Answer.Refusal.IN_PROGRESS;
  }
}
