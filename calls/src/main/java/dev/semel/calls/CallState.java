package dev.semel.calls;

import dev.semel.base.Invariant;
import dev.semel.calls.CallEvent.Restarted;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectProgress.HeldRefusal;
import dev.semel.format.effect.EffectProgress.Marked;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/**
 * All that decides the fate of one open call: what is happening to it, and what its past leaves
 * open. Only {@link CallRules#after} makes one state of another.
 *
 * @param mark when and where a third party may first have seen the call. It is present while an
 *     attempt is under way, in doubt or refused, and otherwise null. It has no due time, since
 *     pacing is not a part of the state.
 * @param restart the restart of every member whose lost history may have sent the call, or null
 * @param isRepeat whether an operator has had it sent again. It can then never be withdrawn.
 */
public record CallState(
    Phase phase,
    Doubt doubt,
    @Nullable Marked mark,
    @Nullable Restarted restart,
    boolean isRepeat) {
  /** A call that nothing has happened to. A fresh call's slot needs no other object. */
  public static final CallState UNSENT = new CallState(Open.WAITING, Doubt.NONE, null, null, false);

  /** What is happening to a call. */
  public sealed interface Phase {}

  /** The phases in which Semel itself works towards an outcome. */
  public enum Open implements Phase {
    WAITING,
    /** Its mark is in the log, and its call has not been written. */
    MARKED,
    SENDING,
    /** Its fenced receiver must be asked whether it has taken the call. */
    UNASKED,
    /** The same, but whatever the receiver has under the call's ID may be another action's. */
    UNASKED_ID
  }

  /** It waits for an operator. */
  public record Unknown(CallStep.Park reason) implements Phase {}

  /** It has its outcome, for good. */
  public record Answered(ServiceAnswer answer) implements Phase {}

  /**
   * Why an attempt that has ended may have acted. A later cause replaces only an earlier one in
   * this list, since a reply describes only its own attempt.
   */
  public enum Doubt {
    NONE,
    /** Every attempt was turned away, but not all with proof. */
    REJECTED,
    /** An earlier view may have sent it. Only this doubt can end without an answer. */
    EARLIER_VIEW,
    /** An attempt got no clear reply, or is known only from the call's row. */
    UNANSWERED,
    /** A history that a restore left behind may have sent it. */
    RESTORE,
    /** Its fenced receiver has said once that its ID is closed. */
    SAID_CLOSED
  }

  public CallState {
    Invariant.check(phase != Open.MARKED || mark != null, "a marked call has its mark");
    Invariant.check(
        doubt == Doubt.NONE || mark == null || mark.heldRefusal() == null,
        "a call in doubt holds no refusal");
  }

  /**
   * The state of a call that is read from its row. What the row cannot say follows as events, in
   * this order: {@code KEY_SHARED}, {@code INHERITED}, {@code Restarted}, {@code Restored} and
   * {@code IdInDoubt}.
   *
   * @param unlogged the doubt that a row with no mark cannot show: that of a fenced call's
   *     attempts, or of a call that an operator may have given up
   */
  public static CallState of(EffectProgress progress, boolean isRepeat, Doubt unlogged) {
    return switch (progress) {
      case EffectProgress.Plain _ when !isRepeat && unlogged == Doubt.NONE -> UNSENT;
      case EffectProgress.Plain _ -> new CallState(Open.WAITING, unlogged, null, null, isRepeat);
      case Marked mark when mark.heldRefusal() != null ->
          new CallState(
              Open.WAITING, Doubt.NONE, mark.holding(mark.heldRefusal(), 0), null, isRepeat);
      case Marked mark ->
          new CallState(
              Open.WAITING,
              mark.rejected() ? Doubt.REJECTED : Doubt.UNANSWERED,
              mark.withAttempts(false, mark.firstRefusalMillis(), 0),
              null,
              isRepeat);
      case EffectProgress.Unknown stored ->
          ended(new Unknown(CallStep.Park.of(stored)), Doubt.UNANSWERED, isRepeat);
      case EffectProgress.Answered(ServiceAnswer answer) ->
          ended(new Answered(answer), answer.isWithdrawn() ? Doubt.NONE : unlogged, isRepeat);
    };
  }

  /** What its row must say, if its next attempt is due at this group time or 0. */
  public EffectProgress progress(long dueMillis) {
    return switch (phase) {
      case Answered(ServiceAnswer answer) -> new EffectProgress.Answered(answer);
      case Unknown(CallStep.Park reason) -> reason.stored("");
      case Open open -> {
        HeldRefusal refusal = heldRefusal();
        if (mark == null) {
          yield new EffectProgress.Plain(dueMillis);
        } else if (open != Open.WAITING) { // A later primary must assume that the call was made.
          yield mark.withAttempts(false, mark.firstRefusalMillis(), dueMillis);
        }
        yield refusal != null
            ? mark.holding(refusal, dueMillis)
            : mark.withAttempts(doubt == Doubt.REJECTED, mark.firstRefusalMillis(), dueMillis);
      }
    };
  }

  /**
   * Whether the service may have acted on the call, or still may without a further step. An
   * operator is told so, and only a call of which this is false can be withdrawn.
   */
  public boolean mayHaveActed() {
    return switch (phase) {
      // A fenced receiver's server error is final, but no promise that it did nothing.
      case Answered(ServiceAnswer answer) ->
          isRepeat || isInDoubt() || answer.succeeded() || answer.status() / 100 == 5;
      case Unknown _ -> true;
      case Open open ->
          open == Open.SENDING
              || isInDoubt()
              || heldRefusal() != null
              || restart != null
              || isRepeat;
    };
  }

  /**
   * Whether an attempt that has ended may have acted. The call then goes on to its verdict,
   * whatever its terms say.
   */
  public boolean isInDoubt() {
    return doubt != Doubt.NONE;
  }

  /** Null unless it has had a refusal that only a release makes its outcome. */
  public @Nullable HeldRefusal heldRefusal() {
    return mark == null ? null : mark.heldRefusal();
  }

  /** No more of its past matters to a call that has an outcome or waits for an operator. */
  static CallState ended(Phase phase, Doubt doubt, boolean isRepeat) {
    return new CallState(phase, doubt, null, null, isRepeat);
  }

  CallState with(Phase next, @Nullable Marked nextMark) {
    return new CallState(next, doubt, nextMark, restart, isRepeat);
  }

  CallState with(Doubt next) {
    return new CallState(phase, next, mark, restart, isRepeat);
  }

  CallState with(@Nullable Restarted next) {
    return new CallState(phase, doubt, mark, next, isRepeat);
  }
}
