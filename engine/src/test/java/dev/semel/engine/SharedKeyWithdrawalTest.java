package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cancelled effect is withdrawn only if no other effect with its key may have acted. */
class SharedKeyWithdrawalTest extends SharedKeyFixture {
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

  @Test
  void moreCancelledCallsThanMemoryHoldsAreAllWithdrawn() {
    group.limits = Limits.DEFAULT.withLittleMemory(4);
    start();
    pause(true);
    List<String> names = IntStream.range(0, 400).mapToObj(i -> "call-" + i).toList();
    names.forEach(name -> emit(name, name, "body"));
    group.claimsFail = true;
    names.forEach(name -> app.run(tx -> tx.cancel(name)));
    group.runSeconds(10);
    group.checkpoint();
    group.claimsFail = false;
    List<Runnable> answers = new ArrayList<>();
    group.claimAnswers = answers::add;

    for (int i = 0; i < 100; i++) {
      group.run(Duration.ofMillis(300));
      answers.forEach(Runnable::run);
      answers.clear();
      group.run(Duration.ZERO);
      group.checkpoint();
    }

    assertThat(heard.values()).hasSize(names.size()).containsOnly("withdrawn");
  }

  @Test
  @ExpectedToFail("Known issue: released-refusals-need-an-operator-each")
  void aRefusedCallThatIsCancelledAfterTheReleaseIsWithdrawn() {
    start();
    pause(true);
    emit("first");
    group.restartAll(group.commit);
    pay.instead = _ -> FakeServices.response(400, "{}");
    pause(false);
    group.runSeconds(20);
    pay.instead = _ -> FakeServices.response(429, "{}");
    group.release();
    group.runSeconds(10);

    cancel("first");
    group.runSeconds(60);
    assertThat(heard).as("with %s", group.report("pay")).containsEntry("first", "withdrawn");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void aCallThatIsCancelledAfterAnUnprovenRefusalIsUnknownAndLeavesItsKeySpent(int calls) {
    group.limits = Limits.DEFAULT.withLittleMemory(4);
    start();
    pause(true);
    List<String> names = IntStream.range(0, calls).mapToObj(i -> "call-" + i).toList();
    names.forEach(name -> emit(name, name, "body"));
    group.restartAll(group.commit);
    pay.instead = _ -> FakeServices.response(400, "{}");
    pause(false);
    group.runSeconds(20);
    group.checkpoint();
    names.forEach(this::cancel);
    assertThat(pay.calls).hasSizeGreaterThanOrEqualTo(calls);

    pay.calls.clear();
    pay.instead = _ -> null;
    group.release();
    group.runSeconds(10);
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(calls);
    emit("second", names.getFirst(), "another body");
    assertThat(pay.calls).isEmpty();
  }

  @Test
  @ExpectedToFail("Known issue: ninth-equal-call-pins-its-key")
  void nineCancelledEffectsThatReachedNobodyAreWithdrawn() {
    cancelNineInAnOutage();
    assertThat(heard.values()).hasSize(9).containsOnly("withdrawn");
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
}
