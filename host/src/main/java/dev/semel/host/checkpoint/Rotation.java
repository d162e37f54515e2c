package dev.semel.host.checkpoint;

import dev.semel.host.port.HostSettings;

/**
 * Says when each group takes its turn in a round of checkpoints. A busy node spreads the turns
 * evenly from one round's start to the next, so that it is always writing a little, and it makes no
 * difference whether its rounds are in step with its peers'.
 */
final class Rotation {
  /** Enough to keep the writers busy. A turn that starts later covers more of the log. */
  private static final int MOST_RUNNING = 4;

  private final int groups;
  private final long roundNanos;
  private long begunNanos;
  private int started;
  private int ended;

  Rotation(int groups, HostSettings settings) {
    this.groups = groups;
    roundNanos = settings.checkpointNanos();
    started = groups;
    ended = groups;
  }

  /** How soon the next turn may start. */
  enum Pace {
    /** At its place in the round. */
    EVEN,
    /** As soon as the writers can take it. */
    EARLY,
    /** At once. */
    ALL_AT_ONCE
  }

  void begin(long nowNanos) {
    begunNanos = nowNanos;
    started = 0;
    ended = 0;
  }

  /** The group whose turn starts now, or -1. */
  int take(long nowNanos, Pace pace) {
    boolean hasWriter = started - ended < MOST_RUNNING;
    boolean isDue =
        switch (pace) {
          case EVEN -> hasWriter && nowNanos - begunNanos >= roundNanos / groups * started;
          case EARLY -> hasWriter;
          case ALL_AT_ONCE -> true;
        };
    return started < groups && isDue ? started++ : -1;
  }

  /** Notes that a turn has ended, and returns whether it was the round's last. */
  boolean end() {
    return ++ended == groups;
  }
}
