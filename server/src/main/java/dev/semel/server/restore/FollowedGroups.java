package dev.semel.server.restore;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.read.IoTasks;
import dev.semel.backup.read.LogPoint;
import dev.semel.backup.store.BadArchive;
import dev.semel.engine.Engine;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Moves a store's groups along their archived logs. Each write carries its entry's hash, and every
 * other write of a restore carries none. So a stored checkpoint with a hash says, after any crash,
 * exactly which rows the group has.
 */
final class FollowedGroups {
  /** One write to the store unpacks about this much. */
  static final long WRITE_BYTES = 16 << 20;

  /** A long catch-up flushes after this much log, which frees the space of expired rows. */
  private static final long FLUSH_BYTES = 256 << 20;

  private final StateStore store;
  private final Executor workers;
  private final Executor readers;
  private final AtomicLong unflushedBytes = new AtomicLong();

  FollowedGroups(StateStore store, Executor workers, Executor readers) {
    this.store = store;
    this.workers = workers;
    this.readers = readers;
  }

  /** Its hash is 0 if the group has no rows, or rows that are not known to lie on a log. */
  LogPoint pointOf(int group) {
    Checkpoint stored = store.checkpoints().get(group);
    return stored == null ? new LogPoint(0, 0) : LogPoint.of(stored);
  }

  /** Those of the groups that lie on some log, at an op whose next entries may not have expired. */
  Set<Integer> thatMayGoOn(List<Integer> groups, HistoryReader reader) throws IOException {
    Set<Integer> found = new ConcurrentSkipListSet<>();
    IoTasks.forEach(
        groups,
        group -> {
          if (mayGoOn(group, reader)) {
            found.add(group);
          }
        },
        workers);
    return found;
  }

  private boolean mayGoOn(int group, HistoryReader reader) throws IOException {
    LogPoint point = pointOf(group);
    try {
      return point.hash() != 0 && point.op() >= reader.firstCheckpoint(group).op();
    } catch (BadArchive unknown) {
      return true; // These rows may be the only ones left, and the hashes show any gap.
    }
  }

  void keepOnly(Collection<Integer> groups) {
    for (int group : List.copyOf(store.checkpoints().keySet())) {
      if (!groups.contains(group)) {
        store.drop(group);
      }
    }
  }

  /** Replaces a group's rows, and reports the size of each part that it has read. */
  void install(int group, CheckpointShelf shelf, ArchivedCheckpoint checkpoint, LongConsumer read)
      throws IOException {
    StateStore.Install install = store.beginInstall(group);
    try {
      for (ArchivedCheckpoint.Part part : checkpoint.parts()) {
        install.add(shelf.read(part));
        read.accept(part.bytes());
      }
    } catch (IOException | RuntimeException failure) {
      install.abort();
      throw failure;
    }
    install.commit(checkpoint.checkpoint());
  }

  /** Applies entries through each group's op. One stops at a gap, and where its log differs. */
  void advance(HistoryReader reader, Map<Integer, Long> throughOps) throws IOException {
    long[] after = new long[reader.manifest().description().groups()];
    long[] hashes = new long[after.length];
    long[] through = new long[after.length];
    throughOps.forEach(
        (group, op) -> {
          LogPoint point = pointOf(group);
          after[group] = point.op();
          hashes[group] = point.hash();
          through[group] = op;
        });
    if (throughOps.keySet().stream().allMatch(group -> after[group] >= through[group])) {
      return;
    }
    EntryBatches batches = new EntryBatches(workers, this::apply);
    try {
      var _ = reader.replayAvailable(after, hashes, through, readers, batches::add);
      batches.flush();
    } finally {
      batches.await();
    }
  }

  private void apply(int group, List<Entry> entries) {
    Checkpoint reached = Objects.requireNonNull(store.checkpoints().get(group));
    for (List<Entry> left = entries; !left.isEmpty(); ) {
      Engine.Applied applied = Engine.apply(store.rows(group), left, WRITE_BYTES);
      reached = reached.after(left.subList(0, applied.count()));
      store.write(group, reached, applied.changes());
      left = left.subList(applied.count(), left.size());
    }
    long bytes = entries.stream().mapToLong(Entry::bodyLength).sum();
    if (unflushedBytes.addAndGet(bytes) >= FLUSH_BYTES) {
      unflushedBytes.set(0);
      store.flush();
    }
  }
}
