package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message.Announce;
import dev.semel.vsr.message.Message.CommitPoint;
import dev.semel.vsr.message.Message.Diverged;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.port.ReplicaSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No host exchanges durable positions here, so a peer never detects an old disk. */
class OldDiskTest extends Script {
  private static final long FAR_VIEW = 70L << Integer.SIZE;

  private final List<ScriptedNode> all = List.of(a, b, c, d, e);

  @Test
  void threeRestartedReplicasWaitForTheOthers() {
    commitAtThreeAndRollOneBack();
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(55_000);
    assertThat(all).allMatch(node -> node.primaryLog == null);
    assertThat(List.of(c, d, e)).allMatch(node -> node.replica.awaitsAbsentMember());

    List.of(a, b).forEach(ScriptedNode::restart);
    runMillis(2_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void theyCanBeSetToWaitForEver() {
    all.forEach(node -> node.settings = node.settings.withRestartWait(ReplicaSettings.FOR_EVER));
    crash(a, b);
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(600_000);

    assertThat(all).allMatch(node -> node.primaryLog == null);
  }

  @Test
  void aCommitThatIsLostAfterTheWaitStopsEveryReplica() {
    commitAtThreeAndRollOneBack();
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(62_000);
    primary().append("y");
    runMillis(100);

    a.restart();
    runMillis(100);
    d.restart();
    b.restart();
    runMillis(5_000);

    assertThat(all).allMatch(node -> node.primaryLog == null);
    assertThat(all).allMatch(node -> node.replica.provenance().divergence() != null);
    assertThat(c.replica.provenance().divergence().olderNode()).isEqualTo(a.self.node());
    assertThat(a.committed()).containsExactly("x");
    assertThat(c.committed()).containsExactly("y");
  }

  @Test
  void aViewThatAnOldDiskHasForgottenIsNotUsedAgain() {
    commitAtThreeAndRollOneBack();
    List.of(c, d, e).forEach(node -> node.settings = node.settings.withRestartWait(1_000_000_000));
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(3_000);

    assertThat(primary().primaryLog.view()).isGreaterThan(a.replica.view() + 10_000);
  }

  @Test
  void aLostCommitIsProvedAfterItsPlaceInTheLogHasLeftMemory() {
    commitAtThreeAndRollOneBack();
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(62_000);
    primary().append("y");
    long op = primary().append("z");
    runMillis(300);
    List.of(c, d, e).forEach(node -> node.forgetThrough(op));

    a.restart();
    runMillis(100);

    assertThat(a.replica.provenance().divergence()).isNotNull();
    assertThat(a.snapshotSource).isNull();
  }

  @Test
  void aMemberThatWasOnlyAwayStopsNothing() {
    a.append("x");
    runMillis(100);
    crash(a, b);
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(62_000);
    long op = primary().append("y");
    runMillis(100);
    List.of(c, d, e).forEach(node -> node.forgetThrough(op));

    a.restart();
    runMillis(2_000);

    assertThat(all).allMatch(node -> node.replica.provenance().divergence() == null);
    assertThat(a.snapshotSource).isNotNull();
  }

  @Test
  void oneRunningMemberSavesTheWait() {
    crash(a, b);
    List.of(c, d).forEach(ScriptedNode::restart);
    runMillis(1_500);

    assertThat(primary()).isIn(c, d, e);
  }

  @Test
  void soDoesAMemberThatHasCaughtUpSinceItsRestart() {
    for (ScriptedNode backup : List.of(c, d, e)) {
      backup.restart();
      runMillis(200);
    }
    crash(a, b);
    runMillis(200);

    assertThat(primary()).isIn(c, d, e);
  }

  @Test
  void aCopyMakesNoMajorityHoweverLongItWaits() {
    commitAtThreeAndRollOneBack();
    sent.clear();
    c.restartAsCopy();
    List.of(d, e).forEach(ScriptedNode::restart);
    runMillis(300_000);
    assertThat(all).allMatch(node -> node.primaryLog == null);
    assertThat(sentBy(c, PrepareOk.class)).isEmpty();

    a.restart();
    runMillis(65_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void aCopyVotesOnlyOnceAPrimaryHasCaughtItUp() {
    Runnable rollBack = c.snapshotDisk();
    a.append("x");
    rollBack.run();
    lose(post -> post.to() == c && post.message() instanceof Prepare);
    c.restartAsCopy();
    runMillis(500);
    crash(a);
    runMillis(500);
    assertThat(sentBy(c, Announce.class)).isEmpty();
    assertThat(sentBy(c, DoViewChange.class)).isEmpty();

    heal();
    runMillis(500);
    crash(b);
    runMillis(500);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void restartedReplicasDoNotWaitForTheReportsOfCopies() {
    all.forEach(node -> node.settings = node.settings.withRestartWait(ReplicaSettings.FOR_EVER));
    List.of(a, b).forEach(ScriptedNode::restartAsCopy);
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(10_000);

    assertThat(primary()).isIn(c, d, e);
  }

  @Test
  void aMajorityOfCopiesWaitsThoughAMemberHasKeptRunning() {
    a.append("x");
    runMillis(500);

    List.of(a, b, c).forEach(ScriptedNode::restartAsCopy);
    runMillis(300_000);

    assertThat(all).allMatch(node -> node.primaryLog == null);
  }

  @Test
  void everyFolderCanMoveOneAtATime() {
    a.append("x");
    for (ScriptedNode node : all) {
      node.restartAsCopy();
      runMillis(2_000);
    }

    assertThat(primary().committed()).containsExactly("x");
    assertThat(all).noneMatch(node -> node.replica.provenance().copy());
  }

  @Test
  void copiesPromiseNothingBesideMembersThatHaveRestarted() {
    sent.clear();
    List.of(a, b, c).forEach(ScriptedNode::restartAsCopy);
    List.of(d, e).forEach(ScriptedNode::restart);
    runMillis(100_000);

    assertThat(sent).noneMatch(post -> post.message().isPromise());
  }

  @Test
  void aReplicaTakesNoSnapshotOfALongerLogInAnEarlierEpoch() {
    Members before = a.replica.members();
    ScriptedNode learner = addNode();
    a.replica.primaryRole().setLearner(learner.self);
    runMillis(500);
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(500);
    Replica backup = b.replica;

    assertThat(backup.canInstall(new Checkpoint(100, backup.view(), backup.members()))).isTrue();
    assertThat(backup.canInstall(new Checkpoint(100, before.firstView() + 50, before))).isFalse();
  }

  @Test
  void aReplicaWhoseViewIsAheadOfItsLogsEpochBootsAsACopyAndCatchesUp() {
    a.append("x");
    c.storeView(FAR_VIEW, 0, 0);
    settle();

    c.restart();
    assertThat(c.replica.provenance().copy()).isTrue();
    List.of(a, b).forEach(ScriptedNode::restart);
    runMillis(5_000);
    primary().append("y");
    runMillis(500);

    assertThat(c.committed()).containsExactly("x", "y");
    assertThat(c.replica.provenance().copy()).isFalse();
  }

  @Test
  void copiesThatAnEarlierReleaseHadBegunToRecoverAreStillCopies() {
    all.forEach(node -> node.storeProvenance(new Provenance(false, FAR_VIEW, null, List.of())));
    all.forEach(ScriptedNode::restart);
    runMillis(100_000);

    assertThat(all).allMatch(node -> node.primaryLog == null && node.replica.provenance().copy());
  }

  @Test
  void aBootIgnoresAnAnswerWhoseViewIsOutsideItsEpoch() {
    b.restart();
    lose(post -> post.to() == b);
    runMillis(10);
    long nonce = sentBy(b, RecoveryRequest.class).getLast().nonce();

    b.replica.onMessage(
        c.self, new RecoveryResponse(FAR_VIEW, nonce, c.replica.members(), true, false));
    heal();
    runMillis(1_000);

    assertThat(b.replica.primary()).isEqualTo(a.self);
  }

  @Test
  void aLaterEpochAloneProvesThatALongerLogOfTheEpochBeforeWasLost() {
    long op = a.append("x");
    a.append("y");

    a.replica.onMessage(
        b.self, new CommitPoint(FAR_VIEW, op, a.replica.view(), a.replica.log().hashAt(op)));

    assertThat(a.replica.provenance().divergence()).isNotNull();
  }

  @Test
  void aStoppedReplicaTellsANonMemberThatShowsItsCommits() {
    ScriptedNode stray = addNode();
    a.replica.onMessage(b.self, new Diverged(a.replica.view(), new Divergence(1, 5, 0)));

    a.replica.onMessage(stray.self, new CommitPoint(a.replica.view(), 1, 0, 0));
    settle();

    assertThat(stray.replica.provenance().divergence()).isNotNull();
  }

  /** Commits "x" at a, b and c alone. Then all are down, and the disk of c has forgotten it. */
  private void commitAtThreeAndRollOneBack() {
    crash(d, e);
    Runnable rollBack = c.snapshotDisk();
    a.append("x");
    // A restarted replica knows of a commit only from an entry that was written after it.
    a.replica.primaryRole().handOverTo(b.self);
    runMillis(200);
    b.replica.primaryRole().handOverTo(a.self);
    runMillis(200);
    crash(a, b, c);
    rollBack.run();
  }
}
