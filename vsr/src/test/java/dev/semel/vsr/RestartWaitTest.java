package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.port.ReplicaSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whom a group waits for when no member can vouch for the others' disks. */
class RestartWaitTest extends Script {
  private final List<ScriptedNode> all = List.of(a, b, c, d, e);

  @Test
  void fourRestartedReplicasWaitForTheFifthSinceTwoDisksMayBeOld() {
    commitAtThreeAndRollBack(b, c);
    List.of(b, c, d, e).forEach(ScriptedNode::restart);
    runMillis(55_000);
    assertNoPrimary();

    a.restart();
    runMillis(2_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  /** Of the three holders, one has an old disk, one has that or is gone, and one boots late. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void twoFaultsLoseNothingThoughNoOldDiskIsMarked(int old, int intact) {
    for (boolean isGone : List.of(false, true)) {
      RestartWaitTest run = new RestartWaitTest();
      ScriptedNode second = run.all.get(3 - old - intact);
      run.commitAtThreeAndRollBack(run.all.get(old), second);
      List.of(run.all.get(old), run.d, run.e).forEach(ScriptedNode::restart);
      if (!isGone) {
        second.restart();
      }
      run.runMillis(50_000);
      run.all.get(intact).restart();
      run.runMillis(20_000);

      assertThat(run.primary().committed()).containsExactly("x");
    }
  }

  @Test
  @ExpectedToFail("Assumption: holders-that-stay-away")
  void anOldDiskLosesNothingThoughBothOtherHoldersComeLaterThanTheWait() {
    commitAtThreeAndRollBack(c);
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(70_000);
    List.of(a, b).forEach(ScriptedNode::restart);
    runMillis(5_000);

    assertThat(all).anyMatch(node -> node.primaryLog != null && node.committed().contains("x"));
  }

  @Test
  void fourRestartedReplicasGoOnAfterTheWait() {
    a.append("x");
    crash(a);
    List.of(b, c, d, e).forEach(ScriptedNode::restart);
    runMillis(62_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void theWaitEndsThoughViewsKeepPassingOverSilentMembers() {
    a.append("x");
    cutOff(a, d);
    List.of(b, c, e).forEach(ScriptedNode::restart);
    runMillis(55_000);
    assertThat(List.of(b, c, e)).allMatch(node -> node.replica.primaryRole() == null);

    runMillis(10_000);
    assertThat(List.of(b, c, e)).anyMatch(node -> node.replica.primaryRole() != null);
  }

  @Test
  void aViewThatOnlyRestartedReplicasBeganFollowsAFullRestart() {
    a.append("x");
    crash(a, b, c, d, e);
    all.forEach(ScriptedNode::restart);
    runMillis(5_000);
    assertThat(primary().lastViewStart().followsFullRestart()).isTrue();
  }

  @Test
  void aFailOverAfterTheBackupsRestartedInTurnIsNoFullRestart() {
    a.append("x");
    for (ScriptedNode backup : List.of(b, c, d, e)) {
      backup.restart();
      runMillis(3_000);
    }
    crash(a);
    runMillis(5_000);
    assertThat(primary().committed()).containsExactly("x");
    assertThat(primary().lastViewStart().followsFullRestart()).isFalse();
  }

  @Test
  void aHolderWithASlowDiskIsAwaitedWhileAReportMayBeFromAnOldDisk() {
    lose(post -> post.to() == d || post.to() == e);
    commitAndRollBack(c);
    slowDisks.add(b.self);
    lose(post -> post.from() == b && post.message() instanceof DoViewChange);
    List.of(b, c).forEach(ScriptedNode::restart);
    runMillis(700);
    heal();
    runMillis(2_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void twoCompleteCopiesOutweighOneOldDisk() {
    commitAtThreeAndRollBack(c);
    List.of(a, b).forEach(ScriptedNode::restartAsCopy);
    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(10_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void membersThatWereCutOffDoNotVouchForAnOldDisk() {
    commitBehindASplitAndRollBack(c);
    assertGroupAwaitsHolders(c, a, b);
  }

  @Test
  void norDoMembersThatWereCutOffFromThePrimaryAlone() {
    cutLinks(a, d, e);
    runMillis(500);
    commitAndRollBack(a);
    heal();
    assertGroupAwaitsHolders(a, b, c);
  }

  @Test
  void norDoMembersThatLaggedWhileTheyDidNotHearThatDisk() {
    cutLinks(c, d, e);
    lose(
        post ->
            (post.to() == d || post.to() == e)
                && post.message() instanceof Prepare prepare
                && !prepare.entries().isEmpty());
    Runnable rollBack = c.snapshotDisk();
    a.append("x");
    runMillis(500);
    crash(a, b, c);
    rollBack.run();
    heal();
    assertGroupAwaitsHolders(c, a, b);
  }

  @Test
  void aSilentPrimaryThatCouldCommitNothingCostsNoWaitWhenItRestarts() {
    a.append("x");
    crash(b, c);
    cutLinks(a, d, e);
    runMillis(500);
    a.restart();
    heal();
    runMillis(2_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void theyGoOnAfterTheWaitAndSkipTheViewsThatTheyMayHaveMissed() {
    commitBehindASplitAndRollBack();
    c.restart();
    runMillis(62_000);
    assertThat(primary().committed()).containsExactly("x");
    assertThat(primary().primaryLog.view()).isGreaterThan(a.replica.view() + 10_000);
  }

  @Test
  void oldCopiesWaitBesideMembersThatWereCutOff() {
    commitBehindASplitAndRollBack(a, b, c);

    List.of(a, b, c).forEach(ScriptedNode::restartAsCopy);
    runMillis(200_000);

    assertNoPrimary();
  }

  @Test
  void aMajorityThatOnlyWasCutOffWaitsForNobody() {
    for (ScriptedNode backup : List.of(c, d, e)) {
      backup.restart();
      runMillis(200);
    }
    for (ScriptedNode backup : List.of(c, d, e)) {
      lose(_ -> true);
      cutOff(backup);
      runMillis(20);
    }
    crash(a, b);
    heal();
    runMillis(500);
    assertThat(primary()).isIn(c, d, e);
  }

  @Test
  void aMemberVouchesAgainOnceItIsBackInTouch() {
    cutOff(e);
    runMillis(500);
    heal();
    a.append("x");
    runMillis(500);
    crash(a, b);
    List.of(c, d).forEach(ScriptedNode::restart);
    runMillis(1_500);
    assertThat(primary()).isIn(c, d, e);
  }

  @Test
  void aWaitForEverEndsOnceEveryAbsentNodeIsUpWithAnEmptyFolder() {
    a.append("x");
    all.forEach(node -> node.settings = node.settings.withRestartWait(ReplicaSettings.FOR_EVER));
    crash(a, b);
    List.of(c, d, e).forEach(ScriptedNode::restart);
    replaced.add(a.self);
    runMillis(100_000);
    assertNoPrimary();

    replaced.add(b.self);
    runMillis(15_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void copiesThatLackACommitWaitThoughTheRunningMembersSawThemStop() {
    // The three are seen to stop, and then run again where the other two do not hear them.
    crash(a, b, c);
    runMillis(500);
    List<Runnable> rollBacks = List.of(a.snapshotDisk(), b.snapshotDisk(), c.snapshotDisk());
    List<ScriptedNode> running = List.of(d, e);
    lose(post -> running.contains(post.from()) != running.contains(post.to()));
    List.of(a, b, c).forEach(ScriptedNode::restart);
    runMillis(90_000);
    primary().append("x");
    assertThat(primary().committed()).containsExactly("x");
    rollBacks.forEach(Runnable::run);
    List.of(a, b, c).forEach(ScriptedNode::restartAsCopy);
    heal();
    runMillis(30_000);
    assertNoPrimary();
  }

  private void assertGroupAwaitsHolders(ScriptedNode putBack, ScriptedNode... holders) {
    putBack.restart();
    runMillis(55_000);
    assertNoPrimary();

    List.of(holders).forEach(ScriptedNode::restart);
    runMillis(2_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  private void assertNoPrimary() {
    assertThat(all).allMatch(node -> node.primaryLog == null);
  }

  /** Commits "x" at a, b and c while the others are down. Then all are down. */
  private void commitAtThreeAndRollBack(ScriptedNode... victims) {
    crash(d, e);
    commitAndRollBack(victims);
  }

  /** The same while d and e run behind a split, which heals once the three are down. */
  private void commitBehindASplitAndRollBack(ScriptedNode... victims) {
    runMillis(100_000);
    cutOff(d, e);
    runMillis(500);
    commitAndRollBack(victims);
    heal();
  }

  private void commitAndRollBack(ScriptedNode... victims) {
    List<Runnable> rollBacks = List.of(victims).stream().map(ScriptedNode::snapshotDisk).toList();
    a.append("x");
    crash(a, b, c);
    rollBacks.forEach(Runnable::run);
  }
}
