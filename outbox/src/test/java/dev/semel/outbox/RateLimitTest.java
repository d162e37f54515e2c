package dev.semel.outbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.Priority;
import dev.semel.outbox.limit.RateLimiter;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.QuotaGrant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateLimitTest {
  private static final int GROUPS = 64;
  private static final int LED_HERE = 16;
  private static final int SECONDS = 200;

  @ParameterizedTest(name = "{0} calls a second, {1} busy groups")
  @CsvSource({"4, 1", "4, 4", "100, 1", "100, 16", "8000, 1", "8000, 3", "8000, 16"})
  void aNodesBusyGroupsShareThePartsOfAllThatItLeads(int limit, int busy) {
    RateLimiter share = new RateLimiter(Destination.fenced("sms").withCallsPerSecond(limit));
    List<CallPermits> queues =
        Stream.generate(() -> new CallPermits(share, 0, GROUPS, 0)).limit(LED_HERE).toList();
    int[] calls = new int[busy];
    // Ticks come a little late, as on a real loop.
    for (long millis = 0; millis < 1000 * SECONDS; millis += 11) {
      for (int group = 0; group < busy; group++) {
        while (queues
            .get(group)
            .tryAcquire(1000, Priority.NEW_EFFECTS, MILLISECONDS.toNanos(millis))) {
          calls[group]++;
        }
      }
    }
    int nodesPart = limit * SECONDS * LED_HERE / GROUPS;
    assertThat(IntStream.of(calls).sum()).isCloseTo(nodesPart, withinPercentage(1));
    assertThat(IntStream.of(calls).boxed()).allMatch(made -> made > 0.8 * nodesPart / busy);
  }

  @Test
  void idleNodesLendTheirPartsAndTakeThemBackWithinTheLimit() {
    Cluster cluster = new Cluster();
    cluster.run(5, node -> node == 1);
    assertThat(cluster.run(5, node -> node == 1)[1])
        .isCloseTo(5 * Cluster.LIMIT, withinPercentage(2));
    assertThat(cluster.run(5, node -> node <= 2)[2]).isGreaterThan(4 * Cluster.LIMIT / 4);

    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int busy = random.nextInt(32);
      cluster.run(1 + random.nextInt(4), node -> ((busy >> node) & 1) == 1);
    }
    assertThat(cluster.mostInASecond)
        .isBetween(Cluster.LIMIT * 98 / 100, Cluster.LIMIT * 103 / 100);
  }

  /** Four nodes that lead one group each, and hear each other's notes 100 ms late. */
  private static final class Cluster {
    static final int LIMIT = 2000;

    private final SortedMap<Integer, RateLimiter> shares = new TreeMap<>();
    private final SortedMap<Integer, CallPermits> queues = new TreeMap<>();
    private final SortedMap<Integer, QuotaGrant> notes = new TreeMap<>();
    private final ArrayDeque<Long> lastSecond = new ArrayDeque<>();
    private long millis;
    int mostInASecond;

    Cluster() {
      for (int node = 1; node <= 4; node++) {
        shares.put(node, new RateLimiter(Destination.fenced("sms").withCallsPerSecond(LIMIT)));
        queues.put(node, new CallPermits(shares.get(node), 0, 4, 0));
      }
    }

    /** Returns the calls made, by node. */
    int[] run(int seconds, IntPredicate isBusy) {
      int[] calls = new int[5];
      for (long end = millis + 1000L * seconds; millis < end; millis += 10) {
        if (millis % 100 == 0) {
          exchange();
        }
        queues.forEach(
            (node, queue) -> {
              while (isBusy.test(node)
                  && queue.tryAcquire(1000, Priority.NEW_EFFECTS, MILLISECONDS.toNanos(millis))) {
                calls[node]++;
                lastSecond.add(millis);
              }
            });
        lastSecond.removeIf(at -> at <= millis - 1000);
        mostInASecond = Math.max(mostInASecond, lastSecond.size());
      }
      return calls;
    }

    private void exchange() {
      SortedMap<Integer, QuotaGrant> sent = new TreeMap<>(notes);
      shares.forEach(
          (node, share) -> {
            SortedMap<Integer, QuotaGrant> heard = new TreeMap<>(sent);
            heard.remove(node);
            notes.put(node, share.exchange(node, heard, MILLISECONDS.toNanos(millis)));
          });
    }
  }
}
