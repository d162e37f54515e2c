package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class NodePaceTest {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  private final NodePace pace = new NodePace();
  private double handlersWork;

  @Test
  void aQuietNodeHardlyWaitsAndKeepsToOneLoop() {
    runSeconds(10, () -> 0.25);

    assertThat(pace.intervalNanos()).isLessThan(MICROSECONDS.toNanos(100));
    assertThat(pace.isApart()).isFalse();
  }

  @Test
  void aNodeWithOneLoopSlowsItsTurnsBeforeThatIsFull() {
    runSeconds(10, () -> 0.95);

    assertThat(pace.intervalNanos()).isGreaterThan(MILLISECONDS.toNanos(2));
  }

  @Test
  void theCostOfTurnsAloneNeverMakesThemLong() {
    handlersWork = 0.6;
    runSeconds(10, () -> 3);
    assertThat(pace.intervalNanos()).isEqualTo(MILLISECONDS.toNanos(3));

    handlersWork = 1.2;
    runSeconds(10, () -> 2);
    assertThat(pace.intervalNanos()).isEqualTo(MILLISECONDS.toNanos(7));
    assertThat(pace.leastLoops()).isBetween(3, 4);
  }

  /** Each turn of each loop has a cost of its own, so the pace changes the work that sets it. */
  @Test
  void everyLoadHasOnePaceToWhichItReturnsAfterAHiccup() {
    for (double load = 0.1; load < 3; load += 0.1) {
      double orders = load;
      handlersWork = load / 2;
      DoubleSupplier work = () -> orders + Math.min(orders, 2.5e6 / (pace.intervalNanos() + 1));
      runSeconds(10, work);
      long before = pace.intervalNanos();
      runSeconds(1, () -> 9);
      runSeconds(3, work);

      Set<Boolean> apart = new HashSet<>();
      for (int second = 0; second < 10; second++) {
        runSeconds(1, work);
        apart.add(pace.isApart());
        assertThat(pace.intervalNanos()).isBetween(before * 9 / 10, before * 11 / 10 + 10_000);
      }
      assertThat(apart).hasSize(1);
    }
  }

  private void runSeconds(int seconds, DoubleSupplier work) {
    for (int period = 0; period < 10 * seconds; period++) {
      pace.review(
          PERIOD_NANOS,
          (long) (work.getAsDouble() * PERIOD_NANOS),
          (long) (handlersWork * PERIOD_NANOS));
    }
  }
}
