package dev.semel.storage.blockfile;

import dev.semel.storage.Disk;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One file on the disk, through all of its uses. The bytes after those of its present use are its
 * <i>stale tail</i>. This object's monitor keeps the cutting of that tail apart from writes.
 */
public final class FileUsage {
  private final Disk disk;
  private final AtomicLong folderBytes;

  private volatile long id;
  private volatile long bytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Guarded by the folder. */
  int holders;

  FileUsage(Disk disk, AtomicLong folderBytes, long id, long bytes) {
    this.disk = disk;
    this.folderBytes = folderBytes;
    this.id = id;
    resize(bytes);
  }

  long id() {
    return id;
  }

  long bytes() {
    return bytes;
  }

  long staleBytes() {
    return Math.max(0, bytes - usedBytes.get());
  }

  /** Notes that a checkpoint lists the file at this length. */
  void keep(long length) {
    usedBytes.accumulateAndGet(length, Math::max);
  }

  synchronized void write(int offset, byte[] array, int length) throws IOException {
    disk.write(BlockFile.nameOf(id), offset, array, length);
    keep((long) offset + length);
    resize(Math.max(bytes, usedBytes.get()));
  }

  /** Begins another use. The new name keeps readers of the last one away from it. */
  synchronized void recycle(long nextId) throws IOException {
    disk.rename(BlockFile.nameOf(id), BlockFile.nameOf(nextId));
    id = nextId;
    usedBytes.set(0);
  }

  /** Returns the bytes that were freed. */
  synchronized long cutStaleTail() throws IOException {
    long stale = staleBytes();
    if (stale > 0) {
      disk.truncate(BlockFile.nameOf(id), bytes - stale);
      resize(bytes - stale);
    }
    return stale;
  }

  /** Returns the bytes that were freed. */
  synchronized long delete() throws IOException {
    long freed = bytes;
    disk.delete(BlockFile.nameOf(id));
    resize(0);
    return freed;
  }

  private void resize(long size) {
    folderBytes.addAndGet(size - bytes);
    bytes = size;
  }
}
