package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.log.LogTimeline;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.CommitPoint;
import dev.semel.vsr.message.Message.Diverged;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.RecoveryRequest;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.recovery.GroupLogs;
import dev.semel.vsr.recovery.LogOutline;
import dev.semel.vsr.recovery.RestorePoint;
import dev.semel.vsr.recovery.RestoreViews;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator lets a group go on from copies of different ages, or from one of two histories. */
class RestoreTest extends RestoreScript {
  @Test
  void theNewestCopyWinsThoughTheOlderOnesNeverHeardOfItsNode() {
    List<Runnable> rollBacks = five.stream().map(ScriptedNode::snapshotDisk).toList();
    ScriptedNode f = addLearner();
    a.replica.primaryRole().replaceMember(e.self, f.self);
    runMillis(500);
    primary().append("only in the newest copy");
    List<ScriptedNode> six = List.of(a, b, c, d, e, f);
    rollBacks.forEach(Runnable::run);
    six.forEach(ScriptedNode::restartAsCopy);
    runMillis(1_000);

    acceptCopies(six, six);
    runMillis(3_000);

    assertThat(primary().committed()).containsExactly("only in the newest copy");
    assertThat(six).allMatch(node -> node.replica.provenance().divergence() == null);
  }

  @Test
  void soDoesTheCopyOfALearner() {
    List<Runnable> rollBacks = five.stream().map(ScriptedNode::snapshotDisk).toList();
    ScriptedNode f = addLearner();
    a.append("only in the learner's copy");
    a.append("not known there to be committed");
    List<ScriptedNode> six = List.of(a, b, c, d, e, f);
    rollBacks.forEach(Runnable::run);
    six.forEach(ScriptedNode::restartAsCopy);
    runMillis(60_000);
    assertThat(f.retired).isFalse();

    acceptCopies(six, six);
    runMillis(3_000);

    assertThat(primary().committed()).startsWith("only in the learner's copy");
  }

  @Test
  void anInterruptedRestoreWaitsForTheNewestCopyEvenAcrossAPowerCut() {
    putBackCopiesOfWhichEIsNewest();
    acceptCopies(five, List.of(a, b, c));
    crash(d, e);
    List.of(a, b, c).forEach(ScriptedNode::restart);
    runMillis(300_000);
    assertThat(five).allMatch(node -> node.primaryLog == null);

    List.of(d, e).forEach(ScriptedNode::restart);
    runMillis(1_000);
    acceptCopies(five, five);
    runMillis(5_000);

    assertThat(primary().committed()).containsExactly("only in the newest copy");
  }

  @Test
  void aRestoreThatAnEarlierReleaseBeganEndsInMembersThatItCanRead() {
    five.forEach(ScriptedNode::restartAsCopy);
    RestorePoint unnamed = new RestorePoint(0, EntryId.NONE, EntryId.NONE, 0);
    five.forEach(node -> node.replica.restore(RESTORE_VIEW, /* wallMillis= */ 0, unnamed));
    runMillis(3_000);

    assertThat(primary().replica.members().epoch()).isEqualTo(Members.epochOf(RESTORE_VIEW));
    assertThat(primary().replica.members().timeline()).isEqualTo(LogTimeline.FIRST);
  }

  @Test
  void copiesFromTheMiddleOfAJumpStartATimelineOfTheirOwn() {
    five.forEach(ScriptedNode::restartAsCopy);
    lose(post -> post.message() instanceof Prepare);
    acceptCopies(five, five);
    runMillis(300);
    assertThat(five).anyMatch(node -> node.replica.primaryRole() != null);
    five.forEach(ScriptedNode::restartAsCopy);
    heal();
    runMillis(1_000);

    acceptCopies(five, List.of(d, e), RESTORE_MILLIS + 1_000);
    acceptCopies(five, five, RESTORE_MILLIS + 1_000);
    runMillis(3_000);

    LogTimeline timeline = primary().replica.members().timeline();
    assertThat(timeline.restoreMillis()).isEqualTo(RESTORE_MILLIS + 1_000);
  }

  @Test
  void aSecondRunCanGiveUpTheNewestCopy() {
    putBackCopiesOfWhichEIsNewest();
    acceptCopies(five, List.of(a, b, c));
    crash(e);
    runMillis(10_000);

    List<ScriptedNode> four = List.of(a, b, c, d);
    acceptCopies(four, four);
    runMillis(5_000);

    assertThat(primary().committed()).isEmpty();
  }

