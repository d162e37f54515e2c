package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.AlarmCause;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore keeps all that any history has learnt of a destination, and goes on checking it. */
class RestoredEvidenceTest extends RestoreFixture {
  private List<String> alarms() {
    return group.primary.report().destinations().stream()
        .map(DestinationReport::alarm)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void clearTheAlarm() {
    assertThat(alarms()).hasSize(1);
    group.ask(new GroupRequest.ClearAlarm("pay", alarms().getFirst()));
    group.runSeconds(20);
  }

  private void book(int body) {
    app.run(tx -> tx.emit(call(body)));
    group.runSeconds(5);
  }

  /** Returns a time at which the first booking waited for the receiver, which is then up again. */
  private long bookWhileDown() {
    start(DestinationKind.FENCED);
    pay.down = true;
    book(1);
    long waiting = moment();
    pay.down = false;
    return waiting;
  }

  private static void empty(Service receiver) {
    receiver.taken.clear();
    receiver.closed.clear();
    receiver.reservedAt.clear();
    receiver.highest = 0;
    receiver.reservations = 0;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReservationThatWasLostAfterTheCutIsNotCalledAgain(boolean wasNoticed) {
    pay.reserves = true;
    long waiting = bookWhileDown();
    pay.losesReply =
        _ -> {
          pay.losesReply = _ -> false;
          pay.down = !wasNoticed;
          empty(pay);
          return true;
        };
    group.runSeconds(60);
    assertThat(pay.actions).containsExactly("1");
    pay.down = false;

    archive().at(waiting).run();
    resume();

    assertThat(pay.actions).containsExactly("1");
    assertThat(alarms()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theReceiverMustKnowAnOutcomeThatTheLedgerHas(boolean incomplete, boolean keepsItsHighest) {
    long waiting = bookWhileDown();
    group.runSeconds(60);
    empty(pay);
    pay.highest = keepsItsHighest ? 1 : 0;

    (incomplete ? archive().incomplete() : archive()).at(waiting).run();
    resume();
    book(2);

    assertThat(alarms()).singleElement().asString().contains("has lost effects");
    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void theReceiverNeedNotKnowAnOutcomeThatAnOperatorGave() {
    start(DestinationKind.FENCED);
    pay.instead = body -> body.equals("1") ? FakeServices.REFUSED : null;
    book(1);
    long waiting = moment();
    pay.down = true; // So the receiver never hears that the effect was given up.
    EffectId id = new EffectId(TestGroup.FIRST_HISTORY, 0, 1, 1);
    assertThat(
            group.ask(
                new GroupRequest.ResolveEffect(
                    id, FakeServices.OK, EffectReport.State.BACKING_OFF, 0)))
        .isInstanceOf(GroupReply.Effects.class);
    group.runSeconds(5);
    pay.down = false;

    archive().at(waiting).run();
    resume();
    book(2);

    assertThat(alarms()).isEmpty();
    assertThat(pay.actions).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlarmAfterTheCutStandsUnlessItWasCleared(boolean wasCleared) {
    start(DestinationKind.FENCED);
    book(1);
    long before = moment();
    empty(pay);
    group.newView().runSeconds(5);
    if (wasCleared) {
      clearTheAlarm();
    }
    pay.down = true;

    archive().at(before).run();
    assertThat(alarms()).hasSize(wasCleared ? 0 : 1);
    pay.down = false;
    resume();

    assertThat(alarms()).hasSize(wasCleared ? 0 : 1);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aPauseAfterTheCutEndsOnlyByResuming(DestinationKind kind) {
    start(kind);
    long before = moment();
    group.ask(new GroupRequest.SetPaused("pay", true));

    archive().at(before).run();
    resume();
    book(1);
    assertThat(pay.actions).isEmpty();

    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void aHistoryThatNeverRanDoesNotHideALaterPause() {
    start(DestinationKind.FENCED);
    TestRestore first = archive();
    archive().run();
    List<Entry> neverRan = log();
    archive().run();
    group.ask(new GroupRequest.SetPaused("pay", true));

    first.followedBy(log()).withIdleHistory(neverRan).run();
    resume();
    book(1);

    assertThat(pay.actions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aLossFromBeforeTheRestoreHaltsTheNameUntilItIsCleared(boolean newView, boolean twice) {
    start(DestinationKind.FENCED);
    book(1);
    for (int restores = twice ? 2 : 1; restores > 0; restores--) {
      archive().run();
      resume();
    }
    if (newView) {
      group.newView().runSeconds(5);
    }
    empty(pay);
    group.runSeconds(15);
    book(2);
    assertThat(pay.actions).containsExactly("1");

    clearTheAlarm();
    assertThat(alarms()).isEmpty();
    assertThat(pay.actions).containsExactly("1", "2");
  }

  @Test
  void anotherHistorysFenceOnAFinishedSourceHaltsNothing() {
    start(DestinationKind.FENCED);
    book(1);
    archive().run();
    resume();
    pay.fence = Long.MAX_VALUE / 4;

    group.newView().runSeconds(5);
    book(2);

    assertThat(alarms()).isEmpty();
    assertThat(pay.actions).containsExactly("1", "2");
  }

  /** Below level 13 the alarm has no code, so its stored words count. */
  @ParameterizedTest
  @CsvSource({
    "13, in any words",
    "12, the receiver holds another body for effect 1",
    "12, the receiver says that an open effect is closed: 1",
    "12, the receiver knows a later view than this group's log does",
    "12, the receiver has taken effects that this group does not know of"
  })
  void anIncompleteRestoreEndsEveryAlarmOfALogThatWentBack(int level, String sign) {
    group.featureLevel = level;
    start(DestinationKind.FENCED);
    pay.instead = _ -> new Result.Alarm(sign, true);
    book(1);
    pay.instead = _ -> null;
    assertThat(alarms()).isNotEmpty();

    archive().incomplete().run();
    resume();

    assertThat(alarms()).isEmpty();
    theUnknown();
  }

  @Test
  void anAlarmIsKnownByItsCodeOrElseByTheWordsThatLevel12Stored() {
    DestinationRecord stored =
        DestinationRecord.of("pay", DestinationKind.FENCED, Duration.ZERO)
            .withHold(Hold.ALARM, "the receiver holds another body for effect 1");
    DestinationRecord coded = stored.withAlarmCause(AlarmCause.RECEIVER_WENT_BACK);

    assertThat(stored.isHaltedBy(AlarmCause.LOG_WENT_BACK)).isTrue();
    assertThat(coded.isHaltedBy(AlarmCause.LOG_WENT_BACK)).isFalse();
  }
}
