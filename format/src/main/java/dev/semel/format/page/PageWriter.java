package dev.semel.format.page;

import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.EffectTail;
import dev.semel.format.effect.StoredEffect;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Packs one destination's effects, in order of sequence, into {@link EffectPage}s. */
public final class PageWriter {
  /**
   * Reading or closing one effect opens its whole page. So a page ends once it holds this much, and
   * an effect of this size has a page to itself.
   */
  private static final int FULL_BYTES = 32 << 10;

  private final int destination;
  private final List<Change> changes;
  private final EffectTail.Writer tail = new EffectTail.Writer();
  private final LongArrayList sequences = new LongArrayList();
  private int plainBytes;
  private long writtenBytes;

  /** It adds its pages to {@code changes}, in key order. */
  public PageWriter(int destination, List<Change> changes) {
    this.destination = destination;
    this.changes = changes;
  }

  static Row pageOfOne(int destination, StoredEffect effect) {
    PageWriter writer = new PageWriter(destination, List.of());
    writer.add(effect.sequence(), effect.row());
    return new Row(RowKey.ofPage(destination, effect.sequence()), writer.takePage(), Row.PERMANENT);
  }

  /** The size of all the pages that it has ended. */
  public long writtenBytes() {
    return writtenBytes;
  }

  public void add(long sequence, EffectRow row) {
    if (plainBytes >= FULL_BYTES || row.heapBytes() >= FULL_BYTES) {
      endPage();
    }
    plainBytes += tail.add(row);
    sequences.add(sequence);
  }

  /** Ends the open page, if there is one. */
  public void endPage() {
    if (!sequences.isEmpty()) {
      put(RowKey.ofPage(destination, sequences.topLong()), takePage());
    }
  }

  /** Ends the open page in the place of a stored one, or deletes that page if none is open. */
  public void endInPlaceOf(EffectPage stored) {
    if (sequences.isEmpty() || !RowKey.isPage(stored.key())) {
      changes.add(new Change(stored.key(), null, Row.PERMANENT));
    }
    if (!sequences.isEmpty()) {
      put(RowKey.ofPage(destination, stored.through()), takePage());
    }
  }

  private byte[] takePage() {
    ByteWriter out = new ByteWriter();
    EffectPage.writeSequences(sequences.toLongArray(), out);
    BlockCompressor.PLAIN.pack(tail.plain(), out);
    tail.clear();
    sequences.clear();
    plainBytes = 0;
    return out.toArray();
  }

  private void put(byte[] key, byte[] value) {
    changes.add(new Change(key, value, Row.PERMANENT));
    writtenBytes += value.length;
  }
}
