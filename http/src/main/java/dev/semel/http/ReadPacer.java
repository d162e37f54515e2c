package dev.semel.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import java.time.Duration;

/**
 * Has a busy socket read once a period, so that its loop takes many responses in one go, with the
 * code for them still in the processor's caches. A quiet socket is read at once.
 */
final class ReadPacer {
  private final Channel channel;
  private final long periodNanos;
  private long busyUntilNanos = System.nanoTime();

  ReadPacer(Channel channel, Duration period) {
    this.channel = channel;
    this.periodNanos = period.toNanos();
  }

  void onRead() {
    long now = System.nanoTime();
    if (now - busyUntilNanos < 0) {
      channel.config().setAutoRead(false);
      // All sockets wake at the same instants, and so share a turn of their loop.
      long waitNanos = periodNanos - Math.floorMod(now, periodNanos);
      channel
          .eventLoop()
          .schedule(() -> channel.config().setAutoRead(true), waitNanos, NANOSECONDS);
    }
    busyUntilNanos = now + 2 * periodNanos;
  }
}
