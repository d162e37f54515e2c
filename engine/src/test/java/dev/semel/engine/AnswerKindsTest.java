package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A remembered answer is stored, purged or dropped, and a repeat is told which. */
class AnswerKindsTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final GroupRequest command = app.command(_ -> "secret");
  private final GroupRequest event = app.command(_ -> "secret").asEvent();
  private final long beforeMillis;

  AnswerKindsTest() {
    group.newView().runSeconds(1);
    beforeMillis = group.wallMillis;
    group.runSeconds(1);
    group.ask(command);
    group.ask(event);
  }

  private void sweep() {
    group.checkpoint();
    group.runSeconds(1);
  }

  private void restore() {
    new TestRestore(group, group.log).at(beforeMillis).run();
    group.release();
  }

  private void assertDropped() {
    for (GroupRequest request : List.of(command, event)) {
      assertThat(group.ask(request))
          .isInstanceOfSatisfying(
              GroupReply.Done.class, it -> assertThat(it.status()).isEqualTo(409));
    }
  }

  @Test
  void aPurgedEventIsCalledARepeat() {
    app.run(Transaction::purge);
    assertThat(((GroupReply.Done) group.ask(event)).repeated()).isTrue();
    sweep();
    assertThat(((GroupReply.Done) group.ask(event)).repeated()).isTrue();
  }

  @Test
  void whatARestoreHasDroppedStaysDroppedAfterAPurge() {
    restore();
    app.run(Transaction::purge);
    assertDropped();
    sweep();
    assertDropped();
  }

  @Test
  void aRestoreToBeforeAPurgeRefusesTheRetriesAsDropped() {
    app.run(Transaction::purge);
    sweep();
    restore();
    assertDropped();
  }

  @Test
  void aHandlersOwnConflictIsPurged() {
    GroupRequest refused =
        app.command(
            _ -> {
              throw Refusal.conflict("secret");
            });
    group.ask(refused);
    app.run(Transaction::purge);
    sweep();
    assertThat(((GroupReply.Failure) group.ask(refused)).problem()).isEqualTo(Problem.PURGED);
  }
}
