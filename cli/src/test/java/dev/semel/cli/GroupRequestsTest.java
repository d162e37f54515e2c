package dev.semel.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.api.Problem;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class GroupRequestsTest {
  @Test
  void aRouteThatAPrimaryLacksIsAFailureThatNamesItsRelease() {
    assertThatThrownBy(() -> readNotFound("no such path; commands and queries are at"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("earlier release");
    assertThatThrownBy(() -> readNotFound("no such effect"))
        .isInstanceOf(GroupRequests.Refused.class)
        .hasMessage("no such effect");
  }

  private static void readNotFound(String detail) throws IOException {
    GroupRequests.read(
        completedFuture(Problem.NOT_FOUND.response(detail)), GroupRequests.Request.get("/"));
  }
}
