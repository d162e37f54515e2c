package dev.semel.outbox.send;

import dev.semel.format.Range;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.ReceiverRecord;
import dev.semel.format.destination.Sequences;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.DecisionLog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that a fenced receiver's store and this log still belong together. A receiver that shows
 * less than it has shown before was restored, which halts the destination. One that shows more than
 * the log has issued proves that the log went back.
 */
final class RestoreCheck {
  private static final String UNKNOWN_EFFECTS =
      "the receiver has taken effects that this group does not know of";

  /**
   * What was known when a control call began. What is learnt while the call is under way may be
   * newer than its reply, and would then look lost.
   */
  record Known(long highest, long reservations, long inProgressAnswers) {}

  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Sequences sequences;

  // The most that the receiver's present store has shown.
  private long highest;
  private long reservations;

  /** The most reservations that a reply to a control call has shown. */
  private long reservationsAtControl;

  /** The counts of reservations that have been logged, from the last that has committed. */
  private final NavigableMap<Long, Long> reservationsByOp = new TreeMap<>();

  // How often it has said "in progress", and how many of those answers the log accounts for.
  private long inProgressAnswers;
  private long inProgressLogged;

  RestoreCheck(DecisionLog log, DestinationState destinationState, Sequences sequences) {

    this.log = log;
    this.destinationState = destinationState;
    this.sequences = sequences;

    this.highest = receiver().highest();
    this.reservations = receiver().reservations();
    this.reservationsAtControl = reservations;
    reservationsByOp.put(log.tipOp(), reservations);
  }

  /** A sequence that the receiver has taken, or 0. A receiver that lacks it has lost data. */
  long acknowledged() {
    return atLeast(highest);
  }

  /** The greater of a sequence and the highest that was closed, unless that was forgiven. */
  private long atLeast(long sequence) {
    long closed = sequences.highestClosed();
    return closed > receiver().forgivenThrough() ? Math.max(closed, sequence) : sequence;
  }

  Known known() {
    return new Known(acknowledged(), reservations, inProgressAnswers);
  }

  /**
   * The count that a call may show. A reservation up to it may act, since every later primary would
   * notice its loss.
   */
  long committedReservations() {
    if (reservations == 0 && reservationsByOp.size() == 1) {
      return 0; // Most receivers make none.
    }
    Long next;
    while ((next = reservationsByOp.higherKey(reservationsByOp.firstKey())) != null
        && log.mayLeave(next)) {
      reservationsByOp.pollFirstEntry();
    }
    Map.Entry<Long, Long> oldest = reservationsByOp.firstEntry();
    return log.mayLeave(oldest.getKey()) ? oldest.getValue() : 0;
  }

  /** Logs the count that a reservation waits for, and returns the op that commits it. */
  long onReserved(long count) {
    reservations = Math.max(reservations, count);
    logIfRisen();
    log.requestFlush();
    return reservationsByOp.lastKey();
  }

  private void logIfRisen() {
    if (reservations > receiver().reservations() || highest > atLeast(receiver().highest())) {
      destinationState.updateShown(
          new ReceiverRecord(
              receiver().store(), receiver().forgivenThrough(), highest, reservations));
      onLogged();
    }
  }

  private void onLogged() {
    if (reservations != reservationsByOp.lastEntry().getValue()) {
      reservationsByOp.put(log.tipOp(), reservations);
    }
  }

  void onAccepted(long sequence) {
    highest = Math.max(highest, sequence);
  }

  /**
   * This answer alone proves nothing durable, since it may describe a transaction that will roll
   * back. The next reply to a control call does, and is logged for later views.
   */
  void onInProgress() {
    inProgressAnswers++;
  }

  boolean needsReply() {
    return inProgressAnswers > inProgressLogged || isLogRestored();
  }

  /** Whether the log was restored, and the receiver has yet to confirm the new history's fence. */
  private boolean isLogRestored() {
    return destinationState.record().restore().isPending();
  }

