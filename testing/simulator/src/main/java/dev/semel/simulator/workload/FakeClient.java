package dev.semel.simulator.workload;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands requests straight to nodes' hosts, and records every attempt. Unlike the {@link
 * JavaClient}, it seeks out deposed primaries, and repeats a request that a live node still has.
 */
public final class FakeClient {
  /** A node as clients reach it. No partition comes between them. */
  public interface NodeEndpoint {
    int node();

    /** Runs {@code submit} with the node's request handler, unless the node is down. */
    boolean withHandler(Consumer<Handler> submit);
  }

  /** What a running node does with a request. */
  public interface Handler {
    void submit(int group, GroupRequest request, Consumer<GroupReply> then);
  }

  /** Wraps a node's handler, so that the requests which reach it over HTTP are recorded too. */
  public interface Recorder {
    Handler recording(int node, Handler handler);
  }

  private static final long TIMEOUT_NANOS = 400 * World.MILLI;

  private final World world;
  private final Prng prng;
  private final History history;
  private final Catalogues catalogues;
  private final List<NodeEndpoint> nodes;

  /** For each group, the nodes that gave the latest answer and, in another view, the one before. */
  private final int[] primaries;

  private final int[] formerPrimaries;
  private final List<Integer> readOnlyNodes = new ArrayList<>();
  private int attempts;

  public FakeClient(
      World world,
      History history,
      Catalogues catalogues,
      List<? extends NodeEndpoint> nodes,
      int groups) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.catalogues = catalogues;
    this.nodes = List.copyOf(nodes);
    this.primaries = new int[groups];
    this.formerPrimaries = new int[groups];
  }

  public int groups() {
    return primaries.length;
  }

  /** See {@link Recorder}. */
  public Handler recording(int node, Handler handler) {
    return (group, request, then) -> {
      if (isWithheld(node, request)) {
        then.accept(new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN));
        return;
      }
      ClientCommand clientCommand =
          request instanceof GroupRequest.Command command
              ? catalogues.clientCommands().named(command.body())
              : null;
      submit(handler, new Attempt(++attempts, node, group, request, clientCommand, true), then);
    };
  }

  /** Tries until the group gives a final answer, or {@code tries} attempts have failed. */
  void send(
      int group,
      GroupRequest request,
      @Nullable ClientCommand clientCommand,
      int tries,
      Consumer<GroupReply> then) {
    new PendingRequest(group, request, clientCommand, tries, then).tryAt(firstChoice(group));
  }

  /** Makes one attempt, at this node. */
  void readAt(int node, int group, GroupRequest query) {
    new PendingRequest(group, query, null, 1, _ -> {}).tryAt(node);
  }

  /** Has every request but a read find this node down, and returns what ends that. */
  Runnable sendOnlyReadsTo(int node) {
    readOnlyNodes.add(node);
    return () -> readOnlyNodes.remove(Integer.valueOf(node));
  }

  private boolean isWithheld(int node, GroupRequest request) {
    return readOnlyNodes.contains(node) && !(request instanceof GroupRequest.Query);
  }

  private void submit(Handler handler, Attempt attempt, Consumer<GroupReply> then) {
    history.record(new Event.Asked(attempt));
    handler.submit(
        attempt.group(),
        attempt.request(),
        reply -> {
          history.record(new Event.Answered(attempt, reply, decisionIn(reply)));
          then.accept(reply);
        });
  }

  /** Sometimes picks the former primary, so that deposed primaries get requests too. */
  private int firstChoice(int group) {
    return prng.chance(0.75) ? primaries[group] : formerPrimaries[group];
  }

  private final class PendingRequest {
    private final int group;
    private final GroupRequest request;
    private final @Nullable ClientCommand clientCommand;
    private final Consumer<GroupReply> then;
    private int triesLeft;
    private int awaited;
    private boolean done;

    PendingRequest(
        int group,
        GroupRequest request,
        @Nullable ClientCommand clientCommand,
        int tries,
        Consumer<GroupReply> then) {
      this.group = group;
      this.request = request;
      this.clientCommand = clientCommand;
      this.triesLeft = tries;
      this.then = then;
    }

    /** Any node will do if there is none with this number. */
    void tryAt(int node) {
      if (done || triesLeft-- <= 0) {
        return;
      }
      NodeEndpoint endpoint =
          nodes.stream().filter(d -> d.node() == node).findAny().orElse(prng.pick(nodes));
      Attempt attempt = new Attempt(++attempts, endpoint.node(), group, request, clientCommand);
      awaited = attempt.number();
      boolean up =
          !isWithheld(endpoint.node(), request)
              && endpoint.withHandler(
                  handler -> submit(handler, attempt, reply -> onReply(attempt, reply)));
      retryAfter(up ? TIMEOUT_NANOS : prng.millis(5, 100), attempt, GroupReply.NotPrimary.UNKNOWN);
    }

    private void onReply(Attempt attempt, GroupReply reply) {
      switch (reply) {
        case GroupReply.NotPrimary hint -> {
          boolean known = hint.node() != GroupReply.NotPrimary.UNKNOWN;
          retryAfter(known ? prng.millis(0.2, 20) : prng.millis(10, 200), attempt, hint.node());
        }
        case GroupReply.Failure failure when isTransient(failure.problem()) ->
            retryAfter(prng.millis(10, 300), attempt, GroupReply.NotPrimary.UNKNOWN);
        default -> finish(attempt.node(), reply);
      }
    }

    private void retryAfter(long delayNanos, Attempt attempt, int node) {
      world.after(
          delayNanos,
          () -> {
            if (awaited == attempt.number()) {
              tryAt(node);
            }
          });
    }

    private void finish(int node, GroupReply reply) {
      if (primaries[group] != node) {
        formerPrimaries[group] = primaries[group];
        primaries[group] = node;
      }
      if (!done) {
        done = true;
        world.after(prng.millis(0.05, 1), () -> then.accept(reply));
      }
    }
  }

  private @Nullable Decision decisionIn(GroupReply reply) {
    return reply instanceof GroupReply.Done done ? catalogues.decisions().named(done.body()) : null;
  }

  private static boolean isTransient(GroupReply.Problem problem) {
    return problem == GroupReply.Problem.OVERLOADED
        || problem == GroupReply.Problem.NO_MAJORITY
        || problem == GroupReply.Problem.HANDLER_FAILED;
  }
}
