package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls that meet no trouble stay slots, and all that is said of effects is true of those. */
@ParameterizedClass
@EnumSource(names = {"FENCED", "IDEMPOTENCY_KEY"})
class StraightPathTest {
  @Parameter DestinationKind kind;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");
  private final List<String> handled = new ArrayList<>();

  /** An idle destination has no lease and no confirmed round, so a slow call keeps it busy. */
  @BeforeEach
  void start() {
    app.onOutcome = (_, outcome) -> handled.add(outcome.context());
    Duration keyLifetime = Duration.ofSeconds(kind == DestinationKind.FENCED ? 0 : 1000);
    group.destinations = List.of(Destination.of("pay", kind, keyLifetime).withConcurrency(1000));
    pay.delayMillis = body -> body.equals("0") ? 1_000_000 : 2_000;
    group.newView();
    group.ask(
        app.command(
            "first",
            tx -> {
              tx.emit(Effect.call("pay", "/charge", 0));
              return 0;
            }));
    group.runSeconds(1);
    assertThat(pay.calls).containsExactly("0");
  }

  private static Function<Transaction, Object> calls(int from, int until) {
    return tx -> {
      for (int i = from; i < until; i++) {
        tx.emit(Effect.call("pay", "/charge", i).then(Scripted.OUTCOME, Integer.toString(i)));
      }
      return 0;
    };
  }

  private void emitInOneTurn(int from, int until) {
    for (int i = from; i < until; i += 20) {
      group.submit(app.command(calls(i, i + 20)));
    }
    group.drain();
  }

  private static List<String> numbers(int from, int until) {
    return IntStream.range(from, until).mapToObj(Integer::toString).toList();
  }

  private long count(Event event) {
    group.tick();
    return group.engine.counters().get(event);
  }

  private List<EffectReport> list(boolean stuckOnly) {
    GroupReply reply = group.ask(new GroupRequest.ListEffects("pay", stuckOnly, null, 1000));
    return ((GroupReply.Effects) reply).effects();
  }

  @Test
  void slowCallsStaySlotsThroughCheckpointsAndStatusReports() {
    emitInOneTurn(1, 201);
    group.runSeconds(1);
    group.checkpoint();
    assertThat(group.report("pay").inFlight()).isEqualTo(201);
    assertThat(group.report("pay").open()).isEqualTo(201);
    assertThat(list(/* stuckOnly= */ true)).isEmpty();
    assertThat(pay.closed).isEmpty();

    group.runSeconds(3);
    assertThat(handled).isEqualTo(numbers(1, 201));
    assertThat(group.report("pay").inFlight()).isOne();
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(200);
    assertThat(count(Event.SLOT_PROMOTED)).isZero();
    assertThat(count(Event.EFFECT_CLOSED)).isEqualTo(200);
    assertThat(count(Event.CALL_SENT)).isEqualTo(201);
  }

  @Test
  void aSlotIsNotSentBeforeItHasCommitted() {
    group.backupsAnswer = false;
    group.backupsConfirm = true;
    group.ask(app.command(calls(1, 3)));
    group.runSeconds(1);
    assertThat(pay.calls).containsExactly("0");

    group.backupsAnswer = true;
    group.runSeconds(3);
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(2);
  }

  @Test
  void onlyTheCallThatFailsLeavesThePathAndKeepsItsKey() {
    pay.instead =
        body ->
            body.equals("3") && pay.calls.indexOf("3") == pay.calls.size() - 1
                ? FakeServices.TIMED_OUT
                : null;
    group.ask(app.command(calls(1, 11)));
    group.runSeconds(10);

    assertThat(handled).containsExactlyInAnyOrderElementsOf(numbers(1, 11));
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(9);
    assertThat(count(Event.SLOT_PROMOTED)).isOne();
    assertThat(pay.sent.stream().filter(it -> it.sequence() == 4).map(StraightPathTest::identity))
        .hasSize(2)
        .containsOnly(identity(pay.sent.get(3)));
    assertThat(pay.sent.stream().map(StraightPathTest::identity).distinct()).hasSize(11);
  }

  private static String identity(EffectCall call) {
    return call instanceof EffectCall.ThirdParty it ? it.idempotencyKey() : "" + call.sequence();
  }

  @Test
  void aListingShowsSlotsAndTheirCallsGoOn() {
    group.ask(app.command(calls(1, 4)));
    assertThat(list(/* stuckOnly= */ false))
        .hasSize(4)
        .allMatch(it -> it.state() == State.IN_FLIGHT && it.attempts() == 1);
    assertThat(group.report("pay").inFlight()).isEqualTo(4);

    group.runSeconds(3);
    assertThat(count(Event.SLOT_PROMOTED)).isEqualTo(3);
    assertThat(handled).isEqualTo(numbers(1, 4));
    assertThat(pay.calls).isEqualTo(numbers(0, 4));
    assertThat(group.report("pay").inFlight()).isOne();
  }

