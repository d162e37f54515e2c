package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Transaction;
import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore does with a call that a dropped decision withdrew. */
class RestoredWithdrawalsTest extends RestoreFixture {
  /** Returns a time at which a call was waiting that a purge has withdrawn since. */
  private long emitAndPurge() {
    pay.down = true;
    app.run(tx -> tx.emit(call(1)));
    long open = moment();
    app.run(Transaction::purge);
    pay.down = false;
    group.runSeconds(60);
    assertThat(group.openEffects()).isZero();
    return open;
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aCallThatADroppedPurgeWithdrewIsListedAndWaitsForAnOperator(DestinationKind kind) {
    start(kind);
    long open = emitAndPurge();

    List<Finding> findings = archive().at(open).run();
    resume();

    assertThat(findings).map(Finding::kind).containsExactly(Finding.Kind.WITHDRAWN_LATER);
    assertThat(pay.actions).isEmpty();
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");
    assertThat(group.openEffects()).isZero();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aReturnToAWithdrawalListsTheRepeatOfAnotherHistory(DestinationKind kind) {
    start(kind);
    long open = emitAndPurge();
    TestRestore first = archive();
    archive().at(open).run();
    resume();
    repeatTheUnknown();

    List<Finding> findings = first.followedBy(log()).run();

    assertThat(pay.actions).containsExactly("1");
    assertThat(findings).hasSize(1);
  }

  /**
   * Returns a time at which a call was waiting, whose handler has yet to hear of its withdrawal.
   */
  private long emitAndCancelUnheard() {
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("not yet");
        };
    pay.down = true;
    app.run(tx -> tx.emit(call(1).named("booking").then(Scripted.OUTCOME, "")));
    long open = moment();
    app.run(tx -> tx.cancel("booking"));
    pay.down = false;
    group.runSeconds(60);
    app.onOutcome = (tx, outcome) -> tx.put("succeeded", outcome.succeeded());
    return open;
  }

  @Test
  void aHandlerHearsOfNoWithdrawalWhileAReceiverCanStillShowALostRepeat() {
    start(DestinationKind.FENCED);
    long open = emitAndCancelUnheard();
    TestRestore first = archive();
    archive().at(open).run();
    first.followedBy(log()); // A plan lists it so, since it began by dropping something.
    resume();
    repeatTheUnknown();

    first.run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(group.openEffects()).as("calls whose handlers have yet to hear").isOne();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aHandlerHearsOfNoWithdrawalOnceAnotherHistoryHasMadeTheCall(DestinationKind kind) {
    start(kind);
    long open = emitAndCancelUnheard();
    TestRestore first = archive();
    archive().at(open).run();
    resume();
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");

    List<Finding> findings = first.followedBy(log()).run();
    resume();
    if (kind == DestinationKind.FENCED) {
      resolveTheUnknownAsSucceeded(); // It was repeated under a new ID.
    }

    assertThat(app.read("succeeded")).isEqualTo("true");
    assertThat(findings).noneMatch(it -> it.kind() == Finding.Kind.DROPPED);
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }

  @Test
  void aCallThatWasRepeatedUnderANewIdIsNotRepeatedSoAgain() {
    start(DestinationKind.FENCED);
    long open = emitAndPurge();
    TestRestore first = archive();
    archive().at(open).run();
    resume();
    repeatTheUnknown();

    first.at(open).followedBy(log()).run();
    resume();
    repeatTheUnknown();

    assertThat(pay.actions).containsExactly("1");
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aWithdrawnCallThatALostHistoryRepeatedIsNotSaidNeverToHaveActed(DestinationKind kind) {
    start(kind);
    long open = emitAndPurge();
    archive().at(open).run();
    resume();
    assertThat(reportOfTheUnknown().toString()).contains("never acted");
    TestRestore shorter = archive().incomplete();
    repeatTheUnknown();

    shorter.run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(reportOfTheUnknown().toString()).doesNotContain("never acted");
  }

  @Test
  void aWithdrawnCallCanBeRepeatedAfterARestoreOfTooEarlyATime() {
    start(DestinationKind.FENCED);
    long tooEarly = moment();
    long open = emitAndPurge();
    TestRestore first = archive();
    archive().at(tooEarly).run();

    first.at(open).followedBy(log()).run();
    resume();
    repeatTheUnknown();

    assertThat(pay.actions).containsExactly("1");
    assertThat(group.openEffects()).isZero();
  }

  /** Starts a chain whose second call is cancelled as it is emitted, if a record says so. */
  private void startCancellableChain() {
    start(DestinationKind.FENCED);
    app.onOutcome =
        (tx, _) -> {
          if (tx.get("emitted", Boolean.class).isPresent()) {
            return;
          }
          tx.put("emitted", true);
          tx.emit(call(2).named("second").then(Scripted.OUTCOME, ""));
          if (tx.get("cancelled", Boolean.class).isPresent()) {
            tx.cancel("second");
          }
        };
    pay.down = true;
    app.run(tx -> tx.emit(call(1).then(Scripted.OUTCOME, "")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowOnStaysWithdrawnOnlyIfItsCancellationIsKept(boolean isKept) {
    startCancellableChain();
    long wanted = moment();
    app.run(tx -> tx.put("cancelled", true));
    long cancelled = moment();
    pay.down = false;
    group.runSeconds(40);

    List<Finding> findings = archive().at(isKept ? cancelled : wanted).run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    if (!isKept) {
      assertThat(findings).map(Finding::kind).containsExactly(Finding.Kind.WITHDRAWN_LATER);
      repeatTheUnknown();
      assertThat(pay.actions).containsExactly("1", "2");
    }
    assertThat(group.openEffects()).isZero();
  }

  @Test
  void aWithdrawnFollowOnThatALostHistoryRepeatedIsNotSaidNeverToHaveActed() {
    startCancellableChain();
    long wanted = moment();
    app.run(tx -> tx.put("cancelled", true));
    pay.down = false;
    group.runSeconds(40);
    var handler = app.onOutcome;
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("not yet");
        };
    archive().at(wanted).run();
    TestRestore shorter = archive().incomplete();
    app.onOutcome = handler;
    resume();
    repeatTheUnknown();

    shorter.run();
    resume();

    assertThat(pay.actions).containsExactly("1", "2");
    assertThat(reportOfTheUnknown().toString()).doesNotContain("never acted");
  }

  @Test
  void aWithdrawnCallThatALaterHistoryMadeIsNotListedAsWithdrawn() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    long open = emitAndPurge();
    TestRestore first = archive();
    archive().at(open).run();
    resume();
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");

    assertThat(first.at(before).followedBy(log()).run())
        .singleElement()
        .matches(
            it ->
                !(it.fate() instanceof EffectProgress.Answered(var answer)
                    && answer.isWithdrawn()));
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aCallThatWasWithdrawnInsideAGapIsListed(DestinationKind kind) {
    start(kind);
    pay.down = true;
    app.run(tx -> tx.emit(call(1)));
    long open = moment();
    app.run(tx -> tx.put("dropped", true));
    int gapAfter = group.commit;
    app.run(Transaction::purge);
    pay.down = false;
    group.runSeconds(60);

    assertThat(archive().at(open).withGap(gapAfter, group.commit).run())
        .map(RestoreFixture::describe)
        .containsExactly("1 IN_A_GAP 1");
    resume();
    assertThat(group.primary.report().destinations()).allMatch(it -> it.alarm() == null);
  }
}
