package dev.semel.receiver;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One request of the fenced protocol. */
public sealed interface Call {
  Source source();

  /** The sender's view. */
  long view();

  /** Until when the sender's view may have new effects taken; null if the call shows no lease. */
  default @Nullable ClockTime lease() {
    return null;
  }

  /** Whether the sender meant this call for the store of that identity. */
  boolean isFor(String identity);

  /**
   * Asks the service to act, unless it already has.
   *
   * @param acknowledged a sequence of this source that the receiver has accepted before, or 0
   * @param reservations the count of the source's reservations that the sender has committed, or
   *     {@link #UNCOUNTED}
   */
  record Effect(
      EffectId id,
      long view,
      String store,
      int fingerprint,
      @Nullable ClockTime lease,
      long acknowledged,
      long reservations)
      implements Call {
    /** The sender names no count, and does not know {@link Answer.Reserved}. */
    public static final long UNCOUNTED = -1;

    /** A call that names no count of reservations. */
    public Effect(
        EffectId id,
        long view,
        String store,
        int fingerprint,
        @Nullable ClockTime lease,
        long acknowledged) {
      this(id, view, store, fingerprint, lease, acknowledged, UNCOUNTED);
    }

    /** A call with no lease, which acknowledges nothing. */
    public Effect(EffectId id, long view, String store, int fingerprint) {
      this(id, view, store, fingerprint, null, 0);
    }

    /** The call with this request body and no lease, which acknowledges nothing. */
    public static Effect of(EffectId id, long view, String store, byte[] body) {
      return of(id, view, store, body, null, 0);
    }

    /** The call with this request body. */
    public static Effect of(
        EffectId id,
        long view,
        String store,
        byte[] body,
        @Nullable ClockTime lease,
        long acknowledged) {
      return new Effect(id, view, store, fingerprintOf(body, 0, body.length), lease, acknowledged);
    }

    /**
     * The fingerprint of a request's body. It exposes accidents, such as a restored sender, and
     * need not resist forgery, since the sender has been authenticated.
     */
    public static int fingerprintOf(byte[] bytes, int offset, int length) {
      CRC32C fingerprint = new CRC32C();
      fingerprint.update(bytes, offset, length);
      return (int) fingerprint.getValue();
    }

    public Effect withReservations(long count) {
      return new Effect(id, view, store, fingerprint, lease, acknowledged, count);
    }

    @Override
    public Source source() {
      return id.source();
    }

    @Override
    public boolean isFor(String identity) {
      return store.equals(identity);
    }
  }

  /**
   * Announces a view, or renews its lease. It is how a sender learns the store's identity, so it
   * names none.
   */
  record Fence(Source source, long view, @Nullable ClockTime lease) implements Call {
    public Fence(Source source, long view) {
      this(source, view, null);
    }

    @Override
    public boolean isFor(String identity) {
      return true;
    }
  }

  /** Asks for at most {@code limit} effects, taken and not closed, in (after, through]. */
  record Taken(Source source, long view, String store, long after, long through, int limit)
      implements Call {
    public Taken {
      if (after < 0 || through < after || limit < 1) {
        throw new IllegalArgumentException("needs 0 <= after <= through, and a limit of 1 or more");
      }
    }

    @Override
    public boolean isFor(String identity) {
      return store.equals(identity);
    }
  }

  /**
   * Says which effects the sender has finished with, so that their outcomes can go.
   *
   * @param acceptedAbove the receiver has accepted each sequence in the ranges that is above this
   */
  record Closed(
      Source source,
      long view,
      String store,
      Ranges ranges,
      @Nullable ClockTime lease,
      long acceptedAbove)
      implements Call {
    /** A call with no lease, which does not say that anything was accepted. */
    public Closed(Source source, long view, String store, Ranges ranges) {
      this(source, view, store, ranges, null, Long.MAX_VALUE);
    }

    /** The sequences that the store must know, unless it has been restored from a backup. */
    Ranges accepted() {
      return acceptedAbove < 1 ? ranges : ranges.minus(Ranges.of(1, acceptedAbove));
    }

    @Override
    public boolean isFor(String identity) {
      return store.equals(identity);
    }
  }
}
