package dev.semel.storage.wal;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.storage.ChecksummedFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Chunks that are written and synced together: a {@link Header}, then each chunk with its length.
 */
final class LogBatch {
  private static final byte[] ZEROS = new byte[4096];

  private final ByteWriter bytes = new ByteWriter();
  private long start;
  private long beganNanos;

  /**
   * A batch is written only once the one before it is synced, so a header proves that the log was
   * durable up to its {@code start}.
   *
   * @param salt the segment's salt, which changes each time that the segment is recycled; it
   *     distinguishes a header from stale bytes, and from a user's data that imitates one
   */
  record Header(long salt, long start, int length, int checksum) {
    static final int BYTES = 29;
    private static final int VERSION = 1;
    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    /** The header at this offset, or null if there is no valid one with this salt. */
    static @Nullable Header readFrom(byte[] array, int offset, long salt) {
      ByteReader in = new ByteReader(array, offset, BYTES);
      if (in.int8() != VERSION || in.int64() != salt) {
        return null;
      }
      Header header = new Header(salt, in.int64(), in.int32(), in.int32());
      return in.int32() == ChecksummedFile.checksum(array, offset, CHECKED_BYTES)
              && header.length >= 0
          ? header
          : null;
    }

    void writeTo(byte[] array) {
      ByteBuffer out = ByteBuffer.wrap(array);
      out.put((byte) VERSION).putLong(salt).putLong(start).putInt(length).putInt(checksum);
      out.putInt(ChecksummedFile.checksum(array, 0, CHECKED_BYTES));
    }
  }

  /** The room that a batch with this many bytes of chunks takes in a segment. */
  static long footprint(int length, int blockBytes) {
    return Math.ceilDiv((long) Header.BYTES + length, blockBytes) * blockBytes;
  }

  /** Hands over each chunk of a batch that was read back, with the position after it. */
  static void replay(Header header, byte[] batch, ObjLongConsumer<byte[]> replay) {
    ByteReader in = new ByteReader(batch, Header.BYTES, header.length());
    while (in.hasMore()) {
      byte[] chunk = Arrays.copyOfRange(batch, in.skip(in.varint32()), in.position());
      replay.accept(chunk, header.start() + in.position() - Header.BYTES);
    }
  }

  /** Empties the batch, to hold the chunks from this position on. */
  void begin(long position, long nowNanos) {
    start = position;
    beganNanos = nowNanos;
    bytes.truncate(0);
    bytes.raw(ZEROS, 0, Header.BYTES);
  }

  void add(byte[] chunk, int length) {
    bytes.varint(length).raw(chunk, 0, length);
  }

  /** The batch as it goes to disk, valid up to its {@link #footprint}. */
  byte[] finish(long salt, int blockBytes) {
    int length = size();
    long footprint = footprint(length, blockBytes);
    while (bytes.size() < footprint) {
      bytes.raw(ZEROS, 0, (int) Math.min(ZEROS.length, footprint - bytes.size()));
    }
    bytes.truncate(Header.BYTES + length);
    byte[] array = bytes.array();
    new Header(salt, start, length, ChecksummedFile.checksum(array, Header.BYTES, length))
        .writeTo(array);
    return array;
  }

  /** The bytes of the chunks and their lengths. */
  int size() {
    return bytes.size() - Header.BYTES;
  }

  long start() {
    return start;
  }

  long end() {
    return start + size();
  }

  long beganNanos() {
    return beganNanos;
  }
}
