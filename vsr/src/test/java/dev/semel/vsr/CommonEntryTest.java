package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.recovery.RestorePoint;
import dev.semel.vsr.recovery.RestoreViews;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which entries a restore takes the lost history to have had too. */
class CommonEntryTest extends RestoreScript {
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "5, true"})
  void aLastEntryIsCommonOnlyIfAMajorityOfTheCopiesHoldIt(int holders, boolean common) {
    long before = a.append("committed");
    putBackCopiesWithALastEntryAt(holders);

    acceptCopies(five, five);
    runMillis(3_000);

    assertThat(primary().committed()).endsWith("no copy's commit number covers this");
    Entry restore = primary().replica.log().between(before + 1, before + 2).getFirst();
    assertThat(restore.followsRestore()).isTrue();
    assertThat(restore.commonState())
        .isEqualTo(common ? new byte[0] : a.summarize(before, List.of()));
  }

  @Test
  void itIsStillCommonWhenAnInterruptedRunIsRepeated() {
    a.append("committed");
    putBackCopiesWithALastEntryAt(4);
    RestorePoint first = logsOf(five).newestCopy(5).orElseThrow();

    acceptCopies(five, List.of(a, b));

    RestorePoint second = logsOf(five).newestCopy(5).orElseThrow();
    assertThat(second.commonEntry()).isEqualTo(first.commonEntry()).isEqualTo(second.lastEntry());
  }

  @Test
  void aSecondRunThatGivesUpEveryHolderOfTheCommonEntryNamesAnEarlierOne() {
    a.append("committed");
    putBackCopiesWithALastEntryAt(3);
    acceptCopies(five, List.of(d));

    RestorePoint second = logsOf(List.of(d, e)).newestCopy(5).orElseThrow();

    assertThat(second.commonEntry()).isEqualTo(second.lastEntry());
  }

  @Test
  void anEntryThatAViewChangeGaveToTheThirdCopyIsNotCommon() {
    long before = a.append("committed");
    lose(post -> post.message() instanceof Prepare && post.to() != c);
    a.append("dropped later");
    // The new primary fetches the entry, and its disk is copied before it starts its view.
    lose(post -> post.message() instanceof Prepare || post.message() instanceof Entries);
    crash(a);
    runMillis(100);
    List<Entry> fetched = c.replica.log().between(before, before + 1);
    assertThat(b.replica.view()).isGreaterThan(fetched.getFirst().view());
    b.replica.log().adopt(fetched);
    settle();
    five.forEach(ScriptedNode::restartAsCopy);
    heal();
    runMillis(1_000);

    RestorePoint point = logsOf(five).newestCopy(5).orElseThrow();

    assertThat(point.lastEntry().op()).isEqualTo(before + 1);
    assertThat(point.commonEntry().op()).isEqualTo(before);
  }

  @Test
  void aRoundThatOverlapsTheJumpDoubtsNothingAgain() {
    a.append("committed");
    putBackCopiesWithALastEntryAt(2);
    ScriptedNode next = acceptCopiesUntilTheNextEpoch();
    next.forgetThrough(next.replica.log().commit());

    RestorePoint point = logsOf(five).newestCopy(5).orElseThrow();
    long view = RestoreViews.after(RESTORE_VIEW, RESTORE_MILLIS);
    five.stream()
        .filter(node -> node != next)
        .forEach(node -> node.replica.restore(view, RESTORE_MILLIS, point));
    heal();
    runMillis(3_000);

    assertThat(lastRestoreIn(next).commonState()).isEmpty();
  }

  @Test
  void norDoesTheJumpThatWaitsForTheCopysLastReconfiguration() {
    ScriptedNode f = addLearner();
    cutOff(a, f);
    a.append("no copy's commit number covers this");
    a.replica.primaryRole().replaceMember(e.self, f.self);
    settle();
    List.of(a, b, c, d, e, f).forEach(ScriptedNode::restartAsCopy);
    heal();
    runMillis(1_000);
    ScriptedNode next = acceptCopiesUntilTheNextEpoch();
    assertThat(lastRestoreIn(next).commonState()).isNotEmpty();
    next.forgetThrough(next.replica.log().commit());

    heal();
    runMillis(3_000);

    assertThat(Members.epochOf(next.replica.view())).isEqualTo(Members.epochOf(RESTORE_VIEW));
    assertThat(lastRestoreIn(next).commonState()).isEmpty();
  }

  /** Returns the node that is to lead first in that epoch, whose messages are all lost. */
  private ScriptedNode acceptCopiesUntilTheNextEpoch() {
    lose(post -> Members.epochOf(post.message().view()) > 0);
    acceptCopies(five, five);
    for (int tick = 0; tick < 300 && a.replica.members().epoch() == 0; tick++) {
      runMillis(10);
    }
    Member first = a.replica.members().primaryOf(a.replica.view());
    return five.stream().filter(node -> node.self.equals(first)).findAny().orElseThrow();
  }

  private static Entry lastRestoreIn(ScriptedNode node) {
    ReplicaLog log = node.replica.log();
    return log.between(log.baseOp(), log.lastOp()).stream()
        .filter(Entry::followsRestore)
        .toList()
        .getLast();
  }

  private void putBackCopiesWithALastEntryAt(int holders) {
    cutOff(five.subList(0, holders).toArray(ScriptedNode[]::new));
    a.append("no copy's commit number covers this");
    five.forEach(ScriptedNode::restartAsCopy);
    heal();
    runMillis(1_000);
  }
}
