package dev.semel.outbox.send;

import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import org.jspecify.annotations.Nullable;

/** The rules for calling one kind of destination, and for judging the results. */
public interface CallProtocol {
  /** What the result of an attempt means for its effect. */
  sealed interface Verdict {}

  /** The service's own final word. */
  record Final(ServiceAnswer answer) implements Verdict {}

  /**
   * The effect stays open, and may safely be sent again.
   *
   * @param failed whether the attempt says something about the service's health
   */
  record Again(String why, boolean failed, long retryAfterMillis) implements Verdict {}

  /**
   * The effect may have happened, and no further attempt is both safe and useful.
   *
   * @param isPending whether the service has run the call, and only its result is still open
   */
  record Unknown(String why, boolean isPending) implements Verdict {
    Unknown(String why) {
      this(why, false);
    }

    Unknown because(String more) {
      return more.isEmpty() ? this : new Unknown(why + ": " + more, isPending);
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

  /** Why sending the effect could now repeat its action, or null. */
  @Nullable String hazard(OpenEffect effect);

  EffectCall call(OpenEffect effect, CallStop stop);

  /** Judges a result with the effect's history, to which it adds any new doubt. */
  Verdict judge(OpenEffect effect, Result.OfSend result);

  /** Whether the service is sure to give a final answer again, without acting again. */
  boolean keepsAnswers();
}
