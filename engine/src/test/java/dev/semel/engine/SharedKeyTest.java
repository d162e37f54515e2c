package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.RowHash;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Effects with one chosen key are one action. The provider keeps a key for 100 s. */
class SharedKeyTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");
  private final Map<String, String> heard = new TreeMap<>();
  private long account = 1;

  private void start() {
    ReplyRules rules =
        ReplyRules.HTTP_STATUS.withRules(
            List.of(
                new ReplyRules.Rule(ReplyRules.Match.status(409), ReplyRules.Meaning.DUPLICATE),
                new ReplyRules.Rule(ReplyRules.Match.status(400), ReplyRules.Meaning.REFUSED)));
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(100))
                .withTimeout(Duration.ofSeconds(1))
                .withReplies(rules)
                .withAccount(() -> account));
    app.onOutcome =
        (_, outcome) ->
            heard.put(
                outcome.context(),
                outcome.withdrawn() ? "withdrawn" : outcome.succeeded() ? "done" : "refused");
    group.newView();
  }

  private EffectId emit(String name) {
    return emit(name, "key", "body");
  }

  private EffectId emit(String name, String key, String body) {
    var reply =
        app.run(
            tx ->
                tx.emit(
                    Effect.call("pay", "", body)
                        .withIdempotencyKey(key)
                        .named(name)
                        .then(Scripted.OUTCOME, name)));
    group.runSeconds(1);
    return ((GroupReply.Done) reply).effects().getFirst();
  }

  private void cancel(String... names) {
    app.run(tx -> List.of(names).forEach(tx::cancel));
    group.runSeconds(2);
  }

  private void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
    group.runSeconds(2);
  }

  @Test
  void itsAgeCountsFromTheFirstEffectUntilAnOperatorRepeatsIt() {
    start();
    emit("first");
    group.runSeconds(50);
    pay.down = true;
    EffectId second = emit("second");
    group.runSeconds(55);
    pay.down = false;
    pay.calls.clear();
    emit("third");
    group.runSeconds(10);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);

    group.ask(new GroupRequest.RepeatEffect(second, 0));
    group.runSeconds(10);
    assertThat(heard).containsEntry("second", "done");
  }

  @ParameterizedTest
  @CsvSource({"10, 2, 0", "120, 1, 1"})
  void itsAgeCountsFromAClaimOfTheOldFormToo(int seconds, int calls, int unknown) {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    start();
    emit("first");
    group.featureLevel = FeatureLevel.HIGHEST;
    group.runSeconds(seconds);
    emit("second");
    assertThat(pay.calls).hasSize(calls);
    assertThat(group.report("pay").unknown()).isEqualTo(unknown);
  }

  @Test
  void itsAgeLeavesOutAttemptsThatReachedNobody() {
    start();
    pay.down = true;
    emit("first");
    group.runSeconds(150);
    pay.down = false;
    group.runSeconds(20);
    emit("second");
    assertThat(heard).isEqualTo(Map.of("first", "done", "second", "done"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEffectThatWaitsUntilTheOthersClaimHasEndedIsNotSent(boolean wasTried) {
    start();
    emit("first");
    pay.down = true;
    pause(!wasTried);
    emitWithNoHandler();
    outwaitTheClaim();
    assertThat(pay.actions).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void norIsOneThatTheOtherHasOvertaken() {
    start();
    pay.instead =
        _ ->
            pay.calls.size() == 1
                ? new Result.Response(429, _ -> null, new byte[0], false, 60_000)
                : null;
    emitWithNoHandler();
    emit("second");
    outwaitTheClaim();
    assertThat(pay.actions).hasSize(1);
  }

  @Test
  void norIsOneWhoseKeyALaterEffectHasTakenAndGivenBack() {
    start();
    pay.instead =
        _ ->
            pay.calls.size() == 1
                ? new Result.Response(429, _ -> null, new byte[0], false, 600_000)
                : null;
    emitWithNoHandler();
    emit("second");
    group.runSeconds(400);
    pay.down = true;
    emit("later");
    cancel("later");
    pay.down = false;
    group.runSeconds(300);
    assertThat(heard).isEqualTo(Map.of("second", "done", "later", "withdrawn"));
    assertThat(pay.actions).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"13, 1, 0", "15, 0, 1"})
  void aKeyThatNobodySharesIsSentForAsLongAsRowsAreKept(int days, int actions, int unknown) {
    start();
    pause(true);
    emitWithNoHandler();
    group.freeze(Duration.ofDays(days));
    outwaitTheClaim();
    assertThat(pay.actions).hasSize(actions);
    assertThat(group.report("pay").unknown()).isEqualTo(unknown);
  }

  @Test
  void aKeyIsFreeForAnEffectThatIsEmittedAfterItsClaimHasEnded() {
    start();
    emit("first");
    group.runSeconds(300);
    emit("second", "key", "another body");
    assertThat(heard).isEqualTo(Map.of("first", "done", "second", "done"));
  }

  /** One with a handler would keep the rows of this group, which also has the claim. */
  private void emitWithNoHandler() {
    app.run(tx -> tx.emit(Effect.call("pay", "", "body").withIdempotencyKey("key")));
    group.runSeconds(1);
  }

  private void outwaitTheClaim() {
    pause(true);
    for (int i = 0; i < 8; i++) {
      group.runSeconds(60);
      app.run(tx -> tx.put("a", 1));
      group.checkpoint();
    }
    group.newView();
    pay.down = false;
    pause(false);
    group.runSeconds(10);
  }

  @Test
  void itIsNotSentToAnotherAccount() {
    start();
    emit("first");
    account = 2;
    emit("second");
    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void itIsNotSentToAnotherOfTheDestinationsUrls() {
    start();
    for (List<String> urls : List.of(List.of("a", "b"), List.of("b", "a"))) {
      group.destinations = List.of(group.destinations.getFirst().withAddresses(urls));
      group.newView();
      emit("at " + urls.getFirst());
    }
    assertThat(pay.calls).hasSize(1);
  }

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
  @ValueSource(booleans = {false, true})
  void aLateCopyOfAWithdrawnEffectsClaimLeavesTheKeyFree(boolean firstCopyIsLost) {
    start();
    pay.down = true;
    group.claimsFail = firstCopyIsLost;
    emit("first");
    GroupRequest.ClaimKey late = group.keyClaims.getFirst();
    cancel("first");
    group.claimsFail = false;
    group.runSeconds(5);
    group.ask(late);
    pay.down = false;
    emit("second", "key", "another body");
    group.runSeconds(10);
    assertThat(heard).isEqualTo(Map.of("first", "withdrawn", "second", "done"));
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
  void anOutageOfTheKeysGroupDoesNotMakeAWaitingEffectYoung() {
    start();
    emit("first");
    pause(true);
    emitWithNoHandler();
    group.claimsFail = true;
    outwaitTheClaim();
    group.ask(group.keyClaims.stream().filter(it -> it.use() == null).toList().getLast());
    group.claimsFail = false;
    group.runSeconds(60);
    assertThat(pay.actions).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalCallsThatReachedNobodyFollowTheirDestination(boolean toAnotherUrl) {
    start();
    useUrls("a");
    pay.down = true;
    List.of("first", "second", "third").forEach(this::emit);
    pause(true);
    account = toAnotherUrl ? 1 : 2;
    useUrls(toAnotherUrl ? "b" : "a");
    pay.down = false;
    pause(false);
    group.runSeconds(40);
    assertThat(heard).isEqualTo(Map.of("first", "done", "second", "done", "third", "done"));
  }

  @Test
  void aCallThatIsWithdrawnAfterAnUnprovenRefusalLeavesItsKeySpent() {
    start();
    pause(true);
    emit("first");
    group.restartAll(group.commit);
    pay.instead = _ -> FakeServices.response(400, "{}");
    pause(false);
    group.runSeconds(20);
    cancel("first");
    group.release();
    group.runSeconds(5);
    assertThat(pay.calls).isNotEmpty();
    assertThat(heard).containsKey("first");

    pay.calls.clear();
    emit("second", "key", "another body");
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void noneFollowsIfOneMayHaveActed() {
    start();
    useUrls("a");
    pay.instead = _ -> FakeServices.TIMED_OUT;
    emit("first");
    pay.instead = _ -> null;
    pay.down = true;
    emit("second");
    pause(true);
    useUrls("b");
    pay.down = false;
    pay.calls.clear();
    pause(false);
    group.runSeconds(200);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
  }

  @Test
  void aLateClaimFromAnotherAccountDoesNotStrikeOffAHolder() {
    start();
    pay.down = true;
    emit("first");
    GroupRequest.ClaimKey early = group.keyClaims.getLast();
    emit("second");
    pause(true);
    long request = Objects.requireNonNull(early.use()).request();
    var use =
        new GroupRequest.ClaimKey.Use(
            GroupRequest.ClaimKey.Purpose.ALONE, request, 3, group.wallMillis, 100_000);
    group.runSeconds(2);
    pause(false);
    group.runSeconds(30);
    group.ask(new GroupRequest.ClaimKey(early.key(), early.call(), early.effect(), 200, use));
    var read =
        new GroupRequest.ClaimKey.Use(GroupRequest.ClaimKey.Purpose.READ, request, 3, 0, 100_000);
    var claimed =
        (GroupReply.Claimed)
            group.ask(new GroupRequest.ClaimKey(early.key(), early.call(), "third", 200, read));
    assertThat(claimed.first()).isEqualTo(early.effect());
  }

  @Test
  @ExpectedToFail("Known issue: ninth-equal-call-pins-its-key")
  void nineCancelledEffectsThatReachedNobodyAreWithdrawn() {
    cancelNineInAnOutage();
    assertThat(heard.values()).hasSize(9).containsOnly("withdrawn");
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
  @CsvSource({"7, 7, 0,", "7, 8, 1,", "8, 8, 0, done"})
  void anActionThatWasDoneIsNotWithdrawn(
      int firstLevel, int nextLevel, int unknown, @Nullable String outcome) {
    group.featureLevel = firstLevel;
    start();
    emit("first");
    group.featureLevel = nextLevel;
    cancelASecond();
    assertThat(heard.get("second")).isEqualTo(outcome);
    assertThat(group.report("pay").unknown()).isEqualTo(unknown);
  }

  private void cancelASecond() {
    pause(true);
    emit("second");
    cancel("second");
    pause(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneThatWasDoneElsewhere(boolean atAnotherUrl) {
    start();
    useUrls("a", "b");
    emit("first");
    if (atAnotherUrl) {
      useUrls("b", "a");
    } else {
      account = 2;
    }
    cancelASecond();
    assertThat(heard).containsOnlyKeys("first");
    assertThat(pay.calls).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void norIsOneWhoseDestinationWasRenamed() {
    start();
    useUrls("a");
    emit("first");
    pause(true);
    emit("second");
    group.destinations =
        List.of(
            Destination.of("cards", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(100))
                .withAddresses(List.of("a")));
    group.newView();
    cancel("second");
    group.runSeconds(10);
    assertThat(heard).doesNotContainEntry("second", "withdrawn");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingEffectKnowsWhatWasDoneAtItsFormerHost(boolean isCancelled) {
    start();
    useUrls("a");
    emit("first");
    pause(true);
    emit("second");
    emit("alone", "another key", "body");
    useUrls("b");
    if (isCancelled) {
      cancel("second");
    }
    pause(false);
    group.runSeconds(10);
    assertThat(heard).containsOnlyKeys("first", "alone");
    assertThat(pay.calls).hasSize(2);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatThatIsCancelledUnsentIsUnknownUntilItIsRepeatedAgain(boolean isPaused) {
    start();
    pay.instead = _ -> FakeServices.response(409, "{}");
    EffectId id = emit("first");
    pay.instead = _ -> null;
    pay.down = true;
    pause(isPaused);
    group.runSeconds(5);
    group.ask(new GroupRequest.RepeatEffect(id, 0));
    group.runSeconds(5);
    assertThat(group.report("pay").unknown()).isZero();
    cancel("first");
    pay.down = false;
    pause(false);
    group.runSeconds(40);
    assertThat(pay.actions).isEmpty();
    assertThat(group.report("pay").unknown()).isOne();

    group.ask(new GroupRequest.RepeatEffect(id, 1));
    group.runSeconds(40);
    assertThat(heard).isEqualTo(Map.of("first", "done"));
  }

  private void useUrls(String... urls) {
    group.destinations = List.of(group.destinations.getFirst().withAddresses(List.of(urls)));
    group.newView();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelledEffectIsWithdrawnAfterTheOtherWasRefused(boolean byAnOperator) {
    start();
    pay.instead = _ -> FakeServices.response(byAnOperator ? 429 : 400, "{}");
    EffectId first = emit("first");
    if (byAnOperator) {
      pause(true);
      group.ask(
          new GroupRequest.ResolveEffect(
              first, new ServiceAnswer(false, 400, new byte[0]), null, 0));
    }
    pay.instead = _ -> null;
    pay.calls.clear();
    cancelASecond();
    emit("could get the first's refusal", "key", "another body");
    assertThat(heard).isEqualTo(Map.of("first", "refused", "second", "withdrawn"));
    assertThat(pay.calls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, withdrawn, 0", "false, done, 2"})
  void aCancelledEffectEndsAsTheOtherDoesAfterAnOutage(boolean both, String outcome, int taken) {
    start();
    pay.down = true;
    emit("first");
    emit("second");
    cancel("first");
    group.runSeconds(10);
    if (both) {
      cancel("second");
    }
    pay.down = false;
    group.runSeconds(40);
    assertThat(heard).isEqualTo(Map.of("first", outcome, "second", outcome));
    assertThat(pay.actions).hasSize(taken);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aCancelledEffectIsUnknownOnceAnOperatorEndsTheOtherInDoubt(
      boolean succeeded, boolean hasHandler) {
    start();
    pay.instead = _ -> FakeServices.response(503, "{}");
    if (hasHandler) {
      emit("first");
    } else {
      emitWithNoHandler();
    }
    cancelASecond();
    pause(true);
    assertThat(group.report("pay").unknown()).isZero();
    var listed =
        (GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", false, null, 10));
    EffectReport first = listed.effects().getFirst();
    ServiceAnswer answer = new ServiceAnswer(succeeded, succeeded ? 200 : 400, new byte[0]);
    assertThat(group.ask(new GroupRequest.ResolveEffect(first.id(), answer, first.state(), 0)))
        .isInstanceOf(GroupReply.Effects.class);
    pay.calls.clear();
    pause(false);
    group.runSeconds(30);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aCancelledEffectEndsThoughTheOtherClosesUnderALaterPrimary() {
    start();
    var handler = app.onOutcome;
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("not yet");
        };
    pay.instead = _ -> FakeServices.response(400, "{}");
    emit("first");
    app.onOutcome = handler;
    group.newView();
    cancelASecond();
    group.runSeconds(40);
    assertThat(group.report("pay").unknown())
        .as("heard %s", heard)
        .isEqualTo(group.report("pay").open());
  }

  @Test
  void aCallThatIsCancelledWhileItsKeyIsClaimedIsNotSentByTheNextPrimary() {
    start();
    group.claimAnswers = _ -> {};
    emit("first");
    cancel("first");
    group.claimAnswers = Runnable::run;
    group.newView().runSeconds(10);
    assertThat(pay.calls).isEmpty();
    assertThat(heard).containsEntry("first", "withdrawn");
  }

  @Test
  void aLateAnswerAboutItsKeyLeavesAClosedEffectAlone() {
    start();
    emit("first");
    pause(true);
    List<Runnable> late = new ArrayList<>();
    group.claimAnswers = late::add;
    app.run(tx -> tx.emit(Effect.call("pay", "", "body").withIdempotencyKey("key")));
    app.run(tx -> tx.purge());
    group.checkpoint();
    group.runSeconds(3);
    group.claimAnswers = Runnable::run;
    var listed =
        (GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", false, null, 10));
    EffectReport second = listed.effects().getFirst();
    ServiceAnswer done = new ServiceAnswer(true, 200, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(second.id(), done, second.state(), 0));
    late.forEach(Runnable::run);
    group.runSeconds(2);
    assertThat(group.report("pay").open()).isZero();
  }

  private void cancelNineInAnOutage() {
    start();
    pay.down = true;
    String[] names = "a b c d e f g h i".split(" ", -1);
    List.of(names).forEach(this::emit);
    group.runSeconds(20);
    cancel(names);
    pay.down = false;
    group.runSeconds(40);
  }

  @Test
  void moreCancelledEffectsThanARowNamesDoNotWaitForEachOther() {
    cancelNineInAnOutage();
    assertThat(pay.actions).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(group.report("pay").open());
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

  @Test
  void aCancellationDuringAnUpgradeClaimsNothing() {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    start();
    pause(true);
    emit("first");
    cancel("first");
    cancelASecond();
    assertThat(pay.calls).isEmpty();
    emit("mended", "key", "another body");
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS;
    group.runSeconds(5);
    assertThat(heard)
        .isEqualTo(Map.of("first", "withdrawn", "second", "withdrawn", "mended", "done"));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoCancelledEffectsAreBothWithdrawnAndFreeTheKey(boolean wereTried) {
    start();
    pay.down = true;
    pause(!wereTried);
    emit("first");
    emit("second");
    cancel("first", "second");
    pay.down = false;
    pause(false);
    group.runSeconds(10);
    emit("third", "key", "another body");
    assertThat(heard)
        .isEqualTo(Map.of("first", "withdrawn", "second", "withdrawn", "third", "done"));
    assertThat(pay.actions).hasSize(1);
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

  private void startAfterLevel4() {
    EntryWriter writer = new EntryWriter(GroupMetadata.read(group.rows), RowHash.UNKEYED);
    writer.featureLevel(FeatureLevel.LOGGED_CALLS);
    group.commit = (int) group.append(Entry.Kind.DECISIONS, writer.seal(0, 0, 0));
    start();
  }

  @Test
  void aReplayIsNoVerdictWhileItsKeyMayDateFromBeforeClaims() {
    startAfterLevel4();
    emit("fresh", "fresh", "body");
    pay.instead = _ -> FakeServices.response(200, "{}", "idempotent-replayed", "true");
    emit("replayed");
    assertThat(heard).containsOnlyKeys("fresh");
    group.runSeconds(200);
    emit("later", "later", "body");
    assertThat(heard).containsKey("later");
  }

  @Test
  @ExpectedToFail("Known issue: key-chosen-before-an-upgrade-has-no-claim")
  void norIsOneThatTheProviderDoesNotMark() {
    startAfterLevel4();
    pay.instead = _ -> FakeServices.response(200, "{\"charge\":1}");
    emit("refund");
    assertThat(heard).isEmpty();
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
