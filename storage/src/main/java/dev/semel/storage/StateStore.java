package dev.semel.storage;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Checkpoint;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The committed state of a node's groups. After a crash each group is at one of its checkpoints, no
 * older than the last one that was flushed.
 *
 * <p>Any thread may call, and any call but {@link Rows#peek} and {@link #bytesOnDisk} may block.
 * The calls that change one group (write, install, drop) must not overlap. Damage is thrown as
 * {@link CorruptStore}, and any other failure of the disk as {@link java.io.UncheckedIOException}.
 */
public interface StateStore extends AutoCloseable {
  /** The latest checkpoint of every group that has one. At open, all of them are durable. */
  Map<Integer, Checkpoint> checkpoints();

  /** A live view, which follows later writes and installs. An unknown group has no rows. */
  Rows rows(int group);

  /**
   * Moves a group to a later checkpoint, atomically. It is durable after the next {@link #flush}.
   *
   * @param changes at most one for each key, sorted by key
   * @param watermarkSeconds the group's rows in buckets up to this one have expired
   */
  void write(int group, Checkpoint checkpoint, List<Change> changes, long watermarkSeconds);

  /** Makes every finished write durable, then frees the space of expired buckets. */
  void flush();

  /** The group as it is now, whatever is written later; null if it has no checkpoint. */
  @Nullable Snapshot openSnapshot(int group);

  /** Starts to replace a group. It stays as it is, and may be written to, until the commit. */
  Install beginInstall(int group);

  /** Durably forgets a group. */
  void drop(int group);

  long bytesOnDisk();

  /** Does not flush. Later calls throw {@link IllegalStateException}. */
  @Override
  void close();

  /** One group at one checkpoint. Use it from one thread at a time. */
  interface Snapshot extends AutoCloseable {
    Checkpoint checkpoint();

    /** The next rows, about {@code maxBytes} of them and at least one; empty at the end. */
    List<Row> next(int maxBytes);

    @Override
    void close();
  }

  /** The receiving end of a {@link Snapshot}. Use it from one thread at a time. */
  interface Install {
    /** Each bucket's rows must come in key order, as a snapshot gives them. */
    void add(List<Row> rows);

    /** Replaces all of the group's rows with the added ones, atomically and durably. */
    void commit(Checkpoint checkpoint);

    void abort();
  }
}
