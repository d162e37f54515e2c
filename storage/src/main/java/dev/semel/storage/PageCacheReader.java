package dev.semel.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/**
 * Reads the parts of one file that Linux's page cache holds, and never waits for the disk. The JDK
 * has no such read, so this calls {@code preadv2} with {@code RWF_NOWAIT} on a descriptor of its
 * own. Any failure is a miss, and the ordinary read that follows reports it. Thread-safe.
 */
final class PageCacheReader {

  /** A longer read would hold up an event loop, even from memory. */
  static final int MOST_BYTES = 64 << 10;

  private static final int RWF_NOWAIT = 8;
  private static final int NO_DESCRIPTOR = -1;

  /** An {@code iovec}, which is an address and a length, and then the bytes that it points to. */
  private static final int IOVEC_BYTES = 2 * Long.BYTES;

  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(IOVEC_BYTES + MOST_BYTES, Long.BYTES));

  private final Path file;
  private int descriptor = NO_DESCRIPTOR;
  private boolean closed;

  /** The caller must have the file open too, so that opening it again reads nothing. */
  PageCacheReader(Path file) {
    this.file = file;
  }

  /** Exactly {@code length} bytes, or null. */
  synchronized boolean read(long offset, byte[] into, int at, int length) {
    if (!PageCache.LINUX || closed || length > MOST_BYTES) {
      return false;
    }
    MemorySegment buffer = BUFFER.get();
    try {
      if (descriptor == NO_DESCRIPTOR) {
        buffer.setString(0, file.toString());
        descriptor = (int) Libc.OPEN.invokeExact(buffer, Libc.O_RDONLY_CLOEXEC);
      }
      buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
      buffer.set(JAVA_LONG, Long.BYTES, length);
      long count = (long) Libc.PREADV2.invokeExact(descriptor, buffer, 1, offset, RWF_NOWAIT);
      if (count == length) {
        MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, into, at, length);
      }
      return count == length;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  synchronized void close() {
    try {
      if (!closed && descriptor != NO_DESCRIPTOR) {
        Libc.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    closed = true;
  }
}
