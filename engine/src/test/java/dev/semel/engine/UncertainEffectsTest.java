package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.DestinationKind;
import dev.semel.format.EffectId;
import dev.semel.format.ServiceAnswer;
import dev.semel.format.UnprovedOutcomes;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  private void copyWithAnOpenOrder() {
    pay.down = true;
    group.order("o");
    copy = List.copyOf(group.log);
    common = copy.size();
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

    assertThat(UnprovedOutcomes.after(group.rows, common, copy))
        .containsExactly(new UnprovedOutcomes(1, "pay", List.of(2L)));
    assertThat(UnprovedOutcomes.after(group.rows, copy.size(), copy)).isEmpty();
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

    assertThat(UnprovedOutcomes.after(group.rows, 0, group.log))
        .containsExactly(new UnprovedOutcomes(1, "pay", List.of(2L)));
  }

  @Test
  @ExpectedToFail("Known issue: restored-tail-keeps-a-dropped-refusal")
  void aRefusalThatWasDroppedDoesNotCloseAnEffectThatActedLater() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    copyWithARefusal();
    pay.instead = _ -> null;
    group.newView().runSeconds(20);
    String outcome = group.read("o");

    restoreTheCopy();
    group.runSeconds(20);

    assertThat(List.of(outcome, group.read("o"))).containsExactly("\"paid\"", "\"paid\"");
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

  @Test
  void aKeyThatTheHandlerChoseNeedsNoOperator() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    common = group.commit;
    group.backupsAnswer = false;
    group.ask(group.command("order-by-number", "\"7\""));
    copy = List.copyOf(group.log);

    restoreTheCopy();

    assertThat(group.read("7")).isEqualTo("\"paid\"");
  }

  private void repeat(EffectId id) {
    group.runSeconds(40);
    assertThat(group.ask(new GroupRequest.RepeatEffect(id, 0)))
        .isInstanceOf(GroupReply.Effects.class);
  }

  /** A checkpoint may end anywhere, and the first primary may go before it has read an effect. */
  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void onlyTheEffectsAfterTheCommonEntryAreUnknown(int entriesStored) {
    group.startWithPay(DestinationKind.FENCED);
    pay.down = true;
    group.order("common");
    copyAndDrop("uncertain");
    group.log.clear();
    group.log.addAll(copy);
    group.restore(common, copy.size());
    group.commit = copy.size() + 1;
    group.newView(0);
    group.checkpoint(common + entriesStored);
    pay.down = false;

    group.newView(0);
    group.runSeconds(3);
    group.order("new");

    assertThat(pay.actions).containsExactly("common", "new");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  /**
   * Copies the log with an open shipment. Then restores an earlier copy, in which an operator has
   * that shipment sent under another ID.
   */
  private void shipInTheHistoryOfAnEarlierCopy(DestinationKind kind) {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)),
            Destination.of(
                "ship", kind, Duration.ofHours(kind == DestinationKind.IDEMPOTENCY_KEY ? 1 : 0)));
    pay.down = true;
    group.newView().order("o");
    int earlier = group.commit;
    pay.down = false;
    ship.down = true;
    group.newView().runSeconds(3);
    copy = List.copyOf(group.log);
    common = copy.size();
    ship.down = false;
    group.restore(earlier);
    group.runSeconds(3);
    repeat(theUnknownEffect());
    group.runSeconds(3);
    assertThat(ship.actions).containsExactly("o");
  }

  private EffectId theUnknownEffect() {
    GroupReply unknown = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
    assertThat(((GroupReply.Effects) unknown).effects()).hasSize(1);
    return ((GroupReply.Effects) unknown).effects().getFirst().id();
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "AT_MOST_ONCE"})
  void aLaterBackupDoesNotSendAFollowOnThatAnEarlierOneHasSent(DestinationKind kind) {
    shipInTheHistoryOfAnEarlierCopy(kind);

    restoreTheCopy();
    group.runSeconds(20);

    assertThat(ship.actions).containsExactly("o");
    assertThat(group.report("ship").unknown()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail("Known issue: later-backup-sends-a-follow-on-again")
  void norDoesItToAKeyedProvider() {
    shipInTheHistoryOfAnEarlierCopy(DestinationKind.IDEMPOTENCY_KEY);

    restoreTheCopy();
    group.runSeconds(20);

    assertThat(ship.actions).containsExactly("o");
  }

  @Test
  @ExpectedToFail("Known issue: later-backup-sends-a-follow-on-again")
  void norIfTheEarlierOneGaveTheDestinationAnotherNumber() {
    shipInTheHistoryOfAnEarlierCopy(DestinationKind.FENCED);
    // A receiver keeps each number's sequences apart, so it shows none under the later copy's.
    ship.highest = 0;
    ship.taken.clear();
    ship.closed.clear();

    restoreTheCopy();
    group.runSeconds(20);

    assertThat(ship.actions).containsExactly("o");
  }

  /** The history that sends first issues nothing, so its receiver sees no jump. */
  @Test
  @ExpectedToFail("Known issue: later-backup-sends-a-follow-on-again")
  void norIfTheOtherHistorySentOnlyItsBacklog() {
    group.startWithPay(DestinationKind.FENCED);
    int earlier = group.commit;
    copyWithAnOpenOrder();
    group.restore(earlier);
    pay.down = false;
    group.runSeconds(3);
    pay.down = true;
    group.order("o");
    List<Entry> retried = List.copyOf(group.log);
    pay.down = false;
    restoreTheCopy();
    group.runSeconds(20);
    assertThat(pay.actions).containsExactly("o");

    copy = retried;
    common = copy.size();
    restoreTheCopy();
    group.runSeconds(20);

    assertThat(pay.actions).containsExactly("o");
  }

  /** Each run loses the entries after another of those that the restored primary has logged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheNextPrimaryWhereverTheFirstStopped(boolean stored) {
    shipInTheHistoryOfAnEarlierCopy(DestinationKind.FENCED);
    restoreTheCopy();
    List<Entry> restored = List.copyOf(group.log);

    for (int kept = copy.size() + 1; kept <= restored.size(); kept++) {
      group.log.clear();
      group.log.addAll(restored.subList(0, kept));
      group.commit = kept;
      if (stored) {
        group.checkpoint();
      }
      group.newView().runSeconds(3);

      assertThat(ship.actions).containsExactly("o");
      assertThat(group.report("ship").unknown()).isEqualTo(1);
    }
  }

  @Test
  void anOperatorCanStillHaveTheLaterBackupsEffectSentAcrossAFailOver() {
    shipInTheHistoryOfAnEarlierCopy(DestinationKind.FENCED);
    restoreTheCopy();
    group.ask(new GroupRequest.SetPaused("ship", true));

    repeat(theUnknownEffect());
    group.checkpoint();
    group.newView().ask(new GroupRequest.SetPaused("ship", false));
    group.runSeconds(3);

    assertThat(ship.actions).containsExactly("o", "o");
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
