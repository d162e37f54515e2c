package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.HttpResponse;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DeployerTest {
  private static final HttpResponse REFUSAL = HttpResponse.text(500, "{\"detail\":\"no archive\"}");

  @Test
  void aRefusalProvesThatNothingWasDeployedOnlyIfNoAttemptWentUnanswered() {
    assertThatThrownBy(() -> Deployer.propose(() -> REFUSAL))
        .hasMessage("nothing was deployed, because no archive");
    assertThatThrownBy(() -> Deployer.propose(Arrays.asList(null, REFUSAL).iterator()::next))
        .hasMessageContainingAll("may have deployed", "no archive");
  }
}
