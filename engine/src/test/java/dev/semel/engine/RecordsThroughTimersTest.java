package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A command stores a card for a second, and only the last step of its flow reads it. Each letter of
 * a flow is a step: {@code c} is a call, and any other is a timer with that command.
 */
class RecordsThroughTimersTest implements Application {
  private static final Duration STEP = Duration.ofSeconds(60);

  private final TestGroup group = new TestGroup(1);
  private final List<Boolean> found = new ArrayList<>();

  RecordsThroughTimersTest() {
    group.applications = List.of(this);
    group.limits = Limits.DEFAULT.withIdempotencyRetention(Duration.ofSeconds(10));
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "place",
        String.class,
        Set.of("pay"),
        (tx, steps) -> {
          tx.put("card", "visa", Duration.ofSeconds(1));
          return next(tx, steps);
        });
    for (String command : List.of("a", "b", "z")) {
      registry.internal(command, String.class, Set.of("pay"), this::next);
    }
    registry.outcome("heard", (tx, outcome) -> next(tx, outcome.context()));
  }

  private Object next(Transaction tx, String steps) {
    if (steps.isEmpty()) {
      found.add(tx.get("card", String.class).isPresent());
    } else if (steps.startsWith("c")) {
      tx.emit(Effect.call("pay", "/", 1).then("heard", steps.substring(1)));
    } else {
      tx.schedule("next" + steps.length(), STEP, steps.substring(0, 1), steps.substring(1));
    }
    return 0;
  }

  @ParameterizedTest
  @CsvSource({"az, false", "abz, true", "ac, false", "acz, true", "cacbcz, false"})
  void itLastsThroughTimersAndTheirCalls(String steps, boolean isCold) {
    group.limits = isCold ? group.limits.withMemory(8 << 20, 1 << 30, 0) : group.limits;
    group.rows.cold = () -> isCold;
    place(steps);
    takeSteps(steps.length());

    assertThat(found).containsExactly(true);
  }

  @Test
  void itLastsThroughTheCallOfATimerThatWasLate() {
    place("ac");
    group.ask(new GroupRequest.SetTimersPaused(true));
    runSeconds(300);
    group.ask(new GroupRequest.SetTimersPaused(false));
    takeSteps(1);

    assertThat(found).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"aaa", "ababa", "acaca"})
  void aFlowThatRepeatsItselfLetsItExpire(String steps) {
    place(steps);
    takeSteps(steps.length());

    assertThat(found).containsExactly(false);
  }

  private void place(String steps) {
    byte[] input = ('"' + steps + '"').getBytes(UTF_8);
    group.services.get("pay").down = true;
    group.newView().ask(new GroupRequest.Command("shop", "ann", "place", "k", input, 0));
  }

  /** Each call waits for most of a step, and each step has another primary. */
  private void takeSteps(int steps) {
    for (int step = 0; step <= steps; step++) {
      group.services.get("pay").down = true;
      runSeconds(120);
      group.services.get("pay").down = false;
      group.newView();
      runSeconds(10);
    }
  }

  private void runSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      group.runSeconds(1);
      group.checkpoint();
    }
  }
}
