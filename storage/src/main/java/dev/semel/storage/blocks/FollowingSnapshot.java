package dev.semel.storage.blocks;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import dev.semel.storage.OrderedStore;
import dev.semel.storage.StateStore;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that keeps up with its group's writes while the permanent rows travel, so that nobody
 * has to keep the log of that time. Each chunk reads the rows as they then are, and a row that is
 * written after it was read is sent again.
 *
 * <p>The snapshot is <i>pinned</i> to one checkpoint once every row has been read, or when the rows
 * to be sent again no longer fit in memory. A {@link SnapshotSender} then gives the rest. The
 * group's monitor guards all state here, and no disk is read under it.
 */
final class FollowingSnapshot implements StateStore.Snapshot, StoredGroup.Follower {
  /** What a row that waits takes in memory, beside its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 100;

  /** The memory for rows that wait to be sent again. {@code used} counts a whole store's. */
  record Memory(AtomicLong used, long limitBytes) {}

  /** One chunk's work. {@code rest} is null until it is the pinned part's turn. */
  private record Step(
      List<Change> rows, OrderedStore.@Nullable Cursor cursor, @Nullable SnapshotSender rest) {}

  private final StoredGroup group;
  private final BlockFolder folder;
  private final PermanentRows permanent;
  private final byte[] inventory;
  private final Memory memory;
  private final NavigableMap<byte[], Change> rewritten = new TreeMap<>(Arrays::compareUnsigned);
  private GroupState state;

  /** No row from this key on has been read. */
  private byte[] unread = new byte[0];

  /** Whether a chunk is being read from {@link #unread} on, so that any row may be in it. */
  private boolean reading;

  private @Nullable SnapshotSender rest;

  /** The caller holds the group's monitor. */
  FollowingSnapshot(
      StoredGroup group,
      GroupState state,
      BlockFolder folder,
      PermanentRows permanent,
      byte[] inventory,
      Memory memory) {
    this.group = group;
    this.state = state;
    this.folder = folder;
    this.permanent = permanent;
    this.inventory = inventory;
    this.memory = memory;
    group.addFollower(this);
  }

  @Override
  public Checkpoint checkpoint() {
    synchronized (group) {
      return state.checkpoint();
    }
  }

  @Override
  public byte[] next(int maxBytes) {
    Step step = nextStep(maxBytes);
    if (step.rest() != null) {
      return step.rest().next(maxBytes);
    }
    List<Change> rows = step.rows();
    if (step.cursor() != null) {
      try (OrderedStore.Cursor cursor = step.cursor()) {
        // Reading always advances, so that a few hot rows cannot keep the snapshot from ending.
        rows.addAll(read(cursor, Math.max(maxBytes / 4, maxBytes - plainBytes(rows))));
      }
    }
    ByteWriter out = new ByteWriter();
    SnapshotSender.writeRows(rows, out);
    return out.toArray();
  }

  @Override
  public void close() {
    synchronized (group) {
      group.removeFollower(this);
      forget(List.copyOf(rewritten.values()));
      if (rest != null) {
        rest.close();
      }
    }
  }

  /** An erasure that ends here is still sent, since the values that it erased may have been. */
  @Override
  public void beforeWrite(List<Change> changes) {
    List<Change> stale =
        changes.stream()
            .filter(it -> reading || isErasure(it) || Arrays.compareUnsigned(it.key(), unread) < 0)
            .map(it -> isErasure(it) ? new Change(it.key(), new byte[0], Row.PERMANENT) : it)
            .toList();
    long bytes = stale.stream().mapToLong(FollowingSnapshot::memoryOf).sum();
    if (memory.used().addAndGet(bytes) > memory.limitBytes()) {
      memory.used().addAndGet(-bytes);
      pin();
      return;
    }
    for (Change change : stale) {
      Change older = rewritten.put(change.key(), change);
      memory.used().addAndGet(older == null ? 0 : -memoryOf(older));
    }
  }

  @Override
  public void afterWrite(GroupState written) {
    state = written;
  }

  @Override
  public void pin() {
    if (rest == null) {
      group.removeFollower(this);
      rest = new SnapshotSender(folder, permanent, state, inventory, unread);
    }
  }

  private Step nextStep(int maxBytes) {
    synchronized (group) {
      if (rest != null && rewritten.isEmpty()) {
        return new Step(List.of(), null, rest);
      }
      List<Change> rows = new ArrayList<>();
      for (long bytes = 0; bytes < maxBytes && !rewritten.isEmpty(); ) {
        Change row = rewritten.pollFirstEntry().getValue();
        memory.used().addAndGet(-memoryOf(row));
        bytes += plainBytes(row);
        rows.add(row);
      }
      reading = rest == null;
      return new Step(
          rows, reading ? permanent.openCursor(state.generation(), unread) : null, null);
    }
  }

  private List<Change> read(OrderedStore.Cursor cursor, long wantedBytes) {
    List<Change> rows = new ArrayList<>();
    boolean more = true;
    for (long bytes = 0; more && (rows.isEmpty() || bytes < wantedBytes); ) {
      more = cursor.next();
      if (more) {
        rows.add(new Change(PermanentRows.rowKey(cursor), cursor.value(), Row.PERMANENT));
        bytes += plainBytes(rows.getLast());
      }
    }
    synchronized (group) {
      reading = false;
      if (!rows.isEmpty()) {
        byte[] last = rows.getLast().key();
        unread = Arrays.copyOf(last, last.length + 1);
      }
      // Those rows will be read later anyway.
      forget(rewritten.tailMap(unread).values().stream().filter(it -> !isErasure(it)).toList());
      if (!more) {
        pin();
      }
    }
    return rows;
  }

  private void forget(List<Change> rows) {
    memory.used().addAndGet(-rows.stream().mapToLong(FollowingSnapshot::memoryOf).sum());
    rows.forEach(row -> rewritten.remove(row.key()));
  }

  private static boolean isErasure(Change row) {
    return Erasure.isRowKey(row.key());
  }

  private static long plainBytes(List<Change> rows) {
    return rows.stream().mapToLong(FollowingSnapshot::plainBytes).sum();
  }

  private static long plainBytes(Change row) {
    return (long) row.key().length + (row.value() == null ? 0 : row.value().length);
  }

  private static long memoryOf(Change row) {
    return ROW_OVERHEAD_BYTES + plainBytes(row);
  }
}
