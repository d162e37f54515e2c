package dev.semel.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.semel.client.Keys;
import dev.semel.lab.record.WallClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A shopper that takes its first step a minute after a run of 10 s should have begun. */
class ArrivalsTest implements Arrivals.Operations {
  private static final long SECOND = 1_000_000;

  /** With a read for every four, that makes 10,000 requests a second. */
  private static final int RATE = 8000;

  private final long startMicros = WallClock.micros() - 60 * SECOND;
  private final List<Long> scheduled = new ArrayList<>();
  private final LoadControls controls;
  private final Arrivals arrivals;

  ArrivalsTest() {
    Workload workload = new Workload();
    workload.rate = RATE;
    workload.warmUp = 0;
    workload.duration = 10;
    controls = new LoadControls(workload);
    Customers customers = new Customers(workload, 0, 1);
    arrivals =
        new Arrivals(workload, controls, startMicros, customers, this, new SplittableRandom(1));
  }

  @Test
  void lateShopperSendsTheWholeScheduleInShortStepsWithItsOwnTimes() {
    catchUp();

    assertThat(scheduled).isSorted().allMatch(micros -> micros >= 0 && micros < 10 * SECOND);
    for (int second = 0; second < 10; second++) {
      assertThat(scheduledIn(second)).isCloseTo(10_000, withinPercentage(4));
    }
  }

  @Test
  void surgeThatEndedWhileTheShopperWasLateIsStillSent() {
    controls.setPace(3, startMicros + 4 * SECOND);
    controls.setPace(1, startMicros + 5 * SECOND);
    catchUp();

    assertThat(scheduledIn(3)).isCloseTo(10_000, withinPercentage(4));
    assertThat(scheduledIn(4)).isCloseTo(30_000, withinPercentage(4));
    assertThat(scheduledIn(5)).isCloseTo(10_000, withinPercentage(4));
  }

  @Test
  void hotSurgeGoesToAFewKeysOfOneGroupAndLeavesTheOthersTheirRate() {
    Workload workload = new Workload();
    workload.hotSurge = 4;
    Customers customers = new Customers(workload, 0, 1);
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Integer> draws = new HashMap<>();
    for (int i = 0; i < 30_000; i++) {
      draws.merge(customers.draw(random, 3), 1, Integer::sum);
    }

    draws.values().removeIf(count -> count < 1000);
    assertThat(draws.values()).hasSize(4).allMatch(count -> count > 4700 && count < 5500);
    assertThat(draws.keySet())
        .map(rank -> Keys.groupOf(customers.key(rank), workload.groups))
        .containsOnly(Keys.groupOf(customers.key(0), workload.groups));
  }

  private void catchUp() {
    boolean finished = false;
    while (!finished) {
      int before = scheduled.size();
      finished = arrivals.step();
      assertThat(scheduled.size() - before).isBetween(1, Arrivals.MOST_A_STEP);
    }
  }

  private long scheduledIn(int second) {
    return scheduled.stream().filter(micros -> micros / SECOND == second).count();
  }

  @Override
  public void place(int customer, long scheduledMicros) {
    scheduled.add(scheduledMicros - startMicros);
  }

  @Override
  public void read(int customer, long scheduledMicros) {
    scheduled.add(scheduledMicros - startMicros);
  }

  @Override
  public boolean finished() {
    return true;
  }
}
