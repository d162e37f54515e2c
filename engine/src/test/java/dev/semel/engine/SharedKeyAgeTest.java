package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.FeatureLevel;
import dev.semel.format.SystemTable;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** For how long a shared key may be sent, and a claim to it binds other effects. */
class SharedKeyAgeTest extends SharedKeyFixture {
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
  @ValueSource(booleans = {false, true})
  void aRepeatStartsItOnlyOnce(boolean isAnswerLost) {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emit("first"), emit("second"));
    group.runSeconds(200);
    pay.calls.clear();
    Result.OfSend first = isAnswerLost ? FakeServices.TIMED_OUT : FakeServices.response(200, "{}");
    Result.OfSend later = new Result.Response(429, _ -> null, new byte[0], false, 110_000);
    pay.instead = _ -> pay.calls.size() == 1 ? first : later;
    pause(true);
    ids.forEach(id -> group.ask(new GroupRequest.RepeatEffect(id, 0)));
    pause(false);
    group.runSeconds(60);
    assertThat(pay.calls).hasSizeGreaterThan(1);

    pay.calls.clear();
    group.runSeconds(200);
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void norDoesItStartWhileTheProviderMustRememberAnAnswer() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    List<EffectId> ids = List.of(emit("first"), emit("second"));
    group.runSeconds(200);
    pay.instead = _ -> null;
    group.ask(new GroupRequest.RepeatEffect(ids.getFirst(), 0));
    group.runSeconds(60);
    pause(true);
    group.ask(new GroupRequest.RepeatEffect(ids.getLast(), 0));
    group.runSeconds(60);
    pay.calls.clear();

    pause(false);
    assertThat(pay.calls).isEmpty();
    assertThat(heard).containsOnlyKeys("first");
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
  void aRefusalDoesNotFreeAKeyThatWasClaimedInTheOldForm() {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    start();
    pay.instead = _ -> FakeServices.response(400, "{}");
    List<Runnable> answers = new ArrayList<>();
    group.claimAnswers = answers::add;
    emit("first");
    group.featureLevel = FeatureLevel.HIGHEST;
    group.run(Duration.ofMillis(200));
    group.claimAnswers = Runnable::run;
    answers.forEach(Runnable::run);
    group.runSeconds(5);
    assertThat(heard).containsEntry("first", "refused");

    emit("second", "key", "another body");
    assertThat(pay.calls).hasSize(1);
  }

  @Test
  void everyCallSaysFromWhenItsKeyMayHaveActed() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    emit("first");
    long triedMillis = group.wallMillis;
    group.runSeconds(20);
    emit("second");
    assertThat(pay.sent)
        .hasSizeGreaterThan(2)
        .allMatch(it -> ((EffectCall.ThirdParty) it).keySinceMillis() <= triedMillis);
  }

  /** A provider may remember a key for longer than it promises to. */
  @Test
  void soDoALateRepeatAndATwinThatFollowsIt() {
    start();
    pay.instead = _ -> FakeServices.TIMED_OUT;
    EffectId first = emit("first");
    long triedMillis = group.wallMillis;
    group.runSeconds(300);
    pay.sent.clear();
    group.ask(new GroupRequest.RepeatEffect(first, 0));
    group.runSeconds(5);
    emit("second");
    assertThat(pay.sent)
        .hasSizeGreaterThan(1)
        .allMatch(it -> ((EffectCall.ThirdParty) it).keySinceMillis() <= triedMillis);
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
  void norIsOneInANewGroupThatHasYetToHearAllItsMembers() {
    group.lacksAMember = true;
    start();
    emit("first");
    pause(true);
    emitWithNoHandler();
    outwaitTheClaim();
    assertThat(pay.actions).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }

  /** That release takes a key for claimed for as long as it has a row. */
  @Test
  @ExpectedToFail("Known issue: old-node-keeps-a-lapsed-key")
  void aKeysRowEndsWithItsClaimsWhileAMemberOfAnEarlierReleaseIsDown() {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    start();
    group.lacksAMember = true;
    group.featureLevel = FeatureLevel.HIGHEST;
    emit("first");
    outwaitTheClaim();
    SystemTable keys = SystemTable.CHOSEN_KEYS;
    assertThat(group.rows.rows.subMap(keys.key().toArray(), keys.endKey())).isEmpty();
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
  void anOutageOfTheKeysGroupDoesNotMakeAWaitingEffectYoung() {
    start();
    emit("first");
    pause(true);
    emitWithNoHandler();
    group.claimsFail = true;
    outwaitTheClaim();
    GroupRequest.ClaimKey last = group.keyClaims.getLast();
    group.ask(new GroupRequest.ClaimKey(last.key(), last.call(), last.effect(), 200));
    group.claimsFail = false;
    group.runSeconds(60);
    assertThat(pay.actions).hasSize(1);
    assertThat(group.report("pay").unknown()).isOne();
  }
}
