package dev.semel.receiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.receiver.Answer.Page;
import dev.semel.receiver.Answer.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ReceiverTest extends ReceiverContract {
  private final FakeJournal journal = new FakeJournal();
  private final List<Answer> replies = new ArrayList<>();
  private final List<Reservation> reservations = new ArrayList<>();
  private Receiver receiver = Receiver.open(journal);

  @Override
  Answer answer(Call call, Supplier<Outcome> action) {
    List<Answer> reply = new ArrayList<>();
    Answer expected = receiver.transact(call, action, reply::add);
    assertThat(reply).as("a reply before the sync").isEmpty();
    journal.sync();
    assertThat(reply).containsExactly(expected);
    return expected;
  }

  @Override
  void restart() {
    journal.crash();
    receiver = Receiver.open(journal);
  }

  @Override
  int randomSteps() {
    return 10_000;
  }

  @Test
  void oneWaitForTheJournalCoversEveryEarlierTransaction() throws Exception {
    assertThat(receiver.transact(effect(1, 1), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
    receiver.transact(effect(2, 1), () -> DONE);
    journal.whenDurable(() -> {});
    journal.sync();
    receiver.transact(effect(3, 1), () -> DONE);
    restart();

    assertThat(receiver.openSequences(SOURCE)).containsExactly(1, 2);
  }

  @Test
  void theServiceActsOnlyOnACallThatShowsItsReservationsCount() throws Exception {
    Call.Effect call = effect(1, 1);
    receiver.reserve(call.withReservations(0), reservations::add, replies::add);
    receiver.reserve(call.withReservations(0), reservations::add, replies::add);
    receiver.reserve(call.withReservations(2), reservations::add, replies::add);
    assertThat(replies).isEmpty();
    journal.sync();
    assertThat(replies)
        .containsExactly(new Answer.Reserved(1), new Answer.Reserved(1), Refusal.RESTORED);
    assertThat(reservations).isEmpty();
    assertThat(answer(new Call.Taken(SOURCE, 1, store(), 0, 5, 10)))
        .isEqualTo(new Page(List.of(), 5));

    receiver.reserve(call.withReservations(1), reservations::add, replies::add);
    receiver.reserve(call.withReservations(1), reservations::add, replies::add);
    journal.sync();
    assertThat(reservations).hasSize(1);
    assertThat(replies).hasSize(4).endsWith(Refusal.IN_PROGRESS);
  }

  @Test
  void theServiceActsOnlyOnceItsReservationIsDurable() throws Exception {
    receiver.reserve(effect(1, 1), reservations::add, replies::add);
    assertThat(reservations).isEmpty();
    journal.sync();
    assertThat(answer(effect(1, 2))).isEqualTo(Refusal.IN_PROGRESS);
    assertThat(answer(new Call.Taken(SOURCE, 2, store(), 0, 5, 10)))
        .isEqualTo(new Page(List.of(new Page.Item(1, null)), 5));

    reservations.get(0).resolve(DONE);
    assertThat(replies).isEmpty();
    journal.sync();
    assertThat(replies).containsExactly(new Answer.Accepted(DONE));
  }

  @Test
  void aCrashLeavesAReservationInProgressUntilTheServiceSettlesIt() throws Exception {
    receiver.reserve(effect(1, 1), reservations::add, replies::add);
    receiver.reserve(effect(2, 1), reservations::add, replies::add);
    journal.sync();
    reservations.get(0).resolve(DONE);
    restart();
    assertThat(answer(effect(1, 1))).isEqualTo(Refusal.IN_PROGRESS);

    List<Reservation> interrupted = receiver.takeInterrupted();
    assertThat(interrupted).extracting(each -> each.id().sequence()).containsExactly(1L, 2L);
    interrupted.get(0).resolve(DONE);
    interrupted.get(1).release();
    journal.sync();
    restart();
    assertThat(receiver.takeInterrupted()).isEmpty();
    assertThat(answer(effect(1, 1))).isEqualTo(new Answer.Duplicate(DONE));
    assertThat(answer(effect(2, 1), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
  }

  @Test
  void aReleasedReservationCannotTouchItsSuccessor() throws Exception {
    receiver.reserve(effect(1, 1), reservations::add, replies::add);
    journal.sync();
    reservations.get(0).release();
    receiver.reserve(effect(1, 1), reservations::add, replies::add);
    journal.sync();

    assertThatThrownBy(reservations.get(0)::release).hasMessageContaining("already");
    assertThat(answer(effect(1, 1))).isEqualTo(Refusal.IN_PROGRESS);
  }

  @Test
  void aLeaseEndsAtItsLastMillisecondAndASlowSyncDoesNotShortenIt() throws Exception {
    AtomicLong millis = new AtomicLong(100);
    receiver = Receiver.open(journal, "store", new LeaseClock("clock", millis::get));
    receiver.reserve(new Call.Fence(SOURCE, 1), reservations::add, replies::add);
    millis.set(5000);
    journal.sync();
    assertThat(((Answer.Position) replies.get(0)).clock()).isEqualTo(new ClockTime("clock", 5000));

    ClockTime lease = new ClockTime("clock", 6000);
    millis.set(5999);
    assertThat(answer(leased(1, 1, lease), () -> DONE)).isEqualTo(new Answer.Accepted(DONE));
    millis.set(6000);
    assertThat(answer(leased(2, 1, lease))).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  @Test
  void aRestartEndsEveryLease() throws Exception {
    ClockTime lease = inAnHour();
    answer(new Call.Fence(SOURCE, 1, lease));
    restart();
    assertThat(answer(leased(1, 1, lease))).isEqualTo(Refusal.LEASE_EXPIRED);
  }

  @Test
  void theClockCountsASuspensionAndNeverGoesBack() {
    AtomicLong monotonic = new AtomicLong(-70);
    AtomicLong wall = new AtomicLong(1000);
    LeaseClock clock = LeaseClock.combining("clock", monotonic::get, wall::get);
    assertThat(clock.now().millis()).isEqualTo(1000);
    wall.set(9000);
    assertThat(clock.now().millis()).isEqualTo(9000);
    wall.set(10);
    monotonic.addAndGet(5);
    assertThat(clock.now().millis()).isEqualTo(9005);
  }

  @Test
  void aReservationThatWasGivenBackStaysCountedThroughCompactionsAndRestarts() throws Exception {
    receiver.reserve(effect(1, 1), reservations::add, replies::add);
    journal.sync();
    reservations.get(0).release();
    for (int sequence = 2; sequence <= 2000; sequence++) {
      answer(effect(sequence, 1), () -> DONE);
      answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(sequence, sequence)));
    }
    assertThat(journal.size()).isLessThan(100);
    restart();
    assertThat(((Answer.Position) answer(new Call.Fence(SOURCE, 1))).reservations()).isEqualTo(1);
  }

  @Test
  void theLateOutcomeOfAnEffectThatWasGivenUpIsDropped() throws Exception {
    receiver.reserve(effect(1, 1), reservations::add, replies::add);
    answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(1, 1), null, 1));
    reservations.get(0).resolve(DONE);
    journal.sync();
    assertThat(replies).containsExactly(Refusal.CLOSED);
    restart();
    assertThat(receiver.openSequences(SOURCE)).isEmpty();
    assertThat(answer(effect(1, 1))).isEqualTo(Refusal.CLOSED);
  }

  @Test
  void oneStuckEffectKeepsNoHistoryAlive() throws Exception {
    answer(effect(1, 1), () -> DONE);
    for (int sequence = 2; sequence <= 2000; sequence++) {
      answer(effect(sequence, 1), () -> DONE);
      answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(sequence, sequence)));
    }
    assertThat(journal.size()).isLessThan(100);
    restart();
    assertThat(receiver.openSequences(SOURCE)).containsExactly(1);
    assertThat(answer(effect(1000, 1))).isEqualTo(Refusal.CLOSED);
    assertThat(answer(new Call.Fence(SOURCE, 1))).isEqualTo(new Answer.Position(store(), 2000));
  }

  @Test
  void anEffectThatCannotBeAppendedFailsTheJournal() throws Exception {
    answer(new Call.Fence(SOURCE, 1));
    journal.appendsToError = 1;

    assertThatThrownBy(() -> answer(effect(1, 1), () -> DONE)).isIn(journal.failures);
  }

  @Test
  void itsRepeatIsNotReportedAsTakenThoughTheJournalIgnoresTheFailure() throws Exception {
    Call.Effect effect = effect(1, 1);
    answer(new Call.Fence(SOURCE, 1));
    journal.appendsToError = 1;
    assertThatThrownBy(() -> answer(effect, () -> DONE)).isIn(journal.failures);

    assertThat(receiver.transact(effect, () -> DONE)).isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void aCompactionThatThrewForgetsNothing() throws Exception {
    for (int sequence = 1; sequence <= 40; sequence++) {
      answer(effect(sequence, 1), () -> DONE);
    }
    journal.appendsToError = 30;
    assertThatThrownBy(() -> raiseFence(2, 30)).isIn(journal.failures);
    for (int view = 30; view < 40; view++) {
      receiver.transact(new Call.Fence(SOURCE, view), () -> DONE, replies::add);
      journal.sync();
    }
    restart();

    assertThat(receiver.openSequences(SOURCE)).hasSize(40);
  }

  @Test
  void aCompactionEndsThoughEachSyncBringsMoreThanItRestates() throws Exception {
    Outcome large = Outcome.of(200, "x".repeat(60_000));
    String store = store();
    for (int last = 30; last <= 1200; last += 30) {
      for (int sequence = last - 29; sequence <= last; sequence++) {
        receiver.transact(
            new Call.Effect(new EffectId(SOURCE, sequence), 1, store, 0), () -> large);
      }
      Ranges closed = last > 60 ? Ranges.of(1, last - 60) : Ranges.EMPTY;
      receiver.transact(new Call.Closed(SOURCE, 1, store, closed), () -> DONE, replies::add);
      journal.syncOnce();
    }

    assertThat(journal.size()).isLessThan(600);
  }

  private void raiseFence(int fromView, int toView) throws Exception {
    for (int view = fromView; view < toView; view++) {
      answer(new Call.Fence(SOURCE, view));
    }
  }

  @Test
  void aLargeSourceKeepsWhatChangesBetweenThePartsOfItsCompaction() throws Exception {
    Outcome large = Outcome.of(200, "x".repeat(60_000));
    for (int sequence = 1; sequence <= 100; sequence++) {
      receiver.reserve(effect(sequence, 1), reservations::add, replies::add);
    }
    journal.sync();
    reservations.subList(1, 99).forEach(each -> each.resolve(large));
    // No sync comes between these calls, so the compaction waits after its first part.
    for (int call = 0; call < 10; call++) {
      receiver.reserve(new Call.Fence(SOURCE, 1), reservations::add, replies::add);
    }
    reservations.get(0).release();
    reservations.get(99).resolve(DONE);
    answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(2, 3, 90, 98)));
    raiseFence(2, 10);
    restart();

    assertThat(receiver.takeInterrupted()).isEmpty();
    assertThat(receiver.openSequences(SOURCE)).hasSize(88).startsWith(4).endsWith(89, 99, 100);
  }

  @Test
  void moreRangesThanFitOneRecordSurviveARestart() throws Exception {
    long[] bounds = new long[20_000];
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = (i + 1L) << 40;
    }
    answer(new Call.Closed(SOURCE, 1, store(), Ranges.of(bounds)));
    restart();
    assertThat(answer(effect(20_000L << 40, 1))).isEqualTo(Refusal.CLOSED);
    assertThat(answer(effect((19_998L << 40) + 1, 1), () -> DONE))
        .isEqualTo(new Answer.Accepted(DONE));
  }
}