  @Test
  void aPauseHoldsSlotsThatHaveNotBeenSent() {
    group.backupsAnswer = false;
    group.ask(app.command(calls(1, 4)));
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.backupsAnswer = true;
    group.runSeconds(3);
    assertThat(pay.sent).hasSize(1);
    assertThat(count(Event.SLOT_PROMOTED)).isEqualTo(3);

    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(4);
    assertThat(handled).containsExactlyInAnyOrderElementsOf(numbers(1, 4));
  }

  @Test
  void aPurgeStopsItsKeysSlotsBeforeTheirFirstByteAndLeavesOthersAlone() {
    pay.connectMillis = 500;
    group.ask(app.command("ann", calls(1, 3)));
    group.ask(app.command("bob", calls(3, 5)));
    assertThat(pay.sent).hasSize(5);
    app.run(Transaction::purge);
    group.runSeconds(5);

    assertThat(pay.calls).containsExactly("0", "3", "4");
    assertThat(count(Event.EFFECT_WITHDRAWN)).isEqualTo(2);
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(2);
  }

  @Test
  void callsWithNamesAndDeadlinesStaySlotsAndLeaveNoRows() {
    app.run(
        tx -> {
          tx.emit(handled(1).named("one"));
          tx.emit(handled(2).notAfter(tx.now().plusSeconds(5)));
          tx.emit(handled(3).named("one").notAfter(tx.now().plusSeconds(4)));
        });
    group.runSeconds(10);
    group.checkpoint();

    assertThat(handled).isEqualTo(numbers(1, 4));
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(3);
    assertThat(
            group.rows.scan(
                SystemTable.EFFECT_NAMES.key().toArray(), SystemTable.EFFECT_NAMES.endKey(), 1))
        .isEmpty();
  }

  @Test
  void aCancellationStopsASlotBeforeItsFirstByte() {
    pay.connectMillis = 500;
    app.run(tx -> List.of(handled(1).named("one"), handled(2).named("two")).forEach(tx::emit));
    app.run(tx -> tx.cancel("one"));
    group.runSeconds(5);

    assertThat(pay.calls).containsExactly("0", "2");
    assertThat(count(Event.EFFECT_WITHDRAWN)).isOne();
    assertThat(count(Event.SLOT_CLOSED)).isOne();
  }

  @Test
  void soDoesItsOwnDeadlineThoughNoTickSeesIt() {
    pay.connectMillis = 500;
    app.run(
        tx -> {
          tx.emit(handled(1).notAfter(tx.now().plusSeconds(1000)));
          tx.emit(handled(2).notAfter(tx.now().plusMillis(1500)));
        });
    assertThat(pay.sent).hasSize(3);
    group.wallMillis += 2000;

    assertThat(pay.sent)
        .map(it -> it.stop().stops(it.sequence()))
        .containsExactly(false, false, true);
  }

  private static Effect handled(int number) {
    return Effect.call("pay", "/charge", number).then(Scripted.OUTCOME, Integer.toString(number));
  }

  @Test
  void aHandlerThatFailsTakesNoOtherSlotWithIt() {
    List<String> broken = new ArrayList<>(List.of("2"));
    app.onOutcome =
        (_, outcome) -> {
          if (broken.remove(outcome.context())) {
            throw new IllegalStateException("broken");
          }
          handled.add(outcome.context());
        };
    group.ask(app.command(calls(1, 5)));
    group.runSeconds(10);

    assertThat(handled).containsExactly("1", "3", "4", "2");
    assertThat(pay.calls).isEqualTo(numbers(0, 5));
    assertThat(count(Event.SLOT_PROMOTED)).isOne();
  }

  @Test
  void aKeyedSuccessIsLoggedByItselfOnlyAfterASecondWithNoTurn() {
    group.ask(app.command(calls(1, 3)));
    group.run(Duration.ofMillis(1900));
    group.takesTurns = false;
    group.run(Duration.ofMillis(900));
    assertThat(group.report("pay").inFlight()).isOne();
    assertThat(count(Event.ANSWER_LOGGED)).isZero();
    assertThat(group.primary.unloggedAnswers()).isEqualTo(kind == DestinationKind.FENCED ? 0 : 2);

    group.run(Duration.ofMillis(400));
    assertThat(count(Event.ANSWER_LOGGED)).isEqualTo(kind == DestinationKind.FENCED ? 0 : 2);
    group.takesTurns = true;
    group.runSeconds(1);
    assertThat(handled).isEqualTo(numbers(1, 3));
  }

