package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.base.Invariant;
import dev.semel.vsr.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochTest extends Script {
  private final ScriptedNode learner = addNode();

  @Test
  void aLearnerCatchesUpButDoesNotVote() {
    catchLearnerUp();
    c.diskStalled = d.diskStalled = e.diskStalled = true;
    a.append("x");

    assertThat(learner.log()).containsExactly("x");
    assertThat(a.committed()).isEmpty();
  }

  @Test
  void aReconfigurationStartsAnEpochWithAHigherViewAndRetiresTheLeaver() {
    long view = a.primaryLog.view();
    a.append("x");
    catchLearnerUp();
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(5_000);

    assertThat(primary().primaryLog.view()).isGreaterThan(view);
    assertThat(primary().replica.members().slots())
        .containsExactly(a.self, b.self, c.self, d.self, learner.self);
    assertThat(learner.committed()).containsExactly("x");
    assertThat(e.retired).isTrue();
  }

  @Test
  void aGroupGrowsUnderItsPrimaryAndThenNeedsTheLargerMajority() {
    catchLearnerUp();
    a.replica.primaryRole().addMember(learner.self);
    runMillis(500);
    assertThat(primary()).isSameAs(a);
    assertThat(a.replica.members().size()).isEqualTo(6);

    cutOff(d, e, learner);
    a.append("x");
    runMillis(100);
    assertThat(a.committed()).doesNotContain("x");
  }

  @Test
  void noDecisionFollowsAReconfiguration() {
    catchLearnerUp();
    a.replica.primaryRole().replaceMember(e.self, learner.self);

    assertThatThrownBy(() -> a.append("x")).isInstanceOf(Invariant.Broken.class);
  }

  @Test
  void holdingAReconfigurationIsNotEnoughToEnterItsEpoch() {
    catchLearnerUp();
    cutOff(a, b, learner);
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(5_000);
    primary().append("x");
    assertThat(learner.replica.members().epoch()).isZero();

    heal();
    runMillis(500);
    assertThat(b.replica.members().epoch()).isZero();
    assertThat(b.committed()).containsExactly("x");
  }

  @Test
  void theNextPrimaryFinishesAReconfigurationThatItsProposerCouldNotAnnounce() {
    catchLearnerUp();
    lose(post -> post.to() == a);
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    settle();
    crash(a);
    runMillis(5_000);

    assertThat(primary().replica.members().slots()).contains(learner.self);
    primary().append("x");
    assertThat(learner.log()).containsExactly("x");
  }

  @Test
  void aMemberThatSleptThroughAReconfigurationJoinsTheNewEpoch() {
    crash(d);
    catchLearnerUp();
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(2_000);
    primary().append("x");

    d.restart();
    runMillis(2_000);
    assertThat(d.replica.members().epoch()).isOne();
    assertThat(d.committed()).containsExactly("x");
  }

  /** Those three recover among themselves, and so learn of no view of the new epoch. */
  @Test
  void entriesOfAMissedEpochDoNotHideAFullRestart() {
    crash(d, e);
    catchLearnerUp();
    Runnable putBack = c.snapshotDisk();
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(2_000);
    primary().append("x");
    runMillis(500);
    crash(a, b, c, learner);
    putBack.run();

    List.of(c, d, e).forEach(ScriptedNode::restart);
    runMillis(1_000);
    List.of(a, b, learner).forEach(ScriptedNode::restart);
    runMillis(10_000);
    assertThat(primary().committed()).containsExactly("x");
    assertThat(primary().lastViewStart().followsFullRestart()).isTrue();
  }

  @Test
  void aPrimaryThatMissedAnEpochStepsDownEvenIfItNeedsASnapshot() {
    cutOff(a);
    runMillis(200);
    b.replica.primaryRole().setLearner(learner.self);
    runMillis(100);
    b.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(200);

    heal();
    lose(post -> post.message() instanceof Message.Committed);
    runMillis(200);
    assertThat(a.primaryLog).isNull();
  }

  @Test
  void aLearnerKeepsItsSnapshotWhileItWaitsForEntries() {
    runMillis(1_000);

    assertThat(learner.retired).isFalse();
  }

  private void catchLearnerUp() {
    a.replica.primaryRole().setLearner(learner.self);
    runMillis(100);
    assertThat(a.replica.primaryRole().isCaughtUp(learner.self)).isTrue();
  }
}
