package dev.semel.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.AgreedTime;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Node 1's view of the time. Each test gives the five clocks' errors, or null for a silent node.
 */
class MemberClocksTest {
  private static final long DAY = 86_400_000;
  private static final Members MEMBERS =
      new Members(0, IntStream.rangeClosed(1, 5).mapToObj(node -> new Member(node, node)).toList());

  private long trueMillis = 1_800_000_000_000L;
  private long nanos = -3_000_000_000L;
  private long ownError;
  private final MemberClocks clocks = new MemberClocks(1, () -> trueMillis + ownError, () -> nanos);

  @Test
  void twoWrongClocksMoveNothingEvenIfOneIsThePrimarys() {
    for (long error : new long[] {DAY, -DAY, -3_000}) {
      run(error, error, 0L, 0L, 0L);
      assertOnTime();
      run(0, error, error, 0L, 0L);
      assertOnTime();
    }
  }

  @Test
  void aPrimaryThatIsALittleFastCountsDelaysFromItsOwnClockAndFiresByTheOthers() {
    run(3_000, 0L, 0L, 0L, 0L);
    assertThat(time()).isEqualTo(new AgreedTime(trueMillis - 1, trueMillis + 3_000));
  }

  @Test
  void aBareMajorityThatDisagreesFiresByItsSlowestAndCountsNoDelay() {
    run(DAY, DAY, 0L, 0L, 0L);
    run(DAY, DAY, 0L, null, null);
    assertThat(time())
        .isEqualTo(new AgreedTime(trueMillis - 1, AgreedTime.UNKNOWN, trueMillis - 5_001, DAY + 1));
    run(0, 0L, null, null, null);
    assertThat(time().reachedMillis()).isEqualTo(AgreedTime.UNKNOWN);
  }

  @Test
  void aDeadlineMayHavePassedThoughOneClockOfABareMajorityIsSlow() {
    run(0, 0L, -DAY, null, null);
    assertDeadlinesOnTime();
    run(-DAY, 0L, 0L, null, null);
    assertDeadlinesOnTime();
  }

