package dev.semel.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Those of a primary's destination queues that have work. Turns pass over the others, and their
 * ticks grow rare, so that a destination costs a busy group little while it has no open effect.
 */
final class BusyQueues {
  private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A queue rests for this part of the time since it last had work. */
  private static final int RESTS_IN_IDLE_TIME = 4;

  private final DestinationQueue[] all;
  private final List<DestinationQueue> busy;

  // For each queue: the last tick at which it had work, and the last that it was given.
  private final long[] workedNanos;
  private final long[] tickedNanos;

  BusyQueues(DestinationQueue[] all, long nowNanos) {
    this.all = all;
    busy = new ArrayList<>(List.of(all));
    workedNanos = new long[all.length];
    Arrays.fill(workedNanos, nowNanos);
    tickedNanos = workedNanos.clone();
  }

  /** Includes every queue that has an open effect. The caller must not change it. */
  List<DestinationQueue> list() {
    return busy;
  }

  /** Notes that a queue may be about to get a new effect. */
  void add(DestinationQueue queue) {
    if (!busy.contains(queue)) {
      busy.add(queue);
    }
  }

  void tick(long nowNanos) {
    for (int i = 0; i < all.length; i++) {
      if (all[i].hasWork()) {
        workedNanos[i] = nowNanos;
      }
      long restNanos = (nowNanos - workedNanos[i]) / RESTS_IN_IDLE_TIME;
      if (nowNanos - tickedNanos[i] >= Math.min(restNanos, LONGEST_REST_NANOS)) {
        tickedNanos[i] = nowNanos;
        all[i].tick(nowNanos);
      }
    }

    busy.clear();
    for (DestinationQueue queue : all) {
      if (queue.hasWork()) {
        busy.add(queue);
      }
    }
  }
}
