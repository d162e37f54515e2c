package dev.semel.receiver.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * How far a journal is known to be synced. It is kept in a file of its own, because a damaged end
 * of the journal would otherwise look like a write that a crash had torn.
 */
record SyncedEnd(long fileNumber, long bytes) {
  static final SyncedEnd UNKNOWN = new SyncedEnd(0, 0);

  private static final int FIELD_BYTES = 2 * Long.BYTES;

  /** A record that is absent or torn claims nothing. Libraries before 2.0.0 wrote none. */
  static SyncedEnd read(FileChannel file) throws IOException {
    ByteBuffer record = Segment.read(file, 0, FIELD_BYTES + Integer.BYTES);
    boolean intact =
        record.limit() == FIELD_BYTES + Integer.BYTES
            && record.getInt(FIELD_BYTES) == Segment.checksum(record.slice(0, FIELD_BYTES));
    return intact ? new SyncedEnd(record.getLong(), record.getLong()) : UNKNOWN;
  }

  /** Replaces the record and syncs it. The bytes that it speaks of must be synced already. */
  void write(FileChannel file) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(FIELD_BYTES + Integer.BYTES);
    record.putLong(fileNumber).putLong(bytes);
    record.putInt(Segment.checksum(record.slice(0, FIELD_BYTES))).flip();
    while (record.hasRemaining()) {
      file.write(record, record.position());
    }
    file.force(false);
  }
}
