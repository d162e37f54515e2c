package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.engine.port.Destination;
import dev.semel.rows.Change;
import dev.semel.rows.ChangeTable;
import dev.semel.rows.Row;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One destination's part of the group metadata, and what the applied entries did to its effects.
 */
public final class AppliedDestination {
  /** In {@link #amended}, an effect that has been closed. */
  private static final byte[] CLOSED = new byte[0];

  /** An effect still inside its entry. Nearly all are closed before anyone needs their row. */
  record Emitted(
      long commandId,
      long nonce,
      Mutations mutations,
      int appKeyOffset,
      int headOffset,
      int bodyOffset) {
    EffectRow row() {
      AppKey appKey = AppKey.parse(mutations.from(appKeyOffset).bytes());
      Intent intent = Intent.readFrom(mutations.from(headOffset), mutations.from(bodyOffset));
      return new EffectRow(commandId, appKey, intent, EffectProgress.PLAIN, nonce, 0);
    }
  }

  /** Receives effects in order of sequence. */
  public interface EffectConsumer {
    void accept(long sequence, EffectRow row);
  }

  private final Sequences sequences;
  private final long storedThrough;
  private final boolean anyStored;

  /** Sequence {@code storedThrough + 1 + i} is at index i, until it is closed. */
  private final List<@Nullable Emitted> emitted = new ArrayList<>();

  private final Long2ObjectMap<byte[]> amended = new Long2ObjectOpenHashMap<>();
  private DestinationRecord record;

  public AppliedDestination(DestinationRecord record) {
    this(record, new Sequences());
  }

  private AppliedDestination(DestinationRecord record, Sequences sequences) {
    this.record = record;
    this.sequences = sequences;
    this.storedThrough = sequences.issued();
    this.anyStored = sequences.open() > 0;
  }

  public DestinationRecord record() {
    return record;
  }

  public Sequences sequences() {
    return sequences;
  }

  /**
   * The effects from before the applied entries lie in the store up to this sequence; 0 if none.
   */
  public long storedThrough() {
    return anyStored ? storedThrough : 0;
  }

  /** Whether the store's row of an open effect is missing or out of date without the entries. */
  public boolean touches(long sequence) {
    return sequence > storedThrough || amended.containsKey(sequence);
  }

  /** What a row from the store has become by the end of the entries, or null if it was closed. */
  public @Nullable EffectRow update(long sequence, byte[] stored) {
    byte[] value = amended.getOrDefault(sequence, stored);
    return value.length == 0 ? null : EffectRow.decode(value);
  }

  /** The effects that the applied entries emitted and did not close. */
  public void forEachEmitted(EffectConsumer consumer) {
    for (int i = 0; i < emitted.size(); i++) {
      Emitted effect = emitted.get(i);
      if (effect != null) {
        long sequence = storedThrough + 1 + i;
        byte[] value = amended.get(sequence);
        consumer.accept(sequence, value == null ? effect.row() : EffectRow.decode(value));
      }
    }
  }

  void set(DestinationRecord next) {
    record = next;
  }

  /**
   * Records that the log up to here was restored from a copy, and that whatever followed is lost.
   */
  void onRestore() {
    // If an earlier restore has not yet been checked against a fenced receiver, nothing has been
    // sent to it since, so the earlier restore's sequence still applies.
    if (record.kind() != Destination.Kind.FENCED
        || record.restoredThrough() == DestinationRecord.NOT_RESTORED) {
      record = record.withRestoredThrough(sequences.issued());
    }
  }

  void emit(Emitted effect, boolean hasHandler) {
    sequences.issue(hasHandler);
    effect.mutations().retain();
    emitted.add(effect);
  }

  void amend(long sequence, byte[] value) {
    requireOpen(sequence);
    amended.put(sequence, value);
  }

  void close(long sequence) {
    requireOpen(sequence);
    sequences.close(sequence);
    if (sequence > storedThrough) {
      Objects.requireNonNull(emitted.set(indexOf(sequence), null)).mutations().release();
    } else {
      amended.put(sequence, CLOSED);
    }
  }

  /** Adds this destination's changes. */
  void addChanges(int number, ChangeTable changes) {
    long[] touched = amended.keySet().toLongArray();
    Arrays.sort(touched);
    for (int i = 0; i < touched.length && touched[i] <= storedThrough; i++) {
      byte[] value = amended.get(touched[i]);
      byte[] key = RowKey.ofEffect(number, touched[i]);
      changes.put(new Change(key, value.length == 0 ? null : value, Row.PERMANENT, Row.PERMANENT));
    }
    forEachEmitted(
        (sequence, row) ->
            changes.put(
                new Change(
                    RowKey.ofEffect(number, sequence),
                    row.encode(),
                    Row.PERMANENT,
                    Change.NOTHING)));
  }

  void writeTo(ByteWriter out) {
    record.writeTo(out);
    sequences.writeTo(out);
  }

  static AppliedDestination readFrom(ByteReader in, int version) {
    return new AppliedDestination(DestinationRecord.readFrom(in, version), Sequences.readFrom(in));
  }

  private void requireOpen(long sequence) {
    boolean open =
        sequence > storedThrough
            ? sequence <= sequences.issued() && emitted.get(indexOf(sequence)) != null
            : sequence > 0 && !Arrays.equals(amended.get(sequence), CLOSED);
    if (!open) {
      throw new ByteReader.Malformed(
          "effect " + sequence + " of " + record.name() + " is not open");
    }
  }

  private int indexOf(long sequence) {
    return (int) (sequence - storedThrough - 1);
  }
}
