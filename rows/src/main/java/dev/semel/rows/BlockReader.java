package dev.semel.rows;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one {@link Block} after another. It holds native memory, and is for one thread at a time.
 * Input that {@link BlockWriter} did not write ends in {@link ByteReader.Malformed}.
 */
public final class BlockReader implements AutoCloseable {
  /** What {@link #find} returns for a tombstone. Compare it by identity. */
  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final byte[] TOMBSTONE = new byte[0];

  /** No zstd frame expands further: a zstd block takes 4 bytes or more, and gives up to 128 KiB. */
  public static final long MOST_EXPANSION = 32 << 10;

  /** An empty zstd block that is marked as the last, which ends a frame that was only flushed. */
  private static final byte[] END_OF_FRAME = {1, 0, 0};

  /** Buffers that grew larger than this for one block are not kept for the next. */
  private static final int KEPT_BYTES = 64 << 10;

  private static final int MOST_LENGTH_BYTES = ByteWriter.varintBytes(Integer.MAX_VALUE);

  private static final ThreadLocal<BlockReader> OF_THREAD =
      ThreadLocal.withInitial(BlockReader::new);

  /** A payload or a tail, as {@link BlockCompressor#compress} wrote it. */
  private record Part(int plainBytes, boolean compressed, int offset, int length) {
    static Part of(byte[] bytes, int offset, int length) {
      ByteReader in = new ByteReader(bytes, offset, length);
      int start = in.varint32();
      Part part =
          new Part(start >> 1, (start & 1) == 1, in.position(), offset + length - in.position());
      if (part.compressed
          ? part.plainBytes > MOST_EXPANSION * part.length
          : part.plainBytes != part.length) {
        throw new ByteReader.Malformed("a block claims to hold " + part.plainBytes + " bytes");
      }
      return part;
    }

    /** Only for the first part of a block that is not empty. */
    boolean isLz(byte[] bytes) {
      return Lz.isMark(bytes[offset]);
    }
  }

  private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
  private final LzDecoder lz = new LzDecoder();
  private byte[] loaded = new byte[0];
  private byte[] frame = new byte[0];
  private byte[] plain = new byte[0];
  private ByteReader changes = new ByteReader(plain);
  private int plainBytes;

  /** How much of the open block is in {@link #plain}. */
  private int decoded;

  /** The calling thread's own reader. Do not close it, or keep it from one task to the next. */
  public static BlockReader ofThread() {
    return OF_THREAD.get();
  }

  public BlockReader open(Block block) {
    return open(block.dictionary(), block.bytes(), block.payloadOffset(), block.payloadLength());
  }

  /** Opens a block from its dictionary and its payload. */
  public BlockReader open(byte[] dictionary, byte[] bytes, int offset, int length) {
    openLazily(dictionary, bytes, offset, length).decodeAll();
    return this;
  }

  /**
   * The same, but may leave each part of it coded until that is read. If a read then throws, the
   * block must be opened again.
   */
  public BlockReader openLazily(byte[] dictionary, byte[] bytes, int offset, int length) {
    Part rows = Part.of(bytes, offset, length);
    plainBytes = rows.plainBytes;
    decoded = plainBytes;
    plain = reserve(plain, plainBytes + Lz.SLACK_BYTES);
    if (!rows.compressed) {
      System.arraycopy(bytes, rows.offset, plain, 0, plainBytes);
    } else if (plainBytes > 0 && rows.isLz(bytes)) {
      lz.begin(plainBytes);
      lz.beginPart(bytes, rows.offset, rows.length);
      decoded = 0;
    } else if (plainBytes > 0) {
      decompress(dictionary, bytes, rows, END_OF_FRAME, 0, END_OF_FRAME.length);
    }
    return this;
  }

  public void decodeAll() {
    decodeUntil(plainBytes);
  }

  /** The open block's last change to a key: a value, {@link #TOMBSTONE}, or null if it has none. */
  public byte @Nullable [] find(byte[] key) {
    return find(key, Integer.MAX_VALUE);
  }

  /** The same among the block's first so many changes. It decodes no further. */
  public byte @Nullable [] find(byte[] key, int mostChanges) {
    int found = -1;
    changes = new ByteReader(plain, 0, plainBytes);
    for (int i = 0; i < mostChanges && changes.hasMore(); i++) {
      int start = skipDecoded(0);
      if (Arrays.equals(plain, start, changes.position(), key, 0, key.length)) {
        found = changes.position();
      }
      skipDecoded(1);
    }
    if (found < 0) {
      return null;
    }
    changes = new ByteReader(plain, found, plainBytes - found);
    byte[] value = nextValue();
    return value == null ? TOMBSTONE : value;
  }

