package dev.semel.storage;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/** Linux's cache of files, which goes on giving good bytes after the disk beneath it has rotted. */
public final class PageCache {
  static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /**
   * Drops the synced parts of a file, so that they are next read from the disk. If the file does
   * not open, that read reports it.
   */
  public static void drop(Path file) {
    if (!LINUX) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), Libc.O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        Libc.POSIX_FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
