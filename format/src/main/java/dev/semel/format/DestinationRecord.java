package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.time.Duration;
import java.util.List;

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

  // The bits of a byte at the fourth feature level.
  private static final int JUMPED = 1;
  private static final int COUNTS_REFUSALS = 2;

  /** Format 1 had no leases, and its primaries waited this long for a fence. */
  private static final long FORMAT_1_WAIT_MILLIS = 500;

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

  public boolean halted() {
    return holds.has(Hold.ALARM);
  }

  /** Why the destination is halted, or empty. */
  public String alarm() {
    return holds.reasons().getOrDefault(Hold.ALARM, "");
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

  /** Whether another history may have issued sequences beyond this log's. */
  public boolean mayLackSequences() {
    return fields.number(DestinationField.RETIRED) == 2;
  }

  /** Ends its sequences, in a log that was this cluster's until now. */
  public DestinationRecord retired(long cluster, boolean hasAllSequences) {
    long how = hasAllSequences && !mayLackSequences() ? 1 : 2;
    return withFields(fields.with(DestinationField.RETIRED, how)).withHistory(history(cluster));
  }

  void writeTo(ByteWriter out) {
    out.text(name).int8(kind.ordinal()).varint(keyLifetimeMillis);
    holds.writeTo(out.text(receiver.store()));
    out.varint(receiver.forgivenThrough());
    out.varint(receiver.highest()).varint(calls.leaseMillis()).varint(restore.through() + 1);
    out.varint(stuck.unknown()).varint(stuck.pendingOutcomes()).varint(receiver.reservations());
    out.varint(calls.timeoutMillis()).text(calls.address()).text(restore.address());
    out.int8((restore.jumped() ? JUMPED : 0) | COUNTS_REFUSALS);
    out.list(restore.gaps(), SequenceSet::writeRange).varint(stuck.refusals());
    fields.writeTo(out);
  }

  static DestinationRecord readFrom(ByteReader in, int level) {
    String name = in.text();
    DestinationKind kind = in.oneOf(KINDS);
    long keyLifetimeMillis = in.varint();
    String store = in.text();
    Holds holds =
        level >= FeatureLevel.TAGGED_FIELDS ? Holds.readFrom(in) : Holds.readPauseAndAlarm(in);
    long forgivenThrough = in.varint();
    long highest = level == 1 ? 0 : in.varint();
    long leaseMillis = level == 1 ? FORMAT_1_WAIT_MILLIS : in.varint();
    long restoredThrough = level == 1 ? RestoreRecord.NOT_RESTORED : in.varint() - 1;
    Stuck stuck = level == 1 ? Stuck.NONE : new Stuck(in.varint(), in.varint(), 0);
    long reservations = level >= FeatureLevel.EFFECT_PAGES ? in.varint() : 0;
    ReceiverRecord receiver = new ReceiverRecord(store, forgivenThrough, highest, reservations);
    CallRecord calls = new CallRecord(leaseMillis, 0, "");
    RestoreRecord restore = new RestoreRecord(restoredThrough, "", false, List.of());
    if (level >= FeatureLevel.LOGGED_CALLS) {
      calls = new CallRecord(leaseMillis, in.varint(), in.text());
      String address = in.text();
      int flags = in.int8();
      List<Range> gaps = in.list(SequenceSet::readRange);
      restore = new RestoreRecord(restoredThrough, address, (flags & JUMPED) != 0, gaps);
      if ((flags & COUNTS_REFUSALS) != 0) {
        stuck = new Stuck(stuck.unknown(), stuck.pendingOutcomes(), in.varint());
      }
    }
    Fields<DestinationField> fields =
        level >= FeatureLevel.TAGGED_FIELDS ? Fields.readFrom(in) : Fields.none();
    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, calls, restore, stuck, fields);
  }
}
