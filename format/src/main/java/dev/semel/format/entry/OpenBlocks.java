package dev.semel.format.entry;

import dev.semel.base.ByteWriter;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.EffectTail;
import dev.semel.rows.BlockCompressor;
import dev.semel.rows.BlockWriter;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of the entry that is being written: one open block for each bucket, and those that are
 * already compressed. Effect rows become the tail of the largest block, since a call's body usually
 * repeats a part of what its handler stored.
 */
final class OpenBlocks {
  /** A tail is opened whole for one effect, so it is limited as a block is. */
  private static final int FULL_TAIL_BYTES = 2 * BlockWriter.FULL_BYTES;

  /** Most entries write to one bucket or two, so writers beyond these are not kept for the next. */
  private static final int KEPT_WRITERS = 3;

  private static final ByteWriter NO_TAIL = new ByteWriter(0);

  private static final class Open {
    final BlockWriter writer;
    long bucket = Row.PERMANENT;

    Open(RowHash rowHash) {
      writer = new BlockWriter(rowHash);
    }

    int size() {
      return writer.plain().size();
    }
  }

  private final RowHash rowHash;
  private final List<Open> open = new ArrayList<>();
  private final EffectTail.Writer effects = new EffectTail.Writer();
  private final ByteWriter sealed = new ByteWriter(4096);
  private BlockCompressor compressor;
  private int plainBytes;

  OpenBlocks(RowHash rowHash, BlockCompressor compressor) {
    this.rowHash = rowHash;
    this.compressor = compressor;
    open.add(new Open(rowHash));
  }

  /** Adds a value to a bucket, or a tombstone if the array is null. */
  void add(long bucket, byte[] key, byte @Nullable [] values, int start, int valueLength) {
    Open block = blockOf(bucket);
    int length = key.length + valueLength;
    // A block usually ends between two decisions. This limit is for a large decision or row.
    if (block.size() > 0 && block.size() + length > BlockWriter.FULL_BYTES * 4 / 3) {
      block.writer.seal(bucket, NO_TAIL, compressor, sealed);
    }
    int before = block.size();
    if (values == null) {
      block.writer.add(key, null);
    } else {
      block.writer.add(key, 0, key.length, values, start, valueLength);
    }
    plainBytes += block.size() - before + RowHash.BYTES;
  }

  void add(EffectRow effect) {
    plainBytes += effects.add(effect);
  }

  /** The size of the entry's blocks and tails before compression. */
  int plainBytes() {
    return plainBytes;
  }

  BlockCompressor compressor() {
    return compressor;
  }

  void cutIfFull() {
    if (largest().size() >= BlockWriter.FULL_BYTES || effects.plain().size() >= FULL_TAIL_BYTES) {
      cut();
    }
  }

  /** Writes the entry's blocks, and starts those of the next. */
  void seal(ByteWriter out, BlockCompressor forNext) {
    cut();
    compressor = forNext;
    out.raw(sealed.array(), 0, sealed.size());
    sealed.truncate(0);
    plainBytes = 0;
    while (open.size() > KEPT_WRITERS) {
      open.removeLast();
    }
  }

  private void cut() {
    if (effects.count() > 0) {
      Open block = largest();
      long bucket = block.size() == 0 ? Row.PERMANENT : block.bucket;
      block.writer.seal(bucket, effects.plain(), compressor, sealed);
      sealed.varint(effects.count());
      effects.clear();
    }
    for (Open block : open) {
      if (block.size() > 0) {
        block.writer.seal(block.bucket, NO_TAIL, compressor, sealed);
      }
    }
  }

  private Open largest() {
    Open largest = open.getFirst();
    for (int i = 1; i < open.size(); i++) {
      largest = open.get(i).size() > largest.size() ? open.get(i) : largest;
    }
    return largest;
  }

  private Open blockOf(long bucket) {
    Open unused = null;
    for (int i = 0; i < open.size(); i++) {
      Open block = open.get(i);
      if (block.bucket == bucket) {
        return block;
      }
      unused = unused == null && block.size() == 0 ? block : unused;
    }
    if (unused == null) {
      unused = new Open(rowHash);
      open.add(unused);
    }
    unused.bucket = bucket;
    return unused;
  }
}
