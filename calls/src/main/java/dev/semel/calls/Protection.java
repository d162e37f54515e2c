package dev.semel.calls;

/**
 * What keeps a second attempt of a call from acting, by this node's present settings.
 *
 * @param address where a third party's call goes now, with its account
 * @param keyLifetimeMillis for how long that party keeps a key, or 0
 */
public record Protection(Kind kind, String address, long keyLifetimeMillis) {
  public static final Protection FENCE = new Protection(Kind.FENCE, "", 0);

  /** The kinds of protection, each with the first step of an attempt under it. */
  public enum Kind {
    /** The receiver takes each ID once, and can be asked which it has taken. */
    FENCE(CallStep.Action.SEND),
    /** The provider acts once for a key, at one address and for a time. */
    KEY(CallStep.Action.MARK),
    /** The service takes no key, or ignores it for this operation. */
    NONE(CallStep.Action.MARK);

    private final CallStep.Action attempt;

    Kind(CallStep.Action attempt) {
      this.attempt = attempt;
    }
  }

  public static Protection key(String address, long lifetimeMillis) {
    return new Protection(Kind.KEY, address, lifetimeMillis);
  }

  public static Protection none(String address) {
    return new Protection(Kind.NONE, address, 0);
  }

  /** The first step of an attempt, which is all that an unsent call with no terms needs. */
  public CallStep.Action attempt() {
    return kind.attempt;
  }

  boolean isAt(String other) {
    return isSame(address, other);
  }

  /** Whether a key that was sent to one address is valid at the other. A last slash is no move. */
  public static boolean isSame(String address, String other) {
    return address.equals(other) || address.equals(other + "/") || other.equals(address + "/");
  }
}
