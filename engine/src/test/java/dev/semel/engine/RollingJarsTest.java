package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.TestGroup.body;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A later jar may lack a command that has run. */
class RollingJarsTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  RollingJarsTest() {
    group.newView();
  }

  @Test
  void aRepeatGetsTheFirstAnswerFromAPrimaryThatLacksItsCommandOrApplication() {
    GroupRequest.Command payout = app.command(_ -> "paid");
    GroupRequest.Command unsent = app.command(_ -> "paid");
    group.ask(payout);

    for (List<Application> older :
        List.of(List.<Application>of(group.shop), List.<Application>of())) {
      group.applications = older;
      group.newView();
      assertThat(body(group.ask(payout))).isEqualTo("\"paid\"");
      assertThat(problem(group.ask(unsent))).isEqualTo(Problem.NOT_FOUND);
    }
  }

  @Test
  void aPrimaryThatMayBeDeposedDoesNotSayThatACommandIsUnknownOrMalformed() {
    group.backupsAnswer = false;
    List<CompletableFuture<GroupReply>> replies =
        List.of(
            group.submit(group.command("payout", "1")), group.submit(group.command("run", "{}")));
    group.drain();
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    group.backupsAnswer = true;
    group.drain();
    assertThat(replies)
        .map(reply -> problem(reply.getNow(null)))
        .containsExactly(Problem.NOT_FOUND, Problem.MALFORMED);
  }
}
