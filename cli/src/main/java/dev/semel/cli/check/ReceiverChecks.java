package dev.semel.cli.check;

import static dev.semel.cli.check.ProtocolViolation.expectEqual;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * The rules of docs/fenced-protocol.md that bind every receiver. Each is tried with a probe of a
 * new cluster.
 */
final class ReceiverChecks {
  static final List<Check> ALWAYS =
      List.of(
          new Check("an effect is accepted once", ReceiverChecks::acceptsOnce),
          new Check("racing repeats are accepted once", ReceiverChecks::acceptsOneOfARace),
          new Check("a repeat with another body is refused", ReceiverChecks::noticesAnotherBody),
          new Check("effects are told apart by their whole ID", ReceiverChecks::tellsIdsApart),
          new Check("an old view is rejected", ReceiverChecks::rejectsOldViews),
          new Check("every call raises the fence", ReceiverChecks::raisesFenceOnEveryCall),
          new Check("a fence covers exactly one group", ReceiverChecks::fencesOneGroup),
          new Check("a call for another store is rejected", ReceiverChecks::rejectsOtherStores),
          new Check("taken lists effects in pages", ReceiverChecks::listsTaken),
          new Check("no call slips past a fence", ReceiverChecks::fencesAtomically),
          new Check("closed effects stay refused", ReceiverChecks::remembersClosed));

  static final Check TOKEN =
      new Check("a sender must show the token", ReceiverChecks::authenticates);

  private static final int RACERS = 8;
  private static final int RACES = 4;

  private ReceiverChecks() {}

  /** {@code step} must crash and restart the receiver. */
  static Check acrossRestart(Runnable step) {
    return new Check(
        "nothing is forgotten in a restart",
        probe -> {
          accept(probe, 1, 1);
          String outcome = accept(probe, 2, 1);
          ProbeCall before = probe.closed(2, "[1,1]").expect("ok");
          step.run();
          probe.effect(3, 1).expectStale(2);
          probe.effect(1, 2).expect("closed");
          expectDuplicate(probe, 2, 2, outcome);
          expectEqual(probe.highest(2), "2", "highest");
          if (before.showsClock()) {
            LeaseChecks.expectNotBack(before.clock(), probe.fence(2).clock());
          }
        });
  }

  private static void acceptsOnce(ProbeSender probe) {
    expectEqual(probe.highest(1), "0", "a new source's highest");
    String outcome = accept(probe, 1, 1);
    expectDuplicate(probe, 1, 1, outcome);
    expectDuplicate(probe, 1, 2, outcome);
    expectEqual(probe.highest(2), "1", "highest");
  }

  private static void acceptsOneOfARace(ProbeSender probe) {
    for (long race = 1; race <= RACES; race++) {
      long sequence = race;
      List<CompletableFuture<ProbeCall>> racers = new ArrayList<>();
      for (int i = 0; i < RACERS; i++) {
        racers.add(start(() -> probe.effect(sequence, 1)));
      }
      long accepted =
          racers.stream()
              .map(racer -> finish(racer).expect("accepted", "duplicate", "in-progress"))
              .filter(exchange -> exchange.result().equals("accepted"))
              .count();
      expectEqual(accepted, 1L, "the number accepted of " + RACERS + " calls for one effect");
    }
  }

  private static void noticesAnotherBody(ProbeSender probe) {
    String outcome = accept(probe, 1, 1);
    probe.effect(1, 1, " ").expect("different-body");
    expectDuplicate(probe, 1, 1, outcome);
  }

  private static void tellsIdsApart(ProbeSender probe) {
    accept(probe, 3, 1);
    accept(probe, 1, 1);
    accept(probe.toOtherDestination(), 1, 1);
    accept(probe.inOtherGroup(), 1, 1);
    accept(probe.inNewCluster(), 1, 1);
    expectEqual(probe.highest(1), "3", "highest");
  }

  private static void rejectsOldViews(ProbeSender probe) {
    // Too close together for a double, and too large for 32 bits.
    long old = 1L << 60;
    long fence = old + 1;
    String outcome = accept(probe, 1, 9);
    probe.fence(fence).expect("ok");
    probe.effect(2, old).expectStale(fence);
    probe.effect(1, 9).expectStale(fence);
    probe.fence(old).expectStale(fence);
    probe.taken(old, 0, 2, 10).expectStale(fence);
    probe.closed(old, "[1,1]").expectStale(fence);
    expectDuplicate(probe, 1, fence, outcome);
    accept(probe, 2, fence);
  }

  private static void raisesFenceOnEveryCall(ProbeSender probe) {
    accept(probe, 1, 2);
    probe.fence(1).expectStale(2);
    probe.effect(1, 3).expect("duplicate");
    probe.fence(2).expectStale(3);
    probe.taken(4, 0, 1, 1).expect("ok");
    probe.fence(3).expectStale(4);
    probe.closed(5, "").expect("ok");
    probe.fence(4).expectStale(5);
  }

  private static void fencesOneGroup(ProbeSender probe) {
    probe.fence(5).expect("ok");
    probe.toOtherDestination().effect(1, 4).expectStale(5);
    probe.inOtherGroup().fence(1).expect("ok");
    probe.inNewCluster().fence(1).expect("ok");
  }

