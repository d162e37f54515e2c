package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.Urgency;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchingTest {
  private static final long SLICE_NANOS = 1_000_000;

  private final TestGroup group = new TestGroup(1).newView();

  @Test
  void aCommandIsSealedPromptlyAndItsOutcomesLazily() {
    group.submit(group.command("order", "\"a\""));
    assertThat(group.primary.flushWanted()).isEqualTo(Urgency.PROMPT);
    group.primary.flush();

    group.flushRequests.clear();
    group.runSeconds(1);
    assertThat(group.report("pay").open()).isZero();
    assertThat(group.flushRequests).containsOnly(Urgency.LAZY);
  }

  @Test
  void outcomesThatAClientWaitsForAreSealedPromptly() {
    CompletableFuture<GroupReply> reply =
        group.submit(TestGroup.command("key", "order", "\"a\"", 5_000));
    group.flushRequests.clear();
    group.runSeconds(1);

    assertThat(reply).isCompleted();
    assertThat(group.flushRequests).containsOnly(Urgency.PROMPT);
  }

  @Test
  void outcomesThatRunBetweenFlushesJoinTheNextEntry() {
    awaitAnAnswer();
    int entries = group.log.size();

    group.primary.runOutcomes(SLICE_NANOS);

    assertThat(group.log).hasSize(entries);
    assertThat(readInOneFlush()).contains("paid");
    assertThat(group.log).hasSize(entries + 1);
  }

  @Test
  void requestsPassNewOutcomesOnlyOnce() {
    awaitAnAnswer();

    assertThat(readInOneFlush()).contains("placed");
    assertThat(group.primary.flushWanted()).isEqualTo(Urgency.PROMPT);
    assertThat(readInOneFlush()).contains("paid");
  }

  /** Ends a call just after a turn between two flushes has found no outcome. */
  private void awaitAnAnswer() {
    group.services.get("pay").delayMillis = _ -> 1_000;
    group.order("a");
    group.run(Duration.ofMillis(990));
    group.primary.runOutcomes(SLICE_NANOS);
    group.freeze(Duration.ofMillis(10));
    group.services.tick();
    group.tasks().removeFirst().run();
  }

  private String readInOneFlush() {
    CompletableFuture<GroupReply> reply = group.submit(TestGroup.get("a"));
    group.primary.flush();
    group.replicate(group.log.size());
    return TestGroup.body(reply.getNow(null));
  }

  @Test
  void aCommandThatCommitsAsTheViewEndsGetsItsAnswer() {
    group.backupsAnswer = false;
    CompletableFuture<GroupReply> reply = group.submit(group.command("order", "\"a\""));
    group.drain();
    group.commit = group.log.size();
    group.primary.close();

    assertThat(reply.getNow(null)).isInstanceOf(GroupReply.Done.class);
  }
}
