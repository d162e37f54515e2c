package dev.semel.http.client;

import dev.semel.http.client.HttpFailure.Kind;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * One client's requests that have a connection, and {@linkplain Exchange#mayUse may not use it}
 * yet. They wait outside the queue, so that they hold up no others.
 */
final class HeldRequests {
  /** A request that has been held for this long fails as certainly not sent. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The client that takes back requests and their connections. */
  interface Owner {
    /** Makes the connection the next to be used, if it still has room. */
    void takeBack(ClientConnection connection);

    /** Makes the request the next to be written. */
    void takeBack(Exchange exchange);

    void dispatch();
  }

  private record Held(Exchange exchange, ClientConnection connection, long endNanos) {}

  private final EventLoop loop;
  private final Owner owner;
  private final TimeoutAlarm alarm;

  /** All requests give this one object, so that one answer serves them all. */
  private final Runnable again = this::reviewSoon;

  private List<Held> held = new ArrayList<>();

  HeldRequests(EventLoop loop, Owner owner) {
    this.loop = loop;
    this.owner = owner;
    alarm = new TimeoutAlarm(loop, this::review);
  }

  boolean mayUse(Exchange exchange, ClientConnection connection) {
    return exchange.mayUse(connection.openedNanos(), again);
  }

  /** Takes a request for which {@link #mayUse} has just been false. */
  void add(Exchange exchange, ClientConnection connection) {
    long nowNanos = System.nanoTime();
    long endNanos = nowNanos + Math.min(LONGEST_NANOS, exchange.timeoutAtNanos() - nowNanos);
    connection.onHeld();
    held.add(new Held(exchange, connection, endNanos));
    alarm.cover(endNanos);
  }

  void failAll(Kind kind, String why) {
    alarm.cancel();
    takeAll().forEach(it -> it.exchange.endUnwritten(kind, why));
  }

  private void reviewSoon() {
    try {
      loop.execute(() -> review(System.nanoTime()));
    } catch (RejectedExecutionException ended) {
      // The loop closed its connections when it ended.
    }
  }

  /** The last goes back first, so that they keep their order and each meets its own connection. */
  private void review(long nowNanos) {
    List<Held> all = takeAll();
    Collections.reverse(all);
    for (Held it : all) {
      if (mayUse(it.exchange, it.connection)) {
        owner.takeBack(it.connection);
        owner.takeBack(it.exchange);
      } else if (nowNanos - it.endNanos >= 0) {
        owner.takeBack(it.connection);
        it.exchange.endUnwritten(
            Kind.LATE, "its sender was not confirmed in time to use a new connection");
      } else {
        held.add(it);
        alarm.cover(it.endNanos);
      }
    }
    Collections.reverse(held);
    owner.dispatch();
  }

  private List<Held> takeAll() {
    List<Held> all = held;
    held = new ArrayList<>();
    return all;
  }
}
