package dev.semel.http;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that, while traffic is dense, polls its sockets at a fixed interval instead of
 * waking for each message. Each turn then handles more messages for the same system calls, and
 * senders need not wake the thread. In light traffic it reacts at once.
 */
final class PacedLoop extends SingleThreadIoEventLoop {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(750);
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Traffic counts as dense once this many sockets have been ready in one window. */
  private static final int DENSE_EVENTS = 200;

  private long windowStartNanos = System.nanoTime();
  private long turnStartNanos;
  private int events;
  private boolean dense;

  PacedLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlers) {
    super(parent, executor, handlers);
  }

  @Override
  protected int runIo() {
    long restNanos = turnStartNanos + POLL_INTERVAL_NANOS - System.nanoTime();
    if (dense && restNanos > 0 && !hasTasks()) {
      LockSupport.parkNanos(restNanos);
    }
    long now = System.nanoTime();
    turnStartNanos = now;
    if (now - windowStartNanos >= WINDOW_NANOS) {
      // Pacing itself merges events, so it takes fewer to stay dense than to become so.
      dense = events >= (dense ? DENSE_EVENTS / 2 : DENSE_EVENTS);
      events = 0;
      windowStartNanos = now;
    }
    int handled = super.runIo();
    events += handled;
    return handled;
  }
}
