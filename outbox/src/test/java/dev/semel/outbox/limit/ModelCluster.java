package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest.ShareRate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes whose 64 groups call one service through the real permits. Effects are only counted. */
final class ModelCluster {
  static final int GROUPS = 64;

  /** What a call gets. The status 0 is a timeout. */
  record Reply(int status, long millis) {}

  final Random random = new Random(1);
  final List<DestinationLimits> nodes;
  final List<Group> groups;

  Supplier<Reply> service = () -> new Reply(200, 1);
  IntSupplier nextGroup = () -> random.nextInt(GROUPS);
  RateBroker broker = new RateBroker(GROUPS, 0);
  IntPredicate reachesBroker = _ -> true;
  IntPredicate hearsBroker = _ -> true;

  /** The times of the calls in the last run, and how many of them were answered. */
  final List<Long> callMillis = new ArrayList<>();

  long answered;
  long millis;
  private final Map<Long, List<Runnable>> due = new HashMap<>();

  final class Group {
    final int node;
    final CallPermits permits;
    boolean inContact = true;
    int fresh;
    int backlog;
    int open;
    int answered;
    private int inFlight;

    /** The attempts so far of each retry that is due. */
    private final ArrayDeque<Integer> retries = new ArrayDeque<>();

    Group(int number) {
      node = number % nodes.size();
      permits = new CallPermits(nodes.get(node), new GroupId(1, number, GROUPS), 0, 0);
    }

    void inherit(int effects) {
      backlog += effects;
      open += effects;
    }

    private void tick() {
      permits.tick(
          backlog + retries.size() > 0, open - fresh - backlog - inFlight, true, nanos(), 0);
      permits.renewRate(node, inContact, this::ask, nanos());
      dispatch();
    }

    private void ask(ShareRate request, Consumer<GroupReply> then) {
      if (reachesBroker.test(node)) {
        GroupReply reply = new GroupReply.RateShared(broker.share(request, nanos()));
        if (hearsBroker.test(node)) {
          after(random.nextInt(2, 70), () -> then.accept(reply));
        }
      }
    }

    private void dispatch() {
      for (Permit permit;
          fresh + backlog + retries.size() > 0
              && (permit = permits.acquire(fresh, backlog, retries.size(), inFlight, nanos()))
                  != null; ) {
        fresh -= permit.line() == Line.NEW ? 1 : 0;
        backlog -= permit.line() == Line.BACKLOG ? 1 : 0;
        call(permit, 1 + (permit.line() == Line.RETRY ? retries.remove() : 0));
      }
      backlog += Math.max(0, fresh - 32);
      fresh = Math.min(fresh, 32);
    }

    private void call(Permit permit, int attempts) {
      long calledNanos = nanos();
      Reply reply = service.get();
      callMillis.add(millis);
      inFlight++;
      after(
          reply.millis,
          () -> {
            inFlight--;
            if (reply.status == 200) {
              open--;
              answered++;
              ModelCluster.this.answered++;
              permits.onAnswer(permit, attempts, calledNanos, nanos());
            } else {
              permits.onFailure(
                  permit, new FailedCall(reply.status, attempts, true, calledNanos), nanos());
              after(
                  RetryPolicy.CALL.nanos(attempts, random) / 1_000_000,
                  () -> retries.add(attempts));
            }
            dispatch();
          });
    }
  }

  ModelCluster(int nodeCount, Destination destination) {
    nodes = Stream.generate(() -> new DestinationLimits(destination)).limit(nodeCount).toList();
    groups = IntStream.range(0, GROUPS).mapToObj(Group::new).toList();
    IntStream.range(0, nodeCount).forEach(this::tickLater);
  }

  long nanos() {
    return MILLISECONDS.toNanos(millis);
  }

  int open() {
    return groups.stream().mapToInt(group -> group.open).sum();
  }

  int untried() {
    return groups.stream().mapToInt(group -> group.fresh + group.backlog).sum();
  }

  /** A latency with this median, and a 99th percentile of about seven times as much. */
  long around(int medianMillis) {
    return Math.round(medianMillis * Math.exp(0.815 * random.nextGaussian()));
  }

  /** Counts afresh. */
  void run(double seconds, int offeredPerSecond) {
    callMillis.clear();
    answered = 0;
    groups.forEach(group -> group.answered = 0);
    double offered = 0;
    for (long end = millis + Math.round(1000 * seconds); millis < end; ) {
      millis++;
      for (offered += offeredPerSecond / 1000.0;
          offered >= 1;
          offered -= random.nextExponential()) {
        Group group = groups.get(nextGroup.getAsInt());
        group.fresh++;
        group.open++;
        group.dispatch();
      }
      due.getOrDefault(millis, List.of()).forEach(Runnable::run);
      due.remove(millis);
    }
  }

  /** Nodes do not tick in step. */
  private void tickLater(int node) {
    after(
        random.nextInt(8, 13),
        () -> {
          for (int number = node; number < GROUPS; number += nodes.size()) {
            groups.get(number).tick();
          }
          tickLater(node);
        });
  }

  private void after(long delayMillis, Runnable task) {
    due.computeIfAbsent(millis + Math.max(1, delayMillis), _ -> new ArrayList<>()).add(task);
  }
}
