package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.port.Destination;

/**
 * What a group has committed about a destination.
 *
 * @param store the first store identity that a fenced receiver gave, or empty
 * @param alarm why the destination is halted, or empty
 * @param forgivenThrough a fenced receiver need not know the closed effects up to here, because an
 *     operator has given one up or has accepted their loss
 * @param accepted a sequence up to {@code forgivenThrough} that the receiver must still know, or 0
 * @param leaseMillis for how long after its view has ended a primary's call may still take effect
 * @param restoredThrough the last sequence that had been issued when the log was restored from a
 *     copy, or {@link #NOT_RESTORED}; the copy does not know what happened to those effects later
 * @param stuck lets a new primary count them before it has loaded their rows
 */
public record DestinationRecord(
    String name,
    Destination.Kind kind,
    long keyLifetimeMillis,
    String store,
    boolean paused,
    String alarm,
    long forgivenThrough,
    long accepted,
    long leaseMillis,
    long restoredThrough,
    Stuck stuck) {
  /**
   * How many open effects are unknown, and how many have an answer that a handler has yet to take.
   */
  public record Stuck(long unknown, long pendingOutcomes) {
    public static final Stuck NONE = new Stuck(0, 0);
  }

  public static final long NOT_RESTORED = -1;

  /** Format 1 had no leases, and its primaries waited this long for a fence. */
  private static final long FORMAT_1_WAIT_MILLIS = 500;

  private static final Destination.Kind[] KINDS = Destination.Kind.values();

  public static DestinationRecord of(Destination declared) {
    return new DestinationRecord(
        declared.name(),
        declared.kind(),
        declared.keyLifetime().toMillis(),
        "",
        false,
        "",
        0,
        0,
        0,
        NOT_RESTORED,
        Stuck.NONE);
  }

  public boolean halted() {
    return !alarm.isEmpty();
  }

  public DestinationRecord withKeyLifetime(long millis) {
    return new DestinationRecord(
        name,
        kind,
        millis,
        store,
        paused,
        alarm,
        forgivenThrough,
        accepted,
        leaseMillis,
        restoredThrough,
        stuck);
  }

  public DestinationRecord withStore(String identity) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        identity,
        paused,
        alarm,
        forgivenThrough,
        accepted,
        leaseMillis,
        restoredThrough,
        stuck);
  }

  public DestinationRecord withPaused(boolean pause) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        store,
        pause,
        alarm,
        forgivenThrough,
        accepted,
        leaseMillis,
        restoredThrough,
        stuck);
  }

  public DestinationRecord withAlarm(String why) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        store,
        paused,
        why,
        forgivenThrough,
        accepted,
        leaseMillis,
        restoredThrough,
        stuck);
  }

  /**
   * Records that the receiver need not know the closed effects up to {@code sequence}, except for
   * {@code stillAccepted} if that is not 0.
   */
  public DestinationRecord forgiving(long sequence, long stillAccepted) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        store,
        paused,
        alarm,
        Math.max(forgivenThrough, sequence),
        stillAccepted,
        leaseMillis,
        restoredThrough,
        stuck);
  }

  public DestinationRecord withLease(long millis) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        store,
        paused,
        alarm,
        forgivenThrough,
        accepted,
        millis,
        restoredThrough,
        stuck);
  }

  public DestinationRecord withRestoredThrough(long sequence) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        store,
        paused,
        alarm,
        forgivenThrough,
        accepted,
        leaseMillis,
        sequence,
        stuck);
  }

  public DestinationRecord withStuck(Stuck counts) {
    return new DestinationRecord(
        name,
        kind,
        keyLifetimeMillis,
        store,
        paused,
        alarm,
        forgivenThrough,
        accepted,
        leaseMillis,
        restoredThrough,
        counts);
  }

  void writeTo(ByteWriter out) {
    out.text(name).int8(kind.ordinal()).varint(keyLifetimeMillis);
    out.text(store).bool(paused).text(alarm).varint(forgivenThrough);
    out.varint(accepted).varint(leaseMillis).varint(restoredThrough + 1);
    out.varint(stuck.unknown()).varint(stuck.pendingOutcomes());
  }

  static DestinationRecord readFrom(ByteReader in, int version) {
    return new DestinationRecord(
        in.text(),
        in.oneOf(KINDS),
        in.varint(),
        in.text(),
        in.bool(),
        in.text(),
        in.varint(),
        version == 1 ? 0 : in.varint(),
        version == 1 ? FORMAT_1_WAIT_MILLIS : in.varint(),
        version == 1 ? NOT_RESTORED : in.varint() - 1,
        version == 1 ? Stuck.NONE : new Stuck(in.varint(), in.varint()));
  }
}
