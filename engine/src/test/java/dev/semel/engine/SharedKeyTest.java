package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Effects with one chosen key are one action, and the reply to each is judged so. */
class SharedKeyTest extends SharedKeyFixture {
  @Test
  void aDuplicateOnTheOnlyAttemptIsNoSuccessForItOrALaterEffect() {
    start();
    pay.instead = _ -> FakeServices.response(409, "{}");
    emit("first");
    emit("second");
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @Test
  void norIsItBesideAClaimOfTheOldForm() {
    start();
    pay.instead = _ -> FakeServices.response(409, "{}");
    group.claimsFail = true;
    emit("first");
    emit("second");
    List<GroupRequest.ClaimKey> asked = List.copyOf(group.keyClaims);
    asked.forEach(
        it -> group.ask(new GroupRequest.ClaimKey(it.key(), it.call(), it.effect(), 200)));
    group.claimsFail = false;
    group.runSeconds(60);
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"DELETE, 2", "POST, 1"})
  void ifTheProviderIgnoresTheKeyOnlyASecondPostIsHeld(String method, int sent) {
    startIgnoringKeys(method);
    emit("first");
    emit("second");
    assertThat(pay.calls).hasSize(sent);
    assertThat(heard).hasSize(sent);
  }

  private void startIgnoringKeys(String method) {
    start();
    var operations = new ApiOperations(method, "", ApiOperations.matching(List.of("GET")));
    var rules = new ReplyRules(List.of(), List.of(), List.of(), List.of(), operations, true);
    group.destinations = List.of(group.destinations.getFirst().withReplies(rules));
    group.newView();
  }

  @Test
  void ifTheProviderIgnoresTheKeyACancelledCallIsNotSent() {
    startIgnoringKeys("DELETE");
    emit("first");
    cancelASecond();
    assertThat(pay.calls).hasSize(1);
  }

  @Test
  void aPostThatIsHeldDoesNotStopTheFirstsRetry() {
    startIgnoringKeys("POST");
    pay.instead =
        _ ->
            pay.calls.size() == 1
                ? new Result.Response(429, _ -> null, new byte[0], false, 5_000)
                : null;
    emit("first");
    emit("second");
    group.runSeconds(20);
    assertThat(pay.actions).hasSize(1);
    assertThat(heard).isEqualTo(Map.of("first", "done"));
  }

