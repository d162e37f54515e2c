package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.Prepare;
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

  private long roundsToBInASecond() {
    sent.clear();
    runMillis(1_000);
    return sent.stream().filter(it -> it.to() == b && it.message() instanceof Prepare).count();
  }
}
