package dev.semel.lab.load;

import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.RecordFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gathers a shopper's records and writes them on another thread, so that the disk does not add to
 * the measured waits.
 */
final class HistoryWriter {
  private static final int BATCH_BYTES = 2048 * ClientRecord.BYTES;

  /** Syncs are kept small, since a large one would delay the syncs of any node on the same disk. */
  private static final long SYNC_EVERY_BYTES = 1 << 20;

  private final RecordFile file;
  private final Executor writer;
  private ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  HistoryWriter(RecordFile file, Executor writer) {
    this.file = file;
    this.writer = writer;
  }

  void add(ClientRecord record) {
    record.writeTo(batch);
    if (!batch.hasRemaining()) {
      flush();
    }
  }

  /** Completes once all records so far are published, or fails with the first failed write. */
  CompletableFuture<Void> flush() {
    if (batch.position() > 0) {
      ByteBuffer full = batch.flip();
      batch = ByteBuffer.allocate(BATCH_BYTES);
      written = written.thenRunAsync(() -> write(full), writer);
    }
    return written;
  }

  private void write(ByteBuffer records) {
    try {
      long before = file.published();
      long after = file.write(records);
      file.publish(after);
      if (before / SYNC_EVERY_BYTES != after / SYNC_EVERY_BYTES) {
        // Syncing closes full segments, whose space would otherwise outlast their deletion.
        file.sync();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
