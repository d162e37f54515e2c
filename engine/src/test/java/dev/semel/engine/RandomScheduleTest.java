package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static dev.semel.engine.TestGroup.command;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tasks in any order, with views, checkpoints, cold rows and failing services drawn from a seed.
 */
class RandomScheduleTest {
  private static final int ORDERS = 60;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 300));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyOrderIsChargedOnceAndShippedOnce(long seed) {
    TestGroup group = new TestGroup(seed);
    Random random = group.random;
    DestinationKind kind = DestinationKind.values()[(int) (seed % 3)];
    Duration lifetime =
        kind == DestinationKind.IDEMPOTENCY_KEY ? Duration.ofHours(1) : Duration.ZERO;
    group.destinations = List.of(Destination.of("pay", kind, lifetime), Destination.fenced("ship"));
    group.limits = Limits.DEFAULT.withLittleMemory(1 + random.nextInt(8));
    group.rows.cold = random::nextBoolean;
    List<Service> services = List.of(group.services.get("pay"), group.services.get("ship"));
    for (Service service : services) {
      service.pageLimit = 1 + random.nextInt(5);
      service.losesReply = _ -> random.nextInt(10) == 0;
    }
    Map<Integer, String> answers = new TreeMap<>();
    group.newView(0);
    for (int step = 0; step < 6000; step++) {
      step(group, services, answers);
    }

    services.forEach(service -> service.down = false);
    group.run(Duration.ofMillis(200));
    IntStream.range(0, ORDERS).forEach(order -> place(group, order, answers));
    group.runSeconds(40);
    List<EffectReport> unknown =
        ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, true, null, 1000)))
            .effects();
    assertThat(services.getFirst().actions)
        .doesNotHaveDuplicates()
        .hasSizeBetween(ORDERS - unknown.size(), ORDERS);
    assertThat(unknown)
        .allMatch(
            effect -> kind == DestinationKind.AT_MOST_ONCE && effect.state() == State.UNKNOWN);
    unknown.forEach(
        effect -> group.ask(new GroupRequest.ResolveEffect(effect.id(), FakeServices.OK, null, 0)));
    group.runSeconds(30);

    assertThat(answers.values()).hasSize(ORDERS).doesNotHaveDuplicates();
    assertThat(services.getLast().actions).hasSize(ORDERS).doesNotHaveDuplicates();
    assertThat(services.getLast().taken).isEmpty();
    assertThat(group.read("sum")).isEqualTo(String.valueOf(ORDERS));
    assertThat(group.primary.report().destinations())
        .allMatch(d -> d.open() == 0 && d.alarm() == null);
    group.checkpoint();
    assertThat(group.rows.scan(new byte[] {1}, new byte[] {2}, 1)).as("effects' rows").isEmpty();
  }

  private static void step(TestGroup group, List<Service> services, Map<Integer, String> answers) {
    Random random = group.random;
    int draw = random.nextInt(1000);
    int uncommitted = group.log.size() - group.commit;
    if (draw < 500 && !group.tasks().isEmpty()) {
      group.tasks().remove(random.nextInt(group.tasks().size())).run();
    } else if (draw < 850) {
      group.tick();
    } else if (draw < 950) {
      group.replicate(group.commit + random.nextInt(uncommitted + 1));
    } else if (draw < 975) {
      place(group, random.nextInt(ORDERS), answers);
    } else if (draw < 990) {
      group.checkpoint(group.commit - random.nextInt(4));
    } else if (draw < 995) {
      Service service = services.get(random.nextInt(services.size()));
      service.down = !service.down;
    } else {
      if (random.nextBoolean()) {
        group.primary.quiesce();
      }
      group.newView(random.nextInt(uncommitted + 2));
    }
  }

  private static void place(TestGroup group, int order, Map<Integer, String> answers) {
    group.primary.submit(
        command("key" + order, "order", "\"o" + order + "\"", 100L * (order % 2)),
        reply -> {
          if (reply instanceof GroupReply.Done) {
            assertThat(body(reply)).isEqualTo(answers.computeIfAbsent(order, _ -> body(reply)));
          }
        });
  }
}
