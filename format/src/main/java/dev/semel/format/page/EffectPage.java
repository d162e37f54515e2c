package dev.semel.format.page;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.EffectTail;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.legacy.OldRows;
import dev.semel.rows.BlockReader;
import dev.semel.rows.Row;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stored row that holds a run of one destination's open effects, compressed together. A backlog
 * closes in order, so its pages are written once, read once and deleted whole. A page's key has the
 * highest sequence that it has ever held, and all its effects lie above the key before it.
 *
 * <p>Below the third feature level each effect has a plain row, which counts as a page of one.
 */
public final class EffectPage {
  private final byte[] key;
  private final long[] sequences;
  private final IntFunction<EffectRow> rows;
  private EffectTail.@Nullable Reader opened;

  /** Reads the sequences, and opens nothing yet. */
  public EffectPage(Row row) {
    key = row.key();
    if (RowKey.isPage(key)) {
      ByteReader in = new ByteReader(row.value());
      sequences = readSequences(in);
      rows = index -> open(row.value(), in.position()).read(index);
    } else {
      sequences = new long[] {RowKey.sequenceOf(key)};
      rows = _ -> OldRows.effect(row.value());
    }
  }

  /** One destination's part of the row of recent effects. */
  EffectPage(int destination, long[] sequences, IntFunction<EffectRow> rows) {
    this.key = RowKey.ofPage(destination, sequences[sequences.length - 1]);
    this.sequences = sequences;
    this.rows = rows;
  }

  public int destination() {
    return RowKey.destinationOf(key);
  }

  /** No later page holds this sequence, or a lower one. */
  public long through() {
    return RowKey.sequenceOf(key);
  }

  /** In ascending order. Never modified. */
  public long[] sequences() {
    return sequences;
  }

  /** Unpacks the effect at an index of {@link #sequences}. Indexes that ascend are the cheapest. */
  public EffectRow row(int index) {
    return rows.apply(index);
  }

  /** Unpacks them all, in order of sequence. */
  public List<StoredEffect> effects() {
    return IntStream.range(0, sequences.length)
        .mapToObj(index -> new StoredEffect(sequences[index], row(index)))
        .toList();
  }

  byte[] key() {
    return key;
  }

  /** Writes their count, and each one's distance from the one before. */
  static void writeSequences(long[] sequences, ByteWriter out) {
    out.varint(sequences.length);
    for (int i = 0; i < sequences.length; i++) {
      out.varint(sequences[i] - (i == 0 ? 0 : sequences[i - 1]));
    }
  }

  static long[] readSequences(ByteReader in) {
    LongList found = new LongArrayList();
    for (long left = in.varint(), sequence = 0; left > 0; left--) {
      sequence += in.varint();
      found.add(sequence);
    }
    return found.toLongArray();
  }

  private EffectTail.Reader open(byte[] value, int offset) {
    if (opened == null) {
      opened = new EffectTail.Reader(BlockReader.ofThread().unpack(value, offset));
    }
    return opened;
  }
}
