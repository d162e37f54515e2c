package dev.semel.host.loop;

import static dev.semel.host.loop.ModelCluster.CAPACITY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.TurnBudget;
import dev.semel.host.loop.ModelCluster.Tally;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final ModelCluster cluster = new ModelCluster();

  @Test
  void refusesNothingThatTheLoopsHaveTimeFor() {
    assertThat(cluster.run(0.9, 10).refused).isZero();
  }

  @Test
  void refusesNothingForHiccups() {
    cluster.run(0.6, 2);
    for (int second = 0; second < 10; second++) {
      cluster.pause(second % 5, 100);
      assertThat(cluster.run(0.6, 1).refused).isZero();
    }
  }

  @Test
  void refusesNothingForAPauseAsLongAsATakeOver() {
    cluster.run(0.6, 2);
    cluster.pause(0, 400);
    assertThat(cluster.run(0.6, 5).refused).isZero();
  }

  @Test
  void theRequestsThatWaitedForATakeOverGetLongerTurnsForAWhile() {
    Admission admission = new Admission(0);
    long usualNanos = admission.beforeHandlers(0, 0).requests.leftNanos();
    admission.onNewPrimary(0);

    assertThat(admission.beforeHandlers(0, 1).requests.leftNanos()).isGreaterThan(4 * usualNanos);
    assertThat(admission.beforeHandlers(0, MILLISECONDS.toNanos(4_000)).requests.leftNanos())
        .isEqualTo(usualNanos);
  }

  @Test
  void refusesNothingForSlowCommits() {
    cluster.syncNanos = MILLISECONDS.toNanos(200);
    assertThat(cluster.run(0.8, 10).refused).isZero();
  }

  @Test
  void underOverloadServesNearlyAllItCanQuicklyAndSparesQuietGroups() {
    cluster.run(0.8, 2);
    cluster.run(3, 2);
    Tally tally = cluster.run(3, 10);

    assertThat(tally.settled).isGreaterThan(10 * CAPACITY * 9 / 10);
    assertThat(tally.p99Millis()).isLessThan(50);
    assertThat(tally.quietRefused).isZero();
    assertThat(tally.refused).isPositive();
  }

  @Test
  void requestsThatCostFarLessThanTheirCallsAreAdmittedEvenly() {
    cluster.deferredNanos = 100_000;
    cluster.run(0.8, 5);
    cluster.run(4, 5);
    for (int second = 0; second < 10; second++) {
      assertThat(cluster.run(4, 1).waitMillis.size()).isBetween(CAPACITY * 3 / 4, CAPACITY * 9 / 8);
    }
  }

  @Test
  void anOverloadIsNotForgottenWhileTheBackupsStandStill() {
    cluster.run(3, 3);
    for (int second = 0; second < 5; second++) {
      IntStream.range(1, 4).forEach(loop -> cluster.pause(loop, 300));
      assertThat(cluster.run(3, 1).p99Millis()).isLessThan(560);
    }
  }

  @Test
  void stopsRefusingWithinTwoSecondsOfTheOverloadsEnd() {
    for (long syncMillis : new long[] {3, 40}) {
      cluster.syncNanos = MILLISECONDS.toNanos(syncMillis);
      assertThat(cluster.run(3, 5).refused).isPositive();
      cluster.run(0.8, 2);
      assertThat(cluster.run(0.8, 5).refused).isZero();
    }
  }

  @Test
  void anOverloadThatEndsInSilenceIsForgotten() {
    Admission admission = new Admission(0);
    for (long millis = 0; millis < 500; millis += 10) {
      admission.beforeHandlers(0, MILLISECONDS.toNanos(millis)).onLeftOver(100, 0, 0);
      admission.afterHandlers(0, 1, MILLISECONDS.toNanos(millis));
    }
    assertThat(admission.beforeHandlers(0, MILLISECONDS.toNanos(500)).refuses()).isTrue();
    assertThat(admission.beforeHandlers(0, MILLISECONDS.toNanos(5_000)).refuses()).isFalse();
  }

  @Test
  void aGroupThatMovesToAnIdleLoopHasCreditThere() {
    Admission admission = new Admission(0);
    long behindNanos = MILLISECONDS.toNanos(200);
    long nowNanos = MILLISECONDS.toNanos(60_010);
    TurnBudget first = admission.beforeHandlers(behindNanos, nowNanos);
    first.onRun(1);
    first.requests.spend(1_000);
    admission.afterHandlers(behindNanos, 1, nowNanos);
    assertThat(admission.beforeHandlers(behindNanos, nowNanos).requests.leftNanos())
        .isGreaterThan(50 * 1_000);
  }

  @Test
  void theBacklogOfATakeOverHoldsNoRequestBackForHalfASecond() {
    Admission admission = new Admission(0);
    admission.onNewPrimary(0);
    long nanos = MILLISECONDS.toNanos(490);
    assertThat(admission.beforeHandlers(nanos, nanos).requests.leftNanos())
        .isGreaterThan(MILLISECONDS.toNanos(1));
  }

  @Test
  void aPauseOfSecondsIsNoOverload() {
    cluster.run(0.6, 5);
    cluster.pause(0, 2_000);
    assertThat(cluster.run(0.6, 10).refused).isZero();
  }

  @Test
  void aSecondAtHalfSpeedRefusesNothingAndCostsOnlyItsQueue() {
    cluster.run(0.8, 5);
    cluster.slowness = 2;
    assertThat(cluster.run(0.8, 1).refused).isZero();
    cluster.slowness = 1;
    Tally after = cluster.run(0.8, 5);
    assertThat(after.refused).isZero();
    assertThat(after.p99Millis()).isLessThan(600);
  }

  @Test
  void aNodesFirstGroupsAreNotRefusedWhileTheirCodeIsCompiled() {
    cluster.takeOver();
    cluster.slowness = 20;
    assertThat(cluster.run(0.4, 2).refused).isZero();
    cluster.slowness = 1;
    assertThat(cluster.run(0.4, 5).refused).isZero();
  }

  @Test
  void aLoopThatWasFarSlowerStopsRefusingWithinASecond() {
    cluster.slowness = 20;
    assertThat(cluster.run(0.6, 10).refused).isPositive();
    cluster.slowness = 1;
    cluster.run(0.6, 1);
    assertThat(cluster.run(0.6, 5).refused).isZero();
  }

  @Test
  void refusalsEndAfterASlowSpellThoughLateWorkIsDearer() {
    cluster.latenessCost = 0.5;
    cluster.run(0.93, 10);
    cluster.slowness = 2;
    assertThat(cluster.run(0.93, 4).refused).isPositive();
    cluster.slowness = 1;
    cluster.run(0.93, 15);

    assertThat(cluster.run(0.93, 20).refused).isZero();
  }

  @Test
  void aSuddenOverloadIsRefusedWithinASecond() {
    cluster.run(0.8, 5);
    assertThat(cluster.run(3, 1).refused).isGreaterThan(CAPACITY);
    assertThat(cluster.longestTurnNanos).isLessThan(MILLISECONDS.toNanos(200));
  }

  @Test
  void aMildOverloadRefusesLittleMoreThanItsExcess() {
    cluster.run(1.1, 20);
    Tally tally = cluster.run(1.1, 10);
    assertThat(tally.settled).isGreaterThan(10 * CAPACITY * 97 / 100);
    assertThat(tally.p99Millis()).isLessThan(300);
  }

  /** The noise takes about a fifth of the time of turns that are not kept short. */
  @Test
  void onANoisyHostGoodputGoesBeforeShortWaits() {
    cluster.noiseNanos = MILLISECONDS.toNanos(10);
    assertThat(cluster.run(0.8, 10).refused).isZero();
    cluster.run(3, 2);
    assertThat(cluster.run(3, 10).settled).isGreaterThan(10 * CAPACITY * 7 / 10);
    cluster.run(0.6, 3);
    assertThat(cluster.run(0.6, 5).refused).isZero();
  }

  @Test
  void aNoisyHostKeepsNoQueueWhileItRefusesMostRequests() {
    cluster.noiseNanos = MILLISECONDS.toNanos(3);
    cluster.run(3, 5);
    Tally tally = cluster.run(3, 10);
    assertThat(tally.settled).isGreaterThan(10 * CAPACITY * 8 / 10);
    assertThat(tally.p99Millis()).isLessThan(100);
  }

  @Test
  void aHiccupOfEveryLoopNearTheCapacityRefusesNothingAndCostsLittleMoreThanItself() {
    cluster.run(0.95, 10);
    IntStream.range(0, 5).forEach(loop -> cluster.pause(loop, 200));
    Tally tally = cluster.run(0.95, 5);
    assertThat(tally.refused).isZero();
    assertThat(tally.waitMillis).allMatch(millis -> millis < 400);
  }

  @Test
  void fewerRequestsStartWhileOutcomesFallBehindInShortTurns() {
    cluster.outcomesATurn = 2;
    cluster.run(1.5, 20);
    assertThat(cluster.mostBehindNanos).isLessThan(MILLISECONDS.toNanos(2_000));
    assertThat(cluster.run(1.5, 10).settled).isGreaterThan(10 * CAPACITY / 2);
  }

  @Test
  void aBurstOfHalfAsMuchAgainForFiveSecondsRefusesNothing() {
    cluster.latenessCost = 0.5;
    cluster.run(0.85, 5);
    assertThat(cluster.run(1.5 * 0.85, 5).refused).isZero();
    assertThat(cluster.run(0.7, 10).refused).isZero();
  }

  @Test
  void anOverloadEndsThoughTheHostWithholdsAThirdOfEachSecond() {
    cluster.run(3, 3);
    for (int second = 0; second < 8; second++) {
      IntStream.range(0, 5).forEach(loop -> cluster.pause(loop, 330));
      int refused = cluster.run(0.5, 1).refused;
      assertThat(second < 2 ? 0 : refused).isZero();
    }
  }

  @Test
  void aSlowSpellIsNotTakenForASurge() {
    cluster.run(0.7, 5);
    cluster.slowness = 3;
    assertThat(cluster.run(0.7, 2).refused).isZero();
    cluster.slowness = 1;
    assertThat(cluster.run(0.7, 8).refused).isZero();
  }

  @Test
  void anOverloadLeavesOwedWorkPromptAndSoNoDearer() {
    cluster.latenessCost = 0.5;
    cluster.run(0.8, 5);
    cluster.run(3, 10);
    cluster.mostBehindNanos = 0;
    assertThat(cluster.run(3, 10).settled).isGreaterThan(10 * CAPACITY * 9 / 10);
    assertThat(cluster.mostBehindNanos).isLessThan(MILLISECONDS.toNanos(200));
  }
}
