package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Large rows, effects and answers, most of which compress to nothing, on a node with little memory.
 * The order of tasks, views, checkpoints and outages is drawn from a seed.
 */
class RandomBytesTest {
  private static final int MEMORY_BYTES = 8 << 20;
  private static final int ORDERS = 80;
  private static final int ROWS = 40;
  private static final int EFFECTS_AN_ORDER = 3;

  private TestGroup group;
  private Scripted app;
  private final List<GroupRequest.Command> orders = new ArrayList<>();
  private final Set<Integer> confirmed = new HashSet<>();
  private final List<String> wrong = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void memoryStaysBoundedAndNothingIsLost(long seed) {
    group = new TestGroup(seed);
    app = new Scripted(group);
    Random random = group.random;
    group.limits = Limits.DEFAULT.withMemory(8 << 20, MEMORY_BYTES, MEMORY_BYTES / 3);
    group.rows.cold = random::nextBoolean;
    app.onOutcome = (tx, _) -> tx.put("outcomes", check(tx, 2, "outcomes") + 1);
    IntStream.range(0, ORDERS).forEach(order -> orders.add(order(order)));

    group.newView(0);
    for (int step = 0; step < 4_000; step++) {
      step(random);
      assertThat(group.engine.memoryBytes()).isLessThan(5L * MEMORY_BYTES / 2);
    }
    group.services.get("pay").down = false;
    for (int round = 0; round < 200 && !isDone(); round++) {
      IntStream.range(0, ORDERS).filter(it -> !confirmed.contains(it)).forEach(this::place);
      group.runSeconds(1);
      group.checkpoint();
    }

    assertThat(wrong).isEmpty();
    assertThat(group.warnings).noneMatch(warning -> warning.contains("the handler"));
    assertThat(isDone()).as("every order is confirmed, and every effect closed").isTrue();
    assertThat(group.services.get("pay").actions.stream().map(body -> body.substring(0, 8)))
        .hasSize(ORDERS * EFFECTS_AN_ORDER)
        .doesNotHaveDuplicates();
    assertThat(TestGroup.body(group.ask(app.query((records, _) -> check(records, 1, "outcomes")))))
        .isEqualTo(Integer.toString(ORDERS * EFFECTS_AN_ORDER));
    assertThat(group.rows.largestWriteBytes).isLessThan(MEMORY_BYTES / 4);
  }

  private boolean isDone() {
    return confirmed.size() == ORDERS
        && group.primary.report().opened()
        && group.primary.report().pendingOutcomes() == 0
        && group.report("pay").open() == 0;
  }

  private void step(Random random) {
    int draw = random.nextInt(1000);
    int uncommitted = group.log.size() - group.commit;
    if (draw < 550 && !group.tasks().isEmpty()) {
      group.tasks().remove(random.nextInt(group.tasks().size())).run();
    } else if (draw < 800) {
      group.tick();
    } else if (draw < 900) {
      group.replicate(group.commit + random.nextInt(uncommitted + 1));
    } else if (draw < 950) {
      place(random.nextInt(ORDERS));
    } else if (draw < 985) {
      int rows = 1 + random.nextInt(12);
      for (int i = random.nextInt(4); i >= 0; i--) {
        group.submit(app.query((records, _) -> check(records, rows, "orders")));
      }
    } else if (draw < 994) {
      group.checkpoint(group.commit - random.nextInt(4));
    } else if (draw < 998) {
      group.services.get("pay").down ^= true;
    } else {
      group.newView(random.nextInt(uncommitted + 2));
    }
  }

  private void place(int order) {
    group.primary.submit(
        orders.get(order),
        reply -> {
          if (reply instanceof GroupReply.Done done && done.status() == 200) {
            confirmed.add(order);
            if (done.body().length != sizeOf(order) / 4 + 2) {
              wrong.add("the answer to order " + order);
            }
          }
        });
  }

  private GroupRequest.Command order(int order) {
    GroupRequest.Command command = app.command(tx -> decide(tx, order));
    long settleMillis = order % 2 * 2_000L;
    return new GroupRequest.Command(
        "shop", "ann", "run", command.idempotencyKey(), command.body(), settleMillis);
  }

  /** Writes a large row, and beside it a small one that says which order wrote it. */
  private static String decide(Transaction tx, int order) {
    String row = "row" + order % ROWS;
    if (order % 3 == 0) {
      tx.put(row, contents(order));
    } else {
      tx.put(row, contents(order), Duration.ofDays(1));
    }
    tx.put("writer of " + row, order);
    for (int i = 0; i < EFFECTS_AN_ORDER; i++) {
      byte[] body = Arrays.copyOf(contents(order), i == 1 ? sizeOf(order) / 8 : 20);
      System.arraycopy("%5d %2d".formatted(order, i).getBytes(UTF_8), 0, body, 0, 8);
      tx.emit(Effect.call("pay", "", body).then(Scripted.OUTCOME, ""));
    }
    return "x".repeat(sizeOf(order) / 4);
  }

  /** Fails the run if a row differs from what its writer wrote, and returns a counter. */
  private static int check(Records records, int rows, String counter) {
    int count = records.get(counter, Integer.class).orElse(0);
    for (int i = 0; i < rows; i++) {
      String row = "row" + (count + 7 * i + rows) % ROWS;
      byte[] found = records.get(row, byte[].class).orElse(null);
      byte[] written =
          records
              .get("writer of " + row, Integer.class)
              .map(RandomBytesTest::contents)
              .orElse(null);
      if (!Arrays.equals(found, written)) {
        throw new IllegalStateException(row + " is not what its writer wrote");
      }
    }
    return count;
  }

  private static int sizeOf(int order) {
    return new Random(order).nextInt(100_000, 600_000);
  }

  /** One in five starts with noise. */
  private static byte[] contents(int order) {
    byte[] noise = new byte[order % 5 == 0 ? 50_000 : 16];
    new Random(order).nextBytes(noise);
    return Arrays.copyOf(noise, sizeOf(order));
  }
}
