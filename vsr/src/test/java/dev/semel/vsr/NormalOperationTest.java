package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.semel.vsr.message.Message.PrepareOk;
import java.util.List;
import org.junit.jupiter.api.Test;

class NormalOperationTest extends Script {
  @Test
  void everyReplicaCommitsThePrimarysEntriesInOrder() {
    a.append("x");
    a.append("y");
    runMillis(100);

    assertThat(List.of(a, b, c, d, e))
        .allSatisfy(node -> assertThat(node.committed()).containsExactly("x", "y"));
  }

  @Test
  void anEntryWaitsForItsThirdDurableCopy() {
    c.diskStalled = d.diskStalled = e.diskStalled = true;
    a.append("x");
    assertThat(c.log()).containsExactly("x");
    assertThat(a.committed()).isEmpty();

    c.diskStalled = false;
    settle();
    assertThat(a.committed()).containsExactly("x");
  }

  @Test
  void threeBackupsCommitWithoutThePrimarysDisk() {
    a.diskStalled = e.diskStalled = true;
    long op = a.append("x");

    assertThat(a.committed()).containsExactly("x");
    assertThat(a.replica.log().durableOp()).isLessThan(op);
  }

  @Test
  void aRoundThatComesWithAnEntryIsAnsweredByThatEntrysAcknowledgement() {
    sent.clear();
    long round = a.primaryLog.requestRound();
    long op = a.append("x");

    assertThat(sentBy(b, PrepareOk.class))
        .extracting(PrepareOk::op, PrepareOk::round)
        .containsExactly(tuple(op, round));
  }

  @Test
  void aRoundWaitsForStalledDisksOnlyUntilTheNextRound() {
    List.of(a, b, c, d, e).forEach(node -> node.diskStalled = true);
    long round = a.primaryLog.requestRound();
    a.append("x");
    runMillis(60);
    assertThat(a.primaryLog.confirmedRound()).isGreaterThanOrEqualTo(round);

    runMillis(2_000);
    assertThat(a.primaryLog.inContact()).isTrue();
  }

  @Test
  void aRoundNeedsAMajorityButNoDisk() {
    List.of(a, b, c, d, e).forEach(node -> node.diskStalled = true);
    lose(post -> post.to() != a && post.to() != b);
    long round = a.primaryLog.requestRound();
    settle();
    assertThat(a.primaryLog.confirmedRound()).isLessThan(round);

    heal();
    runMillis(60);
    assertThat(a.primaryLog.confirmedRound()).isGreaterThanOrEqualTo(round);
  }

  @Test
  void aBackupWithNoRoomStillGivesUpAnEarlierViewsEntriesAndTakesNoOthers() {
    cutOff(a, e);
    a.append("lost");
    runMillis(100);
    assertThat(e.log()).containsExactly("lost");
    crash(a);
    runMillis(2000);
    primary().append("later");
    e.hasRoom = false;

    heal();
    runMillis(2000);

    assertThat(e.log()).isEmpty();
    e.hasRoom = true;
    runMillis(2000);
    assertThat(e.committed()).containsExactly("later");
  }

  @Test
  void aBackupThatMissedEntriesIsSentThemAgain() {
    lose(post -> post.to() == e);
    a.append("x");
    heal();
    a.append("y");
    runMillis(100);

    assertThat(e.committed()).containsExactly("x", "y");
  }

  @Test
  void aBackupBeyondThePrimarysMemoryIsToldToTakeASnapshot() {
    lose(post -> post.to() == e);
    a.forgetThrough(a.append("x"));
    heal();
    runMillis(100);

    assertThat(e.snapshotSource).isEqualTo(a.self);
  }

  @Test
  void aSnapshotKeepsTheEntriesThatFollowOnFromIt() {
    long op = a.append("x");
    a.append("y");

    e.replica.onSnapshotInstalled(a.replica.log().checkpointAt(op));

    assertThat(e.log()).containsExactly("y");
  }
}
