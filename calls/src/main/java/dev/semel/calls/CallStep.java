package dev.semel.calls;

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
    UNCODED(0, ""),
    NO_KEY(1, "it may have been sent, and the service takes no idempotency key for this operation"),
    KEY_MOVED(
        2, "it was first tried at another address or account, and its key means nothing here"),
    KEY_LAPSED(3, "the service may have forgotten the key before it gave an answer"),
    REFUSED_IN_DOUBT(4, "it was refused after an attempt that may have acted"),
    FOREIGN_DUPLICATE(5, "the service says that it was done before, perhaps by another action"),
    NO_VERDICT(6, "the service's reply is no final answer, and a repeat would not get one"),
    RECALLED(7, "it was cancelled before its repeat was sent, and may have acted earlier"),
    ID_CLOSED(8, "the receiver has closed it, and forgotten its outcome"),
    ID_TAKEN(9, "the receiver has taken its ID, which since a restore may be another action's"),
    OTHER_ID(10, "the history that a restore gave up may have sent it under another ID"),
    KEY_SHARED(11, "another call may have used its idempotency key"),
    UNSENDABLE(12, "no request can be made of it"),
    REFUSED_AFTER_RESTART(13, "it was refused after a restart that may have lost an attempt");

    private final int code;
    private final String text;

    Park(int code, String text) {
      this.code = code;
      this.text = text;
    }

    public int code() {
      return code;
    }

    /** The reason in words, for an operator. Nothing compares it. */
    public String text() {
      return text;
    }
  }
}