  @Test
  void aRestoredReplicaTakesNoSnapshotOfTheHistoryThatWasGivenUp() {
    Members before = a.replica.members();
    five.forEach(ScriptedNode::restartAsCopy);
    acceptCopies(five, five);
    runMillis(3_000);
    Replica backup = five.stream().filter(it -> it != primary()).findFirst().orElseThrow().replica;

    assertThat(backup.canInstall(new Checkpoint(100, backup.view(), backup.members()))).isTrue();
    Members lost = before.in(1);
    assertThat(backup.canInstall(new Checkpoint(100, lost.firstView(), lost))).isFalse();
  }

  @Test
  void aReplicaWhoseViewIsAheadOfItsLogsEpochBootsAsACopyAndCatchesUp() {
    a.append("x");
    c.storeView(RESTORE_VIEW, 0, 0);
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
  void aBootIgnoresAnAnswerWhoseViewIsOutsideItsEpoch() {
    b.restart();
    lose(post -> post.to() == b);
    runMillis(10);
    long nonce = sentBy(b, RecoveryRequest.class).getLast().nonce();
    b.replica.onMessage(
        c.self, new RecoveryResponse(RESTORE_VIEW, nonce, c.replica.members(), true, false));
    heal();
    runMillis(1_000);

    assertThat(b.replica.primary()).isEqualTo(a.self);
  }

  @Test
  void aJumpAloneProvesThatALongerLogOfTheEpochBeforeWasLost() {
    long op = a.append("x");
    a.append("y");

    a.replica.onMessage(
        b.self, new CommitPoint(RESTORE_VIEW, op, a.replica.view(), LogTimeline.FIRST));

    assertThat(a.replica.provenance().divergence()).isNotNull();
  }

  @Test
  void aSecondRestoreInTheSameEpochIsProvedByALogThatHasGoneOnToTheNext() {
    assertThat(provesASecondRestore(1, 1_000)).isTrue();
  }

  @Test
  void aSecondRestoreInTheNextEpochIsProvedByALogThatHasLeftThatToo() {
    assertThat(provesASecondRestore(2, 1 << 20)).isTrue();
  }

  @Test
  void aRestoredReplicaTakesNoSnapshotOfAnEarlierRestoreThatReachedALaterEpoch() {
    Members first =
        a.replica.members().restoredIn(Members.epochOf(RESTORE_VIEW), RESTORE_MILLIS - 1);
    Members lost = first.in(first.epoch() + 1);
    restoreWithoutE();
    Replica backup = (primary() == a ? b : a).replica;

    assertThat(backup.canInstall(new Checkpoint(100, lost.firstView(), lost))).isFalse();
  }

  @Test
  void theLaterRestoresCopyIsTheNewestThoughItsEpochIsLower() {
    GroupLogs logs =
        new GroupLogs(
            Map.of(
                1,
                copyOf(RESTORE_MILLIS, 71),
                2,
                copyOf(RESTORE_MILLIS + 1, 70),
                3,
                copyOf(RESTORE_MILLIS, 70)));

    assertThat(logs.mostCommitted()).isEqualTo(2);
    assertThat(logs.voters()).containsExactly(2);
    assertThat(logs.longestWithHistoryOf(2, new Divergence(1, 1, 2))).isEqualTo(2);
  }

  @Test
  void aLearnersLogIsRefusedBeforeAnyReplicaIsDropped() {
    ScriptedNode f = addLearner();
    GroupLogs logs = new GroupLogs(Map.of(6, f.replica.outline()));

    assertThatThrownBy(() -> logs.endOf(6)).hasMessageContaining("still joining");
  }

  @Test
  @ExpectedToFail("Known issue: keep-refuses-a-leavers-history")
  void aHistoryThatOnlyALearnerHoldsCanBeKept() {
    LogOutline learner = addLearner().replica.outline();

    assertThat(new GroupLogs(Map.of(6, learner)).endOf(6).lastEntry()).isEqualTo(learner.commit());
  }

  @Test
  void theNamedNodeKeepsItsLogIfNoneIsLonger() {
    LogOutline same = copyOf(RESTORE_MILLIS, 70);
    GroupLogs logs = new GroupLogs(Map.of(1, same, 2, same, 3, same));

    for (int named = 1; named <= 3; named++) {
      assertThat(logs.longestWithHistoryOf(named, new Divergence(1, 4, 1))).isEqualTo(named);
    }
  }

  @Test
  void aStoppedReplicaTellsANonMemberThatShowsItsCommits() {
    ScriptedNode stray = addNode();
    a.replica.onMessage(b.self, new Diverged(a.replica.view(), new Divergence(1, 5, 0)));

    a.replica.onMessage(stray.self, new CommitPoint(a.replica.view(), 1, 0, LogTimeline.FIRST));
    settle();

    assertThat(stray.replica.provenance().divergence()).isNotNull();
  }

  @Test
  void keepingANodeThatLagsKeepsTheLongestLogOfItsHistory() {
    restoreWithoutE();
    ScriptedNode lagging = primary() == d ? c : d;
    lose(post -> post.to() == lagging);
    long op = primary().append("missed by one");
    runMillis(100);
    primary().forgetThrough(op);
    heal();
    e.restart();

    Divergence proof = new Divergence(2, e.self.node(), a.self.node());
    GroupLogs logs = logsOf(five);
    int kept = logs.longestWithHistoryOf(lagging.self.node(), proof);
    assertThat(logs.endOf(kept).lastEntry().op()).isEqualTo(op);
    assertThat(logs.endOf(kept).commonEntry()).isEqualTo(EntryId.NONE);
    assertThat(logs.longestWithHistoryOf(e.self.node(), proof)).isEqualTo(e.self.node());
  }

  @Test
  void aNodeWhoseLogEndsBeforeTheHistoriesPartCannotChooseBetweenThem() {
    ScriptedNode early = addNode();
    restoreWithoutE();
    e.restart();

    Divergence proof = new Divergence(2, e.self.node(), a.self.node());
    assertThatThrownBy(
            () -> logsOf(List.of(a, e, early)).longestWithHistoryOf(early.self.node(), proof))
        .hasMessageContaining("name one of them");
  }

  /** A restored log replaces members, forgets its entries, and hears of a rival's last commit. */
  private boolean provesASecondRestore(int replacements, long millisLater) {
    five.forEach(ScriptedNode::restartAsCopy);
    acceptCopies(five, five);
    runMillis(3_000);
    long op = 0;
    for (ScriptedNode leaver :
        five.stream().filter(it -> it != primary()).limit(replacements).toList()) {
      op = primary().append("given up by the second restore");
      ScriptedNode learner = addNode();
      primary().replica.primaryRole().setLearner(learner.self);
      runMillis(500);
      primary().replica.primaryRole().replaceMember(leaver.self, learner.self);
      runMillis(500);
    }
    ScriptedNode leftOut = primary();
    leftOut.forgetThrough(leftOut.append("in the last epoch"));

    long view = RestoreViews.after(0, RESTORE_MILLIS + millisLater);
    leftOut.replica.onMessage(
        addNode().self,
        new CommitPoint(view, op, view, new LogTimeline(RESTORE_MILLIS + millisLater, 0)));
    return leftOut.replica.provenance().divergence() != null;
  }

  /** A log that came by snapshot, and is the longer the higher its epoch is. */
  private static LogOutline copyOf(long restoreMillis, int epoch) {
    EntryId end = new EntryId((long) epoch << Integer.SIZE, epoch);
    return new LogOutline(
        new LogTimeline(restoreMillis, 0),
        epoch,
        true,
        true,
        false,
        EntryId.NONE,
        0,
        false,
        end,
        end,
        end,
        List.of());
  }

  /** Leaves e down, with commits that the other four have replaced. */
  private void restoreWithoutE() {
    List<ScriptedNode> four = List.of(a, b, c, d);
    List<Runnable> rollBacks = four.stream().map(ScriptedNode::snapshotDisk).toList();
    List.of("lost", "lost", "lost").forEach(a::append);
    crash(e);
    rollBacks.forEach(Runnable::run);
    four.forEach(ScriptedNode::restartAsCopy);
    acceptCopies(four, four);
    runMillis(3_000);
    primary().append("after the restore");
    runMillis(500);
  }

  private void putBackCopiesOfWhichEIsNewest() {
    List<Runnable> rollBacks =
        List.of(a, b, c, d).stream().map(ScriptedNode::snapshotDisk).toList();
    a.append("only in the newest copy");
    rollBacks.forEach(Runnable::run);
    five.forEach(ScriptedNode::restartAsCopy);
    runMillis(1_000);
  }
}
