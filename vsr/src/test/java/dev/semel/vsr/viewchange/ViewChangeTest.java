package dev.semel.vsr.viewchange;

import static dev.semel.vsr.log.Entry.Kind.VIEW_START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.Script;
import dev.semel.vsr.ScriptedNode;
import dev.semel.vsr.message.Message.Announce;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.GetEntries;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.message.Message.StartViewChange;
import dev.semel.vsr.port.ReplicaSettings;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewChangeTest extends Script {
  @Test
  void aCommittedEntrySurvivesTwoOfItsThreeHolders() {
    lose(post -> post.to() == b || post.to() == c);
    a.append("x");
    assertThat(a.committed()).containsExactly("x");

    crash(a, d);
    heal();
    runMillis(200);

    assertThat(primary()).isSameAs(b);
    assertThat(b.committed()).containsExactly("x");
  }

  @Test
  void aDeposedPrimaryCommitsNothingAndLosesItsTail() {
    cutOff(a, b);
    a.append("lost");
    runMillis(200);
    primary().append("kept");
    assertThat(a.committed()).isEmpty();
    assertThat(a.primaryLog.inContact()).isFalse();

    heal();
    runMillis(200);
    assertThat(a.primaryLog).isNull();
    assertThat(a.log()).containsExactly("kept");
  }

  @Test
  void anInheritedEntryThatAMajorityHoldsIsNotCommittedBeforeTheViewStartIs() {
    lose(post -> post.message() instanceof Prepare);
    a.append("x".repeat(ReplicaSettings.DEFAULTS.messageBytes())); // It travels alone.

    // c starts a view without it, and nobody else gets that view's start.
    cutOff(a, b);
    runMillis(100);
    assertThat(c.replica.primaryRole()).isNotNull();

    // The next primary spreads the entry, but not the start of its own view.
    lose(
        post ->
            post.message() instanceof Prepare prepare
                && prepare.entries().stream().anyMatch(entry -> entry.kind() == VIEW_START));
    cutOff(c, e);
    runMillis(500);
    cutOff(c);
    runMillis(500);
    assertThat(d.replica.primaryRole()).isNotNull();
    assertThat(List.of(a, b, d, e)).allMatch(node -> node.log().size() == 1);
    assertThat(d.committed().size()).isZero();

    crash(a, d);
    heal();
    runMillis(1_000);
    assertThat(primary().log()).as("the log of c is the best, and lacks the entry").isEmpty();
  }

  @Test
  void aNewPrimaryPassesOverTheBestLogIfItsHolderHearsNoFetch() {
    long view = a.primaryLog.view();
    a.append("kept");
    lose(post -> post.message() instanceof Prepare && post.to() != c);
    a.append("only at c");

    lose(post -> post.to() == c && post.message() instanceof GetEntries);
    e.diskStalled = true; // So that c is among the first three to report.
    crash(a);
    runMillis(100);
    e.diskStalled = false;
    runMillis(2_000);

    assertThat(sentBy(b, GetEntries.class)).isNotEmpty();
    assertThat(primary().primaryLog.view()).isEqualTo(view + 1);
    assertThat(b.committed()).containsExactly("kept");
  }

  @Test
  void aNewPrimaryThatWouldNeedASnapshotYieldsToTheBestLog() {
    lose(post -> post.to() == b);
    long op = a.append("x");
    runMillis(100);
    List.of(c, d, e).forEach(node -> node.forgetThrough(op));

    crash(a);
    heal();
    runMillis(200);

    assertThat(primary()).isIn(c, d, e);
  }

  @Test
  void aNewPrimaryThatLacksManyEntriesYieldsWithoutFetchingThem() {
    lose(post -> post.to() == b);
    for (int i = 0; i <= ReplicaLog.FAR_BEHIND_OPS; i++) {
      a.append("x");
    }

    crash(a);
    heal();
    runMillis(200);

    assertThat(primary()).isIn(c, d, e);
    assertThat(sentBy(b, GetEntries.class)).isEmpty();
  }

  @Test
  void aNewPrimaryStopsYieldingToHoldersThatCannotLead() {
    lose(post -> post.to() == b);
    for (int i = 0; i <= ReplicaLog.FAR_BEHIND_OPS; i++) {
      a.append("x");
    }

    crash(a, e);
    lose(post -> post.from() != b && post.to() != b); // Only b hears a majority.
    runMillis(60_000);

    assertThat(primary()).isSameAs(b);
    assertThat(b.committed()).hasSize(ReplicaLog.FAR_BEHIND_OPS + 1);
  }

  @Test
  void aLoneReplicaCannotDeposeAWorkingPrimary() {
    long view = a.primaryLog.view();
    cutOff(e);
    runMillis(10_000);
    heal();
    runMillis(1_000);

    assertThat(sentBy(e, StartViewChange.class)).isNotEmpty();
    assertThat(primary().primaryLog.view()).isEqualTo(view);
  }

  @Test
  void preVotesForDifferentViewsCountTogether() {
    long view = a.primaryLog.view();
    e.replica.onMessage(b.self, new StartViewChange(view, view + 1));
    e.replica.onMessage(c.self, new StartViewChange(view, view + 3));
    assertThat(e.replica.view()).isEqualTo(view);

    e.replica.onMessage(d.self, new StartViewChange(view, view + 2));
    assertThat(e.replica.view()).isEqualTo(view + 3);
  }

  @Test
  void aPreVoteSkipsDeadNodes() {
    long view = a.primaryLog.view();
    crash(a, b);
    runMillis(100);

    assertThat(primary()).isSameAs(c);
    assertThat(c.primaryLog.view()).isEqualTo(view + 2);
  }

  @Test
  void aPreVotePassesOverColdNodes() {
    cold.addAll(List.of(b.self, c.self));
    crash(a);
    runMillis(100);
    assertThat(primary()).isSameAs(d);
  }

  @Test
  void aColdNodeLeadsIfTheOnlyWarmOneFailsTo() {
    cold.addAll(List.of(b.self, c.self, e.self));
    lose(post -> post.to() == d || post.from() == d);
    crash(a);
    runMillis(5_000);
    assertThat(primary()).isSameAs(e);
  }

  @Test
  void aReplicaThatAlwaysNamesADeadPrimaryCannotStallTheRest() {
    crash(a, e);
    for (int tick = 0;
        tick < 100 && b.primaryLog == null && c.primaryLog == null && d.primaryLog == null;
        tick++) {
      for (ScriptedNode node : List.of(b, c, d)) {
        long view = node.replica.view();
        long bad = node.replica.members().nextViewLedBy(a.self, view);
        node.replica.onMessage(e.self, new StartViewChange(view, bad));
      }
      runMillis(10);
    }

    assertThat(primary()).isIn(b, c, d);
  }

  @Test
  void aPrimaryThatWinsEveryViewAndCommitsNothingLosesItsTurn() {
    lose(post -> post.to() == a && post.message() instanceof PrepareOk);
    long first = a.primaryLog.view();
    for (int round = 0; round < 10 && b.primaryLog == null; round++) {
      long view = e.replica.view();
      long again = e.replica.members().nextViewLedBy(a.self, view);
      for (ScriptedNode voter : List.of(a, c, d)) {
        e.replica.onMessage(voter.self, new StartViewChange(view, again));
      }
      runMillis(100);
    }

    assertThat(primary()).isSameAs(b);
    assertThat(b.primaryLog.view()).isGreaterThan(first + 10);
  }

  @Test
  void aViewIsNotAnnouncedBeforeItIsDurable() {
    e.diskStalled = true;
    crash(a);
    runMillis(200);

    assertThat(e.replica.view()).isEqualTo(b.primaryLog.view());
    assertThat(sentBy(e, Announce.class)).isEmpty();
    assertThat(sentBy(e, PrepareOk.class)).isEmpty();
  }

  @Test
  void aRestartedPrimaryNeverResumesItsView() {
    long view = a.primaryLog.view();
    a.diskStalled = true;
    a.append("x");

    a.restart();
    runMillis(300);

    assertThat(primary().primaryLog.view()).isGreaterThan(view);
    assertThat(a.committed()).containsExactly("x");
  }

  @Test
  void allFiveCarryOnAfterAPowerCut() {
    a.append("x");
    List.of(a, b, c, d, e).forEach(ScriptedNode::restart);
    runMillis(2_000);

    assertThat(primary().committed()).containsExactly("x");
    assertThat(sentBy(e, DoViewChange.class)).isNotEmpty().allMatch(DoViewChange::restarted);
  }

  @Test
  void aBootedReplicaGivesASilentPeerItsGracePeriod() {
    crash(d);
    e.restart();
    runMillis(900);
    assertThat(sentBy(e, PrepareOk.class)).isEmpty();

    runMillis(300);
    assertThat(sentBy(e, PrepareOk.class)).isNotEmpty();
  }

  @Test
  void aHandOverWaitsForNoTimeout() {
    a.append("x");
    a.replica.primaryRole().handOverTo(d.self);
    runMillis(10);

    assertThat(primary()).isSameAs(d);
    assertThat(d.committed()).containsExactly("x");
  }
}
