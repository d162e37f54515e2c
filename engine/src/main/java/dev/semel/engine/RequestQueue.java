package dev.semel.engine;

import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait at one replica: for the end of the turn, for its view to open, or for it
 * to become primary. The queue outlasts views, so a primary starts with those that came early.
 *
 * <p>Keys that crowd the queue get a second line. The two lines take turns, and the second is
 * refused first, so that other keys notice little. Each key's requests stay in order.
 */
public final class RequestQueue {
  /** The answer to a request that its loop has no time for. */
  public static final GroupReply BUSY =
      new GroupReply.Failure(
          Problem.OVERLOADED, "this key or its group has more requests than its node can serve");

  private static final GroupReply TOO_MANY =
      new GroupReply.Failure(Problem.OVERLOADED, "too many requests wait in this group");

  /** Keys are counted once so many requests wait, and a key with so many more crowds the queue. */
  private static final int CROWD = 24;

  record Waiting(GroupRequest request, Consumer<GroupReply> then, long sinceNanos) {
    /** Null unless a client has sent it. No other request is refused for want of time. */
    @Nullable String key() {
      return switch (request) {
        case GroupRequest.Command command -> command.key();
        case GroupRequest.Query query -> query.key();
        default -> null;
      };
    }

    int side() {
      return switch (request) {
        case GroupRequest.Command _ -> 1;
        case GroupRequest.Query _ -> -1;
        default -> 0;
      };
    }
  }

  private final ArrayDeque<Waiting> usual = new ArrayDeque<>();
  private final ArrayDeque<Waiting> crowding = new ArrayDeque<>();
  private final int limit;
  private final Counters counters;

  /** Each key's counted requests since the queue was last empty. */
  private Map<String, Integer> counts = new HashMap<>();

  private boolean crowdingIsNext;
  private int commandsLessQueries;
  private int refused;

  RequestQueue(int limit, Counters counters) {
    this.limit = limit;
    this.counters = counters;
  }

  /**
   * Queues a request. If too many wait, it refuses the newest of a crowding key. Failing that,
   * commands and queries each have a right to half of the places, so that neither shuts the other
   * out. An operator's request is never refused.
   *
   * @param begun how many requests have left the queue and still wait for their answers
   */
  public void add(GroupRequest request, Consumer<GroupReply> then, int begun, long nowNanos) {
    Waiting added = new Waiting(request, then, nowNanos);
    (crowds(added) ? crowding : usual).add(added);
    count(added, 1);
    if (size() + begun > limit && !(request instanceof GroupRequest.Operation)) {
      refuse(crowding.isEmpty() ? displacedBy(added) : crowding.removeLast(), TOO_MANY);
    }
  }

  /** Removes the first request of the other kind if that has more places, and else the new one. */
  private Waiting displacedBy(Waiting added) {
    if (added.side() * commandsLessQueries < 0) {
      for (Iterator<Waiting> rest = usual.iterator(); ; ) {
        Waiting next = rest.next();
        if (next.side() == -added.side()) {
          rest.remove();
          return next;
        }
      }
    }
    return usual.removeLast();
  }

  private Waiting count(Waiting request, int change) {
    commandsLessQueries += change * request.side();
    return request;
  }

  private boolean crowds(Waiting added) {
    if (size() == 0 && !counts.isEmpty()) {
      counts = new HashMap<>();
    }
    String key = size() < CROWD && counts.isEmpty() ? null : added.key();
    if (key == null) {
      return false;
    }
    if (counts.size() > limit) {
      counts = new HashMap<>();
      crowding.forEach(it -> counts.put(it.key(), CROWD));
    }
    int count = counts.merge(key, 1, (before, _) -> Math.min(before, CROWD) + 1);
    if (count == CROWD) {
      usual.stream().filter(it -> key.equals(it.key())).forEach(crowding::add);
      usual.removeIf(it -> key.equals(it.key()));
    }
    return count >= CROWD;
  }

  public int size() {
    return usual.size() + crowding.size();
  }

  Waiting remove() {
    crowdingIsNext = !crowding.isEmpty() && (usual.isEmpty() || !crowdingIsNext);
    return count((crowdingIsNext ? crowding : usual).remove(), -1);
  }

  long longestWaitNanos(long nowNanos) {
    return Math.max(waitNanos(usual.peek(), nowNanos), waitNanos(crowding.peek(), nowNanos));
  }

  /**
   * Refuses the requests that have waited for longer than this. While most of the queue is of
   * crowding keys, the other keys are spared.
   */
  void refuseOverdue(long patienceNanos, long nowNanos) {
    if (usual.size() >= crowding.size()) {
      refuseOverdue(usual, patienceNanos, nowNanos);
    }
    refuseOverdue(crowding, patienceNanos, nowNanos);
  }

  /** How many requests were refused for want of time or room since the last call. */
  int takeRefused() {
    int count = refused;
    refused = 0;
    return count;
  }

  private void refuseOverdue(ArrayDeque<Waiting> line, long patienceNanos, long nowNanos) {
    List<Waiting> overdue = new ArrayList<>();
    for (Iterator<Waiting> rest = line.iterator(); rest.hasNext(); ) {
      Waiting next = rest.next();
      if (waitNanos(next, nowNanos) <= patienceNanos) {
        break;
      }
      if (next.key() != null) {
        rest.remove();
        overdue.add(next);
      }
    }
    overdue.forEach(it -> refuse(it, BUSY));
  }

  public void refuseAll(GroupReply refusal) {
    while (size() > 0) {
      remove().then.accept(refusal);
    }
  }

  private void refuse(Waiting request, GroupReply refusal) {
    count(request, -1);
    refused++;
    counters.count(Event.OVERLOAD_REFUSAL);
    request.then.accept(refusal);
  }

  private static long waitNanos(@Nullable Waiting request, long nowNanos) {
    return request == null ? 0 : nowNanos - request.sinceNanos;
  }
}
