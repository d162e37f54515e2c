package dev.semel.http.server;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Shares one loop's time among the connections that send without pause. Netty reads every ready
 * socket in each turn, so thousands of them would make a turn last seconds, and everything else on
 * the loop would wait that long at each step. Here they queue, and a few are read in each turn.
 */
final class ReadTurns {
  /**
   * How long a turn's input may take before connections start to queue. It is well above the delay
   * at which a node refuses requests, so an ordinary overload gets 429 and does not wait in
   * sockets.
   */
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The queue's share of a turn. The rest is left for the connections that are not in it. */
  private static final long QUEUE_NANOS = TURN_NANOS / 2;

  /** The least that a read is taken to cost, for its system calls. */
  private static final long READ_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  /** A connection's place in the queue. */
  static final class Place {
    private final Runnable resume;
    private final long costNanos;
    private boolean cancelled;

    private Place(Runnable resume, long costNanos) {
      this.resume = resume;
      this.costNanos = costNanos;
    }

    void cancel() {
      cancelled = true;
    }
  }

  private final EventLoop loop;
  private final ArrayDeque<Place> queue = new ArrayDeque<>();
  private final Runnable endTurn = this::endTurn;
  private boolean resumeScheduled;
  private long spentNanos;

  ReadTurns(EventLoop loop) {
    this.loop = loop;
  }

  /** Counts the time that some input took to handle. */
  void onRead(long nanos) {
    if (spentNanos == 0) {
      // A loop runs its tasks once it has read all of its sockets.
      loop.execute(endTurn);
    }
    spentNanos += Math.max(1, nanos);
  }

  boolean isTurnOver() {
    return spentNanos > TURN_NANOS;
  }

  boolean hasQueue() {
    return !queue.isEmpty();
  }

  /** Queues a connection that has stopped reading, and whose next read should take this long. */
  Place await(Runnable resume, long readNanos) {
    Place place = new Place(resume, READ_NANOS + readNanos);
    queue.add(place);
    scheduleResume();
    return place;
  }

  private void endTurn() {
    spentNanos = 0;
  }

  /** A timer, unlike a task, lets the loop read its sockets before it runs again. */
  private void scheduleResume() {
    if (!resumeScheduled && hasQueue()) {
      resumeScheduled = true;
      loop.schedule(this::resumeSome, 1, TimeUnit.MILLISECONDS);
    }
  }

  private void resumeSome() {
    resumeScheduled = false;
    for (long nanos = 0; nanos < QUEUE_NANOS && hasQueue(); ) {
      Place place = queue.remove();
      if (!place.cancelled) {
        nanos += place.costNanos;
        place.resume.run();
      }
    }
    scheduleResume();
  }
}
