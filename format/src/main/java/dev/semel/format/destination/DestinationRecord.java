package dev.semel.format.destination;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import java.time.Duration;

/**
 * What a group has committed about a destination.
 *
 * @param keyLifetimeMillis the shortest that was declared since the destination last had no open
 *     effect. It holds for a mark that names none.
 * @param receiver {@link ReceiverRecord#NONE} for a third party
 * @param stuck lets a new primary count them before it has loaded their rows
 */
public record DestinationRecord(
    String name,
    DestinationKind kind,
    long keyLifetimeMillis,
    Holds holds,
    ReceiverRecord receiver,
    CallRecord calls,
    RestoreRecord restore,
    Stuck stuck,
    Fields<DestinationField> fields) {

  /**
   * How many open effects are unknown, how many have an answer that a handler has yet to take, and
   * how many refusals are kept. The last needs the fourth feature level, and may be too low.
   */
  public record Stuck(long unknown, long pendingOutcomes, long refusals) {
    public static final Stuck NONE = new Stuck(0, 0, 0);
  }

  /** In place of a bound on the sequences that other histories have issued, if none is known. */
  public static final long ANY_SEQUENCE = Long.MAX_VALUE;

  private static final DestinationKind[] KINDS = DestinationKind.values();

  public static DestinationRecord of(String name, DestinationKind kind, Duration keyLifetime) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetime.toMillis(),
        Holds.NONE,
        ReceiverRecord.NONE,
        CallRecord.NONE,
        RestoreRecord.NONE,
        Stuck.NONE,
        Fields.none());
  }

  /** The first record of another number for the same destination. */
  public DestinationRecord blank() {
    return of(name, kind, Duration.ofMillis(keyLifetimeMillis));
  }

  public boolean halted() {
    return holds.has(Hold.ALARM);
  }

  /** Why the destination is halted, or empty. */
  public String alarm() {
    return holds.reasons().getOrDefault(Hold.ALARM, "");
  }

  public boolean isHaltedBy(AlarmCause cause) {
    long code = fields.number(DestinationField.ALARM_CAUSE);
    return halted()
        && (code == 0 ? AlarmCause.ofUncoded(alarm()) == cause : code == cause.ordinal() + 1);
  }

  public DestinationRecord withAlarmCause(AlarmCause cause) {
    return withFields(fields.with(DestinationField.ALARM_CAUSE, cause.ordinal() + 1));
  }

  public DestinationRecord withoutAlarm() {
    return withHolds(holds.without(Hold.ALARM::equals))
        .withFields(fields.with(DestinationField.ALARM_CAUSE, 0));
  }

  public boolean paused() {
    return holds.has(Hold.PAUSE);
  }

  public long leaseMillis() {
    return calls.leaseMillis();
  }

  public DestinationRecord withKeyLifetime(long millis) {
    return new DestinationRecord(
        name, kind, millis, holds, receiver, calls, restore, stuck, fields);
  }

  public DestinationRecord withHold(Hold hold, String why) {
    return withHolds(holds.with(hold, why));
  }

  public DestinationRecord withHolds(Holds next) {
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, next, receiver, calls, restore, stuck, fields);
  }

  public DestinationRecord withReceiver(ReceiverRecord next) {
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, next, calls, restore, stuck, fields);
  }

  public DestinationRecord withLease(long millis) {
    return withCalls(new CallRecord(millis, calls.timeoutMillis(), calls.address()));
  }

  public DestinationRecord withTimeout(long millis) {
    return withCalls(new CallRecord(calls.leaseMillis(), millis, calls.address()));
  }

  public DestinationRecord withAddress(String address) {
    return withCalls(new CallRecord(calls.leaseMillis(), calls.timeoutMillis(), address));
  }

  private DestinationRecord withCalls(CallRecord next) {
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, next, restore, stuck, fields);
  }

  public DestinationRecord withRestore(RestoreRecord next) {
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, calls, next, stuck, fields);
  }

  public DestinationRecord withStuck(Stuck counts) {
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, calls, restore, counts, fields);
  }

  public DestinationRecord withFields(Fields<DestinationField> next) {
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, calls, restore, stuck, next);
  }

  /** The record once a log that had issued these sequences has been restored. */
  public DestinationRecord afterRestore(long issued) {
    return withRestore(restore.begun(issued, calls.address()));
  }

  /** The history whose name begins the IDs of this destination's effects. */
  public long history(long presentCluster) {
    long stored = fields.number(DestinationField.HISTORY);
    return stored == 0 ? presentCluster : stored - 1;
  }

  public DestinationRecord withHistory(long history) {
    return withFields(fields.with(DestinationField.HISTORY, history + 1));
  }

  /** Whether it only finishes its open effects. New ones go to the name's next number. */
  public boolean isRetired() {
    return fields.number(DestinationField.RETIRED) != 0;
  }

  public boolean isWatched() {
    return fields.number(DestinationField.WATCHED) != 0;
  }

  public DestinationRecord watched() {
    return withFields(fields.with(DestinationField.WATCHED, 1));
  }

  /** The record once every member has restarted, on disks that may have been put back. */
  public DestinationRecord afterFullRestart(long issued) {
    return kind != DestinationKind.FENCED || isUncheckedSinceRestart()
        ? this
        : withFields(fields.with(DestinationField.ISSUED_AT_RESTART, issued + 1));
  }

  public boolean isUncheckedSinceRestart() {
    return fields.number(DestinationField.ISSUED_AT_RESTART) != 0;
  }

  /** The record once its receiver has shown that it took nothing which the log lacks. */
  public DestinationRecord checked() {
    return withFields(fields.with(DestinationField.ISSUED_AT_RESTART, 0));
  }

  /**
   * The highest sequence that its receiver can have taken, unless entries were lost. What has been
   * issued since a restart and never sent must not count, since a lost history may have issued the
   * same sequences for other effects.
   */
  public long mostSent(long issuedHere) {
    long atRestart = fields.number(DestinationField.ISSUED_AT_RESTART);
    return mostIssued(atRestart == 0 ? issuedHere : atRestart - 1);
  }

  /**
   * The highest sequence that any history has issued, given this log's, or {@link #ANY_SEQUENCE}.
   */
  public long mostIssued(long issuedHere) {
    return fields.number(DestinationField.RETIRED) == 2
        ? ANY_SEQUENCE
        : Math.max(issuedHere, fields.number(DestinationField.RECEIVER_BOUND));
  }

  /**
   * Whether its receiver has yet to confirm that its store and the restored log belong together.
   */
  public boolean awaitsReceiver() {
    return kind == DestinationKind.FENCED && isRetired() && (restore.isPending() || halted());
  }

  /** Ends its sequences, in a log that was this cluster's until now. See {@link #mostIssued}. */
  public DestinationRecord retired(long cluster, long mostIssued) {
    boolean isBounded = mostIssued != ANY_SEQUENCE;
    return withFields(
            fields
                .with(DestinationField.RETIRED, isBounded ? 1 : 2)
                .with(DestinationField.RECEIVER_BOUND, isBounded ? mostIssued : 0))
        .withHistory(history(cluster));
  }

  public void writeTo(ByteWriter out) {
    holds.writeTo(out.text(name).int8(kind.ordinal()).varint(keyLifetimeMillis));
    out.text(receiver.store()).varint(receiver.forgivenThrough());
    out.varint(receiver.highest()).varint(receiver.reservations());
    out.varint(calls.leaseMillis()).varint(calls.timeoutMillis()).text(calls.address());
    out.varint(restore.through() + 1).text(restore.address()).bool(restore.jumped());
    out.list(restore.gaps(), SequenceSet::writeRange);
    out.varint(stuck.unknown()).varint(stuck.pendingOutcomes()).varint(stuck.refusals());
    fields.writeTo(out);
  }

  public static DestinationRecord readFrom(ByteReader in) {
    String name = in.text();
    DestinationKind kind = in.oneOf(KINDS);
    long keyLifetimeMillis = in.varint();
    Holds holds = Holds.readFrom(in);
    ReceiverRecord receiver = new ReceiverRecord(in.text(), in.varint(), in.varint(), in.varint());
    CallRecord calls = new CallRecord(in.varint(), in.varint(), in.text());
    RestoreRecord restore =
        new RestoreRecord(in.varint() - 1, in.text(), in.bool(), in.list(SequenceSet::readRange));
    Stuck stuck = new Stuck(in.varint(), in.varint(), in.varint());
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, calls, restore, stuck, Fields.readFrom(in));
  }

  /** The reason of its {@link Hold#RESTORE}, after an incomplete archive. */
  public String whyIncomplete() {
    if (kind() != DestinationKind.IDEMPOTENCY_KEY) {
      return Hold.AWAITS_RETRIES;
    }
    String address = calls().address();
    return Hold.ADDRESS_UNCHECKED
        + name()
        + (address.isEmpty() ? " at its present url" : " only at " + address);
  }
}
