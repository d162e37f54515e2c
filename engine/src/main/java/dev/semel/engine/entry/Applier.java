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
 * Applies a run of entries in memory, and holds their net result. It reads only the group metadata
 * row, and runs no application code. A checkpoint writes the result to the store, and a new primary
 * uses it as an overlay on the store.
 */
public final class Applier {
  private static final Mutation[] MUTATIONS = Mutation.values();
  private static final int NOWHERE = -1;

  /** A first guess, for the size of the table. */
  private static final int ROWS_AN_ENTRY = 16;

  private final GroupMetadata metadata;
  private final ChangeTable records;

  // What the entry being read has selected, and where in its mutations.
  private int appKeyOffset;
  private long commandId;
  private long nonce;
  private int bodyOffset;

  /** Starts from what the rows reflect, with room for about this many entries. */
  public Applier(Rows rows, int entries) {
    metadata = GroupMetadata.read(rows);
    records = new ChangeTable(metadata.op * 31 + metadata.clockMillis, ROWS_AN_ENTRY * entries);
  }

  /** Applies those of the entries that it does not reflect yet. */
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
            metadata.restoredCommandId = metadata.lastCommandId;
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

  /** The last change to each row of an app key, in no order, with every delete. */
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
    Mutations mutations = decompressor.decompress(header, body);
    ByteReader in = mutations.from(0);
    bodyOffset = NOWHERE;
    appKeyOffset = NOWHERE;
    commandId = CommandId.NONE;
    nonce = Nonce.NONE;
    while (in.hasMore()) {
      switch (in.oneOf(MUTATIONS)) {
        case APP_KEY -> select(in, mutations);
        case PUT -> put(key(in, mutations), in, mutations);
        case DELETE ->
            records.put(new Change(key(in, mutations), null, Row.PERMANENT, in.varint() - 1));
        case COMMAND_ID -> moveCommandId(in.varint());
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
    appKeyOffset = in.position();
    int length = in.varint32();
    int start = in.skip(length);
    if (length == 0 || mutations.bytes[start] != RowKey.APP_KEY) {
      throw new ByteReader.Malformed("an app key does not start as a row's key does");
    }
  }

  private int appKeyOffset() {
    if (appKeyOffset == NOWHERE) {
      throw new ByteReader.Malformed("a row or an effect has no app key");
    }
    return appKeyOffset;
  }

  private byte[] key(ByteReader in, Mutations mutations) {
    ByteReader appKey = mutations.from(appKeyOffset());
    int shared = appKey.varint32();
    int length = in.varint32();
    int start = in.skip(length);
    byte[] key = new byte[shared + length];
    System.arraycopy(mutations.bytes, appKey.position(), key, 0, shared);
    System.arraycopy(mutations.bytes, start, key, shared, length);
    return key;
  }

  private void put(byte[] key, ByteReader in, Mutations mutations) {
    long replaces = in.varint() - 1;
    long bucket = in.varint();
    int length = in.varint32();
    records.put(key, mutations.bytes, in.skip(length), length, bucket, replaces);
  }

  private void moveCommandId(long zigzag) {
    commandId += zigzag >>> 1 ^ -(zigzag & 1);
    metadata.lastCommandId = Math.max(metadata.lastCommandId, commandId);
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
            commandId, nonce, mutations, appKeyOffset(), headOffset, bodyOffset),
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