  /** Logs that the receiver need not know these sequences when they are reported closed. */
  void excuse(Range range) {
    highest = acknowledged();
    long forgivenThrough = Math.max(receiver().forgivenThrough(), range.last());
    destinationState.updateShown(
        new ReceiverRecord(receiver().store(), forgivenThrough, highest, reservations));
    onLogged();
    setExcused(range, true);
  }

  /** The receiver has closed these excused sequences, so it must know them from now on. */
  void endExcuse(Range range) {
    setExcused(range, false);
  }

  /** Accepts whatever store the receiver has now. */
  void forget() {
    highest = 0;
    reservations = 0;
    reservationsAtControl = 0;
    logReceiver("", sequences.issued());
    // No store can have lost an effect that was emitted during the halt.
    long atAlarm = destinationState.record().fields().number(DestinationField.ISSUED_AT_ALARM);
    long sentThrough = atAlarm == 0 ? sequences.issued() : atAlarm - 1;
    if (atAlarm != 0) {
      DestinationRecord record = destinationState.record();
      destinationState.update(
          record.withFields(record.fields().with(DestinationField.ISSUED_AT_ALARM, 0)));
    }
    if (sentThrough > 0) {
      excuse(new Range(1, sentThrough));
    }
  }

  /** Halts the destination if the reply shows a loss. Returns whether a lease may rest on it. */
  boolean check(Result.Fenced reply, Known known) {
    String alarm = alarm(reply, known);
    if (alarm.startsWith(UNKNOWN_EFFECTS)) {
      destinationState.haltForRollback(alarm);
      return false;
    } else if (!alarm.isEmpty()) {
      destinationState.halt(alarm);
      return false;
    }
    boolean isLatest = reply.reservations() >= reservationsAtControl;
    reservationsAtControl = Math.max(reservationsAtControl, reply.reservations());
    highest = Math.max(highest, reply.highestSequence());
    reservations = Math.max(reservations, reply.reservations());
    inProgressLogged = Math.max(inProgressLogged, known.inProgressAnswers());
    // Any reply may be the only one to count an effect whose call then fails, so each is logged.
    if (receiver().store().isEmpty()) {
      logReceiver(reply.store(), receiver().forgivenThrough());
    } else {
      logIfRisen();
    }
    if (destinationState.record().isUncheckedSinceRestart()) {
      // No effect is sent until this has committed, so no later view takes one for a lost one.
      destinationState.update(destinationState.record().checked());
    }
    if (isLogRestored()) {
      destinationState.endRestore();
    }
    return isLatest;
  }

  /** What is wrong, or empty. */
  private String alarm(Result.Fenced reply, Known known) {
    String store = receiver().store();
    long shown = reply.highestSequence();
    // Each is compared with the lesser of two, since an operator may have accepted a loss
    // meanwhile.
    if (!store.isEmpty() && !store.equals(reply.store())) {
      return Result.Alarm.OTHER_STORE.why();
    } else if (shown > destinationState.record().mostSent(sequences.issued())) {
      return UNKNOWN_EFFECTS + ", up to sequence " + shown;
    } else if (shown < Math.min(known.highest(), acknowledged())) {
      return "the receiver has lost effects that it took: its highest sequence is "
          + shown
          + ", and was at least "
          + known.highest();
    } else if (reply.reservations() < Math.min(known.reservations(), reservations)) {
      return "the receiver has lost effects that it took: its count of reservations is "
          + reply.reservations()
          + ", and was at least "
          + known.reservations();
    }
    return "";
  }

  private void logReceiver(String store, long forgivenThrough) {
    ReceiverRecord next = new ReceiverRecord(store, forgivenThrough, highest, reservations);
    if (!next.equals(receiver())) {
      destinationState.update(destinationState.record().withReceiver(next));
      onLogged();
    }
  }

  private void setExcused(Range range, boolean excused) {
    log.entry().setExcused(destinationState.channel().number(), range, excused);
    sequences.setExcused(range, excused);
  }

  private ReceiverRecord receiver() {
    return destinationState.record().receiver();
  }
}
