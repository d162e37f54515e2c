package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.Invariant;
import dev.semel.engine.entry.EntryFormat.Mutation;
import dev.semel.rows.Change;
import dev.semel.rows.ChangeTable;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.List;

/**
 * The net result of a run of entries. It reads one row, the tally, and runs no application code. A
 * checkpoint writes the result to the store; a new primary lays it over the store.
 */
public final class Applier {
  private static final Mutation[] STEPS = Mutation.values();
  private static final int NOWHERE = -1;

  /** A first guess, for the size of the table. */
  private static final int ROWS_AN_ENTRY = 16;

  private final GroupMetadata metadata;
  private final ChangeTable records;

  // What the entry being read has selected, and where in its steps.
  private int subjectOffset;
  private long origin;
  private long nonce;
  private int bodyOffset;

  /** Starts from what the rows reflect, with room for about this many entries. */
  public Applier(Rows rows, int entries) {
    metadata = GroupMetadata.read(rows);
    records = new ChangeTable(metadata.op * 31 + metadata.clockMillis, ROWS_AN_ENTRY * entries);
  }

  /** Folds those of the entries that it does not reflect yet. */
  public Applier add(List<Entry> entries) {
    try (Decompressor decompressor = new Decompressor()) {
      decompressor.use(metadata.dictionary);
      for (Entry entry : entries) {
        if (entry.op() > metadata.op) {
          Invariant.check(
              entry.op() == metadata.op + 1, "entries follow the stored state with no gap");
          metadata.op = entry.op();
          if (entry.kind() == Entry.Kind.DECISIONS) {
            read(entry.body(), decompressor);
          } else if (entry.followsRestore()) {
            metadata.restoredOrigin = metadata.lastOrigin;
            metadata.destinations.forEach(AppliedDestination::onRestore);
          }
        }
      }
    }
    return this;
  }

  public GroupMetadata metadata() {
    return metadata;
  }

  /** The last change to each row of a subject, in no order, with every delete. */
  public ChangeTable records() {
    return records;
  }

  /** What the store must do, in key order. It adds the outbox's rows to {@link #records}. */
  public List<Change> changes() {
    records.put(metadata.toChange());
    for (int i = 0; i < metadata.destinations.size(); i++) {
      metadata.destinations.get(i).addChanges(i + 1, records);
    }
    return records.sorted();
  }

  private void read(byte[] body, Decompressor decompressor) {
    ByteReader header = new ByteReader(body);
    int version = EntryFormat.readVersion(header, "an entry");
    metadata.clockMillis = header.varint();
    metadata.watermarkSeconds = header.varint();
    Mutations mutations = decompressor.unpack(header, body);
    ByteReader in = mutations.from(0);
    bodyOffset = NOWHERE;
    subjectOffset = NOWHERE;
    origin = CommandId.NONE;
    nonce = Nonce.NONE;
    while (in.hasMore()) {
      switch (in.oneOf(STEPS)) {
        case SUBJECT -> select(in, mutations);
        case PUT -> put(key(in, mutations), in, mutations);
        case DELETE ->
            records.put(new Change(key(in, mutations), null, Row.PERMANENT, in.varint() - 1));
        case ORIGIN -> moveOrigin(in.varint());
        case NONCE -> nonce = in.int64();
        case EMIT -> emit(destination(in), in, mutations, true);
        case EMIT_SAME_BODY -> emit(destination(in), in, mutations, false);
        case CLOSE -> destination(in).close(in.varint());
        case AMEND -> destination(in).amend(in.varint(), in.bytes());
        case DESTINATION -> declare(in.varint32(), DestinationRecord.readFrom(in, version));
        case DICTIONARY -> {
          metadata.dictionary = in.bytes();
          decompressor.use(metadata.dictionary);
        }
      }
    }
    mutations.release();
  }

  private void select(ByteReader in, Mutations mutations) {
    subjectOffset = in.position();
    int length = in.varint32();
    int start = in.skip(length);
    if (length == 0 || mutations.bytes[start] != RowKey.SUBJECT) {
      throw new ByteReader.Malformed("a subject does not start as a row's key does");
    }
  }

  private int subjectOffset() {
    if (subjectOffset == NOWHERE) {
      throw new ByteReader.Malformed("a row or an effect has no subject");
    }
    return subjectOffset;
  }

  private byte[] key(ByteReader in, Mutations mutations) {
    ByteReader subject = mutations.from(subjectOffset());
    int shared = subject.varint32();
    int length = in.varint32();
    int start = in.skip(length);
    byte[] key = new byte[shared + length];
    System.arraycopy(mutations.bytes, subject.position(), key, 0, shared);
    System.arraycopy(mutations.bytes, start, key, shared, length);
    return key;
  }

  private void put(byte[] key, ByteReader in, Mutations mutations) {
    long replaces = in.varint() - 1;
    long bucket = in.varint();
    int length = in.varint32();
    records.put(key, mutations.bytes, in.skip(length), length, bucket, replaces);
  }

  private void moveOrigin(long zigzag) {
    origin += zigzag >>> 1 ^ -(zigzag & 1);
    metadata.lastOrigin = Math.max(metadata.lastOrigin, origin);
  }

  private void emit(
      AppliedDestination destination, ByteReader in, Mutations mutations, boolean hasBody) {
    int headOffset = in.position();
    boolean hasHandler = Intent.skipHead(in);
    if (hasBody) {
      bodyOffset = in.position();
      in.skip(in.varint32());
    } else if (bodyOffset == NOWHERE) {
      throw new ByteReader.Malformed("an entry's first effect has no body");
    }
    destination.emit(
        new AppliedDestination.Emitted(
            origin, nonce, mutations, subjectOffset(), headOffset, bodyOffset),
        hasHandler);
    nonce = Nonce.NONE;
  }

  private void declare(int number, DestinationRecord record) {
    if (number == metadata.destinations.size() + 1) {
      metadata.destinations.add(new AppliedDestination(record));
    } else {
      destination(number).set(record);
    }
  }

  private AppliedDestination destination(ByteReader in) {
    return destination(in.varint32());
  }

  private AppliedDestination destination(int number) {
    if (number < 1 || number > metadata.destinations.size()) {
      throw new ByteReader.Malformed("no destination has the number " + number);
    }
    return metadata.destinations.get(number - 1);
  }
}
