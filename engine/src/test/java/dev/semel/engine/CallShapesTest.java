package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.Shape;
import dev.semel.primary.port.AllowedShapes;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallShapesTest {
  private static final Effect CALL = Effect.call("pay", "/card", 1);

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");

  CallShapesTest() {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
                .withAllowed(new AllowedShapes(Set.of("PUT", "DELETE"), Set.of("shop"))));
  }

  @Test
  void everyAttemptHasTheShapeThatWasLogged() {
    group.newView();
    pay.withholdsAnswers = true;
    app.run(
        tx ->
            tx.emit(CALL.method("put").header("Shop", "a").named("n").then(Scripted.OUTCOME, "")));
    group.checkpoint();
    pay.withholdsAnswers = false;
    group.newView().runSeconds(1);

    Shape shape = new Shape("PUT", Map.of("shop", "a"));
    assertThat(pay.sent).extracting(EffectCall::shape).containsExactly(shape, shape);
  }

  @Test
  void aCommandIsRefusedForWhatItsDestinationDoesNotAllow() {
    group.newView();
    assertRefused(CALL.method("GET"), Problem.MALFORMED, "pay.allow.methods");
    assertRefused(CALL.header("host", "a"), Problem.MALFORMED, "pay.allow.headers");
    assertRefused(CALL.header("traceparent", "a"), Problem.MALFORMED, "pay.allow.headers");
    assertRefused(CALL.header("shop", "a\r\nhost: b"), Problem.MALFORMED, "one line");
    assertRefused(CALL.header("shop", "a".repeat(5000)), Problem.MALFORMED, "at most 4096");
    assertThat(pay.sent).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"PUT, 2", "DELETE, 3"})
  void aRestoredHistoryTakesAnOutcomeOnlyFromACallOfTheSameMethod(String method, int actions) {
    group.limits = group.limits.withStableNames(true);
    group.isArchived = true;
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    app.onOutcome = (tx, _) -> tx.emit(CALL.method("PUT"));
    app.run(tx -> tx.emit(CALL.then(Scripted.OUTCOME, "")));
    group.runSeconds(1);
    long atMillis = group.wallMillis;
    group.runSeconds(1);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(2);

    app.onOutcome = (tx, _) -> tx.emit(CALL.method(method));
    new TestRestore(group, group.log).at(atMillis).run();
    group.release();
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(60);
    assertThat(pay.actions).hasSize(actions);
    assertThat(group.primary.report().destinations())
        .extracting(DestinationReport::open)
        .containsOnly(0L);
  }

  private void assertRefused(Effect effect, Problem problem, String words) {
    var failure = (GroupReply.Failure) app.run(tx -> tx.emit(effect));
    assertThat(failure.problem()).isEqualTo(problem);
    assertThat(failure.detail()).contains(words);
  }
}
