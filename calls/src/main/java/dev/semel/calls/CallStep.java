package dev.semel.calls;

import dev.semel.format.effect.EffectProgress;
import java.util.stream.Stream;

/**
 * What the rules allow next for a call. Every step is a constant, so deciding allocates nothing.
 */
public sealed interface CallStep {
  /** The caller does this, and tells the rules by the event that each names. */
  enum Action implements CallStep {
    /** Log that a third party is about to be called: {@link CallEvent.Marking}. */
    MARK,
    /** Once the call's row has committed, write the call: {@link CallEvent.Fact#SENT}. */
    SEND,
    /** Give up a mark whose call has not been written: {@link CallEvent.Fact#NOTHING_DONE}. */
    UNMARK,
    /** Once the receiver is fenced, ask whether it has taken the call, and pass on its reply. */
    ASK,
    /** End it as withdrawn: {@link CallEvent.Fact#WITHDRAWN}. */
    WITHDRAW,
    /** Take its held refusal for its outcome: {@link CallEvent.Fact#BELIEVED}. */
    BELIEVE,
    /** Run its outcome handler, and close it. */
    HANDLE
  }

  /** Nothing may be done until this comes. */
  enum Wait implements CallStep {
    /** The end of the attempt that is under way. */
    REPLY,
    /** A reading that says on which side of its deadline the time is. */
    CLOCKS,
    /** The same, for the end of its key. */
    KEY_CLOCKS,
    /** An operator's word that no history was lost when every member restarted. */
    RELEASE,
    /** An operator's decision on this call. */
    OPERATOR
  }

  /**
   * Why a call is unknown. As a step, it makes the call so: {@link CallEvent.Parked}. The codes are
   * for storing, and never change.
   */
  enum Park implements CallStep {
    /** Its row has no code, and gives the reason in words. */
    UNCODED("", ""),
    NO_KEY(
        "no-key",
        "it may have been sent, and the service takes no idempotency key for this operation"),
    KEY_MOVED(
        "key-moved",
        "it was first tried at another address or account, and its key means nothing here"),
    KEY_LAPSED("key-lapsed", "the service may have forgotten the key before it gave an answer"),
    REFUSED_IN_DOUBT("refused-in-doubt", "it was refused after an attempt that may have acted"),
    FOREIGN_DUPLICATE(
        "foreign-duplicate", "the service says that it was done before, perhaps by another action"),
    NO_VERDICT(
        "no-verdict", "the service's reply is no final answer, and a repeat would not get one"),
    RECALLED("recalled", "it was cancelled before its repeat was sent, and may have acted earlier"),
    ID_CLOSED(
        "id-closed",
        "the receiver has closed it, and forgotten its outcome; if it was withdrawn or given up, so that the records lack it, resolve it as refused"),
    ID_TAKEN(
        "id-taken", "the receiver has taken its ID, which since a restore may be another action's"),
    OTHER_ID(
        "other-id",
        "the history that a restore gave up may have sent it under another ID, or used its ID for another action"),
    KEY_SHARED("chosen-key", "another call may have used its idempotency key"),
    UNSENDABLE("unsendable", "no request can be made of it"),
    REFUSED_AFTER_RESTART(
        "refused-after-restart", "it was refused after a restart that may have lost an attempt");

    private static final String BEFORE_DETAIL = ": ";

    private final String code;
    private final String text;

    Park(String code, String text) {
      this.code = code;
      this.text = text;
    }

    /** The reason of a stored call. */
    public static Park of(EffectProgress.Unknown stored) {
      String code = stored.why().split(BEFORE_DETAIL, 2)[0];
      return Stream.of(values()).filter(it -> it.code.equals(code)).findAny().orElse(UNCODED);
    }

    /** That reason in words, for an operator. Nothing compares them. */
    public static String words(EffectProgress.Unknown stored) {
      Park reason = of(stored);
      if (reason == UNCODED) {
        return stored.why();
      }
      String[] parts = stored.why().split(BEFORE_DETAIL, 2);
      return parts.length == 1 ? reason.text : parts[1];
    }

    /**
     * What a call's row says of it.
     *
     * @param detail what an operator is told in place of the usual words, or empty
     */
    public EffectProgress.Unknown stored(String detail) {
      return new EffectProgress.Unknown(detail.isEmpty() ? code : code + BEFORE_DETAIL + detail);
    }
  }
}