  private static void rejectsOtherStores(ProbeSender probe) {
    ProbeSender stranger = probe.expectingStore("another-store");
    stranger.effect(1, 2).expect("wrong-store");
    stranger.taken(2, 0, 1, 1).expect("wrong-store");
    stranger.closed(2, "[1,1]").expect("wrong-store");
    accept(probe, 1, 1);
  }

  private static void listsTaken(ProbeSender probe) {
    TreeMap<Long, String> taken = new TreeMap<>();
    for (long sequence : new long[] {11, 2, 1, 9, 4, 10}) {
      taken.put(sequence, accept(probe, sequence, 1));
    }
    accept(probe.toOtherDestination(), 3, 1);
    expectEqual(listTaken(probe, 2, 0, 100, 100), taken, "taken in (0, 100]");
    expectEqual(listTaken(probe, 2, 1, 10, 2), taken.subMap(2L, 11L), "taken in (1, 10] by twos");
    expectEqual(listTaken(probe, 2, 4, 8, 2), Map.of(), "taken in (4, 8]");
  }

  /**
   * A new primary resends every effect that {@code taken} does not list, so an older view's call
   * for such an effect must never be accepted afterwards.
   */
  private static void fencesAtomically(ProbeSender probe) {
    for (long race = 1; race <= RACES; race++) {
      long view = race;
      long after = (race - 1) * RACERS;
      Map<Long, CompletableFuture<ProbeCall>> racers = new TreeMap<>();
      for (long i = after + 1; i <= after + RACERS; i++) {
        long sequence = i;
        racers.put(sequence, start(() -> probe.effect(sequence, view)));
      }
      probe.fence(view).expect("ok"); // A round trip, to let the racers get under way.
      probe.fence(view + 1).expect("ok");
      Map<Long, String> listed = listTaken(probe, view + 1, after, after + RACERS, RACERS);
      racers.values().forEach(racer -> finish(racer).expect("accepted", "stale-view"));
      // An effect that was listed while in progress may have been given back since.
      Map<Long, String> kept = listTaken(probe, view + 1, after, after + RACERS, RACERS);
      racers.forEach(
          (sequence, racer) -> {
            boolean givenBack = "".equals(listed.get(sequence)) && !kept.containsKey(sequence);
            expectEqual(
                finish(racer).result(),
                listed.containsKey(sequence) && !givenBack ? "accepted" : "stale-view",
                "by what taken listed after the fence, the result of racing effect " + sequence);
          });
    }
  }

  private static void remembersClosed(ProbeSender probe) {
    Map<Long, String> open = new TreeMap<>();
    for (long sequence : new long[] {1, 2, 3, 5, 6}) {
      open.put(sequence, accept(probe, sequence, 1));
    }
    probe.closed(1, "[1,2],[5,5]").expect("ok");
    JsonNode reply = probe.closed(1, "[6,6],[8,8]").json();
    expectEqual(reply.path("store").asText(), probe.store(), "the store in the reply to closed");
    expectEqual(reply.path("highest").toString(), "6", "highest in the reply to closed");
    for (long sequence : new long[] {1, 2, 5, 6}) {
      probe.effect(sequence, 1).expect("closed");
      open.remove(sequence);
    }
    expectEqual(listTaken(probe, 1, 0, 10, 10), open, "taken, once the rest are closed,");
    probe.effect(3, 1).expect("duplicate");
    accept(probe, 4, 1);
  }

  private static void authenticates(ProbeSender probe) {
    for (ProbeSender forger : List.of(probe.showingToken(null), probe.showingToken("wrong"))) {
      forger.fence(2).expectRejected(401);
      forger.effect(1, 2).expectRejected(401);
      forger.taken(2, 0, 1, 1).expectRejected(401);
      forger.closed(2, "[1,1]").expectRejected(401);
    }
    accept(probe, 1, 1);
  }

  static String accept(ProbeSender probe, long sequence, long view) {
    return probe.effect(sequence, view).expect("accepted").outcome();
  }

  private static void expectDuplicate(ProbeSender probe, long sequence, long view, String outcome) {
    String repeated = probe.effect(sequence, view).expect("duplicate").outcome();
    expectEqual(repeated, outcome, "the status and Base64 body of a duplicate");
  }

  /** Follows the pages to the end. An effect in progress has an empty outcome. */
  private static Map<Long, String> listTaken(
      ProbeSender probe, long view, long after, long through, int limit) {
    Map<Long, String> listed = new TreeMap<>();
    for (long cursor = after; cursor < through; ) {
      JsonNode page = probe.taken(view, cursor, through, limit).json();
      boolean wellFormed = page.path("taken").isArray() && page.path("taken").size() <= limit;
      long last = cursor;
      for (JsonNode item : page.path("taken")) {
        wellFormed &= item.path(0).longValue() > last;
        last = item.path(0).longValue();
        listed.put(last, item.size() == 1 ? "" : item.path(1) + "," + item.path(2));
      }
      long next = page.path("through").longValue();
      if (!wellFormed || last > through || (next != through && (next != last || last == cursor))) {
        throw new ProtocolViolation(
            "this is not a page of at most %d in (%d, %d]: %s"
                .formatted(limit, cursor, through, page));
      }
      cursor = next;
    }
    return listed;
  }

  private static CompletableFuture<ProbeCall> start(Supplier<ProbeCall> call) {
    return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
  }

  private static ProbeCall finish(CompletableFuture<ProbeCall> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ProtocolViolation violation ? violation : e;
    }
  }
}
