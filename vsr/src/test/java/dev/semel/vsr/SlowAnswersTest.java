package dev.semel.vsr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.vsr.message.Message.Committed;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.GetCommitted;
import dev.semel.vsr.message.Message.GetEntries;
import org.junit.jupiter.api.Test;

/** A large answer that is late must not be asked for so often that its copies fill the link. */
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
}
