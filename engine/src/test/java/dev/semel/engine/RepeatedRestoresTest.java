package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.engine.FakeServices.Service;
import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore may send and must list, given all that other histories have done. */
class RepeatedRestoresTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");

  private void start(DestinationKind kind) {
    group.isArchived = true;
    group.startWithPay(kind);
  }

  private TestRestore archive() {
    return new TestRestore(group, log());
  }

  private List<Entry> log() {
    return List.copyOf(group.log.subList(0, group.commit));
  }

  /** The present time, after which a quiet second passes. */
  private long moment() {
    long millis = group.wallMillis;
    group.runSeconds(1);
    return millis;
  }

  private void resume() {
    group.release();
    group.ask(new GroupRequest.SetTimersPaused(false));
    group.runSeconds(60);
  }

  private static Effect call(int body) {
    return Effect.call("pay", "/book", body);
  }

  private GroupRequest.Command command(Consumer<Transaction> handler) {
    return app.command(
        tx -> {
          handler.accept(tx);
          return 0;
        });
  }

  private GroupRequest.Command timer(int seconds, Consumer<Transaction> handler) {
    int input = Integer.parseInt(new String(command(handler).body(), UTF_8));
    return command(tx -> tx.schedule("t", Duration.ofSeconds(seconds), "run", input));
  }

  private EffectId theUnknown() {
    return reportOfTheUnknown().id();
  }

  private EffectReport reportOfTheUnknown() {
    GroupReply reply = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
    List<EffectReport> stuck = ((GroupReply.Effects) reply).effects();
    assertThat(stuck).map(EffectReport::state).containsExactly(EffectReport.State.UNKNOWN);
    return stuck.getFirst();
  }

  private void repeatTheUnknown() {
    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0));
    group.runSeconds(5);
  }

  private void assertThatTheReceiverAccuses() {
    assertThat(group.primary.report().destinations())
        .map(DestinationReport::alarm)
        .anyMatch(it -> it != null && it.contains("--incomplete"));
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aTimersCallIsHeldIfALaterHistoryHasFiredThatTimerAgain(DestinationKind kind) {
    start(kind);
    pay.down = true;
    group.ask(timer(3, tx -> tx.emit(call(1))));
    long unfired = moment();
    group.runSeconds(5);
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

  @Test
  void aRefusalIsNotBelievedIfALaterHistoryMayHaveMadeTheCall() {
    start(DestinationKind.FENCED);
    app.onOutcome = (tx, outcome) -> tx.put("status", outcome.status());
    pay.down = true;
    group.ask(timer(3, tx -> tx.emit(call(1).then(Scripted.OUTCOME, ""))));
    long unfired = moment();
    group.runSeconds(5);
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
  @ValueSource(booleans = {false, true})
  void anEarlierRestoreComparesTheReceiverWithTheLedger(boolean losesItsEnd) {
    start(DestinationKind.FENCED);
    long before = moment();
    app.run(tx -> tx.emit(call(1)));
    TestRestore shorter = archive();
    GroupRequest.Command order = command(tx -> tx.emit(call(2)));
    if (losesItsEnd) {
      group.ask(order);
    }

    shorter.at(before).run();
    group.ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1", "2");
    if (losesItsEnd) {
      assertThatTheReceiverAccuses();
    }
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

  @Test
  void theReceiverIsAskedAboutADiscardedHistoryToo() {
    start(DestinationKind.FENCED);
    TestRestore first = archive();
    archive().run();
    resume();
    first.followedBy(log());
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    group.ask(order);

    first.run();
    group.ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThatTheReceiverAccuses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiverThatWasDownAtTheReleaseGetsCallsOnlyOnceItHasConfirmed(boolean losesItsEnd) {
    start(DestinationKind.FENCED);
    TestRestore shorter = archive();
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    if (losesItsEnd) {
      group.ask(order);
    }
    pay.down = true;
    shorter.run();
    group.ask(order);
    group.release();
    group.newView();
    pay.down = false;
    group.runSeconds(60);

    assertThat(pay.actions).containsExactly("1");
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
  void aCallIsListedOnceThoughLaterHistoriesTookItsAnswer() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    app.onOutcome = (tx, _) -> tx.emit(call(2));
    long before = moment();
    pay.down = true;
    app.run(tx -> tx.emit(call(1).then(Scripted.OUTCOME, "")));
    long open = moment();
    pay.down = false;
    group.runSeconds(40);
    TestRestore first = archive();
    assertThat(archive().at(open).run()).map(Finding::kind).containsExactly(Finding.Kind.FOLLOW_ON);
    resume();

    assertThat(first.at(before).followedBy(log()).run())
        .map(it -> new String(it.row().intent().body(), UTF_8))
        .containsExactly("1", "2");
  }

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
  void aStoreThatWasAcceptedSinceAnEarlierRestoreRaisesNoAlarm() {
    start(DestinationKind.FENCED);
    app.run(tx -> tx.emit(call(1)));
    archive().run();
    resume();
    pay.store = "second";
    group.newView().runSeconds(5);
    group.ask(new GroupRequest.ClearAlarm("pay", "the receiver"));
    app.run(tx -> tx.emit(call(2)));
    group.runSeconds(20);
    assertThat(pay.actions).containsExactly("1", "2");

    archive().run();
    resume();
    app.run(tx -> tx.emit(call(3)));
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("1", "2", "3");
    assertThat(group.primary.report().destinations()).allMatch(it -> it.alarm() == null);
  }

  @Test
  @ExpectedToFail("Known issue: lost-claim-gives-another-calls-answer")
  void aCallIsNotSentWithAChosenKeyWhoseClaimTheArchiveHasLost() {
    List<String> names = List.of("pay", "other");
    app.destinations = Set.copyOf(names);
    group.isArchived = true;
    group.destinations =
        names.stream()
            .map(name -> Destination.of(name, DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(1)))
            .map(it -> it.withAddresses(List.of("https://provider.test/")))
            .toList();
    group.newView();
    for (String name : names) {
      group.ask(new GroupRequest.SetPaused(name, true));
      app.run(tx -> tx.emit(Effect.call(name, "/" + name, 1).withIdempotencyKey("one")));
    }
    group.runSeconds(5);
    TestRestore shorter = archive().incomplete();
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    assertThat(pay.actions).hasSize(1);

    shorter.run();
    group.ask(new GroupRequest.SetPaused("other", false));
    resume();

    assertThat(group.services.get("other").calls).isEmpty();
  }

  @Test
  void aDroppedCallKeepsItsChosenKey() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    long before = moment();
    app.run(tx -> tx.emit(call(450).withIdempotencyKey("charge")));
    group.runSeconds(1);

    archive().at(before).run();
    app.run(tx -> tx.emit(call(9000).withIdempotencyKey("charge")));
    resume();

    assertThat(pay.calls).containsExactly("450");
    theUnknown();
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

  @Test
  void theLedgerGoesOnAfterAGap() {
    start(DestinationKind.AT_MOST_ONCE);
    long before = moment();
    List<GroupRequest.Command> orders =
        Stream.of(1, 2, 3).map(body -> command(tx -> tx.emit(call(body)))).toList();
    int gapAfter = group.commit;
    group.ask(orders.get(0));
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.ask(orders.get(1));
    int gapThrough = group.commit;
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.ask(orders.get(2));
    group.runSeconds(5);

    List<Finding> findings = archive().at(before).withGap(gapAfter, gapThrough).run();
    resume();

    assertThat(orders).map(it -> ((GroupReply.Done) group.ask(it)).status()).containsOnly(409);
    assertThat(findings)
        .map(
            it ->
                it.id().sequence()
                    + " "
                    + it.kind()
                    + " "
                    + new String(it.row().intent().body(), UTF_8))
        .containsExactlyInAnyOrder("1 IN_A_GAP ", "2 DROPPED 2", "3 DROPPED 3");
  }

  @Test
  void theReceiverIsAskedAboutAHistoryOfWhichOnlyTheStartIsLeft() {
    start(DestinationKind.FENCED);
    TestRestore first = archive();
    archive().run();
    first.withIdleHistory(log());
    resume();
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    group.ask(order);

    first.run();
    group.ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aGeneratedKeyIsSentAgainOnlyWithTheSameCall(boolean byTimer, boolean differs) {
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);
    AtomicInteger price = new AtomicInteger(450);
    Consumer<Transaction> charge = tx -> tx.emit(call(price.get()));
    app.onOutcome = (tx, _) -> charge.accept(tx);
    pay.down = true;
    group.ask(
        byTimer ? timer(3, charge) : command(tx -> tx.emit(call(1).then(Scripted.OUTCOME, ""))));
    long uncharged = moment();
    pay.down = false;
    group.runSeconds(20);
    assertThat(pay.actions).endsWith("450");
    price.set(differs ? 9000 : 450);

    archive().at(uncharged).run();
    resume();

    assertThat(pay.calls).doesNotContain("9000");
    if (differs) {
      repeatTheUnknown();
      assertThat(pay.actions).endsWith("450", "9000");
    }
    assertThat(pay.actions).doesNotHaveDuplicates();
    assertThat(group.openEffects()).isZero();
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
  void aRetryIsHeldIfThePeriodsOfKeysHaveChangedTheirLength() {
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);
    TestRestore shorter = archive().incomplete();
    GroupRequest.Command order = command(tx -> tx.emit(call(1)));
    group.ask(order);
    group.destinations =
        List.of(
            group.destinations.getFirst(),
            Destination.of("other", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(30)));

    shorter.run();
    group.newView().ask(order);
    resume();

    assertThat(pay.actions).containsExactly("1");
    theUnknown();
  }

  @Test
  void theAddressOfAKeyedDestinationIsToBeCheckedUnderEveryPrimary() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    archive().incomplete().run();
    group.runSeconds(5);

    assertThat(group.newView().primary.report().destinations())
        .filteredOn(it -> it.name().equals("pay"))
        .singleElement()
        .matches(it -> it.hold().startsWith(Hold.ADDRESS_UNCHECKED + "pay"));
  }

  @Test
  void aHistoryThatAnIncompleteArchiveHasLostMayHaveFiredATimerAgain() {
    start(DestinationKind.FENCED);
    pay.down = true;
    group.ask(timer(3, tx -> tx.emit(call(1))));
    long unfired = moment();
    group.runSeconds(5);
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
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aReceiverThatHasLostItsStoreGetsNoNewEffect(boolean isHalted, boolean incomplete) {
    start(DestinationKind.FENCED);
    app.run(tx -> tx.emit(call(1)));
    pay.store = "empty";
    if (isHalted) {
      group.newView();
    }

    (incomplete ? archive().incomplete() : archive().at(moment())).run();
    resume();
    app.run(tx -> tx.emit(call(2)));
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void aClusterThatCannotArchiveDoesNotLiftItsView() {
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

    assertThat(pay.fence).isEqualTo(successorsView);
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
