package dev.semel.server.api;

import dev.semel.http.HttpResponse;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs only a few of the operators' listings at once, since each may hold megabytes of rows that no
 * budget counts. One that waits holds only its request, which its connection has paid for.
 */
final class Listings {
  static final int AT_ONCE = 4;

  /** A host that ends over a damaged disk drops its tasks, and must not take their turns along. */
  static final long LONGEST_TURN_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * A read that has waited this long for its turn is refused. The server stops counting a request
   * some time after its caller has left, so no queue may keep one for ever.
   */
  static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Listing(
      Executor loop, Consumer<Runnable> start, Runnable refuse, long addedNanos) {}

  private final Queue<Listing> waiting = new ArrayDeque<>();
  private final IdentityHashMap<Listing, Long> startedNanos = new IdentityHashMap<>();

  static boolean include(GroupRequest request) {
    return request instanceof GroupRequest.ListMessages
        || request instanceof GroupRequest.ListTimers
        || request instanceof GroupRequest.ListEffects
        || request instanceof GroupRequest.ListRecords;
  }

  static HttpResponse tooMany() {
    return Problem.OVERLOADED.response("too many reads of this kind wait at this node");
  }

  /**
   * Runs {@code start} on the loop in its turn, with what it must call to end that turn, or else
   * {@code refuse}.
   */
  synchronized void add(
      Executor loop, LongSupplier nanos, Consumer<Runnable> start, Runnable refuse) {
    waiting.add(new Listing(loop, start, refuse, nanos.getAsLong()));
    startMore(nanos);
  }

  private synchronized void end(Listing listing, LongSupplier nanos) {
    startedNanos.remove(listing);
    startMore(nanos);
  }

  private void startMore(LongSupplier nanos) {
    long nowNanos = nanos.getAsLong();
    startedNanos.values().removeIf(since -> nowNanos - since > LONGEST_TURN_NANOS);
    while (!waiting.isEmpty() && nowNanos - waiting.element().addedNanos > LONGEST_WAIT_NANOS) {
      Listing late = waiting.remove();
      late.loop.execute(late.refuse);
    }
    while (startedNanos.size() < AT_ONCE && !waiting.isEmpty()) {
      Listing next = waiting.remove();
      startedNanos.put(next, nowNanos);
      next.loop.execute(() -> next.start.accept(() -> end(next, nanos)));
    }
  }
}
