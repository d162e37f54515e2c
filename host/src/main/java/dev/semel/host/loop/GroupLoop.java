package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.Interval;
import dev.semel.engine.port.Urgency;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupRequest;
import dev.semel.host.port.Loop;
import dev.semel.host.runtime.HostContext;
import dev.semel.host.runtime.RunClock;
import dev.semel.host.status.GroupStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The groups of one event loop. Their state is touched on that loop alone, so it has no locks.
 *
 * <p>Messages, requests, outcomes and ticks only change that state and fill buffers. A turn follows
 * them, and runs in one direction: it tells the replicas what has become durable, seals the
 * primaries' batches if that is due, appends one chunk to the log, and sends each peer one frame.
 */
public final class GroupLoop {

  private static final long OVERLOADED_NANOS = MILLISECONDS.toNanos(200);
  private static final long PAUSE_NANOS_A_BYTE = 300;

  private static final GroupReply BUSY =
      new GroupReply.Failure(
          GroupReply.Problem.OVERLOADED, "this group has more requests than its node can serve");

  private enum Seal {
    NOT_WANTED,
    PAUSING,
    DUE
  }

  final HostContext context;
  public final Loop loop;
  final RunClock clock;
  final LoopOutput output;
  final RandomGenerator random;
  final OutsideCalls calls;
  final Ticker ticker;

  /** The loop as the node gave it, for the tasks that must run even after the host has ended. */
  private final Loop unboundLoop;

  private final Map<Integer, Group> groups = new TreeMap<>();
  private final ArrayDeque<HostedReplica> unsealed = new ArrayDeque<>();
  private final Interval reports = new Interval(GroupStatus.PERIOD_NANOS);
  private final Admission admission;
  private long nextSealNanos;
  private Seal sealState = Seal.NOT_WANTED;
  private boolean turnComing;
  private volatile long tickedNanos;
  private volatile List<GroupStatus> status = List.of();

  GroupLoop(HostContext context, int index, RandomGenerator random) {
    this.context = context;
    this.random = random;
    unboundLoop = context.ports.loops().get(index);
    loop = context.lifecycle.bindLoop(unboundLoop);
    calls = new OutsideCalls(context, index);
    clock = new RunClock(context::nanoTime);
    output = new LoopOutput(context, this::requestTurn, index);
    admission = new Admission(context.assignment.groups().size(), context.nanoTime());
    ticker = new Ticker(loop, context::nanoTime, clock, this::tick, admission::onRest);
    nextSealNanos = context.nanoTime();
    tickedNanos = context.nanoTime();
  }

  public void start() {
    ticker.start();
  }

  /** From any thread: a node has gone down, which a resting loop must not be slow to see. */
  public void onNodeDown() {
    loop.execute(ticker::wake);
  }

  /**
   * Returns a group, whether or not this node holds a replica of it. It must be called on the loop.
   */
  public Group group(int number) {
    return groups.computeIfAbsent(number, _ -> new Group(this, number));
  }