  @Test
  void aPrimaryWhoseClockWasJustSetBackStartsNoOverdueCall() {
    run(0, 0L, 0L, 0L, 300_000L);
    ownError = -1_800_000;
    pass(500);
    hear(0L, 0L, 0L, 300_000L);
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 1_800)).isTrue();
  }

  @Test
  void absentMembersVouchForTheRightClocksOfABareMajority() {
    for (long error : new long[] {DAY, -DAY}) {
      for (long own : new long[] {0, error}) {
        // A clock that jumps ahead after they have left looks like a standstill of the others.
        long early = Math.max(error, 0);
        run(Math.max(own, 0), own == 0 ? early : 0, 0L, 0L, 0L);
        run(own, error - own, 0L, null, null);
        assertDeadlinesOnTime();
        assertThat(time().deadlinesMillis()).isBetween(trueMillis - 5_001, trueMillis);
      }
    }
  }

  @Test
  @ExpectedToFail("Known issue: deadline-waits-for-the-clocks")
  void aDeadlineIsJudgedThoughTheAbsentMembersWereNeverHeard() {
    run(0, DAY, 0L, null, null);
    assertDeadlinesOnTime();
  }

  @Test
  @ExpectedToFail("Known issue: deadline-waits-for-the-clocks")
  void aDeadlineIsJudgedThoughAClockHasJumpedAheadSinceTheyLeft() {
    run(0, 0L, 0L, 0L, 0L);
    run(0, DAY, 0L, null, null);
    assertDeadlinesOnTime();
  }

  @Test
  @ExpectedToFail("Known issue: deadline-waits-for-the-clocks")
  void orThePrimarysHas() {
    run(0, 0L, 0L, 0L, 0L);
    run(DAY, 0L, 0L, null, null);
    assertDeadlinesOnTime();
  }

  /**
   * At most two of the five clocks are left behind. The other heard ones ran, or were corrected.
   */
  @ParameterizedTest
  @CsvSource({"-40000, -40000, 0, 0", "-40000, -40000, 0,", "0, -40000, 0,", "0, -40000, -40000,"})
  void theyDoNotVouchForBackupsThatSharedThePrimarysStandstill(
      long own, Long second, Long third, Long fourth) {
    run(0, 0L, 0L, 0L, 0L);
    run(0, 0L, 0L, fourth, null);
    trueMillis += 40_000;
    run(own, second, third, fourth, null);
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
    assertThat(time().vouchedMillis()).isEqualTo(AgreedTime.UNKNOWN);
  }

  @Test
  void theyVouchForThePrimaryAloneWhileAFastClockKeepsItsLead() {
    run(0, DAY, DAY, 0L, 0L);
    run(0, DAY, DAY, null, null);
    assertDeadlinesOnTime();

    pass(60_000); // The process is paused, and heartbeats queue up.
    hear(DAY - 60_000, DAY - 60_000, null, null);
    run(0, DAY, DAY, null, null);
    assertDeadlinesOnTime();
  }

  @ParameterizedTest
  @CsvSource({"0, 60000, 1", "0, 2000, 30", "86400000, 60000, 1"})
  void aLeadThatHasChangedMayBeThePrimarysStandstill(long firstLead, long stopMillis, int stops) {
    run(0, firstLead, firstLead, 0L, 0L);
    run(0, firstLead, firstLead, null, null);
    for (int stop = 1; stop <= stops; stop++) {
      trueMillis += stopMillis;
      run(-stop * stopMillis, 0L, 0L, null, null);
    }
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
  }

  @Test
  void aHeartbeatThatQueuedDuringAStandstillVouchesForNothing() {
    run(0, 0L, 0L, 0L, 0L);
    trueMillis += DAY;
    ownError = -DAY;
    hear(0L, 0L, null, null);
    pass(1_000);
    hear(0L, 0L, -DAY, -DAY);
    run(-DAY, 0L, 0L, null, null);
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
  }

  @Test
  void theyDoNotVouchForAMachineWhoseClocksHaveBothStoodStill() {
    run(0, 0L, 0L, 0L, 0L);
    trueMillis += DAY;
    run(-DAY, 0L, 0L, null, null);
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersThatLeftAsAStandstillBeganNoLongerCountAsHeard(boolean haveQueuedHeartbeats) {
    run(0, 0L, 0L, 0L, 0L);
    trueMillis += 40_000;
    ownError = -40_000;
    hear(0L, 0L, null, null);
    if (haveQueuedHeartbeats) {
      pass(20);
      hear(null, null, -39_000L, -39_000L);
    }
    for (int beat = 0; beat < 200; beat++) {
      assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
      assertThat(time().presentMillis()).isEqualTo(AgreedTime.UNKNOWN);
      pass(50);
      hear(0L, 0L, null, null);
    }
  }

  @Test
  @ExpectedToFail("Known issue: woken-machine-calls-before-it-hears")
  void aMachineThatHasStoodStillStartsNoOverdueCallBeforeItHearsAPeer() {
    run(0, 0L, 0L, 0L, 0L);
    trueMillis += DAY;
    ownError = -DAY;
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
  }

  @Test
  void aBackupsClockThatJumpsAheadHidesTheTimeForOneSecond() {
    run(0, 0L, 0L, 0L, 0L);
    for (int beat = 0; beat <= 20; beat++) {
      pass(50);
      hear(DAY, 0L, 0L, 0L);
    }
    assertOnTime();
  }

  @Test
  void aStandstillIsNoticedThoughAMemberThatLeftWithItWasAlreadySlow() {
    run(0, 0L, 0L, -6_000L, -6_000L);
    trueMillis += 40_000;
    ownError = -40_000;
    pass(50);
    hear(0L, 0L, null, null);
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
  }

  @Test
  @ExpectedToFail("Known issue: jumping-clock-hides-the-time")
  void oneThatGoesOnJumpingAheadHidesItNoLonger() {
    run(0, 0L, 0L, 0L, 0L);
    for (int beat = 0; beat < 200; beat++) {
      pass(50);
      hear(6_000L * (1 + beat / 10), 0L, 0L, 0L);
      if (beat > 20) {
        assertOnTime();
      }
    }
  }

  @Test
  void aStandstillIsNoticedThoughAPeersQueuedHeartbeatsShowNoSingleJump() {
    run(0, 0L, 0L, 0L, 0L);
    trueMillis += 40_000;
    ownError = -40_000;
    for (long age = 39_950; age >= 0; age -= 50) {
      hear(-age, -age, null, null);
    }
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
  }

  @Test
  @ExpectedToFail("Known issue: jumping-clock-hides-the-time")
  void aBackupsClockThatJumpsAheadDelaysNothing() {
    run(0, 0L, 0L, 0L, 0L);
    for (int beat = 0; beat < 10; beat++) {
      pass(50);
      hear(DAY, 0L, 0L, 0L);
    }
    assertOnTime();
  }

  @Test
  void aClockThatIsSetBackDoesNotRunOnAsItWas() {
    run(0, 0L, 0L, -DAY, -DAY);
    long lastShownByThree = trueMillis;
    pass(500);
    hear(0L, -3_000L, -DAY, -DAY);
    assertThat(time().reachedMillis()).isLessThanOrEqualTo(lastShownByThree);
  }

  @Test
  void aSilentPeersClockDoesNotRunOn() {
    run(0, 0L, 0L, -DAY, -DAY);
    long lastShownByThree = trueMillis;
    pass(500);
    hear(0L, null, -DAY, -DAY);
    assertThat(time().reachedMillis()).isEqualTo(lastShownByThree - 1);
  }

  @Test
  void heartbeatsThatQueuedDuringAPauseSetNoClockBack() {
    run(0, 0L, 0L, 0L, 0L);
    long reachedBefore = time().reachedMillis();
    pass(60_000);
    hear(-60_000L, -60_000L, -60_000L, -60_000L);
    assertThat(time()).isEqualTo(new AgreedTime(reachedBefore, trueMillis));
    hear(0L, 0L, 0L, 0L);
    assertOnTime();
  }

  @Test
  void aMachineThatWasSuspendedWaitsForFreshHeartbeats() {
    run(0, 0L, 0L, 0L, 0L);
    trueMillis += 60_000;
    assertThat(time().presentMillis()).isEqualTo(AgreedTime.UNKNOWN);
    hear(-60_000L, -60_000L, -60_000L, -60_000L);
    assertThat(time().presentMillis()).isEqualTo(AgreedTime.UNKNOWN);
    run(0, 0L, 0L, 0L, 0L);
    assertOnTime();
  }

  private void assertDeadlinesOnTime() {
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis - 2)).isTrue();
    assertThat(clocks.mayHavePassed(MEMBERS, trueMillis)).isFalse();
  }

  private void assertOnTime() {
    assertDeadlinesOnTime();
    assertThat(time().reachedMillis()).isBetween(trueMillis - 3_000, trueMillis);
    assertThat(time().presentMillis()).isBetween(trueMillis - 1, trueMillis);
  }

  private AgreedTime time() {
    return clocks.agreedAmong(MEMBERS);
  }

  @Test
  void aNodeWithAWrongClockJudgesSignaturesByTheOthers() {
    run(DAY, DAY, 0L, 0L, 0L);
    assertThat(clocks.likeliestMillis()).isBetween(trueMillis - 1, trueMillis);
    run(0, -DAY, null, null, null);
    assertThat(clocks.likeliestMillis()).isEqualTo(trueMillis);
  }

  private void run(long own, Long... peers) {
    ownError = own;
    for (int beat = 0; beat < 200; beat++) {
      pass(50);
      hear(peers);
    }
  }

  private void hear(Long... errors) {
    for (int i = 0; i < errors.length; i++) {
      if (errors[i] != null) {
        clocks.onHeartbeat(i + 2, trueMillis + errors[i]);
      }
    }
  }

  private void pass(long millis) {
    trueMillis += millis;
    nanos += millis * 1_000_000;
  }
}
