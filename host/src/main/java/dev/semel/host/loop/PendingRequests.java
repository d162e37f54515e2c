package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Holds a group's requests while its primary or its members change. That is quicker than a refusal,
 * after which the client has to search for the primary. Requests are held only for as long as such
 * a change normally takes.
 */
final class PendingRequests {
  private static final long OPEN_NANOS = MILLISECONDS.toNanos(150);

  private record Waiting(GroupRequest request, Consumer<GroupReply> then) {}

  private final LongSupplier clock;
  private List<Waiting> waiting = new ArrayList<>();
  private long closesNanos;

  PendingRequests(LongSupplier clock) {
    this.clock = clock;
  }

  void open() {
    closesNanos = clock.getAsLong() + OPEN_NANOS;
  }

  void close() {
    closesNanos = 0;
  }

  boolean isOpen() {
    return clock.getAsLong() < closesNanos;
  }

  int size() {
    return waiting.size();
  }

  void add(GroupRequest request, Consumer<GroupReply> then) {
    waiting.add(new Waiting(request, then));
  }

  /** Passes on every request that waits. Some may be added again. */
  void release(BiConsumer<GroupRequest, Consumer<GroupReply>> to) {
    if (!waiting.isEmpty()) {
      List<Waiting> released = waiting;
      waiting = new ArrayList<>();
      released.forEach(each -> to.accept(each.request(), each.then()));
    }
  }
}
