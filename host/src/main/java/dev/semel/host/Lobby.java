package dev.semel.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Where requests wait between two terms of a group. That is quicker than a refusal, after which the
 * caller has to search for a primary. It is open only for as long as a smooth change takes.
 */
final class Lobby {
  private static final long OPEN_NANOS = MILLISECONDS.toNanos(150);

  private record Waiting(Request request, Consumer<Reply> then) {}

  private final RunClock clock;
  private List<Waiting> waiting = new ArrayList<>();
  private long closesNanos;

  Lobby(RunClock clock) {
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

  void add(Request request, Consumer<Reply> then) {
    waiting.add(new Waiting(request, then));
  }

  /** Passes on every request that waits. Some may be added again. */
  void release(BiConsumer<Request, Consumer<Reply>> to) {
    if (!waiting.isEmpty()) {
      List<Waiting> released = waiting;
      waiting = new ArrayList<>();
      released.forEach(each -> to.accept(each.request(), each.then()));
    }
  }
}
