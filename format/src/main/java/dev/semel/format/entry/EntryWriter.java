package dev.semel.format.entry;

import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import dev.semel.format.EntryTime;
import dev.semel.format.FeatureLevel;
import dev.semel.format.GroupField;
import dev.semel.format.Range;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.SequenceSet;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.EntryFormat.Step;
import dev.semel.format.legacy.Version1;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Builds one entry of decisions after another; {@link Applier} reads them. An emitted effect's
 * sequence is not written, since it is always the destination's next.
 */
public final class EntryWriter implements Version1.Target {
  /**
   * The most plain bytes that an entry may hold, well within what a segment of the log and a frame
   * between nodes take. An entry is sealed at 256 KiB, and its last decision then adds at most 1
   * MiB, or several times that with the framing and hashes of very many tiny records.
   */
  public static final int MOST_BYTES = 8 << 20;

  /**
   * Every replica must unpack compressed steps. So they are compressed only if they are this long,
   * and more than a fifth of the entry, as when an application's rows are mostly permanent.
   */
  private static final int LEAST_COMPRESSED_STEPS = 256;

  /** From level 12 unpacking costs no set-up, so they need only be long enough to repeat much. */
  private static final int LEAST_LZ_STEPS = 160;

  private static final byte[] NO_KEY = new byte[0];

  private final BlockWriter noRows;
  private final BlockCompressor withLz = BlockCompressor.withLz();
  private final OpenBlocks blocks;
  private final ByteWriter steps = new ByteWriter(1024);
  private final ByteWriter body = new ByteWriter(4096);

  /** The last sequence of destination number n is at index n - 1. */
  private final LongArrayList issued = new LongArrayList();

  private int featureLevel;
  private EntryTime time;
  private long loggedCommandId;
  private long lastCommandId;
  private int answeredBytes;
  private byte[] lastPermanentKey = NO_KEY;

  /** For the entries after the open one. */
  private BlockCompressor nextCompressor;

  /**
   * Starts after the log so far.
   *
   * @param rowHash the first entry logs it, if it is not the one in the metadata
   */
  public EntryWriter(GroupMetadata metadata, RowHash rowHash) {
    noRows = new BlockWriter(rowHash);
    nextCompressor = new BlockCompressor(metadata.dictionary);
    featureLevel = metadata.featureLevel;
    blocks = new OpenBlocks(rowHash, compressorOfNext());
    time = metadata.time;
    loggedCommandId = metadata.lastCommandId;
    metadata.destinations.forEach(destination -> issued.add(destination.sequences().issued()));
    if (!rowHash.equals(metadata.rowHash)) {
      begin(Step.ROW_HASH, 0).int64(rowHash.secret()).int64(rowHash.mask());
    }
  }

  /** Writes a row that bucket {@code replaces} has held so far, or {@link Change#NOTHING} has. */
  @Override
  public void put(byte[] key, byte[] value, long bucket, long replaces) {
    put(key, value, 0, value.length, bucket, replaces);
  }

  /** The same for a value that lies inside an array. */
  public void put(byte[] key, byte[] values, int start, int length, long bucket, long replaces) {
    if (replaces != bucket && replaces != Change.NOTHING) {
      delete(key, replaces);
    }
    if (bucket == Row.PERMANENT) {
      permanentKey(Step.PUT, key).varint(length).raw(values, start, length);
    } else {
      blocks.add(bucket, key, values, start, length);
    }
  }

  /**
   * Writes a permanent row that is absent. If it is deleted before a checkpoint, no store gets it.
   */
  public void insert(byte[] key, byte[] value) {
    permanentKey(Step.INSERT, key).bytes(value);
  }

  /** Deletes a row from the bucket that holds it. */
  @Override
  public void delete(byte[] key, long bucket) {
    if (bucket == Row.PERMANENT) {
      permanentKey(Step.DELETE, key);
    } else {
      blocks.add(bucket, key, null, 0, 0);
    }
  }

  /** Logs the whole row, progress included, under the destination's next sequence. */
  @Override
  public void emit(int destination, EffectRow effect) {
    begin(effect.intent().hasHandler() ? Step.EMIT_WITH_HANDLER : Step.EMIT, destination);
    issued.elements()[destination - 1]++;
    lastCommandId = Math.max(lastCommandId, effect.commandId());
    blocks.add(effect);
  }

  @Override
  public void close(int destination, long sequence) {
    begin(Step.CLOSE, destination).varint(distanceTo(destination, sequence));
  }

  /** Also logs the answer, so that a restore to an earlier time can run the handler again. */
  public void close(int destination, long sequence, ServiceAnswer answer) {
    begin(Step.CLOSE_WITH_ANSWER, destination).varint(distanceTo(destination, sequence));
    answer.writeTo(steps);
  }

  /**
   * Logs the answer of an effect whose handler has yet to run. A checkpoint rewrites the effect's
   * whole row, so the entry counts as that much larger.
   */
  public void answer(int destination, long sequence, ServiceAnswer answer, int rowBytes) {
    begin(Step.ANSWER, destination).varint(distanceTo(destination, sequence)).varint(rowBytes);
    answer.writeTo(steps);
    answeredBytes += rowBytes;
  }

