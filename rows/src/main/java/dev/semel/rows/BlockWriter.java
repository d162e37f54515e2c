package dev.semel.rows;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Gathers the changes of one {@link Block} after another. */
public final class BlockWriter {
  /** A look-up opens a whole block, so a block should be sealed once it holds this much. */
  public static final int FULL_BYTES = 12 << 10;

  private static final ByteWriter NO_TAIL = new ByteWriter(0);

  private final RowHash rowHash;
  private final ByteWriter hashes = new ByteWriter();
  private final ByteWriter changes = new ByteWriter();

  public BlockWriter(RowHash rowHash) {
    this.rowHash = rowHash;
  }

  /** Adds a value, or a tombstone if it is null. */
  public void add(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      addKey(key, 0, key.length).varint(0);
    } else {
      add(key, 0, key.length, value, 0, value.length);
    }
  }

  /** Adds a value. It and its key lie inside larger arrays. */
  public void add(
      byte[] keys, int keyOffset, int keyLength, byte[] values, int valueOffset, int valueLength) {
    addKey(keys, keyOffset, keyLength)
        .varint(valueLength + 1L)
        .raw(values, valueOffset, valueLength);
  }

  /** The changes so far, before compression. The caller must not modify them. */
  public ByteWriter plain() {
    return changes;
  }

  /** Returns the changes so far as a block of its own, and starts the next. */
  public Block seal(long op, long bucket, BlockCompressor compressor) {
    ByteWriter out = new ByteWriter();
    seal(bucket, NO_TAIL, compressor, out);
    byte[] bytes = out.toArray();
    return Block.readFrom(new ByteReader(bytes), bytes, op, rowHash, compressor.dictionary());
  }

  /**
   * Writes the block and then its tail, and starts the next block.
   *
   * @param tail other bytes that compress well against these rows, and that a store does not keep.
   *     See {@link BlockReader#tail}.
   */
  public void seal(long bucket, ByteWriter tail, BlockCompressor compressor, ByteWriter out) {
    out.varint(bucket).varint(hashes.size() / RowHash.BYTES).raw(hashes.array(), 0, hashes.size());
    compressor.compress(changes, tail, out);
    hashes.truncate(0);
    changes.truncate(0);
  }

  private ByteWriter addKey(byte[] keys, int offset, int length) {
    long hash = rowHash.of(keys, offset, length);
    hashes.int8((int) (hash >>> 56)).int8((int) (hash >>> 48)).int32((int) hash);
    return changes.varint(length).raw(keys, offset, length);
  }
}
