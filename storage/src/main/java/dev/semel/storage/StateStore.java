package dev.semel.storage;

import dev.semel.rows.GroupChanges;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Checkpoint;
import java.util.Map;
import java.util.function.Supplier;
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
   * Moves a group to a later checkpoint, or changes its rows at the same one, atomically. It is
   * durable after the next {@link #flush}.
   */
  void write(int group, Checkpoint checkpoint, GroupChanges changes);

  /**
   * Lets the store's own threads write at this share of their full speed, above 0 and at most 1. It
   * never blocks.
   */
  default void slowTo(double share) {}

  /** Makes every finished write durable, and lets the space of expired buckets be freed. */
  void flush();

  /**
   * The group as it is now, whatever is written later; null if it has no checkpoint.
   *
   * @param inventory the receiver's {@link Install#inventory}. The snapshot leaves that out.
   * @param filesOnly to give only the files that never change. They cannot be committed, but
   *     shorten the snapshot that follows, whichever member sends that.
   */
  @Nullable Snapshot openSnapshot(int group, byte[] inventory, boolean filesOnly);

  /**
   * Like {@link #openSnapshot}, but the snapshot keeps up with writes for as long as it can. Its
   * checkpoint rises meanwhile, and the one to commit is that after the last chunk.
   *
   * @param memoryBytes how much all such snapshots may hold of rows that they must send again
   */
  @Nullable Snapshot followSnapshot(int group, byte[] inventory, long memoryBytes);

  /** The inventory of a receiver that has nothing. */
  static byte[] noInventory() {
    return new byte[] {0};
  }

  /** Starts to replace a group. It stays as it is, and may be written to, until the commit. */
  Install beginInstall(int group);

  /** Durably forgets a group. */
  void drop(int group);

  long bytesOnDisk();

  /** About how much of the disk each group took at the last flush. It never blocks. */
  Map<Integer, Long> groupBytes();

  /** As of about a second ago. It never blocks. */
  KeyMapUse keyMapUse();

  /**
   * Gives a group's key maps a primary's precedence for a while. Returns false while they are being
   * built, and so true also if they have no room. It never blocks.
   */
  boolean prepareToLead(int group);

  /** The free space that its background work may yet take. It throws if that work has failed. */
  long reservedBytes();

  /** Does not flush. Later calls throw {@link IllegalStateException}. */
  @Override
  void close();

  /** One group at one checkpoint. Use it from one thread at a time. */
  interface Snapshot extends AutoCloseable {
    Checkpoint checkpoint();

    /** The next chunk, of about {@code maxBytes}; empty at the end. */
    byte[] next(int maxBytes);

    /** Like {@link #next}, but a file that never changes is a chunk by itself. Null at the end. */
    default @Nullable Chunk nextChunk(int maxBytes) {
      byte[] bytes = next(maxBytes);
      return bytes.length == 0 ? null : new Chunk(null, () -> bytes);
    }

    @Override
    void close();
  }

  /**
   * A chunk that need not be read if it is known already.
   *
   * @param identity for a sealed file, bytes that are equal on every node that has the same file
   * @param bytes to be asked while the snapshot is open
   */
  record Chunk(byte @Nullable [] identity, Supplier<byte[]> bytes) {}

  /** The receiving end of a {@link Snapshot}. Use it from one thread at a time. */
  interface Install {
    /**
     * Says what this store has of the group already, and keeps until the install ends. Never
     * blocks.
     */
    byte[] inventory();

    /** Takes the snapshot's next chunk. */
    void add(byte[] chunk);

    /** Replaces all of the group's rows with the snapshot's, atomically and durably. */
    void commit(Checkpoint checkpoint);

    /** Whole files are kept for a while, and are in the inventory of the group's next install. */
    void abort();
  }
}
