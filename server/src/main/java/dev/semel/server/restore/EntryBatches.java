package dev.semel.server.restore;

import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.read.IoTasks;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Gives each group's entries to workers in order, one batch while the next is read. */
final class EntryBatches {
  private static final long BATCH_BYTES = 64 << 20;

  private final Executor workers;
  private final BiConsumer<Integer, List<Entry>> work;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(0);
  private Map<Integer, List<Entry>> batch = new TreeMap<>();
  private long batchBytes;

  EntryBatches(Executor workers, BiConsumer<Integer, List<Entry>> work) {
    this.workers = workers;
    this.work = work;
  }

  void add(StreamSegment.Run run) throws IOException {
    batch.computeIfAbsent(run.group(), _ -> new ArrayList<>()).addAll(run.entries());
    batchBytes += run.entries().stream().mapToLong(entry -> entry.bodyLength() + 64L).sum();
    if (batchBytes >= BATCH_BYTES) {
      startBatch();
    }
  }

  /** Returns once all that was added has been worked on. */
  void flush() throws IOException {
    startBatch();
    await();
  }

  /** Returns once no worker is busy. */
  void await() throws IOException {
    IoTasks.await(running);
  }

  private void startBatch() throws IOException {
    await();
    running =
        CompletableFuture.allOf(
            batch.entrySet().stream()
                .map(
                    it ->
                        CompletableFuture.runAsync(
                            () -> work.accept(it.getKey(), it.getValue()), workers))
                .toArray(CompletableFuture<?>[]::new));
    batch = new TreeMap<>();
    batchBytes = 0;
  }
}
