package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Equal calls share a chosen key that the provider ignores, so each one that is sent acts. */
class SharedUnkeyedCallTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");

  SharedUnkeyedCallTest() {
    var operations = new ApiOperations("POST", "", ApiOperations.matching(List.of("POST /keyed")));
    var rules =
        new ReplyRules(
            List.of(new ReplyRules.Rule(ReplyRules.Match.status(422), ReplyRules.Meaning.REFUSED)),
            List.of(),
            List.of(),
            List.of(),
            operations,
            true);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
                .withReplies(rules));
  }

  @Test
  void anOperatorSettlesTheCallThatHoldsAChosenKeyBeforeAnEqualOne() {
    group.newView();
    pay.delayMillis = _ -> 5_000;
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId first = emitWithChosenKey();
    EffectId second = emitWithChosenKey();
    ServiceAnswer refusal = new ServiceAnswer(false, 400, new byte[0]);
    assertThat(group.report("pay").unknown()).isOne();

    group.ask(new GroupRequest.RepeatEffect(second, 0, false));
    group.runSeconds(1);
    assertThat(pay.calls).hasSize(1);
    group.ask(new GroupRequest.ResolveEffect(second, refusal, EffectReport.State.UNKNOWN, 0));
    assertThat(group.report("pay").unknown()).isOne();

    group.runSeconds(60);
    group.ask(new GroupRequest.ResolveEffect(first, refusal, EffectReport.State.UNKNOWN, 0));
    group.runSeconds(1);
    EffectId third = emitWithChosenKey();
    group.ask(new GroupRequest.RepeatEffect(second, 0, false));
    group.runSeconds(1);
    group.ask(new GroupRequest.RepeatEffect(third, 0, false));
    group.runSeconds(1);
    assertThat(pay.calls).hasSize(2);
  }

  @Test
  void anEarlierRefusalDoesNotEndTheWait() {
    group.newView();
    pay.instead = _ -> FakeServices.response(422, "{}");
    emitWithChosenKey();
    pay.delayMillis = _ -> 5_000;
    emitWithChosenKey();

    group.ask(new GroupRequest.RepeatEffect(emitWithChosenKey(), 0));
    group.runSeconds(1);
    assertThat(pay.calls).hasSize(2);
  }

  @Test
  void ofTwoRepeatsDuringAPauseOnlyOneIsTaken() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    giveUp(ids.getFirst());
    group.ask(new GroupRequest.SetPaused("pay", true));
    ids.subList(1, 3).forEach(id -> group.ask(new GroupRequest.RepeatEffect(id, 0)));
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(10);

    assertThat(pay.calls).hasSize(2);
  }

  @Test
  void repeatsTakeTurnsWhileNoNodeHasNamedItsLevel() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    group.otherGroupsLevel = 0;
    ids.reversed().forEach(this::repeat);
    assertThat(pay.calls).hasSize(2);
  }

  @Test
  void callsThatAllHoldTheKeySinceLevel8AreRepeatedInTurn() {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS;
    group.newView();
    List<EffectId> ids = threeUnknown();
    group.featureLevel = FeatureLevel.HIGHEST;
    group.newView().runSeconds(60);

    int made = pay.calls.size();
    ids.reversed().forEach(this::repeat);
    assertThat(pay.calls).hasSize(made + 1);
    group.runSeconds(60);
    giveUp(ids.getFirst(), 1);
    ids.forEach(this::giveUp);
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void oldCallsTakeTurnsWithOneThatUsesTheirKeyAgain() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    giveUp(ids.getFirst());
    group.run(Duration.ofHours(4));
    pay.delayMillis = _ -> 20_000;
    EffectId later = emitWithChosenKey();
    assertThat(pay.calls).hasSize(2);

    repeat(ids.get(1));
    assertThat(pay.calls).hasSize(2);

    group.runSeconds(60);
    giveUp(later);
    repeat(ids.get(1));
    repeat(ids.get(2));
    assertThat(pay.calls).hasSize(3);
    group.runSeconds(60);
    giveUp(ids.get(1), 1);
    giveUp(ids.get(2));
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void aCallThatStoodAsideWaitsForAnEqualOneAtTheNewHost() {
    useUrl("a");
    List<EffectId> ids = threeUnknown();
    useUrl("b");
    giveUp(ids.getFirst());
    pay.delayMillis = _ -> 20_000;
    EffectId later = emitWithChosenKey();
    assertThat(pay.calls).hasSize(2);

    giveUp(ids.get(1));
    assertThat(group.report("pay").unknown()).isEqualTo(2);

    group.runSeconds(60);
    giveUp(later);
    ids.forEach(this::giveUp);
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void theHolderAtTheFormerHostIsNotRepeatedWhileAnEqualCallRuns() {
    repeat(moveAndCallAgain());
    assertThat(pay.calls).hasSize(2);
  }

  @Test
  void theHolderAtTheFormerHostIsNotGivenUpWhileAnEqualCallRuns() {
    giveUp(moveAndCallAgain());
    assertThat(group.report("pay").unknown()).isEqualTo(3);
  }

  @Test
  void callsThatRestAreGivenUpInAnyOrder() {
    group.newView();
    threeUnknown().reversed().forEach(this::giveUp);
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void anUnknownCallIsNotGivenUpWhileAnEqualOneIsStillToBeMade() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    group.ask(new GroupRequest.SetPaused("pay", true));
    repeat(ids.getFirst());

    giveUp(ids.get(1));
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @Test
  void aRepeatIsRefusedOnceAnEqualCallHasSucceeded() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    pay.instead = _ -> null;

    ids.forEach(this::repeat);
    assertThat(pay.calls).hasSize(2);
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("Known issue: repeat-follows-an-unreported-success")
  void evenIfAFailOverHasLostItsReport() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    pay.instead = _ -> null;
    pay.delayMillis = _ -> 2_000;
    repeat(ids.getFirst());
    group.claimsAreLost = true;
    group.runSeconds(5);
    group.claimsAreLost = false;
    group.newView().runSeconds(60);

    repeat(ids.get(1));
    assertThat(pay.calls).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600_000})
  void aRepeatThatWaitsThroughAMoveYieldsToAnEqualCallAtTheNewHost(int callMillis) {
    useUrl("a");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId first = emitWithChosenKey();
    group.runSeconds(60);
    pay.instead = _ -> new Result.Response(429, _ -> null, new byte[0], false, 100_000);
    repeat(first);
    useUrl("b");
    pay.instead = _ -> null;
    pay.delayMillis = _ -> callMillis;
    emitWithChosenKey();
    assertThat(pay.calls).hasSize(3);

    group.runSeconds(120);
    assertThat(pay.calls).hasSize(3);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void evenIfAnOperatorHasResolvedThatOneAsDone() {
    useUrl("a");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId first = emitWithChosenKey();
    group.runSeconds(60);
    pay.instead = _ -> new Result.Response(429, _ -> null, new byte[0], false, 200_000);
    repeat(first);
    useUrl("b");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId twin = emitWithChosenKey();
    group.runSeconds(60);
    ServiceAnswer done = new ServiceAnswer(true, 200, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(twin, done, EffectReport.State.UNKNOWN, 0));
    assertThat(group.report("pay").unknown()).isZero();

    group.runSeconds(200);
    assertThat(pay.calls).hasSize(3);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aRefusedRepeatTakesNoTurn() {
    group.newView();
    List<EffectId> ids = threeUnknown();
    giveUp(ids.getFirst());
    group.ask(new GroupRequest.RepeatEffect(ids.get(1), 7));

    repeat(ids.get(2));
    assertThat(pay.calls).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatOnlyAwaitsItsHandlerHoldsNoEqualCallBack(boolean repeats) {
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("the handler is broken");
        };
    group.newView();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    var call = Effect.call("pay", "/other", "").withIdempotencyKey("key");
    var reply = app.run(tx -> tx.emit(call.then(Scripted.OUTCOME, "")));
    group.runSeconds(60);
    EffectId twin = emitWithChosenKey();

    giveUp(((GroupReply.Done) reply).effects().getFirst());
    pay.instead = _ -> null;
    if (repeats) {
      repeat(twin);
    } else {
      giveUp(twin);
    }
    assertThat(group.report("pay").unknown()).isZero();
  }

  /** Returns the effect that holds the key at the former host. */
  private EffectId moveAndCallAgain() {
    useUrl("a");
    List<EffectId> ids = threeUnknown();
    useUrl("b");
    pay.delayMillis = _ -> 20_000;
    emitWithChosenKey();
    return ids.getFirst();
  }

  private void useUrl(String url) {
    group.destinations = List.of(group.destinations.getFirst().withAddresses(List.of(url)));
    group.newView().runSeconds(60);
  }

  private void repeat(EffectId id) {
    group.ask(new GroupRequest.RepeatEffect(id, 0));
    group.runSeconds(1);
  }

  private List<EffectId> threeUnknown() {
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emitWithChosenKey(), emitWithChosenKey(), emitWithChosenKey());
    group.runSeconds(60);
    assertThat(group.report("pay").unknown()).isEqualTo(3);
    return ids;
  }

  private void giveUp(EffectId id) {
    giveUp(id, 0);
  }

  private void giveUp(EffectId id, int repeats) {
    ServiceAnswer refusal = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(id, refusal, EffectReport.State.UNKNOWN, repeats));
    group.runSeconds(1);
  }

  private EffectId emitWithChosenKey() {
    var reply = app.run(tx -> tx.emit(Effect.call("pay", "/other", "").withIdempotencyKey("key")));
    group.runSeconds(1);
    return ((GroupReply.Done) reply).effects().getFirst();
  }
}
