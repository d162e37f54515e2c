package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.Urgency;
import dev.semel.primary.request.GroupReply;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchingTest {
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
  void aCommandThatCommitsAsTheViewEndsGetsItsAnswer() {
    group.backupsAnswer = false;
    CompletableFuture<GroupReply> reply = group.submit(group.command("order", "\"a\""));
    group.drain();
    group.commit = group.log.size();
    group.primary.close();

    assertThat(reply.getNow(null)).isInstanceOf(GroupReply.Done.class);
  }
}
