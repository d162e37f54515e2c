package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore may send, given all that other histories have done. */
class RepeatedRestoresTest extends RestoreFixture {
  /** Has a timer emit a call, and returns a time before it fired. */
  private long fireWhileTheServiceIsDown(Effect call) {
    pay.down = true;
    group.ask(timer(3, tx -> tx.emit(call)));
    long unfired = moment();
    group.runSeconds(5);
    return unfired;
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aTimersCallIsHeldIfALaterHistoryHasFiredThatTimerAgain(DestinationKind kind) {
    start(kind);
    long unfired = fireWhileTheServiceIsDown(call(1));
    TestRestore first = archive();
    pay.down = false;
    archive().at(unfired).run();
    resume();
    repeatTheUnknown();

    first.followedBy(log()).run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    theUnknown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void besideAHistoryThatHadTheSameCallOnlyItsSuccessIsBelieved(boolean succeeds) {
    start(DestinationKind.FENCED);
    app.onOutcome = (tx, outcome) -> tx.put("succeeded", outcome.succeeded());
    pay.down = true;
    app.run(tx -> tx.emit(call(1).then(Scripted.OUTCOME, "")));
    TestRestore first = archive();
    archive().run();
    pay.down = false;
    pay.answer = succeeds ? FakeServices.OK : new ServiceAnswer(false, 402, new byte[0]);
    resume();
    assertThat(app.read("succeeded")).isEqualTo("" + succeeds);

    first.followedBy(log()).run();
    resume();

    assertThat(group.unknownEffects()).isEqualTo(succeeds ? 0 : 1);
    assertThat(group.openEffects()).isEqualTo(succeeds ? 0 : 1);
  }

  @Test
  void aRestoreToTheEndThatIsOnlyRunAgainNeedsNoOperator() {
    start(DestinationKind.FENCED);
    pay.down = true;
    app.run(tx -> tx.emit(call(1)));
    TestRestore first = archive();
    archive().run();

    first.withIdleHistory(log()).run();
    pay.down = false;
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(group.openEffects()).isZero();
  }

  @Test
  void aRefusalIsNotBelievedIfALaterHistoryMayHaveMadeTheCall() {
    start(DestinationKind.FENCED);
    app.onOutcome = (tx, outcome) -> tx.put("status", outcome.status());
    long unfired = fireWhileTheServiceIsDown(call(1).then(Scripted.OUTCOME, ""));
    long open = moment();
    pay.down = false;
    pay.answer = new ServiceAnswer(false, 402, new byte[0]);
    group.runSeconds(40);
    assertThat(app.read("status")).isEqualTo("402");
    pay.answer = FakeServices.OK;
    TestRestore first = archive();
    archive().at(unfired).run();
    resume();
    repeatTheUnknown();

    first.at(open).followedBy(log()).run();
    resume();

    theUnknown();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aTimersFollowOnIsHeldIfALaterHistoryHasFiredThatTimerAgain(DestinationKind kind) {
    start(kind);
    app.onOutcome =
        (tx, _) -> {
          pay.down = true;
          tx.emit(call(2));
        };
    group.ask(timer(3, tx -> tx.emit(call(1).then(Scripted.OUTCOME, ""))));
    long unfired = moment();
    group.runSeconds(5);
    assertThat(pay.actions).containsExactly("1");
    TestRestore first = archive();
    pay.down = false;
    app.onOutcome = (tx, _) -> tx.emit(call(2));
    archive().at(unfired).run();
    resume();
    resolveTheUnknownAsSucceeded();
    repeatTheUnknown();

    first.followedBy(log()).run();
    resume();

    assertThat(pay.actions).containsExactly("1", "2");
    theUnknown();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aWithdrawalIsNotBelievedIfALaterHistoryMayHaveMadeTheCall(DestinationKind kind) {
    start(kind);
    app.onOutcome = (tx, outcome) -> tx.put("withdrawn", outcome.withdrawn());
    pay.down = true;
    group.ask(
        timer(
            3,
            tx -> tx.emit(call(1).notAfter(tx.now().plusSeconds(80)).then(Scripted.OUTCOME, ""))));
    long unfired = moment();
    group.runSeconds(5);
    long open = moment();
    group.runSeconds(80);
    pay.down = false;
    group.runSeconds(60);
    assertThat(app.read("withdrawn")).isEqualTo("true");
    TestRestore first = archive();
    archive().at(unfired).run();
    resume();
    repeatTheUnknown();
    assertThat(pay.actions).containsExactly("1");

    first.at(open).followedBy(log()).run();
    resume();

    theUnknown();
  }

  /** An earlier release could archive a checkpoint of one log among the entries of another. */
  @Test
  void twoBranchesCallsWithOneIdAreListedApart() {
    start(DestinationKind.FENCED);
    List<Finding> findings = restoreFromTwoBranches(/* hasFirstClosed= */ false);

    assertThat(pay.actions).containsExactly("0", "2");
    assertThat(findings)
        .map(it -> describe(it) + (it.fate() == null ? " closed" : " open"))
        .containsExactly("2 DROPPED 1 open", "2 DROPPED 2 closed");
  }

  @Test
  @ExpectedToFail("Known issue: findings-omit-a-second-branchs-calls")
  void soAreTheyIfTheFirstHadClosed() {
    start(DestinationKind.AT_MOST_ONCE);
    List<Finding> findings = restoreFromTwoBranches(/* hasFirstClosed= */ true);

    assertThat(pay.actions).containsExactly("0", "1", "2");
    assertThat(findings).map(it -> describe(it)).contains("2 DROPPED 1", "2 DROPPED 2");
  }

  private List<Finding> restoreFromTwoBranches(boolean hasFirstClosed) {
    app.run(tx -> tx.emit(call(0)));
    group.runSeconds(5);
    long before = moment();
    int sharedOps = group.commit;
    pay.down = !hasFirstClosed;
    app.run(tx -> tx.emit(call(1)));
    group.runSeconds(hasFirstClosed ? 1 : 0);
    pay.down = true;
    List<Entry> archived = new ArrayList<>(log());
    int gapAfter = archived.size();
    group.commit = sharedOps;
    group.newView().runSeconds(3);
    app.run(tx -> tx.emit(call(2)));
    List<Entry> checkpointed = log();
    pay.down = false;
    group.runSeconds(40);
    archived.addAll(log().subList(gapAfter, group.commit));

    return new TestRestore(group, archived)
        .at(before)
        .withGap(gapAfter, checkpointed.size())
        .bridgedBy(checkpointed)
        .run();
  }

  @Test
  void aGroupThatLoggedNothingAfterTheCutHasDoubtsAllTheSame() {
    start(DestinationKind.FENCED);
    group.ask(timer(3, tx -> tx.emit(call(1))));

    archive().at(group.wallMillis + 1).run();
    resume();

    assertThat(pay.actions).isEmpty();
    theUnknown();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void restoringAgainAsIncompleteHoldsWhatTheRetriesHaveEmitted(DestinationKind kind) {
    start(kind);
    TestRestore shorter = archive();
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    group.ask(order);
    shorter.run();
    group.ask(order);

    archive().incompleteSinceItsStart().run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    theUnknown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoringAgainAsIncompleteDoubtsARetrysTimer(boolean retriesAfterTheFirst) {
    start(DestinationKind.FENCED);
    TestRestore shorter = archive();
    GroupRequest.Command order = timer(50, tx -> tx.emit(call(1)));
    group.ask(order);
    group.runSeconds(55);
    shorter.run();
    if (retriesAfterTheFirst) {
      group.ask(order);
    }

    archive().incompleteSinceItsStart().run();
    group.ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1");
    theUnknown();
  }

  @Test
  void anUnknownCallThatTakesItsOutcomeFromTheLedgerIsNoLongerCounted() {
    start(DestinationKind.AT_MOST_ONCE);
    archive().incomplete().run();
    app.run(tx -> tx.emit(call(1)));
    resume();
    long unknown = moment();
    repeatTheUnknown();

    archive().at(unknown).run();
    group.runSeconds(5);

    assertThat(group.unknownEffects()).isZero();
  }

  @Test
  void aReceiverIsStillAskedAfterTwoFailOversBeforeTheRelease() {
    start(DestinationKind.FENCED);
    pay.down = true;
    app.run(tx -> tx.emit(call(1)));
    long open = moment();
    pay.down = false;
    group.runSeconds(40);
    archive().at(open).run();

    group.newView().runSeconds(1);
    group.newView();

    assertThat(group.primary.report().destinations())
        .filteredOn(it -> Hold.RECEIVER_CONFIRMS.equals(it.hold()))
        .isNotEmpty()
        .allMatch(it -> it.fencedView() >= 0);
  }

  @Test
  void aTwinCannotBeRepeatedWhileTheOldClustersCallMayRun() {
    start(DestinationKind.AT_MOST_ONCE);
    archive().incomplete().run();
    EffectId twin = ((GroupReply.Done) app.run(tx -> tx.emit(call(1)))).effects().getFirst();

    assertThat(group.ask(new GroupRequest.RepeatEffect(twin, 0)))
        .isInstanceOf(GroupReply.Failure.class);
    resume();
    assertThat(theUnknown()).isEqualTo(twin);
  }

  @Test
  void aHistoryThatAnIncompleteArchiveHasLostMayHaveFiredATimerAgain() {
    start(DestinationKind.FENCED);
    long unfired = fireWhileTheServiceIsDown(call(1));
    TestRestore first = archive();
    pay.down = false;
    archive().at(unfired).run();
    first.withIdleHistory(log());
    resume();
    repeatTheUnknown();

    first.incomplete().run();
    resume();

    assertThat(pay.actions).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterThatCannotArchiveDoesNotLiftItsView(boolean failsOver) {
    start(DestinationKind.FENCED);
    AtomicInteger sealedOp = new AtomicInteger(Integer.MAX_VALUE);
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                true,
                Math.min(group.commit, sealedOp.get()),
                false,
                false);
    group.isArchived = false;
    pay.down = true;
    archive().run();
    group.runSeconds(1);
    sealedOp.set(group.commit);
    long successorsView = 7L << 40;
    pay.fence = successorsView;

    pay.down = false;
    group.runSeconds(20);
    if (failsOver) {
      group.newView().runSeconds(20);
    }

    assertThat(pay.fence).isEqualTo(successorsView);
  }

  @Test
  void theRestoreThatAnAlarmAsksForEndsThatAlarm() {
    start(DestinationKind.FENCED);
    pay.fence = group.view + 5;
    group.newView();
    app.run(tx -> tx.emit(call(1)));
    group.runSeconds(10);
    assertThat(group.report("pay").alarm()).contains("later view", "--incomplete");
    group.view += 10; // A restored history begins above every view that its receivers know.

    archive().incomplete().run();
    resume();
    app.run(tx -> tx.emit(call(2)));
    group.runSeconds(10);

    assertThat(group.primary.report().destinations()).allMatch(it -> it.alarm() == null);
    assertThat(pay.actions).containsExactly("2");
    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0)); // Its ID may have been another's.
    group.runSeconds(10);
    assertThat(pay.actions).containsExactly("2", "1");
  }

  /** The other two signs that the log has gone back come in the replies to effects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesItEndOneThatACallHasRaised(boolean isClosed) {
    start(DestinationKind.FENCED);
    pay.instead = _ -> isClosed ? new Result.Closed() : new Result.Alarm("another body", true);
    app.run(tx -> tx.emit(call(1)));
    group.runSeconds(10);
    assertThat(group.report("pay").alarm()).isNotNull();
    pay.instead = _ -> null;

    archive().incomplete().run();
    resume();
    app.run(tx -> tx.emit(call(2)));
    group.runSeconds(10);

    assertThat(group.primary.report().destinations()).allMatch(it -> it.alarm() == null);
    assertThat(pay.actions).containsOnlyOnce("2");
  }

  @Test
  void heldTwinsDoNotShutOutTheRetriesThatTheReleaseWaitsFor() {
    group.destinations = List.of(Destination.fenced("pay").withBacklogQuota(1));
    group.newView();
    archive().incomplete().run();

    app.run(tx -> tx.emit(call(1)));
    assertThat(app.run(tx -> tx.emit(call(2)))).isInstanceOf(GroupReply.Done.class);
    assertThat(group.unknownEffects()).isEqualTo(2);
  }
}
