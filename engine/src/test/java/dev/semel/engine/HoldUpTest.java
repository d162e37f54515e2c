package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Effects that fail or hang do not keep new ones waiting. */
class HoldUpTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private int orders;

  /** How the service treats a bad effect. */
  enum Poison {
    TURNED_AWAY,
    SERVER_ERROR,
    HANGS
  }

  private void start(Poison poison) {
    start(group, poison);
  }

  private static void start(TestGroup group, Poison poison) {
    Service pay = group.services.get("pay");
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(24)),
            Destination.fenced("ship"));
    pay.instead =
        body ->
            !body.startsWith("bad")
                ? null
                : switch (poison) {
                  case TURNED_AWAY -> FakeServices.response(429, "{}");
                  case SERVER_ERROR -> FakeServices.response(500, "{}");
                  case HANGS -> FakeServices.TIMED_OUT;
                };
    pay.delayMillis = body -> poison == Poison.HANGS && body.startsWith("bad") ? 30_000 : 0;
    group.newView();
  }

  private void order(String key, String kind) {
    order(group, key, kind);
  }

  private void order(TestGroup group, String key, String kind) {
    String id = kind + orders++;
    group.submit(
        new GroupRequest.Command("shop", key, "order", id, ('"' + id + '"').getBytes(UTF_8), 0));
  }

  @ParameterizedTest(name = "{0}, of {1} keys")
  @CsvSource({
    "TURNED_AWAY, 1",
    "TURNED_AWAY, 300",
    "SERVER_ERROR, 1",
    "SERVER_ERROR, 300",
    "HANGS, 1",
    "HANGS, 300"
  })
  void newEffectsPassAFewHundredBadOnes(Poison poison, int keys) {
    start(poison);
    for (int i = 0; i < 300; i++) {
      order("noisy" + i % keys, "bad");
      group.run(Duration.ofMillis(10));
    }
    for (int round = 1; round <= 30; round++) {
      for (int i = 0; i < 10; i++) {
        order("quiet" + i, "good");
      }
      group.runSeconds(5);
      assertThat(pay.actions).as("round " + round).hasSize(10 * round);
    }

    pay.instead = _ -> null;
    pay.delayMillis = _ -> 0;
    group.runSeconds(45);
    assertThat(pay.actions).hasSize(600).doesNotHaveDuplicates();
  }

  /** A 429 lifts an effect's mark, so each of its retries waits for a new one to commit. */
  @ParameterizedTest
  @CsvSource({"TURNED_AWAY", "SERVER_ERROR"})
  void retriesThatComeDueTogetherTakeHalfOfTheConcurrency(Poison poison) {
    start(poison);
    for (int i = 0; i < 100; i++) {
      order("noisy" + i, "bad");
      IntStream.range(0, 6).forEach(_ -> order("quiet", "good"));
      group.run(Duration.ofMillis(10));
    }
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.runSeconds(10);
    pay.delayMillis = _ -> 20_000;
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);

    assertThat(group.report("pay").inFlight()).isEqualTo(32);
  }

  /** The groups share one rate, at which a turn for each would take over 15 s. */
  @ParameterizedTest
  @CsvSource({"TURNED_AWAY", "SERVER_ERROR", "HANGS"})
  void badEffectsInManyGroupsOfANodeHoldUpNoNewOne(Poison poison) {
    List<TestGroup> groups = startOnOneNode(32, poison);
    for (int i = 0; i < 200; i++) {
      for (TestGroup each : groups) {
        order(each, "noisy" + i, "bad");
      }
      runTogether(groups, 1);
    }
    for (int round = 1; round <= 5; round++) {
      runTogether(groups, 3_500);
      order("quiet" + round, "good");
      runTogether(groups, 500);
      assertThat(pay.actions).as("round " + round).hasSize(round);
    }
  }

  @ParameterizedTest
  @CsvSource({"TURNED_AWAY", "SERVER_ERROR"})
  void groupsWithOnlyBadEffectsHoldUpNoOtherGroupsBacklog(Poison poison) {
    List<TestGroup> groups = startOnOneNode(13, poison);
    for (TestGroup each : groups) {
      each.ask(new GroupRequest.SetPaused("pay", true));
      for (int i = 0; i < 1000; i++) {
        order(each, "key" + i, each.equals(group) && i >= 600 ? "good" : "bad");
        each.drain();
      }
    }
    groups.forEach(each -> each.ask(new GroupRequest.SetPaused("pay", false)));
    runTogether(groups, 12_000);

    assertThat(pay.actions).hasSize(400);
  }

  private List<TestGroup> startOnOneNode(int count, Poison poison) {
    start(poison);
    List<TestGroup> groups = new ArrayList<>(List.of(group));
    for (int seed = 2; seed <= count; seed++) {
      TestGroup other = new TestGroup(seed);
      other.sharedEngine = group.engine;
      start(other, poison);
      groups.add(other);
    }
    return groups;
  }

  private static void runTogether(List<TestGroup> groups, int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      groups.forEach(each -> each.run(Duration.ofMillis(10)));
    }
  }

  @ParameterizedTest
  @CsvSource({"TURNED_AWAY", "SERVER_ERROR", "HANGS"})
  void oneKeysStreamOfBadEffectsHoldsUpNoOtherKey(Poison poison) {
    start(poison);
    for (int tick = 1; tick <= 9000; tick++) {
      order("noisy", "bad");
      if (tick % 10 == 0) {
        order("quiet" + tick, "good");
      }
      group.run(Duration.ofMillis(10));
      if (tick > 1000) {
        assertThat(tick / 10 - pay.actions.size()).as("waiting at tick " + tick).isLessThan(30);
      }
    }
  }
}
