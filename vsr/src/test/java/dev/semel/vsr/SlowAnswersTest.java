package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.Committed;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.GetCommitted;
import dev.semel.vsr.message.Message.GetEntries;
import dev.semel.vsr.message.Message.Prepare;
import org.junit.jupiter.api.Test;

/** How a replica that lacks entries gets them over a link that takes time. */
class SlowAnswersTest extends Script {
  @Test
  void aNewPrimaryAsksLessAndLessOftenForTheEntriesThatItLacks() {
    lose(post -> post.to() == b);
    a.append("x");
    crash(a);
    lose(post -> post.message() instanceof Entries);
    runMillis(1_400);
    assertThat(sentBy(b, GetEntries.class)).hasSizeBetween(2, 5);

    heal();
    runMillis(1_000);
    assertThat(primary().committed()).containsExactly("x");
  }

  @Test
  void soDoesAReplicaThatHasMissedAnEpoch() {
    cutOff(d);
    ScriptedNode learner = addNode();
    a.replica.primaryRole().setLearner(learner.self);
    runMillis(300);
    a.replica.primaryRole().replaceMember(e.self, learner.self);
    runMillis(300);
    heal();
    lose(post -> post.message() instanceof Committed);
    runMillis(3_000);
    assertThat(sentBy(d, GetCommitted.class)).hasSizeBetween(2, 7);

    heal();
    runMillis(4_000);
    assertThat(d.replica.members().epoch()).isOne();
  }

  @Test
  void aBackupThatTheGroupWaitsForCatchesUpInFewRoundTrips() {
    cutOff(c);
    for (int entry = 0; entry < 1_000; entry++) {
      a.append("x".repeat(4_000));
    }
    crash(d, e);
    runMillis(1_000);
    sent.clear();
    heal();
    runMillis(100);
    assertThat(c.committed()).hasSize(1_000);
    assertThat(sentBy(a, Prepare.class).stream().filter(it -> !it.entries().isEmpty()))
        .hasSizeLessThan(20);
  }
}