  /** Gives the open block's keys and values, oldest first. A tombstone's value is null. */
  public void forEach(BiConsumer<byte[], byte @Nullable []> action) {
    decodeAll();
    for (changes = new ByteReader(plain, 0, plainBytes); changes.hasMore(); ) {
      action.accept(changes.bytes(), nextValue());
    }
  }

  /**
   * Returns a copy of a block's tail, and leaves no block open.
   *
   * @param offset with {@code length}, the field that follows the block in its array
   */
  public byte[] tail(Block block, int offset, int length) {
    byte[] bytes = block.bytes();
    Part rows = Part.of(bytes, block.payloadOffset(), block.payloadLength());
    Part tail = Part.of(bytes, offset, length);
    if (!tail.compressed) {
      return Arrays.copyOfRange(bytes, tail.offset, tail.offset + tail.length);
    }
    plainBytes = rows.plainBytes + tail.plainBytes;
    plain = reserve(plain, plainBytes + Lz.SLACK_BYTES);
    if (plainBytes > 0 && (rows.plainBytes > 0 ? rows : tail).isLz(bytes)) {
      lz.begin(plainBytes);
      lz.decodePart(bytes, rows.offset, rows.length, plain, 0, rows.plainBytes);
      lz.decodePart(bytes, tail.offset, tail.length, plain, rows.plainBytes, plainBytes);
    } else {
      decompress(block.dictionary(), bytes, rows, bytes, tail.offset, tail.length);
    }
    byte[] copy = Arrays.copyOfRange(plain, rows.plainBytes, plainBytes);
    plainBytes = 0;
    return copy;
  }

  /** The length of what {@link #tail} would return. */
  public static int plainBytes(byte[] bytes, int offset, int length) {
    return Part.of(bytes, offset, length).plainBytes;
  }

  /** Returns what {@link BlockCompressor#pack} was given, with no dictionary, at this offset. */
  public byte[] unpack(byte[] bytes, int offset) {
    ByteReader in = new ByteReader(bytes, offset, bytes.length - offset);
    int length = in.varint32();
    open(BlockCompressor.PLAIN.dictionary(), bytes, in.skip(length), length);
    return Arrays.copyOf(plain, plainBytes);
  }

  /** Decodes and passes a length, and so many bytes less {@code bias}. Returns where they start. */
  private int skipDecoded(int bias) {
    decodeUntil(changes.position() + MOST_LENGTH_BYTES);
    int start = changes.skip(Math.max(0, changes.varint32() - bias));
    decodeUntil(changes.position());
    return start;
  }

  private void decodeUntil(int wanted) {
    if (decoded < Math.min(wanted, plainBytes)) {
      decoded = lz.decodeOn(plain, decoded, Math.min(wanted, plainBytes), plainBytes);
    }
  }

  private byte @Nullable [] nextValue() {
    int length = changes.varint32() - 1;
    return length < 0 ? null : Arrays.copyOfRange(plain, changes.skip(length), changes.position());
  }

  private void decompress(
      byte[] dictionary, byte[] bytes, Part rows, byte[] rest, int restOffset, int restLength) {
    int length = rows.length + restLength;
    frame = reserve(frame, length);
    System.arraycopy(bytes, rows.offset, frame, 0, rows.length);
    System.arraycopy(rest, restOffset, frame, rows.length, restLength);
    try {
      if (!Arrays.equals(dictionary, loaded)) {
        context.loadDict(dictionary);
        loaded = dictionary;
      }
      if (context.decompressByteArray(plain, 0, plainBytes, frame, 0, length) < plainBytes) {
        throw new ByteReader.Malformed("a block holds fewer bytes than it claims");
      }
    } catch (ZstdException e) {
      throw new ByteReader.Malformed("a block does not decompress: " + e.getMessage());
    }
  }

  private static byte[] reserve(byte[] buffer, int length) {
    boolean fits = buffer.length >= length && buffer.length <= Math.max(length, KEPT_BYTES);
    return fits ? buffer : new byte[Math.max(length, Math.min(2 * length, KEPT_BYTES))];
  }

  @Override
  public void close() {
    context.close();
  }
}
