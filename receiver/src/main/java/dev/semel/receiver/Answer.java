package dev.semel.receiver;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a receiver says to a {@link Call}. */
public sealed interface Answer {
  /** The service acted on this very call. */
  record Accepted(Outcome outcome) implements Answer {}

  /** The service had acted on an earlier call for this effect. */
  record Duplicate(Outcome outcome) implements Answer {}

  /**
   * The ID is reserved, and the service has not acted. It acts on a later call, which must show
   * that the sender has committed this count of reservations.
   */
  record Reserved(long reservations) implements Answer {}

  /** The call's view is below the fence. */
  record StaleView(long fence) implements Answer {}

  /**
   * The answer to a fence, and to closed ranges. Two positions are equal if they have the same
   * store and highest sequence, whenever they were read.
   *
   * @param reservations how many the source has ever had, with those that were given back
   * @param clock the receiver's time, from which the sender makes leases; null if it checks none
   */
  record Position(String store, long highest, long reservations, @Nullable ClockTime clock)
      implements Answer {
    /** The position of a store that makes no reservations. */
    public Position(String store, long highest, @Nullable ClockTime clock) {
      this(store, highest, 0, clock);
    }

    public Position(String store, long highest) {
      this(store, highest, null);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Position that && store.equals(that.store) && highest == that.highest;
    }

    @Override
    public int hashCode() {
      return 31 * store.hashCode() + Long.hashCode(highest);
    }
  }

  /** The effects that are taken and not closed, complete up to {@code through}. */
  record Page(List<Item> items, long through) implements Answer {
    /** The outcome is null while the effect is in progress. */
    public record Item(long sequence, @Nullable Outcome outcome) {}
  }

  /** The answers that carry nothing but their name. */
  enum Refusal implements Answer {
    /** The effect is reserved, and the service has not resolved it yet. */
    IN_PROGRESS,
    /** The sender itself said that this effect was acknowledged or given up. */
    CLOSED,
    /** The effect was taken with another request body. */
    DIFFERENT_BODY,
    /** The sender expects another store. */
    WRONG_STORE,
    /** Nothing was decided; the sender should try again. */
    UNAVAILABLE,
    /** The sender may have been deposed, so the effect was not taken. */
    LEASE_EXPIRED,
    /** The store lacks an effect that it once accepted, so nothing was taken or closed. */
    RESTORED
  }
}
