package dev.semel.engine.log;

import dev.semel.engine.store.Change;
import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import dev.semel.vsr.ByteReader;
import dev.semel.vsr.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The one row that sums a group up. The fold keeps it, so entries need carry no counters. */
public final class Tally {
  long op;
  long clockMillis;
  long horizonSeconds;
  long lastOrigin;
  long restoredOrigin;
  byte[] dictionary = new byte[0];

  /** Destination number n is at index n - 1. None is ever removed, so no number is used twice. */
  final List<DestinationFold> destinations = new ArrayList<>();

  private long storedIn = Change.NOTHING;

  private Tally() {}

  static Tally read(Rows rows) {
    Tally tally = new Tally();
    Row row = rows.get(Key.ofTally());
    if (row != null) {
      ByteReader in = new ByteReader(row.value());
      int version = Format.readVersion(in, "the stored state");
      tally.storedIn = row.bucket();
      tally.op = in.varint();
      tally.clockMillis = in.varint();
      tally.horizonSeconds = in.varint();
      tally.lastOrigin = in.varint();
      tally.dictionary = in.bytes();
      tally.destinations.addAll(in.list(item -> DestinationFold.readFrom(item, version)));
      tally.restoredOrigin = version == 1 ? Origin.NONE : in.varint();
    }
    return tally;
  }

  Change toChange() {
    ByteWriter out = new ByteWriter().int8(Format.VERSION);
    out.varint(op).varint(clockMillis).varint(horizonSeconds).varint(lastOrigin).bytes(dictionary);
    out.list(destinations, DestinationFold::writeTo).varint(restoredOrigin);
    return new Change(Key.ofTally(), out.toArray(), Row.PERMANENT, storedIn);
  }

  /** The last entry that this reflects. */
  public long op() {
    return op;
  }

  /** How long the group has had a primary, in all. */
  public long clockMillis() {
    return clockMillis;
  }

  public long horizonSeconds() {
    return horizonSeconds;
  }

  public long lastOrigin() {
    return lastOrigin;
  }

  /**
   * The last origin in the copy that the log was last restored from; {@link Origin#NONE} if never.
   */
  public long restoredOrigin() {
    return restoredOrigin;
  }

  /** What the next entry is compressed with; empty if nothing. */
  public byte[] dictionary() {
    return dictionary;
  }

  /** In order of number, from 1. */
  public List<DestinationFold> destinations() {
    return destinations;
  }
}
