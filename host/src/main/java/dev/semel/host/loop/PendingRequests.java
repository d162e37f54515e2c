package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupRequest;
import dev.semel.host.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Where requests wait between two terms of a group. That is quicker than a refusal, after which the
 * caller has to search for a primary. It is open only for as long as a smooth change takes.
 */
final class PendingRequests {
  private static final long OPEN_NANOS = MILLISECONDS.toNanos(150);

  private record Waiting(GroupRequest request, Consumer<GroupReply> then) {}

  private final RunClock clock;
  private List<Waiting> waiting = new ArrayList<>();
  private long closesNanos;

  PendingRequests(RunClock clock) {
    this.clock = clock;
  }

  void open() {
    closesNanos = clock.nanos() + OPEN_NANOS;
  }

  void close() {
    closesNanos = 0;
  }

  boolean isOpen() {
    return clock.nanos() < closesNanos;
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