  public void submit(int group, GroupRequest request, Consumer<GroupReply> then) {
    // Count only requests for groups that this node leads. For the others, a redirect costs no more
    // than a refusal and is more useful to the client.
    boolean counted =
        !(request instanceof GroupRequest.Operation)
            && context.primaries.get(group) == context.self.node();
    if (counted && !admission.tryEnter(group)) {
      context.engine.counters().count(Event.OVERLOAD_REFUSAL);
      then.accept(BUSY);
      return;
    }
    unboundLoop.execute(
        () -> {
          Consumer<GroupReply> answer = counted ? leaving(group, request, then) : then;
          if (context.lifecycle.isOver()) {
            answer.accept(new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN));
          } else {
            context.lifecycle.run(() -> group(group).submit(request, answer));
          }
        });
  }

  /**
   * Frees the request's place in {@link Admission} when it is answered. A command that waits for
   * its effects to settle frees it at once, because that wait depends on an outside service.
   */
  private Consumer<GroupReply> leaving(int group, GroupRequest request, Consumer<GroupReply> then) {
    if (request instanceof GroupRequest.Command command && command.settleMillis() > 0) {
      admission.leave(group);
      return then;
    }
    return reply -> {
      admission.leave(group);
      then.accept(reply);
    };
  }

  /** From the log's writer. A sync wakes only the loops that wait for it. */
  public void onLogDurable() {
    if (output.hasDurable()) {
      loop.execute(this::turn);
    }
  }

  /**
   * Plays this loop's part in a checkpoint round. The result comes once the store has its changes
   * and the log has its copies, and is to be run when the store has flushed.
   */
  public CompletableFuture<Runnable> checkpoint() {
    CompletableFuture<Runnable> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          List<CompletableFuture<Runnable>> parts = new ArrayList<>();
          groups.values().forEach(group -> parts.add(group.checkpoint()));
          CompletableFuture<Runnable> copies = new CompletableFuture<>();
          parts.add(copies);
          output.afterWrites(_ -> copies.complete(output::shrink));
          Runnable whenFlushed = () -> loop.execute(() -> parts.forEach(part -> part.join().run()));
          CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> done.complete(whenFlushed));
        });
    return done;
  }

  List<GroupStatus> status() {
    return status;
  }

  /** From any thread: whether the loop is far behind with its work. */
  boolean isOverloaded() {
    return context.nanoTime() - tickedNanos > OVERLOADED_NANOS;
  }

  /** Closes every group, which answers the requests that still wait. */
  public void close() {
    unboundLoop.execute(() -> groups.values().forEach(Group::close));
  }

  void addUnsealed(HostedReplica replica) {
    unsealed.add(replica);
  }

  /**
   * Has the unsealed replicas sealed as soon as the pace allows, or if lazily, by the next tick.
   */
  void requestSeal(Urgency urgency) {
    if (urgency == Urgency.PROMPT && sealState == Seal.NOT_WANTED) {
      long waitNanos = nextSealNanos - context.nanoTime();
      if (waitNanos > 0) {
        sealState = Seal.PAUSING;
        loop.schedule(waitNanos, this::onSealDue);
      } else {
        onSealDue();
      }
    }
  }

  private void onSealDue() {
    sealState = Seal.DUE;
    requestTurn();
  }

  /** The turn runs after the tasks that are already queued, so it covers all that they lead to. */
  private void requestTurn() {
    if (!turnComing) {
      turnComing = true;
      loop.execute(this::turn);
    }
  }

  private void turn() {
    turnComing = true; // This turn also carries whatever its own steps write and send.
    output.releaseDurable();
    if (sealState == Seal.DUE) {
      seal();
    } else {
      output.flush();
    }
    turnComing = false;
    // A sync that ended before the output said what it awaits has not woken this loop.
    if (sealState == Seal.DUE || output.hasDurable()) {
      requestTurn();
    }
  }

  /**
   * Seals are paced, because an entry costs five nodes much the same work whether it holds one
   * decision or twenty. The pause grows with the last seal's bytes, so a quiet loop hardly waits
   * and a busy one waits the most allowed.
   */
  private void seal() {
    sealState = Seal.NOT_WANTED;
    long sentBefore = output.bytesSent();
    long startNanos = context.nanoTime();
    for (int waiting = unsealed.size(); waiting > 0; waiting--) {
      unsealed.remove().seal();
    }
    output.flush();
    long pauseNanos = (output.bytesSent() - sentBefore) * PAUSE_NANOS_A_BYTE;
    nextSealNanos = startNanos + Math.min(pauseNanos, context.settings.sealNanos());
  }

  /** Returns whether the loop may rest. */
  private boolean tick() {
    tickedNanos = context.nanoTime();
    admission.onTick(tickedNanos);
    boolean idle = true;
    for (Group group : groups.values()) {
      group.tick();
      idle = idle && group.isIdle();
    }
    if (!unsealed.isEmpty()) {
      requestSeal(Urgency.PROMPT);
    }
    if (reports.take(clock.nanos())) {
      calls.review();
      status = groups.values().stream().map(Group::status).filter(Objects::nonNull).toList();
    }
    return idle;
  }
}