  /** See {@link Sequences#timesUncertain}. */
  public void uncertainAbove(int destination, long sequence) {
    begin(Step.UNCERTAIN, destination).varint(sequence);
  }

  /** Replaces an effect's whole row, since the applier never reads one from the store. */
  @Override
  public void amend(int destination, long sequence, EffectRow effect) {
    begin(Step.AMEND, destination).varint(distanceTo(destination, sequence));
    blocks.add(effect);
  }

  /** Sets a destination's record. A new destination takes the next number. */
  @Override
  public void destination(int number, DestinationRecord record) {
    issued.size(Math.max(number, issued.size()));
    record.writeTo(begin(Step.DESTINATION, number));
  }

  public void setExcused(int destination, Range range, boolean excused) {
    SequenceSet.writeRange(range, begin(Step.EXCUSE, destination));
    steps.bool(excused);
  }

  /** Sets what the entries after this one are compressed with. */
  @Override
  public void compressWith(BlockCompressor next) {
    if (!Arrays.equals(next.dictionary(), nextCompressor.dictionary())) {
      begin(Step.DICTIONARY, 0).bytes(next.dictionary());
    }
    nextCompressor = next;
  }

  /** An empty value removes the field. */
  public void groupField(GroupField field, byte[] value) {
    begin(Step.GROUP_FIELD, field.tag()).bytes(value);
  }

  /**
   * Keeps later primaries from drawing this command ID again. {@link #emit} does that by itself.
   */
  public void useCommandId(long commandId) {
    lastCommandId = Math.max(lastCommandId, commandId);
  }

  /** No sealed entry has a later hybrid clock, and every coming one has. */
  public long hybridClock() {
    return time.hybrid();
  }

  public void advanceHybridClock(long hybrid) {
    if (hybrid > time.hybrid()) {
      time = new EntryTime(time.wallMillis(), hybrid);
    }
  }

  public void featureLevel(int level) {
    begin(Step.FEATURE_LEVEL, level);
    featureLevel = level;
  }

  /** Ends a block that is full. Between two decisions, that keeps effects with their own rows. */
  @Override
  public void endDecision() {
    blocks.cutIfFull();
  }

  /** The size of the entry before compression. */
  public int size() {
    return steps.size() + blocks.plainBytes() + answeredBytes;
  }

  /** Returns the entry's body, and starts the next. */
  public byte[] seal(long wallMillis, long clockMillis, long watermarkSeconds) {
    // Halting here loses one uncommitted entry. Appending it could halt every replica for good.
    Invariant.check(size() <= MOST_BYTES, "an entry is small enough to be stored and sent");
    time = time.next(wallMillis);
    return sealAtAnySize(clockMillis, watermarkSeconds);
  }

  @Override
  public byte[] sealAtAnySize(long clockMillis, long watermarkSeconds) {
    body.truncate(0);
    FeatureLevel.write(featureLevel, body);
    time.writeTo(body);
    body.varint(clockMillis).varint(watermarkSeconds);
    body.varint(Math.max(0, lastCommandId - loggedCommandId));
    loggedCommandId = Math.max(loggedCommandId, lastCommandId);
    if (compressesSteps()) {
      noRows.seal(Row.PERMANENT, steps, blocks.compressor(), body.varint(0));
    } else {
      body.varint(steps.size() + 1L).raw(steps.array(), 0, steps.size());
    }
    blocks.seal(body, compressorOfNext());
    steps.truncate(0);
    answeredBytes = 0;
    lastPermanentKey = NO_KEY;
    return body.toArray();
  }

  private BlockCompressor compressorOfNext() {
    return featureLevel >= FeatureLevel.FEWER_CHOICES && nextCompressor.dictionary().length == 0
        ? withLz
        : nextCompressor;
  }

  private boolean compressesSteps() {
    return steps.size()
        > (blocks.compressor().usesLz()
            ? LEAST_LZ_STEPS
            : Math.max(LEAST_COMPRESSED_STEPS, blocks.plainBytes() / 4));
  }

  @Override
  public int destinations() {
    return issued.size();
  }

  /** The destination's last sequence. */
  @Override
  public long issued(int destination) {
    return issued.getLong(destination - 1);
  }

  private long distanceTo(int destination, long sequence) {
    long distance = issued(destination) - sequence;
    Invariant.check(distance >= 0 && sequence > 0, "an effect is emitted before it changes");
    return distance;
  }

  private ByteWriter permanentKey(Step step, byte[] key) {
    int mismatch = Arrays.mismatch(key, lastPermanentKey);
    int shared = mismatch < 0 ? key.length : mismatch;
    lastPermanentKey = key;
    return begin(step, shared).varint(key.length - shared).raw(key, shared, key.length - shared);
  }

  private ByteWriter begin(Step step, int number) {
    int beyond = step.ordinal() - EntryFormat.ESCAPE;
    return beyond < 0
        ? steps.varint((long) number << EntryFormat.STEP_BITS | step.ordinal())
        : steps.varint((long) beyond << EntryFormat.STEP_BITS | EntryFormat.ESCAPE).varint(number);
  }
}
