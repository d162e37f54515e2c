package dev.semel.lab.record;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * One line of a service's ledger: a request that it received, what it answered and what it did. A
 * group's records are all in one ledger of that service, in the order of the decisions.
 *
 * @param arrivedMicros when the service took the request up, just before deciding it, by {@link
 *     WallClock}
 * @param delayMillis how long after arriving the reply is due to leave
 * @param group counted on by {@link #GROUPS_A_HISTORY} in each restored history, since that has
 *     fences of its own
 * @param view the view that the request carried, or {@link #NO_VIEW}
 * @param order see {@link #orderNumber}; 0 where there is no order
 * @param customer {@link String#hashCode} of the customer that the call names
 * @param amount the total that the call names, in cents; see also {@link Answer}
 */
public record LedgerRecord(
    long arrivedMicros,
    int delayMillis,
    int group,
    long view,
    Answer answer,
    Action action,
    long order,
    int customer,
    int amount) {

  public static final int BYTES = 38;
  public static final int GROUPS_A_HISTORY = 1024;

  /** The view of a request to a third party, which reads none. It is below every real view. */
  public static final long NO_VIEW = -1;

  /** What became of a request. Stored by position: add only at the end. */
  public enum Answer {
    /** Accepted, and the action was carried out (even if the reply is then lost). */
    DONE,
    /** Accepted with a final "no": a declined card, sold-out stock. */
    DECLINED,
    /** The effect ID or the idempotency key was already taken or closed, so nothing was done. */
    REPEAT,
    /** Rejected for its view. */
    STALE_VIEW,
    /** Turned away with 503 or 429, or because the store is not the one that the sender knows. */
    UNAVAILABLE,
    /** A fence raised the view. The amount counts the group's effects taken and not yet closed. */
    FENCED,
    /** Every effect counted by the group's earlier fences has now been closed. */
    DOUBT_SETTLED,
    /** Rejected because its sender's lease had run out. No higher view was stored. */
    LEASE_EXPIRED
  }

  /** A record about a view rather than an order. */
  public static LedgerRecord ofView(long micros, int group, long view, Answer answer, int count) {
    return new LedgerRecord(micros, 0, group, view, answer, Action.NONE, 0, 0, count);
  }

  /** The load names orders with 16 hex digits. Any other name gets a number that it never uses. */
  public static long orderNumber(CharSequence orderId) {
    if (orderId.length() != 16) {
      return 0;
    }
    try {
      return HexFormat.fromHexDigitsToLong(orderId);
    } catch (NumberFormatException notHex) {
      return 0;
    }
  }

  public void writeTo(ByteBuffer out) {
    out.putLong(arrivedMicros)
        .putChar((char) Math.min(delayMillis, Character.MAX_VALUE))
        .putChar((char) group)
        .putLong(view)
        .put((byte) answer.ordinal())
        .put((byte) action.ordinal())
        .putLong(order)
        .putInt(customer)
        .putInt(amount);
  }

  private static final Answer[] ANSWERS = Answer.values();
  private static final Action[] ACTIONS = Action.values();

  public static LedgerRecord readFrom(ByteBuffer in) {
    return readFrom(in, 0);
  }

  /** Reads a record that was written by a clock {@code aheadMicros} ahead of the reader's. */
  public static LedgerRecord readFrom(ByteBuffer in, long aheadMicros) {
    return new LedgerRecord(
        in.getLong() - aheadMicros,
        in.getChar(),
        in.getChar(),
        in.getLong(),
        ANSWERS[in.get()],
        ACTIONS[in.get()],
        in.getLong(),
        in.getInt(),
        in.getInt());
  }
}
