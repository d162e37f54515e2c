package dev.semel.http.client;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One timer for the timeouts of many requests. Nearly all end long before their time, so ending one
 * leaves the alarm alone. When it rings, its owner looks through the requests that are still open,
 * and sets it again for the earliest. A request times out a little late, and never early.
 */
final class TimeoutAlarm {
  /** It rings this much late, so that timeouts that are close together share one search. */
  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** After a long search it rests this many times as long, which bounds the cost of searching. */
  private static final int REST_IN_SEARCHES = 20;

  private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final LongConsumer search;
  private @Nullable Future<?> timer;
  private long dueNanos;
  private long restNanos;

  /** {@code search} is given the present time. */
  TimeoutAlarm(EventLoop loop, LongConsumer search) {
    this.loop = loop;
    this.search = search;
  }

  /** Makes it ring for a timeout at this time, unless it rings sooner. */
  void cover(long timeoutAtNanos) {
    if (timer == null || timeoutAtNanos + SLACK_NANOS - dueNanos < 0) {
      cancel();
      dueNanos = timeoutAtNanos;
      long waitNanos = Math.max(timeoutAtNanos - System.nanoTime() + SLACK_NANOS, restNanos);
      timer = loop.schedule(this::ring, waitNanos, TimeUnit.NANOSECONDS);
    }
  }

  void cancel() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void ring() {
    timer = null;
    long nowNanos = System.nanoTime();
    search.accept(nowNanos);
    restNanos = Math.min(REST_IN_SEARCHES * (System.nanoTime() - nowNanos), LONGEST_REST_NANOS);
  }
}
