package dev.semel.server.apps.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.apps.remote.RemoteSettings.Reach;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerAnswerTest {
  @Test
  void aCallTakesAOnceName() {
    WorkerAnswer answer = calling("'once': 'refund'");

    assertThat(answer.asRun().asked()).containsExactly("refund");
    assertThat(answer.transact().effects().getFirst().effect().onceName()).isEqualTo("refund");
  }

  @Test
  void aChosenKeyFailsTheRunAndNamesTheCure() {
    WorkerAnswer answer = calling("'idempotencyKey': 'refund'");

    assertThatThrownBy(answer::result).hasMessageContaining("name its action with once");
    assertThat(answer.asRun().asked()).containsExactly("refund");
  }

  @Test
  void aWorkerReachesOnlyItsDestinationsAndApplications() {
    Reach reach = new Reach(List.of("mail"), List.of("shop"));
    String sends =
        """
        {"read": [], "transact": {"effects": [{"send": {"app": "%s", "key": "k", "command": "c", "input": 1}}]}}""";

    assertThatThrownBy(calling("'path': '/'").within(reach)::result)
        .hasMessageContaining("calls bank, which is not among its destinations");
    assertThatThrownBy(
            WorkerAnswer.parse(sends.formatted("outbox").getBytes(UTF_8)).within(reach)::result)
        .hasMessageContaining("sends to outbox");
    assertThat(WorkerAnswer.parse(sends.formatted("shop").getBytes(UTF_8)).within(reach).failure())
        .isNull();
    assertThat(calling("'path': '/'").within(new Reach(List.of("bank"), List.of())).failure())
        .isNull();
  }

  @Test
  void anEmojiCountsAsFourBytesOfAReplyOrOfALargeInput() {
    String text = "\"" + "\uD83D\uDE00".repeat(25_000) + "\"";
    String line =
        """
        {"read": [], "reply": %s, "transact": {"effects": [{"send": {"app": "a", "key": "k", "command": "c", "input": %s}}]}}"""
            .formatted(text, text);

    WorkerAnswer answer = WorkerAnswer.parse(line.getBytes(UTF_8));

    assertThat(answer.result().length).isEqualTo(100_002);
    assertThat(((byte[]) answer.transact().effects().getFirst().effect().body()).length)
        .isEqualTo(100_002);
  }

  @Test
  void aMessagesOrATimersInputMayBeNull() {
    String line =
        """
        {"read": [], "transact": {"schedule": {"t": {"after": "1s", "command": "c", "input": null}},
          "effects": [{"send": {"app": "a", "key": "k", "command": "c", "input": null}}]}}""";

    WorkerAnswer answer = WorkerAnswer.parse(line.getBytes(UTF_8));

    assertThat(answer.failure()).isNull();
    assertThat((byte[]) answer.transact().effects().getFirst().effect().body())
        .asString()
        .isEqualTo("null");
  }

  private static WorkerAnswer calling(String field) {
    String line =
        "{'read': [], 'asked': ['refund'], 'transact': {'effects': [{'call': {'destination': 'bank', "
            + field
            + "}}]}}";
    return WorkerAnswer.parse(line.replace('\'', '"').getBytes(UTF_8));
  }
}
