package dev.semel.engine.restore;

import dev.semel.format.Range;
import dev.semel.format.destination.AlarmCause;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.ReceiverRecord;
import dev.semel.format.entry.AppliedDestination;
import java.util.List;

/**
 * What the histories have learnt about one destination number: what its receiver has shown, its
 * alarm, and its pause. A cut drops commands, but none of this, since the outside does not go back.
 *
 * @param ends the number's state at the end of each history that had it, the best informed last
 */
record ReceiverEvidence(List<AppliedDestination> ends) {
  /**
   * Whether it is a fenced number that an earlier release stopped checking. It has heard of no
   * alarm that an operator cleared since, so what it knows of its receiver may be stale.
   */
  static boolean isUnwatched(AppliedDestination destination) {
    DestinationRecord record = destination.record();
    return record.kind() == DestinationKind.FENCED
        && record.isRetired()
        && !record.isWatched()
        && !record.awaitsReceiver()
        && destination.sequences().open() == 0;
  }

  /**
   * A restored record with this knowledge.
   *
   * @param issued the last sequence that the restored state has issued
   * @param complete see {@link Cut#complete}
   * @param exact see {@link Cut#exact}
   */
  DestinationRecord addedTo(
      DestinationRecord restored, long issued, boolean complete, boolean exact) {
    DestinationRecord record =
        ends.getLast().record().paused() ? restored.withHold(Hold.PAUSE, "") : restored;
    List<AppliedDestination> watched = ends.stream().filter(it -> !isUnwatched(it)).toList();
    if (record.kind() != DestinationKind.FENCED || watched.isEmpty()) {
      return record;
    }
    DestinationRecord last = watched.getLast().record();
    record = record.withReceiver(shown(watched.getLast(), restored.receiver())).withoutAlarm();
    // Such an alarm asks for this very restore, or was raised by the last one's first fence, which
    // knew of fewer sequences. The next fence raises it again if it holds.
    boolean isAnswered =
        last.isHaltedBy(AlarmCause.LOG_WENT_BACK)
            && (!complete || (!exact && last.isRetired() && last.restore().isPending()));
    if (!last.halted() || isAnswered || last.isHaltedBy(AlarmCause.RELAYED)) {
      return record;
    }
    long atAlarm = Math.min(issued + 1, last.fields().number(DestinationField.ISSUED_AT_ALARM));
    return record
        .withHold(Hold.ALARM, last.alarm())
        .withFields(
            record
                .fields()
                .with(DestinationField.ISSUED_AT_ALARM, atAlarm)
                .with(
                    DestinationField.ALARM_CAUSE,
                    last.fields().number(DestinationField.ALARM_CAUSE)));
  }

  private static ReceiverRecord shown(AppliedDestination last, ReceiverRecord restored) {
    ReceiverRecord known = last.record().receiver();
    long closed = last.sequences().highestClosed();
    return new ReceiverRecord(
        known.store(),
        Math.max(known.forgivenThrough(), restored.forgivenThrough()),
        closed > known.forgivenThrough() ? Math.max(closed, known.highest()) : known.highest(),
        known.reservations());
  }

  /**
   * The sequences up to this one that the receiver need not know, because they were given up or an
   * operator has accepted their loss. It must know any other whose outcome the ledger has.
   */
  List<Range> excusedThrough(long issued) {
    List<Range> all = issued == 0 ? List.of() : List.of(new Range(1, issued));
    return ends.stream().flatMap(it -> it.sequences().excused().within(all).stream()).toList();
  }
}
