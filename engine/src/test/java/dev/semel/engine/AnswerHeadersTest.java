package dev.semel.engine;

import static dev.semel.engine.FakeServices.response;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerHeadersTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @BeforeEach
  void keepTwoHeaders() {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(1))
                .withReplies(ReplyRules.HTTP_STATUS.keeping(List.of("location", "etag"))));
  }

  @ParameterizedTest
  @CsvSource({"201, false", "201, true", "402, false", "402, true"})
  void keptHeadersReachAHandlerThatRunsOnlyOnALaterPrimary(int status, boolean checkpoints) {
    group.services.get("pay").instead = _ -> response(status, "{\"a\":1}", "location", "/c/1");
    app.onOutcome = (_, _) -> List.of().getFirst();
    group.newView();
    app.run(tx -> tx.emit(Effect.call("pay", "/charges", "o").then(Scripted.OUTCOME)));
    group.runSeconds(3);
    if (checkpoints) {
      group.checkpoint();
    }

    group.services.get("pay").instead = _ -> response(500, "{}");
    app.onOutcome = (tx, it) -> tx.put("heard", it.status() + " " + it.headers());
    group.newView().runSeconds(5);

    assertThat(app.read("heard")).contains(status + " {location=/c/1}");
  }
}
