package dev.semel.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import dev.semel.server.api.Problem;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeaterTest {
  private static final HttpResponse NOT_APPLIED = Problem.NO_MAJORITY.response("no primary", false);
  private static final HttpResponse IN_DOUBT = Problem.NO_MAJORITY.response("no primary", true);
  private static final HttpResponse DONE = HttpResponse.text(200, "");

  private Repeater repeater = new Repeater(Duration.ofHours(1));

  @Test
  void aChangeIsRepeatedOnlyWhileItIsKnownNotToBeApplied() {
    assertThat(send(true, NOT_APPLIED, NOT_APPLIED, DONE)).isSameAs(DONE);
    assertThat(send(true, NOT_APPLIED, IN_DOUBT, DONE)).isSameAs(IN_DOUBT);
  }

  @Test
  void aReadIsRepeatedUntilThePatienceIsSpent() {
    assertThat(send(false, IN_DOUBT, DONE)).isSameAs(DONE);
    repeater = new Repeater(Duration.ZERO);
    assertThat(send(false, IN_DOUBT, DONE)).isSameAs(IN_DOUBT);
  }

  private HttpResponse send(boolean changes, HttpResponse... responses) {
    Iterator<HttpResponse> next = List.of(responses).iterator();
    return repeater.send(changes, () -> completedFuture(next.next())).join();
  }
}
