package dev.semel.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.api.Problem;
import org.junit.jupiter.api.Test;

class OperatorClientTest {
  @Test
  void aRouteThatANodeLacksIsBlamedOnItsRelease() {
    assertThat(OperatorClient.detail(Problem.NOT_FOUND.response("no such path; commands and")))
        .contains("earlier release", "upgrade");
    assertThat(OperatorClient.detail(Problem.NOT_FOUND.response("no such effect")))
        .isEqualTo("no such effect");
  }
}
