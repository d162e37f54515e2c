package dev.semel.engine;

import static dev.semel.engine.FakeServices.response;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Services and gateways whose replies fit two different histories. */
class AmbiguousServiceTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void startWithOwnRules() {
    Rule done = new Rule(Match.status(200), Meaning.DONE);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
                .withReplies(ReplyRules.NONE.withRules(List.of(done))),
            Destination.fenced("ship"));
    group.newView();
  }

  /** The first call acts, and its sender gets this result. Later calls are served as usual. */
  private void actAndGive(Result.OfSend result) {
    pay.instead =
        body -> {
          pay.actions.add(body);
          pay.instead = _ -> null;
          return result;
        };
  }

  @Test
  void aTrialThatTheArchiveKeptFromLeavingIsNotSpent() {
    long[] archivedOp = {Long.MAX_VALUE};
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                true,
                Math.min(group.commit, archivedOp[0]),
                false,
                group.commit > archivedOp[0]);
    startWithOwnRules();
    pay.instead = _ -> response(503, "<html>");
    for (int i = 0; i < 15; i++) {
      group.order("early-" + i);
      group.runSeconds(5);
    }
    group.runSeconds(300);
    assertThat(group.report("pay").breaker()).isNotNull();
    pay.instead = _ -> null;

    group.ask(new GroupRequest.SetPaused("pay", true));
    group.order("late");
    archivedOp[0] = group.commit + 1L; // It takes the end of the pause, and fails at the mark.
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(2);
    assertThat(pay.actions).isEmpty();
    archivedOp[0] = Long.MAX_VALUE;
    group.runSeconds(10);

    assertThat(pay.actions).containsExactly("late");
  }

  @Test
  void aGatewaysOwnJsonIsNoVerdict() {
    startWithOwnRules();
    pay.instead = _ -> response(400, "{\"gateway\":\"maintenance\"}");
    group.order("o");
    group.runSeconds(1);
    assertThat(group.read("o")).isEqualTo("\"placed\"");
  }

  @Test
  void aCallThatIsTurnedAwayAfterItActedIsNotRepeated() {
    startWithOwnRules();
    actAndGive(response(429, "{}"));
    group.order("o");
    group.runSeconds(6);
    assertThat(pay.actions).containsExactly("o");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsWhoseKeyTheProviderIgnoresAreSparedAsTrials(boolean besideAKeyedCall) {
    var operations = new ApiOperations("POST", "", ApiOperations.matching(List.of("POST /keyed")));
    var rules = new ReplyRules(List.of(), List.of(), List.of(), List.of(), operations, true);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(1))
                .withReplies(rules));
    Scripted app = new Scripted(group);
    group.newView();
    pay.instead = _ -> response(503, "<html>");
    if (besideAKeyedCall) {
      app.run(tx -> tx.emit(Effect.call("pay", "/keyed", "keyed")));
    }
    for (int i = 0; i < 120; i++) {
      app.run(tx -> tx.emit(Effect.call("pay", "/unkeyed", "unkeyed")));
      group.run(Duration.ofMillis(500));
    }
    assertThat(group.report("pay").unknown()).isBetween(9L, 20L);

    pay.instead = _ -> null;
    group.runSeconds(60);
    assertThat(group.report("pay").open()).isEqualTo(group.report("pay").unknown());
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 402})
  void aRunOfPaymentsThatTheServiceCallsPendingSlowsNoCall(int status) {
    orderFiftyThatTheServiceLeavesUnknown(status, presetThatCallsItUnknown(status));
    assertThat(group.report("pay").unknown()).isEqualTo(50);
    assertThat(group.report("pay").breaker()).isNull();
    assertThat(pay.calls).hasSize(50);
  }

  @Test
  void aRunOfTheServicesOwnFailuresStillOpensTheBreaker() {
    orderFiftyThatTheServiceLeavesUnknown(500, presetThatCallsItUnknown(500));
    assertThat(group.report("pay").unknown()).isLessThan(20);
    assertThat(group.report("pay").breaker()).contains("HTTP 500");
  }

  @Test
  void soDoesARunOfFailuresThatItReportsInA200() {
    Rule failed = new Rule(isOpen(200), Meaning.UNKNOWN);
    orderFiftyThatTheServiceLeavesUnknown(200, ReplyRules.NONE.withRules(List.of(failed)));
    assertThat(group.report("pay").unknown()).isLessThan(20);
    assertThat(group.report("pay").breaker()).contains("HTTP 200");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400})
  void theOperatorReadsWhyAPresetLeavesACallUnknown(int status) {
    orderFiftyThatTheServiceLeavesUnknown(status, presetThatCallsItUnknown(status));
    var stuck = new GroupRequest.ListEffects("pay", null, true, null, 1);
    assertThat(((GroupReply.Effects) group.ask(stuck)).effects().getFirst().detail())
        .contains("HTTP " + status, ": expand its invoice");
  }

  private static Match isOpen(int status) {
    return new Match(Set.of(status), null, "/open", Set.of());
  }

  private static ReplyRules presetThatCallsItUnknown(int status) {
    var rule = new Rule(isOpen(status), Meaning.UNKNOWN, "expand its invoice");
    return new ReplyRules(
        List.of(), List.of(), List.of(rule), List.of(), ReplyRules.NONE.operations(), false);
  }

  private void orderFiftyThatTheServiceLeavesUnknown(int status, ReplyRules rules) {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(1))
                .withReplies(rules),
            Destination.fenced("ship"));
    group.newView();
    pay.instead = _ -> response(status, "{\"open\":true}");
    for (int order = 0; order < 50; order++) {
      group.order("o" + order);
    }
    group.runSeconds(2);
  }

  @Test
  @ExpectedToFail("Known issue: trials-become-unknown")
  void anOutageBehindAGatewayLeavesNoMoreUnknownOnceTheBreakerIsOpen() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(503, "<html>");
    for (int order = 0; order < 40; order++) {
      group.order("o" + order);
    }
    group.runSeconds(10);
    long unknown = group.report("pay").unknown();
    group.runSeconds(120);
    assertThat(group.report("pay").unknown()).isEqualTo(unknown);
  }
}
