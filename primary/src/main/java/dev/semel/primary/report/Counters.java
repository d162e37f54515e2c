package dev.semel.primary.report;

import java.util.concurrent.atomic.LongAdder;

/** What a node's primaries have done since it started. Any thread may count and read. */
public final class Counters {
  /** The things that are counted. */
  public enum Event {
    COMMAND,
    REPEATED_COMMAND,
    QUERY,
    OVERLOAD_REFUSAL,
    HANDLER_FAILURE,
    ROW_FETCHED,
    EFFECT_EMITTED,
    EFFECT_CLOSED,
    CALL_SENT,
    CALL_FAILED,
    /** A receiver answered a call as a duplicate. */
    CALL_DUPLICATE,
    /** An inherited effect was closed from the receiver's record, with no call. */
    EFFECT_RECOVERED,
    EFFECT_SPILLED,
    /** An effect has met no trouble from its emission to its closing. */
    SLOT_CLOSED,
    /** An effect that began as a slot has met some, or has been looked at. */
    SLOT_PROMOTED,
    EFFECT_WITHDRAWN,
    /** An answer was logged by itself, because its handler could not run yet. */
    ANSWER_LOGGED,
    /** A service refused an effect that has no outcome handler to hear of it. */
    UNHANDLED_REFUSAL,
    MESSAGE_SENT,
    MESSAGE_CLOSED,
    WORKER_RUN,
    WORKER_UNAVAILABLE,
    TIMER_FIRED,
    /** A timer's command refused, which used the timer up. */
    TIMER_REFUSED,
    /** A record or a change was given to a reader of a feed. */
    FEED_RECORD,
    /** A reader was told to start again. */
    FEED_CURSOR_GONE,
    ENTRY_BYTES
  }

  private final LongAdder[] counts = new LongAdder[Event.values().length];

  public Counters() {
    for (int i = 0; i < counts.length; i++) {
      counts[i] = new LongAdder();
    }
  }

  public void count(Event event) {
    add(event, 1);
  }

  public void add(Event event, long amount) {
    counts[event.ordinal()].add(amount);
  }

  public long get(Event event) {
    return counts[event.ordinal()].sum();
  }
}
