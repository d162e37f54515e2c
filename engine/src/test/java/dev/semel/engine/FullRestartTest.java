package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.Release;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every member restarts, after a power cut or on snapshots, and cannot tell which. */
class FullRestartTest {
  private final TestGroup group = new TestGroup(1);
  private final FakeServices.Service pay = group.services.get("pay");
  private final FakeServices.Service ship = group.services.get("ship");

  /** Returns an op at which an order's charge is open, and certainly unsent. */
  private int orderInAnOutage() {
    pay.down = true;
    group.order("o");
    group.runSeconds(1);
    pay.down = false;
    pay.sent.clear();
    return group.commit;
  }

  @Test
  void afterAPowerCutKeyedAndFencedEffectsAndTheirFollowOnsNeedNoOperator() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.restartAll(orderInAnOutage());
    group.runSeconds(5);
    assertThat(pay.actions).containsExactly("o");
    assertThat(ship.actions).containsExactly("o");
    assertThat(group.primary.report().destinations()).allMatch(it -> it.hold() == null);
  }

  @Test
  void anInheritedAtMostOnceEffectWaitsThroughFailOversAndLetsNewOnesPass() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    group.restartAll(orderInAnOutage());
    group.checkpoint();
    group.newView().order("new");
    group.runSeconds(10);
    assertThat(pay.actions).containsExactly("new");
    assertThat(group.report("pay").hold()).contains("restarted");

    group.ask(new Release("pay"));
    group.runSeconds(3);
    assertThat(pay.actions).containsExactly("new", "o");
    assertThat(group.report("pay").hold()).isNull();
  }

  @Test
  void aReleaseWithNothingToReleaseStopsNoCallWhileItWaitsForTheBackups() {
    group.startWithPay(DestinationKind.FENCED);
    group.restartAll(group.commit);
    group.release();
    group.runSeconds(5);
    group.callsOnlyInTicks = true;
    group.order("o");
    assertThat(pay.sent).isEmpty();
    group.backupsAnswer = false;
    group.backupsConfirm = true;

    group.submit(new Release(null));
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void anAtMostOnceFollowOnIsNotSentAgainAndAnEarlierReleaseDoesNotCount() {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    group.newView();
    orderInAnOutage();
    pay.down = true;
    group.ask(new Release(null));
    int snapshot = group.commit;
    pay.down = false;
    group.runSeconds(20);

    group.restartAll(snapshot);
    group.runSeconds(20);
    assertThat(pay.sent).hasSize(2);
    assertThat(
            pay.sent.stream().map(it -> ((EffectCall.ThirdParty) it).idempotencyKey()).distinct())
        .hasSize(1);
    assertThat(ship.actions).containsExactly("o");
  }

  @Test
  void aKeyedEffectWaitsIfTheSnapshotIsOlderThanItsKey() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    int snapshot = orderInAnOutage();
    group.freeze(Duration.ofSeconds(101));
    group.restartAll(snapshot);
    group.runSeconds(5);
    group.restartAll(group.commit);
    group.runSeconds(5);
    assertThat(pay.sent).isEmpty();
    assertThat(group.report("pay").hold()).contains("restarted");
  }

  @ParameterizedTest
  @CsvSource({"402, true, 0", "200, true, 0", "402, false, 1", "400, true, 1"})
  void onlyAPresetsDeclineNeedsNoOperator(int status, boolean hasPreset, int open) {
    var refusal =
        new ReplyRules.Rule(ReplyRules.Match.header("provider"), ReplyRules.Meaning.REFUSED);
    ReplyRules bare = ReplyRules.HTTP_STATUS;
    var preset =
        new ReplyRules(List.of(), List.of(), List.of(refusal), List.of(), bare.operations(), false);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(100))
                .withReplies(hasPreset ? preset : bare),
            Destination.fenced("ship"));
    group.newView();
    int snapshot = orderInAnOutage();
    pay.instead = _ -> FakeServices.response(status, "{}", "provider", "yes");
    group.restartAll(snapshot);
    group.runSeconds(40);
    assertThat(pay.sent).hasSize(1 + open);
    assertThat(group.report("pay").open()).isEqualTo(open);
    assertThat(group.report("pay").hold() == null).isEqualTo(open == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyOtherRefusalNeedsAReplayOrAReleaseSinceALostHistoryMayHaveActed(boolean isReplayed) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    int snapshot = orderInAnOutage();
    pay.instead =
        _ ->
            FakeServices.response(
                422, "{}", "idempotent-replayed", "" + (isReplayed && pay.sent.size() > 1));
    group.restartAll(snapshot);
    group.runSeconds(40);
    assertThat(pay.sent).hasSize(2);
    assertThat(group.report("pay").open()).isEqualTo(isReplayed ? 0 : 1);
    assertThat(group.report("pay").hold() == null).isEqualTo(isReplayed);

    group.release();
    group.runSeconds(5);
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  @ExpectedToFail("Known issue: bare-refusal-waits-for-a-release")
  void aBareRefusalNeedsNoOperatorAfterAPowerCut() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    int op = orderInAnOutage();
    pay.instead = _ -> FakeServices.response(422, "{}");
    group.restartAll(op);
    group.runSeconds(60);
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void aRefusedCallThatAwaitsTheReleaseIsNotSentAgainOnceItsKeyIsForgotten() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    int snapshot = orderInAnOutage();
    pay.instead = _ -> FakeServices.response(422, "{}", "idempotent-replayed", "false");
    group.restartAll(snapshot);
    group.runSeconds(40);

    group.runSeconds(100);
    group.release();
    group.runSeconds(40);

    assertThat(pay.sent).hasSize(2);
    assertThat(group.report("pay").open()).isZero();
    assertThat(group.read("o")).contains("declined");
  }

  @Test
  void aReceiverThatKnowsALaterEffectHoldsEveryDestination() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    int snapshot = orderInAnOutage();
    group.runSeconds(20);
    group.restartAll(snapshot);
    group.order("new");
    group.runSeconds(20);
    assertThat(pay.sent).hasSize(1);
    assertThat(group.report("pay").hold()).contains("gone back in time");
  }

  @Test
  void aReceiverThatKnowsALaterViewDoesSoOnlyIfAMajorityStillConfirmsThisOne() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    ship.fence = group.view + 5;
    group.newView(0);
    group.backupsAnswer = false;
    group.runSeconds(3);
    assertThat(group.report("pay").hold()).isNull();

    group.backupsAnswer = true;
    group.runSeconds(3);
    assertThat(group.report("pay").hold()).contains("gone back in time");
  }

  @Test
  void aSecondRestartDoesNotMakeAKeyYoungAgain() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.order("old");
    group.freeze(Duration.ofSeconds(101));
    group.restartAll(group.commit);
    group.order("young");
    group.restartAll(group.commit);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    assertThat(pay.calls).doesNotContain("old");
    group.release();
    group.runSeconds(5);
    assertThat(pay.calls).contains("old", "young");
  }

  @Test
  void anEffectThatALostHistoryMayHaveSentIsShownSo() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    group.restartAll(orderInAnOutage());
    group.runSeconds(60);
    var held =
        ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", false, null, 1)))
            .effects()
            .getFirst();
    assertThat(held.mayHaveActed()).isTrue();
    var refusal = new ServiceAnswer(false, 400, new byte[0]);
    assertThat(group.ask(new GroupRequest.ResolveEffect(held.id(), refusal, null, 0)))
        .isInstanceOf(GroupReply.Failure.class);
    assertThat(group.ask(new GroupRequest.ResolveEffect(held.id(), refusal, held.state(), 0)))
        .isInstanceOf(GroupReply.Effects.class);
  }

  @Test
  void aSecondRestartFreesNoCallOfATimerThatAnOldChainsMessageSets() {
    Scripted app = new Scripted(group);
    group.post = (batch, _) -> group.tasks().add(() -> group.primary.receive(0, batch));
    byte[] call =
        app.command(
                tx -> {
                  tx.emit(Effect.call("pay", "", "text"));
                  return 0;
                })
            .body();
    byte[] remind =
        app.command(
                tx -> {
                  tx.schedule("remind", Duration.ofSeconds(30), "run", call);
                  return 0;
                })
            .body();
    app.onOutcome = (tx, _) -> tx.emit(Effect.send("shop", "bob", "run", remind));
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    group.ask(new GroupRequest.SetPaused("pay", true));
    var booked =
        (GroupReply.Done)
            app.run(tx -> tx.emit(Effect.call("pay", "", "book").then(Scripted.OUTCOME, "")));
    group.freeze(Duration.ofSeconds(60));
    for (int restarts = 0; restarts < 2; restarts++) {
      group.restartAll(group.commit);
      app.run(tx -> tx.put("a", 1));
      group.runSeconds(1);
    }
    group.runSeconds(40); // Until then, a lost history's call may be running.
    group.ask(
        new GroupRequest.ResolveEffect(
            booked.effects().getFirst(), FakeServices.OK, EffectReport.State.WAITING, 0));
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(40);
    assertThat(pay.calls).isEmpty();
    group.release();
    group.runSeconds(2);
    assertThat(pay.calls).containsExactly("\"text\"");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void aKeyedEffectWaitsIfItsAccountHasChangedSinceALostHistoryMayHaveSentIt(
      boolean changesLater, boolean restartsAgain) {
    long[] account = {1};
    Destination cards = Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1));
    group.destinations = List.of(cards.withAccount(() -> account[0]), Destination.fenced("ship"));
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    group.order("old");
    group.runSeconds(1);
    int snapshot = group.commit;
    group.ask(new GroupRequest.SetPaused("pay", false));
    ship.down = true;
    group.runSeconds(1);
    assertThat(pay.calls).containsExactly("old");

    account[0] = changesLater ? 1 : 2;
    group.restartAll(snapshot);
    group.runSeconds(1);
    account[0] = 2;
    group.runSeconds(1);
    if (restartsAgain) {
      group.restartAll(group.commit);
    }
    group.order("new");
    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(10);
    assertThat(pay.calls).containsExactly("old", "new");
    assertThat(group.report("pay").hold()).contains("restarted");

    group.release();
    group.runSeconds(5);
    assertThat(pay.calls).containsExactly("old", "new", "old");
  }

  @Test
  void aHeldEffectCannotBeGivenUpWhileALostHistorysCallMayBeRunning() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    group.ask(new GroupRequest.SetPaused("pay", true));
    EffectId id = ((GroupReply.Done) group.order("o")).effects().getFirst();
    group.runSeconds(1);
    int snapshot = group.commit;
    pay.travelMillis = 5_000;
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(1);
    assertThat(pay.sent).hasSize(1);

    group.restartAll(snapshot);
    var refusal = new ServiceAnswer(false, 400, new byte[0]);
    var giveUp = new GroupRequest.ResolveEffect(id, refusal, EffectReport.State.WAITING, 0);
    assertThat(pay.actions).isEmpty();
    assertThat(group.ask(giveUp)).isInstanceOf(GroupReply.Failure.class);

    group.runSeconds(60);
    assertThat(pay.actions).containsExactly("o");
    assertThat(group.ask(giveUp)).isInstanceOf(GroupReply.Effects.class);
  }

  @Test
  void norCanATimersCallThatHasBecomeUnknownHere() {
    Scripted app = new Scripted(group);
    byte[] call =
        app.command(
                tx -> {
                  tx.emit(Effect.call("pay", "", "text"));
                  return 0;
                })
            .body();
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    app.run(tx -> tx.schedule("remind", Duration.ofSeconds(2), "run", call));
    group.runSeconds(1);
    group.freeze(Duration.ofSeconds(5)); // A lost history may have run the timer meanwhile.
    pay.instead = _ -> new Result.Unsent("its header is too long", true);
    group.restartAll(group.commit);
    group.runSeconds(5);
    var giveUp =
        new GroupRequest.ResolveEffect(
            EffectId.parse("000000c0ffee-0-1-1"),
            new ServiceAnswer(false, 400, new byte[0]),
            EffectReport.State.UNKNOWN,
            0);
    assertThat(group.report("pay").unknown()).isOne();
    assertThat(group.ask(giveUp)).isInstanceOf(GroupReply.Failure.class);

    group.runSeconds(40);
    assertThat(group.ask(giveUp)).isInstanceOf(GroupReply.Effects.class);
  }
}
