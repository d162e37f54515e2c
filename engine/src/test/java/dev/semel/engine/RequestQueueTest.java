package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.RequestQueue.Waiting;
import dev.semel.primary.report.Counters;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestQueueTest {
  private static final int LIMIT = 500;

  private final RequestQueue queue = new RequestQueue(LIMIT, new Counters());
  private final List<String> refused = new ArrayList<>();
  private long nowNanos;

  @Test
  void aKeyPastItsLimitIsRefusedAndItsNeighboursAreServedInTheirTurn() {
    int neighboursServed = 0;
    for (int turn = 1; turn <= 10; turn++) {
      for (int i = 0; i < 400; i++) {
        add(i % 10 == 9 ? "neighbour " + i : "hot");
      }
      for (int i = 0; i < 100; i++) {
        neighboursServed += "hot".equals(queue.remove().key()) ? 0 : 1;
      }
      queue.refuseOverdue(0, nowNanos);
      assertThat(neighboursServed).isEqualTo(40 * turn);
    }
    assertThat(refused).hasSize(3_000).containsOnly("hot");
  }

  @Test
  void aTurnWithNoTimeSparesAHotKeysNeighboursOnce() {
    add("neighbour");
    for (int i = 0; i < 100; i++) {
      add("hot");
    }
    queue.refuseOverdue(0, nowNanos);
    assertThat(refused).containsOnly("hot");
    queue.refuseOverdue(0, nowNanos);
    assertThat(refused).endsWith("neighbour");
  }

  @Test
  void aKeyThatFillsTheQueueKeepsNoOtherOut() {
    for (int i = 0; i < LIMIT; i++) {
      add("hot");
    }
    add("neighbour");
    assertThat(refused).containsExactly("hot");
    assertThat(queue.takeRefused()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queriesAndCommandsEachGetHalfOfAFullQueueWhicheverComeFirst(boolean queriesFirst) {
    for (int i = 0; i < 4 * LIMIT; i++) {
      if ((i < 2 * LIMIT) == queriesFirst) {
        add("key " + i);
      } else {
        queue.add(
            new GroupRequest.Command("app", "key " + i, "put", "once", new byte[0], 0),
            _ -> {},
            0,
            0);
      }
    }
    assertThat(queue.size()).isEqualTo(LIMIT);
    assertThat(Stream.generate(queue::remove).limit(LIMIT))
        .filteredOn(it -> it.request() instanceof GroupRequest.Query)
        .hasSize(LIMIT / 2);
  }

  @Test
  void anOperatorsRequestIsNeverOverdue() {
    queue.add(new GroupRequest.ListEffects(null, false, null, 1), _ -> refused.add("list"), 0, -1);
    add("client");
    queue.refuseOverdue(0, nowNanos);
    assertThat(refused).containsExactly("client");
  }

  @Test
  void eachKeysRequestsStayInOrder() {
    Random random = new Random(1);
    Map<String, Long> latest = new HashMap<>();
    for (int step = 0; step < 100_000; step++) {
      boolean filling = step / 5_000 % 2 == 0;
      if (queue.size() == 0 || random.nextInt(100) < (filling ? 56 : 44)) {
        add("key " + (int) Math.exp(random.nextDouble(12)));
      } else {
        Waiting next = queue.remove();
        assertThat(next.sinceNanos()).isGreaterThan(latest.getOrDefault(next.key(), -1L));
        latest.put(next.key(), next.sinceNanos());
      }
    }
  }

  private void add(String key) {
    GroupRequest query = new GroupRequest.Query("app", key, "get", Map.of());
    queue.add(query, _ -> refused.add(key), 0, nowNanos++);
  }
}
