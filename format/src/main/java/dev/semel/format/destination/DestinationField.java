package dev.semel.format.destination;

import dev.semel.format.Fields;

/** The optional fields of a {@link DestinationRecord}. */
public enum DestinationField implements Fields.Field {
  /** The op at which an operator last released it. */
  RELEASED_OP(1),
  /** The primaries that may still call a third party. */
  CALLERS(2),
  /** 1 plus the history that begins its effects' IDs, if that is not the present cluster. */
  HISTORY(8),
  /**
   * Set once a restore has ended its sequences: to 1 if the log or {@link #RECEIVER_BOUND} bounds
   * them, and to 2 if another history may have issued any.
   */
  RETIRED(9),
  /** What a retired destination adds to its views, to stay above another history's fence. */
  VIEW_LIFT(10),
  /** 1 if every primary checks the receiver of this retired destination, even once it has ended. */
  WATCHED(26),
  /** 1 plus the last sequence that had been issued when its latest alarm was raised. */
  ISSUED_AT_ALARM(40),
  // Tag 41 is retired. Levels 8 to 11 stored it, and it is ignored.

  /** The highest sequence of a retired destination in all that its restores have read. */
  RECEIVER_BOUND(64),
  /** The op at which its address last changed while a restart of every member was unreleased. */
  MOVED_OP(95),
  /** The last command ID before that restart. */
  MOVED_THROUGH(96),
  /**
   * 1 plus the last sequence that had been issued when every member restarted, until its fenced
   * receiver has shown that it took no later one.
   */
  ISSUED_AT_RESTART(97),
  /** 1 plus the {@link AlarmCause} of its alarm, from feature level 13 on. */
  ALARM_CAUSE(98),
  ;

  private final int tag;

  DestinationField(int tag) {
    this.tag = tag;
  }

  @Override
  public int tag() {
    return tag;
  }
}
