package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Result;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fenced receiver's store has gone back in time, or only seems to have. */
class RestoredReceiverTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void givingUpAnEffectExcusesNoOther(boolean loses, boolean stored) {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = body -> body.equals("poison") ? FakeServices.REFUSED : null;
    List.of("a", "poison", "c").forEach(group::order);
    pay.down = true;
    ServiceAnswer no = new ServiceAnswer(false, 400, new byte[0]);
    assertThat(
            group.ask(
                new GroupRequest.ResolveEffect(EffectId.parse("000000c0ffee-0-1-2"), no, null, 0)))
        .isInstanceOf(GroupReply.Effects.class);
    if (stored) {
      group.checkpoint();
    }
    if (loses) {
      pay.taken.remove(1L);
    }
    pay.down = false;
    group.newView().runSeconds(3);
    assertThat(group.report("pay").alarm() != null).isEqualTo(loses);
    assertThat(pay.closed).contains(2L);
  }

  @Test
  void clearingAnAlarmDoesNotHideASecondLoss() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = body -> body.equals("late") ? FakeServices.REFUSED : null;
    List.of("late", "b", "c").forEach(group::order);
    pay.taken.remove(2L);
    group.runSeconds(2);
    group.ask(new GroupRequest.ClearAlarm("pay", group.report("pay").alarm()));
    pay.instead = _ -> null;
    group.runSeconds(15);
    assertThat(pay.actions).containsExactly("b", "c", "late");
    assertThat(group.report("pay").alarm()).isNull();

    pay.closed.remove(1L);
    group.newView().runSeconds(3);
    assertThat(group.report("pay").alarm()).isNotNull();
  }

  /** The receiver reserves the first effect after it has accepted the second, and says so. */
  private void reserveBelowTheHighest() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = body -> body.equals("slow") ? FakeServices.REFUSED : null;
    List.of("slow", "b").forEach(group::order);
    pay.reservations = 1;
    pay.instead = _ -> new Result.InProgress();
    group.runSeconds(1);
    pay.instead = _ -> null;
  }

  @Test
  void aLostReservationRaisesAnAlarmInALaterViewToo() {
    reserveBelowTheHighest();
    pay.reservations = 0;
    group.newView().runSeconds(6);
    assertThat(group.report("pay").alarm()).contains("reservations");
    assertThat(pay.actions).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatOnlyARenewalHasShownIsMissedInALaterViewToo(boolean countsReservations) {
    group.startWithPay(DestinationKind.FENCED);
    pay.withholdsAnswers = true;
    group.order("slow");
    pay.highest = countsReservations ? 0 : 1;
    pay.reservations = countsReservations ? 1 : 0;
    group.runSeconds(2);

    pay.taken.clear();
    pay.highest = 0;
    pay.reservations = 0;
    group.newView().runSeconds(3);

    assertThat(group.report("pay").alarm()).contains("has lost effects");
    assertThat(pay.actions).containsExactly("slow");
  }

  @Test
  void aReservationThatWasGivenBackRaisesNone() {
    reserveBelowTheHighest();
    group.newView().runSeconds(6);
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(pay.actions).containsExactly("b", "slow");
  }

  @Test
  void aReceiverThatCountsNoReservationsIsHeldToItsHighestSequence() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead =
        _ -> {
          pay.highest = 1;
          return new Result.InProgress();
        };
    group.order("slow");
    group.runSeconds(1);
    pay.instead = _ -> null;
    pay.highest = 0;
    group.newView().runSeconds(6);
    assertThat(group.report("pay").alarm()).contains("has lost effects");
    assertThat(pay.actions).isEmpty();
  }

  @Test
  void aTransactionThatWasInProgressMayRollBack() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = _ -> new Result.InProgress();
    group.order("slow");
    group.runSeconds(1);
    pay.instead = _ -> null;
    group.runSeconds(6);
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(pay.actions).containsExactly("slow");
  }

  @Test
  void aRestoredReceiverTakesNothingMore() {
    group.startWithPay(DestinationKind.FENCED);
    group.order("a");
    pay.taken.clear();
    pay.highest = 0;
    group.order("b");
    assertThat(group.report("pay").alarm()).isNotNull();
    assertThat(pay.actions).containsExactly("a");
  }

  @Test
  void anEffectThatALaterViewClosedDuringItsCallRaisesNoAlarm() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead =
        _ -> {
          pay.fence = Long.MAX_VALUE;
          group.backupsAnswer = false; // A later view has begun, so a majority has left this one.

          return new Result.Closed();
        };
    group.order("o");
    group.runSeconds(1);
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(group.report("pay").lastError()).contains("later view");
  }

  @Test
  void aLossBelowTheHighestSequenceIsFoundToo() {
    group.startWithPay(DestinationKind.FENCED);
    group.order("a");
    group.order("b");
    pay.taken.remove(1L);
    group.runSeconds(2);
    assertThat(group.report("pay").alarm()).isNotNull();
  }

  @Test
  void aReceiverThatActedAndWasRestoredBeforeItRepliedIsNotCalledAgain() {
    pay.reserves = true;
    group.startWithPay(DestinationKind.FENCED);
    pay.losesReply =
        _ -> {
          pay.losesReply = _ -> false;
          pay.taken.clear();
          pay.reservedAt.clear();
          pay.highest = 0;
          pay.reservations = 0;
          return true;
        };
    group.order("o");
    group.runSeconds(3);
    group.newView().runSeconds(3);
    assertThat(pay.actions).containsExactly("o");
    assertThat(group.report("pay").alarm()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiverThatActsOnUncountedReservationsGetsNoMoreUntilItIsUpgraded(boolean viewChanges) {
    pay.reserves = true;
    pay.ignoresCounts = true;
    group.startWithPay(DestinationKind.FENCED).order("its first reservation");
    group.runSeconds(2);

    (viewChanges ? group.newView() : group).order("o");
    group.runSeconds(10);
    assertThat(pay.actions).containsExactly("its first reservation");
    assertThat(pay.calls).hasSizeLessThan(15);
    assertThat(group.report("pay").outdatedReceiver()).isTrue();

    pay.ignoresCounts = false;
    group.runSeconds(3);
    assertThat(pay.actions).containsExactly("its first reservation", "o");
    assertThat(group.report("pay").outdatedReceiver()).isFalse();
    assertThat(group.report("pay").alarm()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiverThatTakesDryRunsNeverActsUnheard(boolean refusesTheFirst) {
    pay.reserves = true;
    pay.ignoresCounts = true;
    group.startWithPay(DestinationKind.FENCED).order("its first reservation");
    group.runSeconds(2);
    for (int order = 0; order < 20; order++) {
      pay.ignoresClocks = !refusesTheFirst || group.report("pay").outdatedReceiver();
      pay.leaseMillis = Long.MAX_VALUE;
      group.order("o" + order);
      group.runSeconds(1);
    }
    assertThat(pay.actions).hasSize(refusesTheFirst ? 1 : 2);
    assertThat(group.report("pay").open()).isEqualTo(21 - pay.actions.size());
    assertThat(group.report("pay").outdatedReceiver()).isTrue();

    pay.ignoresCounts = false;
    group.runSeconds(5);
    assertThat(pay.actions).hasSize(21).doesNotHaveDuplicates();
  }

  @Test
  void aReservationActsOnlyOnceItsCountHasCommitted() {
    pay.reserves = true;
    group.startWithPay(DestinationKind.FENCED);
    pay.instead =
        _ -> {
          group.backupsAnswer = false;
          return null;
        };
    group.order("o");
    group.run(Duration.ofMillis(200));
    assertThat(pay.reservations).isOne();
    assertThat(pay.actions).isEmpty();

    group.replicate(group.log.size());
    group.run(Duration.ofMillis(20));
    assertThat(pay.actions).containsExactly("o");
  }
}
