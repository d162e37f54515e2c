package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SandboxTimerOrderTest implements Application {
  /** UTF-16 has these in the other order. */
  private static final List<String> NAMES =
      List.of(Character.toString(0xFF21), Character.toString(0x1F600));

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "begin",
        Integer.class,
        Set.of(),
        (tx, input) -> {
          NAMES.forEach(name -> tx.schedule(name, Duration.ofDays(1), "begin", input));
          return input;
        });
    registry.command(
        "catch-up",
        Integer.class,
        (tx, input) -> {
          tx.schedule("close", tx.now().minusSeconds(30), "begin", input);
          tx.schedule("open", tx.now().minusSeconds(60), "begin", input);
          return input;
        });
  }

  @Test
  void timersThatAreDueTogetherAreInANodesOrder() {
    Sandbox semel = new Sandbox(this);
    semel.command("ann", "begin", 1);

    assertThat(semel.timers()).extracting(it -> it.name()).containsExactlyElementsOf(NAMES);
  }

  @Test
  void overdueTimersKeepTheOrderOfTheirTimes() {
    Sandbox semel = new Sandbox(this);
    semel.command("ann", "catch-up", 1);

    assertThat(semel.timers()).extracting(it -> it.name()).containsExactly("open", "close");
  }
}
