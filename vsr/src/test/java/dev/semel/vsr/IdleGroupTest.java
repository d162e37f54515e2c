package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.Prepare;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleGroupTest extends Script {
  @Test
  void backupsThatAreInStepGetFourRoundsASecond() {
    assertThat(roundsToBInASecond()).isEqualTo(4);
    assertThat(a.primaryLog.inContact()).isTrue();
  }

  @Test
  void aCommitGetsNoRoundOfItsOwnAndStillReachesTheBackups() {
    a.append("x");
    runMillis(10);

    assertThat(roundsToBInASecond()).isEqualTo(4);
    assertThat(b.replica.log().commit()).isEqualTo(a.replica.log().lastOp());
  }

  @Test
  void aNodeThatIsDownDoesNotKeepTheOthersBusy() {
    crash(e);
    a.append("x");
    runMillis(100);

    assertThat(roundsToBInASecond()).isEqualTo(4);
  }

  @Test
  void aBackupThatIsUpAndDoesNotAnswerIsAskedTwentyTimesASecond() {
    lose(post -> post.from() == e);
    a.append("x");

    assertThat(roundsToBInASecond()).isEqualTo(20);
  }

  @Test
  void anIdlePrimaryLosesContactWithinASecondEvenIfItsPeersLookHealthy() {
    runMillis(1_000);
    lose(post -> post.from() != b && post.to() == a);
    runMillis(700);

    assertThat(a.primaryLog.inContact()).isFalse();
  }

  @Test
  void aBackupIsNotSteadyOnceItsPrimaryLooksDown() {
    assertThat(b.replica.isSteady()).isTrue();
    crash(a);

    assertThat(b.replica.isSteady()).isFalse();
  }

  @Test
  void aSleepingGroupSendsNothingAndKeepsItsViewAndItsContact() {
    fallAsleep();
    runMillis(60_000);
    assertThat(sent).isEmpty();
    assertThat(a.primaryLog.inContact()).isTrue();
    assertThat(a.replica.primaryRole().isCaughtUp(b.self)).isTrue();
    a.append("x");
    assertThat(a.committed()).containsExactly("x");
    assertThat(b.replica.followsSleepingPrimary()).isFalse();
  }

  @Test
  void aPrimaryThatWakesAndIsNotAnsweredLosesContactAsSoonAsAnyOther() {
    fallAsleep();
    runMillis(10_000);
    lose(post -> post.to() == a);
    long round = a.primaryLog.requestRound();
    runMillis(700);
    assertThat(a.primaryLog.confirmedRound()).isLessThan(round);
    assertThat(a.primaryLog.inContact()).isFalse();
  }

  @Test
  void aSleepingPrimaryWhosePulsesStopIsReplacedThoughItsNodeLooksHealthy() {
    fallAsleep();
    lose(post -> post.from() == a);
    List.of(b, c, d, e).forEach(node -> node.lastPulseNanos = nowNanos());
    runMillis(4_200);
    assertThat(primary()).isNotEqualTo(a);
  }

  @Test
  void aBackupThatRestartsWakesItsPrimary() {
    fallAsleep();
    b.restart();
    runMillis(500);
    assertThat(b.replica.primary()).isEqualTo(a.self);
  }

  private void fallAsleep() {
    assertThat(a.replica.primaryRole().trySleep()).isFalse();
    runMillis(20);
    assertThat(a.replica.primaryRole().trySleep()).isTrue();
    assertThat(b.replica.followsSleepingPrimary()).isTrue();
    sent.clear();
  }

  private long roundsToBInASecond() {
    sent.clear();
    runMillis(1_000);
    return sent.stream().filter(it -> it.to() == b && it.message() instanceof Prepare).count();
  }
}
