package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore adopts entries that the lost history may have dropped, and decided again. */
class UncertainEffectsTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private final Service ship = group.services.get("ship");

  private int common;
  private List<Entry> copy = List.of();

  /** Copies the log with an order that has not committed, and goes on without that order. */
  private EffectId copyAndDrop(String order) {
    common = group.commit;
    group.backupsAnswer = false;
    group.order(order);
    copy = List.copyOf(group.log);
    group.newView();
    return EffectId.parse("000000c0ffee-0-1-1");
  }

  private void restoreTheCopy() {
    group.log.clear();
    group.log.addAll(copy);
    group.restore(common, copy.size());
    group.runSeconds(3);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void anEffectWhoseCommandRanAgainIsNotSent(DestinationKind kind) {
    group.startWithPay(kind);
    pay.instead = body -> body.equals("other") ? FakeServices.REFUSED : null;
    copyAndDrop("o");
    group.order("other");
    group.order("o");
    assertThat(pay.actions).containsExactly("o");
    pay.calls.clear();

    restoreTheCopy();

    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  /** Copies the log with a refusal that has not committed. */
  private void copyWithARefusal() {
    pay.instead =
        _ -> {
          group.backupsAnswer = false;
          return FakeServices.response(402, "{\"error\":\"declined\"}");
        };
    group.order("o");
    common = group.commit;
    copy = List.copyOf(group.log);
  }

  @Test
  void theOutcomesAfterTheCommonEntryAreNamed() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.order("paid before");
    copyWithARefusal();

    assertThat(unprovedOutcomes(copy, common)).containsExactly("000000c0ffee-0-1-2");
    assertThat(unprovedOutcomes(copy, copy.size())).isEmpty();
  }

  @Test
  void ofAFencedReceiversOnlyThoseThatAnOperatorGaveAre() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = body -> body.equals("given up") ? FakeServices.REFUSED : null;
    group.order("paid");
    group.order("given up");
    group.backupsAnswer = false;
    ServiceAnswer no = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(EffectId.parse("000000c0ffee-0-1-2"), no, null, 0));

    assertThat(unprovedOutcomes(group.log, 0)).containsExactly("000000c0ffee-0-1-2");
  }

  private List<String> unprovedOutcomes(List<Entry> log, int provedOp) {
    return new TestRestore(group, log)
        .provedThrough(provedOp).incomplete().run().stream().map(it -> it.id().toString()).toList();
  }

  @Test
  void aFencedEffectNeverGetsTheOutcomeOfAnotherWithItsId() {
    group.startWithPay(DestinationKind.FENCED);
    EffectId id = copyAndDrop("alice");
    pay.withholdsAnswers = true;
    group.order("bob");
    pay.withholdsAnswers = false;

    restoreTheCopy();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
    repeat(id);
    group.runSeconds(3);

    assertThat(group.read("alice")).isNotEqualTo("\"paid\"");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
    assertThat(pay.actions).containsExactly("bob");
  }

  /** Every disk is put back, so Alice's effect gets the ID under which the receiver has Bob's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAfterTheRestoreThatEndsAnAlarm(boolean triesAPlainRestoreFirst) {
    group.isArchived = true;
    group.startWithPay(DestinationKind.FENCED);
    group.order("early");
    group.runSeconds(3);
    int snapshot = group.commit;
    pay.withholdsAnswers = true;
    group.order("bob");
    pay.withholdsAnswers = false;
    group.restartAll(snapshot);
    group.runSeconds(3);
    assertThat(group.report("pay").alarm()).contains("--incomplete");
    group.order("alice");

    if (triesAPlainRestoreFirst) {
      new TestRestore(group, group.log).run();
      group.runSeconds(3);
    }
    new TestRestore(group, group.log).incomplete().run();
    group.release();
    group.runSeconds(10);

    assertThat(pay.actions).containsExactly("early", "bob");
    assertThat(group.read("alice")).isNotEqualTo("\"paid\"");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  /** The group issues past the receiver's highest sequence, which must not hide the loss. */
  @ParameterizedTest
  @ValueSource(strings = {"unreachable", "cleared", "undeclared"})
  void norWhenItsGroupHasCaughtUpWithTheLostSequences(String receiver) {
    group.startWithPay(DestinationKind.FENCED);
    List<Destination> all = group.destinations;
    if (receiver.equals("undeclared")) {
      group.destinations = all.stream().filter(it -> !it.name().equals("pay")).toList();
      group.log.clear();
      group.restartAll(0);
    }
    int snapshot = group.commit;
    group.destinations = all;
    group.newView().runSeconds(1);
    pay.withholdsAnswers = true;
    group.order("bob");
    pay.withholdsAnswers = false;

    pay.down = !receiver.equals("cleared");
    group.restartAll(snapshot);
    group.runSeconds(3);
    group.order("alice");
    group.ask(new GroupRequest.ClearAlarm("pay", group.report("pay").alarm()));
    pay.down = false;
    group.newView().runSeconds(20);

    assertThat(pay.actions).containsExactly("bob");
    assertThat(group.read("alice")).isNotEqualTo("\"paid\"");
    assertThat(group.report("pay").alarm()).contains("--incomplete");
  }

  @Test
  void aRestartThatLostNothingRaisesNoAlarmHoweverMuchIsIssuedBeforeTheFence() {
    group.startWithPay(DestinationKind.FENCED);
    group.order("bob");
    pay.down = true;
    group.restartAll(group.commit);
    group.order("alice");
    pay.down = false;
    group.runSeconds(20);
    group.order("carol");
    group.newView().runSeconds(20);

    assertThat(pay.actions).containsExactly("bob", "alice", "carol");
    assertThat(group.report("pay").alarm()).isNull();
  }

  @Test
  void anIdThatAnotherActionHasClosedIsNotSaidToBeThisOnes() {
    group.startWithPay(DestinationKind.FENCED);
    EffectId id = copyAndDrop("alice");
    group.order("bob");
    group.runSeconds(3);
    assertThat(pay.closed).containsExactly(id.sequence());

    restoreTheCopy();
    repeat(id);
    group.runSeconds(3);

    GroupReply listed = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
    assertThat(((GroupReply.Effects) listed).effects())
        .singleElement()
        .satisfies(effect -> assertThat(effect.detail()).contains("may be another action's"));
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aRepeatFromBeforeARestoreDoesNotCountAfterIt(DestinationKind kind) {
    group.startWithPay(kind);
    EffectId id = copyAndDrop("o");
    restoreTheCopy();
    group.ask(new GroupRequest.SetPaused("pay", true));
    repeat(id);

    group.restore(0, group.commit);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(3);
    assertThat(pay.actions).isEmpty();

    group.runSeconds(40);
    group.ask(new GroupRequest.RepeatEffect(id, 1));
    group.runSeconds(3);
    assertThat(pay.actions).containsExactly("o");
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void anOperatorCanHaveItSentEvenAcrossAFailOver(DestinationKind kind) {
    group.startWithPay(kind);
    EffectId id = copyAndDrop("o");
    restoreTheCopy();
    assertThat(pay.actions).isEmpty();

    group.ask(new GroupRequest.SetPaused("pay", true));
    repeat(id);
    group.checkpoint();
    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(3);

    assertThat(pay.actions).containsExactly("o");
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  private void repeat(EffectId id) {
    group.runSeconds(40);
    assertThat(group.ask(new GroupRequest.RepeatEffect(id, 0)))
        .isInstanceOf(GroupReply.Effects.class);
  }

  /** The first primary may go before it has read an effect. */
  @Test
  void onlyTheEffectsAfterTheCommonEntryAreUnknown() {
    group.startWithPay(DestinationKind.FENCED);
    pay.down = true;
    group.order("common");
    copyAndDrop("uncertain");
    group.log.clear();
    group.log.addAll(copy);
    new TestRestore(group, copy).provedThrough(common).incomplete().run();
    group.commit = copy.size() + 1;
    group.newView(0);

    pay.down = false;
    group.newView().runSeconds(2);
    group.release();
    group.runSeconds(3);
    group.order("new");

    assertThat(pay.actions).containsExactly("common", "new");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void whatBothHistoriesEmittedIsNotSentByTheOneThatIsKept() {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)),
            Destination.of("ship", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)));
    pay.down = true;
    group.newView().order("o");
    int fork = group.commit;
    pay.down = false;
    ship.down = true;
    group.newView().runSeconds(3);
    copy = List.copyOf(group.log);
    group.commit = fork;
    ship.down = false;
    group.newView().runSeconds(3);
    assertThat(ship.actions).containsExactly("o");
    ship.calls.clear();

    common = 0;
    restoreTheCopy();

    assertThat(ship.calls).isEmpty();
    assertThat(group.report("ship").unknown()).isEqualTo(1);
  }
}
