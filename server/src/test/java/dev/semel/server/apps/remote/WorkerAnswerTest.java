package dev.semel.server.apps.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private static WorkerAnswer calling(String field) {
    String line =
        "{'read': [], 'asked': ['refund'], 'transact': {'effects': [{'call': {'destination': 'bank', "
            + field
            + "}}]}}";
    return WorkerAnswer.parse(line.replace('\'', '"').getBytes(UTF_8));
  }
}
