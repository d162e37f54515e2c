package dev.semel.host.loop;

import dev.semel.engine.Engine;
import dev.semel.host.disk.LogRecord.Appended;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.status.UnstoredLog;
import dev.semel.storage.StateStore;
import dev.semel.vsr.Replica;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Moves one group's committed entries from the log to the store. */
record GroupCheckpoints(
    int number,
    GroupExecutor executor,
    StoreQueue storeQueue,
    StateStore store,
    Engine engine,
    UnstoredLog backlog) {
  /**
   * Writes the committed entries through {@code limitOp} to the store, and appends the others to
   * the log again. The result calls {@code onStored} if there is a new checkpoint, and tells it
   * whether the group's feed is in use.
   */
  CompletableFuture<Runnable> begin(
      Replica replica, long limitOp, BiConsumer<Checkpoint, Boolean> onStored) {
    ReplicaLog log = replica.log();
    Checkpoint from = log.checkpoint();
    long cut = Math.clamp(limitOp, from.op(), Math.min(log.commit(), log.durableOp()));
    for (Entry entry : log.between(cut, log.lastOp())) {
      executor.write(new Appended(number, entry, cut), _ -> {});
      if (entry.op() > log.commit()) {
        backlog.carryOver(number, entry);
      } else {
        backlog.add(number, entry);
      }
    }
    executor.write(new Entered(number, replica.view(), log.commit(), log.commitView()), _ -> {});
    if (cut == from.op()) {
      return CompletableFuture.completedFuture(() -> {});
    }
    List<Entry> entries = log.between(from.op(), cut);
    Checkpoint reached = log.checkpointAt(cut);
    CompletableFuture<Runnable> written = new CompletableFuture<>();
    AtomicBoolean hasReaders = new AtomicBoolean();
    storeQueue.add(
        () -> hasReaders.set(writeToStore(from, reached, entries)),
        () -> written.complete(() -> onStored.accept(reached, hasReaders.get())));
    return written;
  }

  /**
   * Writes the entries between two checkpoints, on a thread that may wait for a disk. It takes
   * several writes if they unpack to much, so that memory is bounded however well they were
   * compressed.
   */
  private boolean writeToStore(Checkpoint from, Checkpoint to, List<Entry> entries) {
    boolean hasReaders = false;
    Checkpoint reached = from;
    for (List<Entry> left = entries; !left.isEmpty(); ) {
      Engine.Applied applied = engine.applySome(store.rows(number), left);
      reached =
          applied.count() == left.size() ? to : reached.after(left.subList(0, applied.count()));
      store.write(number, reached, applied.changes());
      left = left.subList(applied.count(), left.size());
      hasReaders = applied.hasReaders();
    }
    return hasReaders;
  }
}
