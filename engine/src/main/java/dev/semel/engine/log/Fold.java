package dev.semel.engine.log;

import dev.semel.engine.log.Format.Step;
import dev.semel.engine.store.Change;
import dev.semel.engine.store.ChangeTable;
import dev.semel.engine.store.Row;
import dev.semel.engine.store.Rows;
import dev.semel.vsr.ByteReader;
import dev.semel.vsr.Entry;
import dev.semel.vsr.Invariant;
import java.util.List;

/**
 * The net result of a run of entries. It reads one row, the tally, and runs no application code. A
 * checkpoint writes the result to the store; a new primary lays it over the store.
 */
public final class Fold {
  private static final Step[] STEPS = Step.values();
  private static final int NOWHERE = -1;

  /** A first guess, for the size of the table. */
  private static final int ROWS_AN_ENTRY = 16;

  private final Tally tally;
  private final ChangeTable records;

  // What the entry being read has selected, and where in its steps.
  private int subjectOffset;
  private long origin;
  private long nonce;
  private int bodyOffset;

  /** Starts from what the rows reflect, with room for about this many entries. */
  public Fold(Rows rows, int entries) {
    tally = Tally.read(rows);
    records = new ChangeTable(tally.op * 31 + tally.clockMillis, ROWS_AN_ENTRY * entries);
  }

  /** Folds those of the entries that it does not reflect yet. */
  public Fold add(List<Entry> entries) {
    try (Unpacker unpacker = new Unpacker()) {
      unpacker.use(tally.dictionary);
      for (Entry entry : entries) {
        if (entry.op() > tally.op) {
          Invariant.check(
              entry.op() == tally.op + 1, "entries follow the stored state with no gap");
          tally.op = entry.op();
          if (entry.kind() == Entry.Kind.DECISIONS) {
            read(entry.body(), unpacker);
          } else if (entry.followsRestore()) {
            tally.restoredOrigin = tally.lastOrigin;
            tally.destinations.forEach(DestinationFold::onRestore);
          }
        }
      }
    }
    return this;
  }

  public Tally tally() {
    return tally;
  }

  /** The last change to each row of a subject, in no order, with every delete. */
  public ChangeTable records() {
    return records;
  }

  /** What the store must do, in key order. It adds the outbox's rows to {@link #records}. */
  public List<Change> changes() {
    records.put(tally.toChange());
    for (int i = 0; i < tally.destinations.size(); i++) {
      tally.destinations.get(i).addChanges(i + 1, records);
    }
    return records.sorted();
  }

  private void read(byte[] body, Unpacker unpacker) {
    ByteReader header = new ByteReader(body);
    int version = Format.readVersion(header, "an entry");
    tally.clockMillis = header.varint();
    tally.horizonSeconds = header.varint();
    Steps steps = unpacker.unpack(header, body);
    ByteReader in = steps.from(0);
    bodyOffset = NOWHERE;
    subjectOffset = NOWHERE;
    origin = Origin.NONE;
    nonce = Nonce.NONE;
    while (in.hasMore()) {
      switch (in.oneOf(STEPS)) {
        case SUBJECT -> select(in, steps);
        case PUT -> put(key(in, steps), in, steps);
        case DELETE ->
            records.put(new Change(key(in, steps), null, Row.PERMANENT, in.varint() - 1));
        case ORIGIN -> moveOrigin(in.varint());
        case NONCE -> nonce = in.int64();
        case EMIT -> emit(destination(in), in, steps, true);
        case EMIT_SAME_BODY -> emit(destination(in), in, steps, false);
        case CLOSE -> destination(in).close(in.varint());
        case AMEND -> destination(in).amend(in.varint(), in.bytes());
        case DESTINATION -> declare(in.varint32(), DestinationRecord.readFrom(in, version));
        case DICTIONARY -> {
          tally.dictionary = in.bytes();
          unpacker.use(tally.dictionary);
        }
      }
    }
    steps.release();
  }

  private void select(ByteReader in, Steps steps) {
    subjectOffset = in.position();
    int length = in.varint32();
    int start = in.skip(length);
    if (length == 0 || steps.bytes[start] != Key.SUBJECT) {
      throw new ByteReader.Malformed("a subject does not start as a row's key does");
    }
  }

  private int subjectOffset() {
    if (subjectOffset == NOWHERE) {
      throw new ByteReader.Malformed("a row or an effect has no subject");
    }
    return subjectOffset;
  }

  private byte[] key(ByteReader in, Steps steps) {
    ByteReader subject = steps.from(subjectOffset());
    int shared = subject.varint32();
    int length = in.varint32();
    int start = in.skip(length);
    byte[] key = new byte[shared + length];
    System.arraycopy(steps.bytes, subject.position(), key, 0, shared);
    System.arraycopy(steps.bytes, start, key, shared, length);
    return key;
  }

  private void put(byte[] key, ByteReader in, Steps steps) {
    long replaces = in.varint() - 1;
    long bucket = in.varint();
    int length = in.varint32();
    records.put(key, steps.bytes, in.skip(length), length, bucket, replaces);
  }

  private void moveOrigin(long zigzag) {
    origin += zigzag >>> 1 ^ -(zigzag & 1);
    tally.lastOrigin = Math.max(tally.lastOrigin, origin);
  }

  private void emit(DestinationFold destination, ByteReader in, Steps steps, boolean hasBody) {
    int headOffset = in.position();
    boolean hasHandler = Intent.skipHead(in);
    if (hasBody) {
      bodyOffset = in.position();
      in.skip(in.varint32());
    } else if (bodyOffset == NOWHERE) {
      throw new ByteReader.Malformed("an entry's first effect has no body");
    }
    destination.emit(
        new DestinationFold.Emitted(origin, nonce, steps, subjectOffset(), headOffset, bodyOffset),
        hasHandler);
    nonce = Nonce.NONE;
  }

  private void declare(int number, DestinationRecord record) {
    if (number == tally.destinations.size() + 1) {
      tally.destinations.add(new DestinationFold(record));
    } else {
      destination(number).set(record);
    }
  }

  private DestinationFold destination(ByteReader in) {
    return destination(in.varint32());
  }

  private DestinationFold destination(int number) {
    if (number < 1 || number > tally.destinations.size()) {
      throw new ByteReader.Malformed("no destination has the number " + number);
    }
    return tally.destinations.get(number - 1);
  }
}
