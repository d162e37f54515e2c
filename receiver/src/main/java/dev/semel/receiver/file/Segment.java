package dev.semel.receiver.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The intact content of one journal file: a run of checksummed batches.
 *
 * @param last the last of them, or null if there is none
 * @param intactBytes where the batches end; anything beyond is a torn write
 */
record Segment(@Nullable Batch last, long intactBytes) {
  record Batch(ByteBuffer records, long participantPosition) {}

  private static final int MAGIC = 0x534d524a; // "SMRJ"
  private static final int VERSION = 1;

  // The header's fields, by offset. Its own checksum comes last.
  private static final int VERSION_AT = 4;
  private static final int OFFSET_AT = 8;
  private static final int POSITION_AT = 16;
  private static final int LENGTH_AT = 24;
  private static final int RECORDS_CHECKSUM_AT = 28;
  private static final int HEADER_CHECKSUM_AT = 32;
  private static final int HEADER_BYTES = 36;

  private static final int SEARCH_BYTES = 1 << 20;

  /** Writes one batch at the channel's position. */
  static void write(FileChannel file, Batch batch) throws IOException {
    ByteBuffer records = batch.records().duplicate();
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(VERSION).putLong(file.position());
    header.putLong(batch.participantPosition());
    header.putInt(records.remaining()).putInt(checksum(records.duplicate()));
    header.putInt(checksum(header.slice(0, HEADER_CHECKSUM_AT))).flip();
    ByteBuffer[] both = {header, records};
    while (header.hasRemaining() || records.hasRemaining()) {
      file.write(both);
    }
  }

  /**
   * Makes this content durable in its file, and positions that for the next batch. The last batch
   * is written over itself: if its sync failed, Linux still serves it but no longer means to write
   * it.
   */
  void resume(FileChannel file) throws IOException {
    file.truncate(intactBytes).position(intactBytes);
    if (last != null) {
      file.position(intactBytes - HEADER_BYTES - last.records().remaining());
      write(file, last);
    }
    file.force(true);
  }

  /** Hands a file's batches over one at a time, and fails if a later one follows a damaged one. */
  static Segment scan(Path path, Consumer<Batch> batches) throws IOException {
    try (FileChannel file = FileChannel.open(path)) {
      Batch last = null;
      long end = 0;
      for (Batch batch; (batch = batchAt(path, file, end)) != null; last = batch) {
        end += HEADER_BYTES + batch.records().remaining();
        batches.accept(new Batch(batch.records().duplicate(), batch.participantPosition()));
      }
      // A batch is written only after the one before it is synced, so only the last can be torn.
      if (hasHeaderAfter(file, end)) {
        throw new IOException(path + " is damaged at byte " + end);
      }
      return new Segment(last, end);
    }
  }

  private static @Nullable Batch batchAt(Path path, FileChannel file, long offset)
      throws IOException {
    ByteBuffer header = read(file, offset, HEADER_BYTES);
    if (!isHeader(header, 0, offset)) {
      return null;
    }
    int version = header.getInt(VERSION_AT);
    if (version != VERSION) {
      throw new IOException(
          path + " has format " + version + ", and this version reads only format " + VERSION);
    }
    int length = header.getInt(LENGTH_AT);
    if (length < 0 || length > file.size() - offset - HEADER_BYTES) {
      return null;
    }
    ByteBuffer records = read(file, offset + HEADER_BYTES, length);
    return checksum(records.duplicate()) == header.getInt(RECORDS_CHECKSUM_AT)
        ? new Batch(records, header.getLong(POSITION_AT))
        : null;
  }

  private static boolean hasHeaderAfter(FileChannel file, long offset) throws IOException {
    for (long start = offset + 1; start < file.size(); start += SEARCH_BYTES) {
      ByteBuffer bytes = read(file, start, SEARCH_BYTES + HEADER_BYTES);
      for (int index = 0; index < bytes.limit(); index++) {
        if (isHeader(bytes, index, start + index)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether the bytes at the index are the header of a batch at that offset of its file. */
  private static boolean isHeader(ByteBuffer bytes, int index, long offset) {
    return index <= bytes.limit() - HEADER_BYTES
        && bytes.getInt(index) == MAGIC
        && bytes.getLong(index + OFFSET_AT) == offset
        && bytes.getInt(index + HEADER_CHECKSUM_AT)
            == checksum(bytes.slice(index, HEADER_CHECKSUM_AT));
  }

  /** Gives fewer bytes only if the file ends. */
  static ByteBuffer read(FileChannel file, long offset, int length) throws IOException {
    return ByteBuffer.wrap(Channels.newInputStream(file.position(offset)).readNBytes(length));
  }

  static int checksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