  @Test
  void recordsOutliveTheirLifetimesWhileASlotsHandlerMayNeedThem() {
    pay.delayMillis = _ -> 20_000;
    app.onOutcome = (tx, _) -> handled.add(tx.get("order", String.class).orElse("gone"));
    app.run(
        tx -> {
          tx.emit(Effect.call("pay", "/charge", 1).then(Scripted.OUTCOME, ""));
          tx.put("order", "placed", Duration.ofSeconds(1));
        });
    for (int second = 0; second < 22; second++) {
      app.run(tx -> tx.put("other", 0));
      group.runSeconds(1);
      group.checkpoint();
    }

    assertThat(handled).containsExactly("placed");
    assertThat(count(Event.SLOT_CLOSED)).isOne();
  }

  @Test
  void slotsWaitAsSlotsWhileTooManyAnswersAwaitTheirHandlers() {
    group.limits = Limits.DEFAULT.withLittleMemory(80);

    pay.delayMillis = _ -> 1_000_000;
    group.newView();
    app.run(tx -> tx.emit(Effect.call("pay", "/charge", 0)));
    group.runSeconds(2);
    pay.delayMillis = _ -> 100;
    emitInOneTurn(1, 21);
    group.backupsAnswer = false;
    group.ask(app.command(calls(21, 23)));
    group.takesTurns = false;
    group.run(Duration.ofMillis(150));
    group.backupsAnswer = true;
    group.run(Duration.ofMillis(150));
    assertThat(pay.calls).contains("20").doesNotContain("21");

    group.takesTurns = true;
    group.runSeconds(1);
    assertThat(handled).isEqualTo(numbers(1, 23));
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(22);
  }

  /** A busy group's answers fill their room in a moment, so their own wait hides its backlog. */
  @Test
  void theWaitOfSlotsThatAnswersHoldBackShowsHowFarTheLoopIsBehind() {
    group.limits = Limits.DEFAULT.withLittleMemory(80);
    pay.delayMillis = _ -> 1_000_000;
    group.newView();
    app.run(tx -> tx.emit(Effect.call("pay", "/charge", 0)));
    group.runSeconds(2);
    pay.delayMillis = body -> Integer.parseInt(body) <= 10 ? 100 : 700;
    emitInOneTurn(1, 41);
    group.backupsAnswer = false;
    group.ask(app.command(calls(41, 43)));
    group.takesTurns = false;
    group.run(Duration.ofMillis(150));
    group.backupsAnswer = true;
    group.run(Duration.ofMillis(560));
    assertThat(pay.calls).doesNotContain("41");

    List<Duration> behind = new ArrayList<>();
    app.onOutcome =
        (_, _) -> {
          behind.add(Duration.ofNanos(group.primary.behindNanos()));
          group.freeze(Duration.ofMillis(10));
        };
    group.takesTurns = true;
    group.runSeconds(1);

    assertThat(behind.subList(10, 25)).allMatch(it -> it.toMillis() > 600);
    assertThat(group.primary.behindNanos()).isZero();
  }

  @Test
  void aFollowOnThatALostHistoryMayHaveSentIsNoSlot() {
    app.onOutcome =
        (tx, outcome) -> {
          handled.add(outcome.context());
          if (outcome.context().equals("1")) {
            var _ = calls(2, 3).apply(tx);
          }
        };
    pay.down = true;
    group.ask(app.command(calls(1, 2)));
    group.runSeconds(1);
    pay.down = false;
    group.restartAll(group.commit);
    if (kind != DestinationKind.FENCED) {
      pay.instead =
          body -> body.equals("2") ? FakeServices.response(422, "{\"error\":\"done\"}") : null;
    }
    group.runSeconds(30);

    assertThat(pay.calls).contains("2");
    assertThat(count(Event.SLOT_CLOSED) + count(Event.SLOT_PROMOTED)).isZero();
    assertThat(handled)
        .as("the refusal may follow from a lost success")
        .isEqualTo(numbers(1, kind == DestinationKind.FENCED ? 3 : 2));
  }

  @Test
  void aClientThatWaitsForItsEffectsWaitsForSlots() {
    GroupRequest.Command it = app.command(calls(1, 3));
    CompletableFuture<GroupReply> reply =
        group.submit(TestGroup.command(it.idempotencyKey(), it.name(), "1", 60_000));
    group.runSeconds(1);
    assertThat(reply).isNotDone();

    group.runSeconds(2);
    assertThat(reply).isDone();
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(2);
  }

  @Test
  void slotsKeepToTheConcurrency() {
    emitInOneTurn(1, 1601);
    group.runSeconds(1);
    assertThat(pay.calls.size()).isBetween(875, 1000);

    group.runSeconds(10);
    assertThat(handled).containsExactlyInAnyOrderElementsOf(numbers(1, 1601));
    assertThat(count(Event.SLOT_CLOSED)).isEqualTo(874);
  }
}
