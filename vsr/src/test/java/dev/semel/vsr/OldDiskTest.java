package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Announce;
import dev.semel.vsr.message.Message.CopyReport;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.port.ReplicaSettings;
import dev.semel.vsr.recovery.RestorePoint;
import dev.semel.vsr.recovery.RestoreViews;
import dev.semel.vsr.state.ReplicaLog;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No host exchanges durable positions here, so a peer never detects an old disk. */
class OldDiskTest extends Script {
  private static final long NOW_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final long RESTORE_VIEW = RestoreViews.after(0, NOW_MILLIS);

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
  void aMajorityOfMovedFoldersGoesOnBesideAMemberThatKeptRunning() {
    a.append("x");
    runMillis(500);
    List.of(a, b, c, d).forEach(ScriptedNode::restartAsCopy);
    runMillis(1_000);

    assertThat(primary().committed()).containsExactly("x");
    assertThat(all).noneMatch(node -> node.replica.provenance().copy());
    assertThat(primary().replica.log().between(0, primary().replica.log().commit()))
        .noneMatch(Entry::followsRestore);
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
  void aMajorityOfCopiesWaitsForTheLogOfEveryMember() {
    runMillis(500);
    cutOff(d, e);
    List<Runnable> rollBacks = List.of(a.snapshotDisk(), c.snapshotDisk());
    a.append("only at b");
    rollBacks.forEach(Runnable::run);
    List.of(a, b, c).forEach(ScriptedNode::restartAsCopy);
    heal();
    lose(post -> post.from() == b && post.message() instanceof CopyReport);
    runMillis(100_000);
    assertThat(all).allMatch(node -> node.primaryLog == null);

    heal();
    runMillis(15_000);
    assertThat(primary().committed()).containsExactly("only at b");
  }

  @Test
  void copiesGoOnFromTheNewestOnceAnOperatorSaysSo() {
    List<Runnable> rollBacks =
        List.of(a, b, c, d).stream().map(ScriptedNode::snapshotDisk).toList();
    a.append("only in the newest copy");
    rollBacks.forEach(Runnable::run);
    all.forEach(ScriptedNode::restartAsCopy);
    runMillis(300_000);
    assertThat(all).allMatch(node -> node.primaryLog == null);

    for (ScriptedNode node : all) {
      node.replica.restore(RESTORE_VIEW, NOW_MILLIS, wholeLogOf(e));
      runMillis(3_000);
    }

    assertThat(primary().committed()).containsExactly("only in the newest copy");
    assertRestored();
  }

  private static RestorePoint wholeLogOf(ScriptedNode node) {
    EntryId last = node.replica.outline().last();
    return new RestorePoint(node.replica.members().epoch(), last, last, 0);
  }

  @Test
  void theMarkAndTheJumpSurviveAPowerCutAfterAnyNumberOfMessages() {
    for (int delivered = 0; delivered < 200; delivered++) {
      OldDiskTest group = new OldDiskTest();
      int[] left = {delivered};
      group.all.forEach(ScriptedNode::restartAsCopy);
      RestorePoint newest = wholeLogOf(group.a);
      group.all.forEach(node -> node.replica.restore(RESTORE_VIEW, NOW_MILLIS, newest));
      group.lose(_ -> left[0]-- <= 0);
      group.runMillis(200);
      group.heal();
      group.all.forEach(ScriptedNode::restart);
      group.runMillis(2_000);

      group.assertRestored();
    }
  }

  @Test
  void aLaterRestoreOfTheSameCopyJumpsHigher() {
    long epochsLater = (long) (Members.epochOf(RESTORE_VIEW) + 5) << Integer.SIZE;

    assertThat(RestoreViews.after(0, NOW_MILLIS + 1_000)).isGreaterThan(RESTORE_VIEW + 1_000_000);
    assertThat(RestoreViews.after(0, NOW_MILLIS + 7_200_000)).isGreaterThan(epochsLater);
    assertThat(RestoreViews.after(epochsLater, 0)).isGreaterThan(epochsLater);
  }

  private void assertRestored() {
    ReplicaLog log = primary().replica.log();
    assertThat(log.between(0, log.commit())).anyMatch(Entry::followsRestore);
    assertThat(primary().primaryLog.view()).isGreaterThanOrEqualTo(RESTORE_VIEW);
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
