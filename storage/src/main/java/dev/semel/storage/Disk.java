package dev.semel.storage;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One folder of files. Different files may be used from different threads at once.
 *
 * <p>A power cut may undo any part of a write that no {@link #sync} of its file has covered, and
 * any create, rename or delete that no {@link #syncFolder} has covered. A sync covers what was done
 * before it was called, by an earlier process too, except for writes that a failed sync has
 * covered: those may still be read, but must be made again.
 */
public interface Disk {
  /** The names of the files, sorted. */
  List<String> list() throws IOException;

  /** Makes a new file of {@code size} zero bytes, and sets its space aside. */
  void create(String name, long size) throws IOException;

  long size(String name) throws IOException;

  /** Exactly {@code length} bytes, all of which lie inside the file. */
  byte[] read(String name, long offset, int length) throws IOException;

  /** The same, into an array from the index {@code at} on. */
  default void read(String name, long offset, byte[] into, int at, int length) throws IOException {
    System.arraycopy(read(name, offset, length), 0, into, at, length);
  }

  /** Like {@link #read}, but gives null where that would wait for the disk, or fail. */
  default byte @Nullable [] readCached(String name, long offset, int length) {
    return null;
  }

  /** The same, into an array from the index {@code at} on. It returns whether it has read. */
  default boolean readCached(String name, long offset, byte[] into, int at, int length) {
    byte[] bytes = readCached(name, offset, length);
    if (bytes != null) {
      System.arraycopy(bytes, 0, into, at, length);
    }
    return bytes != null;
  }

  /** Makes the next reads of a file's synced bytes come from the disk itself, not from a cache. */
  default void dropCached(String name) {}

  /** Writes the first {@code length} bytes. The file grows if they pass its end. */
  void write(String name, long offset, byte[] bytes, int length) throws IOException;

  /** Renames a file atomically, replacing any that has the new name. */
  void rename(String from, String to) throws IOException;

  void delete(String name) throws IOException;

  long freeBytes() throws IOException;

  /**
   * Makes a file's contents durable, then calls back. A real disk blocks and calls back on the same
   * thread; a simulated one calls back later, or never.
   */
  void sync(String name, Runnable whenDurable) throws IOException;

  /** Like {@link #sync}, for the folder's list of names. */
  void syncFolder(Runnable whenDurable) throws IOException;
}
