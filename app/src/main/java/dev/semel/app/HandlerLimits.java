package dev.semel.app;

import java.time.Instant;

/** The bounds on what goes into one run of a handler, and on what comes out of it. */
public final class HandlerLimits {
  /** The largest body of a command. */
  public static final int BODY_BYTES = 256 << 10;

  /** The most that one run of a handler may write, emit and reply, in all. */
  public static final int DECISION_BYTES = 1 << 20;

  /**
   * The same for the built-in outbox and the libraries, once they have accepted the work. Following
   * 64 effects pays for the longest key six times each, beside their bodies and fills, which
   * encoding can triple.
   */
  static final int ACCEPTED_DECISION_BYTES = 4 << 20;

  /** The most effects that one run of a handler may emit. */
  public static final int EFFECTS_PER_HANDLER = 64;

  /** The most names that one run may list. Each page that it lacks starts the run again. */
  public static final int LISTED_NAMES = 100_000;

  /** The most timers that one run of a handler may schedule or unschedule. */
  public static final int TIMERS_PER_HANDLER = 64;

  /** The most characters in a timer's name. */
  public static final int TIMER_NAME_LENGTH = 256;

  /** The latest time of a timer or a deadline. */
  public static final Instant LATEST_TIME = Instant.parse("9999-12-31T23:59:59Z");

  /** The longest line of messages in which the command of each sends the next. */
  public static final int MESSAGE_HOPS = 32;

  public static final int EFFECT_NAME_LENGTH = 256;

  private HandlerLimits() {}
}
