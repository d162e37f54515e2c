package dev.semel.storage;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Linux's cache of files, which goes on giving good bytes after the disk beneath it has rotted. */
public final class PageCache {
  static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE = 2;

  private PageCache() {}

  /**
   * Drops the synced parts of a file, so that they are next read from the disk. If the file does
   * not open, that read reports it.
   */
  public static void drop(Path file) {
    if (LINUX) {
      advise(Libc.POSIX_FADVISE, file, 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  /**
   * Sends a part of a file on its way to the disk. That makes nothing durable, and it leaves any
   * failure for the file's next sync to report.
   */
  static void startWriting(Path file, long offset, int length) {
    if (LINUX) {
      advise(Libc.SYNC_FILE_RANGE, file, offset, length, SYNC_FILE_RANGE_WRITE);
    }
  }

  private static void advise(MethodHandle call, Path file, long offset, long length, int what) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), Libc.O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        call.invokeExact(descriptor, offset, length, what);
        Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
