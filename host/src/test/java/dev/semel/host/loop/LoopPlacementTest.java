package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LoopPlacementTest {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
  private static final int GROUPS = 13;

  /** The share of its time that a loop in use spends on its turns, whatever they hold. */
  private static final double OVERHEAD = 0.25;

  private int loops = 3;
  private double processorShare = 1;
  private LoopPlacement placement = new LoopPlacement(loops, GROUPS);
  private final SplittableRandom random = new SplittableRandom(1);

  /** The share of a loop's time that each group asks for. */
  private final double[] demand = new double[GROUPS];

  private int[] loopOf = new int[GROUPS];
  private int moves;

  @Test
  void onlyAGroupThatFillsALoopGetsHelpAndOnlyWhileOneIsSpare() {
    Arrays.fill(demand, 0.01);
    demand[3] = 0.9;
    runSeconds(10);
    assertThat(IntStream.range(0, GROUPS).filter(group -> placement.helperOf(group) >= 0))
        .containsExactly(3);

    Arrays.fill(demand, 0, 3, 0.9);
    runSeconds(10);
    assertThat(placement.helperOf(3)).isNegative();
  }

  @Test
  void groupsThatAreTakenOverGetRoomAtTheNextReview() {
    Arrays.fill(demand, 0.09);
    Arrays.fill(loopOf, 9, GROUPS, LoopPlacement.NOT_LED);
    runSeconds(20);
    assertThat(loopsInUse()).isEqualTo(2);

    Arrays.fill(loopOf, 9, GROUPS, 0);
    runPeriods(1);
    assertThat(loads()).allMatch(load -> load < 0.5);
  }

  @Test
  void aLightLoadStaysOnTheFirstLoop() {
    Arrays.fill(demand, 0.03);
    runSeconds(60);

    assertThat(moves).isZero();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void groupsGatherWhenTheWorkStopsAltogether() {
    Arrays.fill(demand, 0.15);
    runSeconds(2);
    long[] tasks = new long[GROUPS];
    Arrays.fill(tasks, 1);
    for (int period = 0; period < 100; period++) {
      loopOf = placement.review(PERIOD_NANOS, 0, 1, tasks, loopOf);
    }

    assertThat(loopOf).containsOnly(0);
  }

  @Test
  void aSurgeIsSpreadEvenlyWithinTwoSeconds() {
    Arrays.fill(demand, 0.15);
    runSeconds(2);

    assertThat(loads()).allSatisfy(load -> assertThat(load).isBetween(0.55, 0.8));
  }

  @Test
  void aModerateLoadUsesOnlyTheLoopsThatItNeeds() {
    Arrays.fill(demand, 0.07);
    runSeconds(10);

    assertThat(loopOf).containsOnly(0, 1);
  }

  @Test
  void aNodeThatCollectsOftenKeepsTimeForThatOnAFourthLoop() {
    loops = 8;
    placement = new LoopPlacement(loops, GROUPS);
    Arrays.fill(demand, 0.1);
    runSeconds(10);
    moves = 0;
    runSeconds(600);

    assertThat(loopsInUse()).isEqualTo(4);
    assertThat(moves).isZero();
  }

  @Test
  void aSteadyLoadMovesNothingOnceItIsSpread() {
    Arrays.fill(demand, 0.1);
    runSeconds(10);
    moves = 0;
    runSeconds(600);

    assertThat(moves).isZero();
  }

  @Test
  void groupsTradeLoopsWhereNoSingleMoveWouldHelp() {
    System.arraycopy(new double[] {0.45, 0.45, 0.25, 0.25, 0.35, 0.35}, 0, demand, 0, 6);
    Arrays.fill(loopOf, 6, GROUPS, LoopPlacement.NOT_LED);
    runSeconds(10);
    System.arraycopy(new int[] {0, 0, 1, 1, 2, 2}, 0, loopOf, 0, 6);
    runSeconds(1);
    moves = 0;
    runSeconds(600);

    assertThat(loads()).containsOnly(0.7);
    assertThat(moves).isZero();
  }

  @Test
  void loopsThatAreKeptForSlackGoOnlyAfterACalm() {
    Arrays.fill(demand, 0.03);
    placement.keepAtLeast(3);
    runSeconds(10);
    assertThat(loopOf).contains(0, 1, 2);

    placement.keepAtLeast(1);
    runSeconds(1);
    assertThat(loopsInUse()).isEqualTo(3);
    runSeconds(20);
    assertThat(loopsInUse()).isEqualTo(1);
  }

  @Test
  void catchingUpAfterAHiccupAddsNoLoop() {
    allowLoops(8);
    Arrays.fill(demand, 0.06);
    runSeconds(10);
    long before = loopsInUse();
    for (int hiccup = 0; hiccup < 10; hiccup++) {
      Arrays.fill(demand, 0.12);
      runPeriods(3);
      Arrays.fill(demand, 0.06);
      for (int period = 0; period < 30; period++) {
        runPeriods(1);
        assertThat(loopsInUse()).isEqualTo(before);
      }
    }
  }

  @Test
  void nothingMovesWhileEveryLoopIsFull() {
    Arrays.fill(demand, 0.2);
    runSeconds(10);
    moves = 0;
    for (int second = 0; second < 60; second++) {
      long[] tasks = new long[GROUPS];
      Arrays.setAll(tasks, _ -> random.nextLong(9_000, 11_000) * random.nextInt(2, 4));
      int[] wanted = placement.review(10 * PERIOD_NANOS, 30 * PERIOD_NANOS, 1, tasks, loopOf);
      moves += Arrays.equals(wanted, loopOf) ? 0 : 1;
      loopOf = wanted;
    }

    assertThat(moves).isLessThan(5);
  }

  @Test
  void aHotGroupGetsALoopToItself() {
    Arrays.fill(demand, 0.03);
    demand[4] = 0.7;
    runSeconds(10);

    assertThat(loads()[loopOf[4]]).isEqualTo(0.7);
  }

  @Test
  void groupsThatArriveOnOneLoopAfterAFailOverAreEvenedOut() {
    Arrays.fill(demand, 0.13);
    Arrays.fill(loopOf, 9, GROUPS, LoopPlacement.NOT_LED);
    runSeconds(10);
    Arrays.fill(loopOf, 9, GROUPS, 0);
    runSeconds(5);

    assertThat(loads()).allSatisfy(load -> assertThat(load).isBetween(0.5, 0.7));
  }

  @Test
  void groupsGatherWhenOneLoopWouldDoAlthoughTwoMakeMoreWorkOfIt() {
    Arrays.fill(demand, 0.15);
    loopOf[0] = LoopPlacement.NOT_LED;
    runSeconds(5);
    Arrays.fill(demand, 0.03);
    runSeconds(10);

    assertThat(loopOf[0]).isEqualTo(LoopPlacement.NOT_LED);
    assertThat(Arrays.copyOfRange(loopOf, 1, GROUPS)).containsOnly(0);
  }

  @Test
  void aNodeTakesManyLoopsOnlyWhileThereAreProcessorsForThem() {
    allowLoops(8);
    Arrays.fill(demand, 0.24);
    runSeconds(10);
    assertThat(loopsInUse()).isGreaterThan(5);

    processorShare = 0.6;
    runSeconds(20);
    assertThat(loopsInUse()).isEqualTo(4);
  }

  @Test
  void twoGroupsThatOverfillALoopArePartedThoughTheOtherLoopsHaveTime() {
    allowLoops(8);
    Arrays.fill(loopOf, 6, GROUPS, LoopPlacement.NOT_LED);
    long[] tasks = new long[GROUPS];
    Arrays.fill(tasks, 1_000);
    for (int period = 0; period < 200; period++) {
      loopOf = placement.review(PERIOD_NANOS, 3 * PERIOD_NANOS, 1, tasks, loopOf);
    }
    assertThat(Arrays.copyOf(loopOf, 6)).doesNotHaveDuplicates();
  }

  @Test
  void noOtherGroupSharesAHotGroupsLoopOrItsHelper() {
    allowLoops(6);
    Arrays.fill(demand, 0.08);
    demand[4] = 0.9;
    runSeconds(10);
    assertThat(loads()[loopOf[4]]).isEqualTo(0.9);
    assertThat(loads()[placement.helperOf(4)]).isZero();
  }

  private void allowLoops(int count) {
    loops = count;
    placement = new LoopPlacement(count, GROUPS);
  }

  private long loopsInUse() {
    return IntStream.range(0, loops).filter(placement::isInUse).count();
  }

  private Double[] loads() {
    Double[] loads = new Double[loops];
    Arrays.fill(loads, 0.0);
    for (int group = 0; group < GROUPS; group++) {
      if (loopOf[group] != LoopPlacement.NOT_LED) {
        loads[loopOf[group]] += demand[group];
      }
    }
    return loads;
  }

  private void runSeconds(int seconds) {
    runPeriods(seconds * 10);
  }

  /** A loop does no more than its time allows, and each measure is off by up to a fifth. */
  private void runPeriods(int periods) {
    for (int period = 0; period < periods; period++) {
      Double[] loads = loads();
      long[] tasks = new long[GROUPS];
      double busy = Arrays.stream(loads).filter(load -> load > 0).count() * OVERHEAD;
      for (int group = 0; group < GROUPS; group++) {
        if (loopOf[group] != LoopPlacement.NOT_LED) {
          double done = demand[group] / Math.max(1, loads[loopOf[group]]);
          tasks[group] = Math.round(10_000 * done * random.nextDouble(0.8, 1.2));
          busy += done * random.nextDouble(0.8, 1.2);
        }
      }
      int[] wanted =
          placement.review(
              PERIOD_NANOS, (long) (busy * PERIOD_NANOS), processorShare, tasks, loopOf);
      moves += Arrays.equals(wanted, loopOf) ? 0 : 1;
      loopOf = wanted;
    }
  }
}
