package dev.semel.outbox.send;

import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import org.jspecify.annotations.Nullable;

/** How one kind of destination is called, and how its replies read as events for the rules. */
public interface CallProtocol {
  /** What an attempt says about the service's health. */
  enum Sign {
    WELL,
    FAILING,
    NONE
  }

  /** What an attempt means for pacing and for operators. Its effect's state says what follows. */
  record Attempt(Sign sign, String why, long retryAfterMillis) {
    static final Attempt ANSWERED = new Attempt(Sign.WELL, "", 0);

    static Attempt neutral(String why) {
      return new Attempt(Sign.NONE, why, 0);
    }

    static Attempt failed(String why, long retryAfterMillis) {
      return new Attempt(Sign.FAILING, why, retryAfterMillis);
    }
  }

  /**
   * Does the periodic work, and asks for whatever the next calls will need.
   *
   * @param busy whether effects wait for a call, or have one in flight
   */
  void advance(boolean busy, long nowNanos);

  /** Whether the service can no longer be working on a call of an earlier view. */
  boolean haveEarlierCallsEnded(long nowNanos);

  /** Whether a call may start now. */
  boolean maySend(long nowNanos);

  /** The mark that must commit before an effect's call, or null if this kind needs none. */
  EffectProgress.@Nullable Marked mark();

  EffectCall call(OpenEffect effect, CallStop stop);

  /**
   * Whether {@link #call} would now give all first attempts the same lease, or the same deadline.
   */
  boolean callsAlike();

  /** Adds the first attempt of an effect that has been emitted with this row to a run. */
  void addCall(CallRun run, long sequence, EffectRow row);

  /**
   * The answer, if a first attempt of a run has simply succeeded. If not, this changes nothing and
   * returns null, and the result is for {@link #onResult}.
   */
  @Nullable ServiceAnswer successOf(long sequence, EffectRow row, Result.OfSend result);

  /** Tells an effect how its attempt has ended. */
  Attempt onResult(OpenEffect effect, Result.OfSend result);

  /** Whether the service is sure to give a final answer again, without acting again. */
  boolean keepsAnswers();
}
