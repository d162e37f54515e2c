package dev.semel.engine;

import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The requests that wait at one replica: for the end of the turn, for its view to open, or for it
 * to become primary. The queue outlasts views, so a primary starts with those that came early.
 */
public final class RequestQueue {
  private static final GroupReply TOO_MANY =
      new GroupReply.Failure(Problem.OVERLOADED, "too many requests wait in this group");

  record Waiting(GroupRequest request, Consumer<GroupReply> then, long sinceNanos) {}

  final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final int limit;
  private final Counters counters;

  RequestQueue(int limit, Counters counters) {
    this.limit = limit;
    this.counters = counters;
  }

  /**
   * Queues a request, or refuses it if too many wait. An operator's request is never refused.
   *
   * @param begun how many requests have left the queue and still wait for their answers
   */
  public void add(GroupRequest request, Consumer<GroupReply> then, int begun, long nowNanos) {
    if (size() + begun >= limit && !(request instanceof GroupRequest.Operation)) {
      counters.count(Event.OVERLOAD_REFUSAL);
      then.accept(TOO_MANY);
    } else {
      waiting.add(new Waiting(request, then, nowNanos));
    }
  }

  public int size() {
    return waiting.size();
  }

  public void refuseAll(GroupReply refusal) {
    while (!waiting.isEmpty()) {
      waiting.remove().then.accept(refusal);
    }
  }
}