  @Test
  void aDuplicateOfTheOtherEffectsActionIsASuccess() {
    start();
    emit("first");
    pay.instead = _ -> FakeServices.response(409, "{}");
    emit("second");
    assertThat(heard).containsEntry("second", "done");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostAnswerAfterTwoClashesMakesNoSuccess(boolean failsOver) {
    start();
    pay.instead = _ -> FakeServices.response(!failsOver && pay.calls.size() == 3 ? 503 : 409, "{}");
    pause(true);
    emit("first");
    emit("second");
    pause(false);
    if (failsOver) {
      pay.instead = _ -> FakeServices.TIMED_OUT;
      group.runSeconds(5);
      pay.instead = _ -> FakeServices.response(409, "{}");
      group.newView();
    }
    group.runSeconds(60);
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDuplicateBesideAnOverlappingCallIsASuccessOnlyIfThatOneIs(boolean oneActs) {
    start();
    pay.instead = _ -> oneActs && pay.calls.size() == 1 ? null : FakeServices.response(409, "{}");
    pause(true);
    emit("first");
    emit("second");
    pause(false);
    group.runSeconds(60);
    assertThat(heard).isEqualTo(oneActs ? Map.of("first", "done", "second", "done") : Map.of());
    assertThat(group.report("pay").unknown()).isEqualTo(oneActs ? 0 : 2);
  }

  @Test
  void anOperatorIsToldThatTheOtherEffectMayHaveActed() {
    start();
    emit("first");
    pause(true);
    List<EffectId> ids = List.of(emit("second"), emit("alone", "another key", "body"));
    var listed =
        (GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", false, null, 10));
    assertThat(listed.effects())
        .extracting(EffectReport::mayHaveActed)
        .containsExactly(true, false);

    ids.forEach(
        id ->
            group.ask(
                new GroupRequest.ResolveEffect(
                    id, new ServiceAnswer(false, 400, new byte[0]), null, 0)));
    assertThat(heard).isEqualTo(Map.of("first", "done", "alone", "refused"));
  }

  @Test
  void anEffectIsNotGivenUpWhileAnEqualCallRuns() {
    start();
    pay.delayMillis = _ -> 600_000;
    emit("first");
    pause(true);
    EffectId second = emit("second");

    giveUp(second, EffectReport.State.IN_DOUBT);
    assertThat(heard).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void norWhileTheCallOfALaterHolderRuns(int earlier) {
    start();
    List<EffectId> resting = emitInDoubtThenHang(earlier);

    resting.forEach(id -> giveUp(id, EffectReport.State.IN_DOUBT));
    assertThat(heard).isEmpty();
  }

  @Test
  @ExpectedToFail("Known issue: resolve-ignores-a-ninth-equal-call")
  void norWhileANinthEqualCallRuns() {
    start();
    giveUp(emitInDoubtThenHang(8).getFirst(), EffectReport.State.IN_DOUBT);
    assertThat(heard).isEmpty();
  }

  @Test
  void equalCallsThatRestAreGivenUpInAnyOrder() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emit("first"), emit("second"), emit("third"));
    pause(true);

    List.of(1, 2, 0).forEach(index -> giveUp(ids.get(index), EffectReport.State.IN_DOUBT));
    assertThat(heard).containsOnlyKeys("first", "second", "third");
  }

  @Test
  void whileTheKeysGroupIsSilentAnEffectCanSucceedButIsNotGivenUp() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId id = emit("first");
    pause(true);
    group.claimsFail = true;

    giveUp(id, EffectReport.State.IN_DOUBT);
    assertThat(heard).isEmpty();
    ServiceAnswer done = new ServiceAnswer(true, 200, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(id, done, EffectReport.State.IN_DOUBT, 0));
    assertThat(heard).containsEntry("first", "done");
  }

  /** Returns equal effects that the provider has told to wait. A later one's call is running. */
  private List<EffectId> emitInDoubtThenHang(int count) {
    pay.instead = _ -> new Result.Response(503, _ -> null, new byte[0], false, 60_000);
    pause(true);
    List<EffectId> ids = IntStream.range(0, count).mapToObj(it -> emit("early" + it)).toList();
    pause(false);
    group.runSeconds(5);
    int made = pay.calls.size();
    pay.delayMillis = _ -> 600_000;
    emit("last");
    assertThat(pay.calls).hasSize(made + 1);
    return ids;
  }

  private void giveUp(EffectId id, EffectReport.State seen) {
    ServiceAnswer refusal = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(id, refusal, seen, 0));
  }

  /** Pairs of effects, under outages, lost answers, pauses, cancellations and fail-overs. */
  @RepeatedTest(20)
  void theProviderActsOnceForEachKeyAndNeverBeforeAWithdrawal(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    Map<String, Long> actedMillis = new HashMap<>();
    List<String> broken = new ArrayList<>();
    start();
    pay.instead =
        key -> {
          if (group.wallMillis - actedMillis.computeIfAbsent(key, _ -> group.wallMillis)
              > 100_000) {
            broken.add(key + " acted twice");
          }
          return random.nextInt(3) == 0 ? FakeServices.TIMED_OUT : null;
        };
    app.onOutcome =
        (_, outcome) -> {
          String key = '"' + outcome.context() + '"';
          if (outcome.withdrawn() == actedMillis.containsKey(key)) {
            broken.add(key + " has a false outcome");
          }
        };
    for (int step = 0; step < 60; step++) {
      String key = "k" + random.nextInt(8);
      String name = key + random.nextInt(2);
      switch (random.nextInt(8)) {
        case 0 -> pay.down = !pay.down;
        case 1 -> group.ask(new GroupRequest.SetPaused("pay", random.nextBoolean()));
        case 2 -> group.newView();
        case 3, 4 -> app.run(tx -> tx.cancel(name));
        default ->
            app.run(
                tx ->
                    tx.emit(
                        Effect.call("pay", "", key)
                            .withIdempotencyKey(key)
                            .named(name)
                            .then(Scripted.OUTCOME, key)));
      }
      group.run(Duration.ofMillis(random.nextBoolean() ? 10 : 5_000));
    }
    assertThat(actedMillis).isNotEmpty();
    assertThat(broken).isEmpty();
  }
}
