package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OnceRestoreTest extends OnceFixture {
  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aNameThatADroppedCommandEmittedIsNotSentAgain(DestinationKind kind) {
    start(kind);
    long before = moment();
    emit(refund(1));
    group.runSeconds(1);
    int calls = pay.calls.size();

    archive().at(before).run();
    group.release();
    group.runSeconds(5);
    assertThat(isTaken()).isFalse();
    assertThat(emit(refund(2))).isEqualTo(200);
    resume();

    assertThat(reportOfTheUnknown().detail()).contains("has emitted its once name");
    assertThat(pay.calls).hasSize(calls);
    assertThat(emit(refund(3))).isEqualTo(409);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void itIsRepeatedOnlyWhereItCannotGetTheDroppedCallsAnswer(DestinationKind kind) {
    emitADroppedNameAgain(kind);
    boolean isKeyed = kind == DestinationKind.IDEMPOTENCY_KEY;
    boolean isOffered = reportOfTheUnknown().repeatable();

    repeatTheUnknown();

    assertThat(heard).hasSameSizeAs(pay.actions).hasSize(isKeyed ? 1 : 2);
    assertThat(isOffered).isEqualTo(!isKeyed);
  }

  @Test
  void noOperatorDecidesWhileTheDroppedCallMayStillBeRunning() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    pay.losesReply = _ -> true;
    emit(refund(1));
    group.runSeconds(1);
    archive().at(before).run();
    group.release();
    emit(refund(2));
    group.runSeconds(1);

    var listed = (GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, false, null, 9));
    EffectReport held = listed.effects().getFirst();
    group.ask(new GroupRequest.RepeatEffect(held.id(), 0));
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(held.detail()).isEqualTo(EffectReport.UNDER_WAY);
    theUnknown();
  }

  @Test
  void aSecondRestoreDoesNotMakeItRepeatable() {
    emitADroppedNameAgain(DestinationKind.IDEMPOTENCY_KEY);
    outlastRetention();
    long held = moment();
    TestRestore first = archive();
    archive().run();
    resume();

    first.at(held).followedBy(log()).run();
    resume();

    assertThatNoRepeatIsSent();
  }

  @Test
  void norIsACallRepeatedWhoseNameALaterCallTookAfterItsDroppedWithdrawal() {
    dropAWithdrawalAndASecondEmission(DestinationKind.IDEMPOTENCY_KEY);

    assertThatNoRepeatIsSent();
  }

  @Test
  void aDroppedWithdrawalOfANameThatNoOtherCallTookCanBeRepeated() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    long open = emitAndWithdraw();
    archive().at(open).run();
    resume();

    repeatTheUnknown();

    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void norIsTheNameOfADroppedCallThatWasStillOpenSentAgain() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    pay.losesReply = _ -> true;
    emit(refund(1));
    group.runSeconds(1);

    archive().at(before).run();
    emit(refund(2));
    resume();

    assertThat(pay.actions).containsExactly("1");
    theUnknown();
  }

  @Test
  void norThatOfACallThatBeganAndEndedInAGapOfTheArchive() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    emit(call(0));
    int gapAfter = group.commit;
    emit(refund(1));
    group.runSeconds(1);

    archive().at(before).withGap(gapAfter, group.commit).run();
    emit(refund(2));
    resume();

    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(reportOfTheUnknown().detail()).contains("has emitted its once name");
  }

  @Test
  void aCallThatIsRepeatedUnderANewIdTakesItsNameAlong() {
    start(DestinationKind.FENCED);
    group.ask(new GroupRequest.SetPaused("pay", true));
    emit(bareRefund(1).named("first"));
    long open = moment();
    app.run(tx -> tx.cancel("first"));
    group.runSeconds(2);
    archive().at(open).run();
    resume();

    repeatTheUnknown(); // The destination is still paused.
    outlastRetention();

    assertThat(group.unknownEffects()).isZero();
    assertThat(group.openEffects()).isOne();
    assertThat(isTaken()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aKeptChainsFollowOnTakesTheOutcomeOfItsTwin(DestinationKind kind) {
    long open = runAChainThatAsksFirst(kind);

    archive().at(open).run();
    resume();

    assertThat(heard).containsExactly("refund 200", "refund 200");
    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(group.openEffects()).isZero();
    assertThat(emit(refund(2))).isEqualTo(409);
  }

  @Test
  void aNameOfAKeptCallStaysTaken() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.down = true;
    emit(refund(1));
    long open = moment();
    pay.down = false;
    group.runSeconds(20);

    archive().at(open).run();
    group.release();
    group.runSeconds(5);

    assertThat(emit(refund(2))).isEqualTo(409);
    assertThat(heard).containsExactly("refund 200", "refund 200");
    outlastRetention();
    assertThat(isTaken()).isFalse();
  }

  @Test
  void aDroppedWithdrawalDoesNotInviteARepeatOfANameThatWasEmittedAgain() {
    dropAWithdrawalAndASecondEmission(DestinationKind.AT_MOST_ONCE);

    assertThat(reportOfTheUnknown().detail()).contains("another history may have sent it");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIncompleteRestoreHoldsALostNamesCallAsAnyOther(boolean stableNames) {
    group.limits = group.limits.withStableNames(stableNames);
    start(DestinationKind.IDEMPOTENCY_KEY);
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    TestRestore shorter = archive().incomplete();
    emit(refund(1));
    group.runSeconds(1);

    shorter.run();
    emit(refund(1)); // Another command, so only the name can give it the same key.
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(stableNames ? 0 : 1);
    assertThat(heard).hasSize(stableNames ? 2 : 1);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aCallThatWasStoredInDoubtIsHeldThoughANewCommandEmitsIt(DestinationKind kind) {
    group.limits = group.limits.withStableNames(true);
    start(kind);
    group.startWithPay(kind); // Its keys last, so their age holds no call.
    archive().incomplete().run();
    List<String> origins = new ArrayList<>();
    status(tx -> origins.add(tx.newOrigin()));
    resume();
    status(tx -> origins.add(tx.newOrigin()));

    for (int amount = 0; amount < 2; amount++) {
      String origin = origins.get(amount);
      Effect stored = call(amount).once(origin.substring(origin.lastIndexOf('/') + 1));
      status(
          tx -> {
            tx.actFor(origin);
            tx.emit(stored);
          });
    }
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(group.unknownEffects()).isEqualTo(1);
  }

  private void emitADroppedNameAgain(DestinationKind kind) {
    start(kind);
    group.startWithPay(kind); // The provider remembers its keys for the whole test.
    long before = moment();
    emit(refund(1));
    group.runSeconds(1);
    archive().at(before).run();
    resume();
    emit(refund(2));
    group.runSeconds(1);
  }

  /** Returns a time at which the call was open. */
  private long emitAndWithdraw() {
    pay.down = true;
    emit(refund(1).named("first"));
    long open = moment();
    app.run(tx -> tx.cancel("first"));
    group.runSeconds(2);
    pay.down = false;
    return open;
  }

  private void dropAWithdrawalAndASecondEmission(DestinationKind kind) {
    start(kind);
    long open = emitAndWithdraw();
    emit(refund(2));
    group.runSeconds(20);
    assertThat(pay.actions).containsExactly("2");

    archive().at(open).run();
    resume();
  }

  private void assertThatNoRepeatIsSent() {
    int calls = pay.calls.size();
    repeatTheUnknown();
    assertThat(pay.calls).hasSize(calls);
    assertThat(reportOfTheUnknown().repeatable()).isFalse();

    resolveTheUnknownAsSucceeded();
    assertThat(group.openEffects()).isZero();
  }

  /** Returns a time at which the chain's first call was open. */
  private long runAChainThatAsksFirst(DestinationKind kind) {
    start(kind);
    app.onOutcome =
        (tx, outcome) -> {
          if (!outcome.context().isEmpty()) {
            heard.add(outcome.context() + " " + outcome.status());
          } else if (!tx.hasEmitted("refund-81")) {
            tx.emit(refund(1));
          }
        };
    pay.down = true;
    emit(call(0).then(Scripted.OUTCOME));
    long open = moment();
    pay.down = false;
    group.runSeconds(20);
    return open;
  }
}
