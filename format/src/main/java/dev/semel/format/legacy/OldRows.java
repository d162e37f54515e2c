package dev.semel.format.legacy;

import dev.semel.base.ByteReader;
import dev.semel.format.AppKey;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Fields;
import dev.semel.format.Range;
import dev.semel.format.destination.CallRecord;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.DestinationRecord.Stuck;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Holds;
import dev.semel.format.destination.ReceiverRecord;
import dev.semel.format.destination.RestoreRecord;
import dev.semel.format.destination.SequenceSet;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.Nonce;
import java.util.List;

/** Reads the layouts that no release writes any more. */
public final class OldRows {
  // The bits of a byte at level 4.
  private static final int JUMPED = 1;
  private static final int COUNTS_REFUSALS = 2;

  /** Format 1 had no leases, and its primaries waited this long for a fence. */
  private static final long FORMAT_1_WAIT_MILLIS = 500;

  private static final DestinationKind[] KINDS = DestinationKind.values();

  private OldRows() {}

  /** Reads the row of one effect, which levels 1 and 2 had in place of pages. */
  public static EffectRow effect(byte[] value) {
    ByteReader in = new ByteReader(value);
    long commandId = in.varint();
    AppKey appKey = AppKey.parse(in.bytes());
    Intent intent = Intent.readFrom(in, in);
    EffectProgress progress = EffectProgress.readFrom(in);
    long nonce = in.hasMore() ? in.int64() : Nonce.NONE;
    int repeats = in.hasMore() ? in.varint32() : 0;
    Intent whole = in.hasMore() ? intent.withOptionsFrom(in) : intent;
    return new EffectRow(commandId, appKey, whole, progress, nonce, repeats, Fields.none());
  }

  /** Reads a destination's record of levels 1 to 4. */
  public static DestinationRecord destination(ByteReader in, int level) {
    String name = in.text();
    DestinationKind kind = in.oneOf(KINDS);
    long keyLifetimeMillis = in.varint();
    String store = in.text();
    Holds holds = readPauseAndAlarm(in);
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

    return new DestinationRecord(
        name, kind, keyLifetimeMillis, holds, receiver, calls, restore, stuck, Fields.none());
  }

  private static Holds readPauseAndAlarm(ByteReader in) {
    Holds holds = in.bool() ? Holds.NONE.with(Hold.PAUSE, "") : Holds.NONE;
    String alarm = in.text();
    return alarm.isEmpty() ? holds : holds.with(Hold.ALARM, alarm);
  }
}
