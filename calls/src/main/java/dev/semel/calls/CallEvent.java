package dev.semel.calls;

import dev.semel.format.effect.EffectProgress.Marked;
import dev.semel.format.effect.ServiceAnswer;

/** Something that has happened to a call. An event reports a fact, and the rules judge it. */
public sealed interface CallEvent {
  /** The events that carry nothing. */
  enum Fact implements CallEvent {
    /** The call has been handed to a sender. */
    SENT,
    /** The attempt was not written, or its reply proves that it did nothing, as a 429 does. */
    NOTHING_DONE,
    /** The attempt was turned away with a 4xx status, which is no proof that it did nothing. */
    TURNED_AWAY,
    /** The attempt may have acted, or still may: it timed out, or its reply was unclear. */
    NO_ANSWER,
    /** The attempt may have acted, and its reply shows that a repeat would not tell. */
    NO_VERDICT,
    /** A fenced receiver says that the call's ID is closed. */
    ID_CLOSED,
    /** A fenced receiver that was asked has taken the call, and has no outcome yet. */
    IN_PROGRESS,
    /** It lacks the call, and has lost nothing. */
    NOT_TAKEN,
    /** It lacks the call, but may have acted on a reservation that it has lost. */
    NOT_FOUND,
    /**
     * An operator has accepted a fenced receiver's store that may have lost this inherited call.
     */
    RECEIVER_LOST,
    /** The call has been loaded by a later view than the one that last had it in memory. */
    INHERITED,
    /**
     * Another call may have used its key: its handler chose that, or a restore dropped its name.
     */
    KEY_SHARED,
    /** An operator says that no history was lost when every member restarted. */
    RELEASED,
    WITHDRAWN,
    BELIEVED
  }

  /**
   * A third party is about to be called.
   *
   * @param first the mark of a call that nothing has happened to: the earliest wall time that it
   *     can be now, and the present address and lifetime of keys
   */
  record Marking(Marked first) implements CallEvent {}

  /** A third party's success, or a fenced receiver's final answer. */
  record Verdict(ServiceAnswer answer) implements CallEvent {}

  /** A third party says that an action with this identity has been done before. */
  record Duplicate(ServiceAnswer answer) implements CallEvent {}

  /**
   * A third party's refusal.
   *
   * @param clockMillis the time of the group's clock
   * @param timeoutMillis the longest that the service works on one attempt
   */
  record Refused(ServiceAnswer answer, Evidence evidence, long clockMillis, long timeoutMillis)
      implements CallEvent {}

  /** What a refusal shows of other attempts under the same key. */
  enum Evidence {
    /** It repeats the verdict on the first of them. */
    REPLAY,
    /** It is the result of running the call, as a decline is, so the key had no success then. */
    RUN,
    /** Nothing, since it may come from a check that precedes the look-up of the key. */
    NONE
  }

  /** The rules have made the call unknown. */
  record Parked(CallStep.Park reason) implements CallEvent {}

  /**
   * Every member has restarted, and no operator has released the destination since. If the disks
   * were put back, a lost history may have sent the call from this wall time on, to this address.
   *
   * @param mayKeyDiffer whether that history may have given the same action another key
   */
  record Restarted(long sinceMillis, String address, boolean mayKeyDiffer) implements CallEvent {}

  /**
   * The call was open in a restored log, and another history may have sent it under the same ID and
   * key, from this wall time on and to this address.
   */
  record Restored(long sinceMillis, String address, long clockMillis) implements CallEvent {}

  /**
   * Another history may have sent the call under another ID, or used its ID for another action.
   *
   * @param isRepeatedSince whether an operator has looked at the service's records since, and has
   *     had the call repeated
   */
  record IdInDoubt(boolean isRepeatedSince) implements CallEvent {}

  /** An operator's decision, which {@link CallRules#objection} must have let pass. */
  sealed interface Order extends CallEvent {}

  /** The operator has found what the service did. */
  record Resolve(ServiceAnswer answer) implements Order {}

  /** The operator has found that the service did nothing, and wants the call made. */
  record Repeat() implements Order {}
}
