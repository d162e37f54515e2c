package dev.semel.storage.blockfile;

/** Reads the bytes of block files, either from the disk or only from the page cache. */
public interface FileBytes {
  /** The bytes are not in the page cache, and the caller must not wait for the disk. */
  final class NotCached extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotCached() {
      super(null, null, false, false);
    }
  }

  byte[] read(BlockFile file, int offset, int length);

  /** The same, into an array from the index {@code at} on. */
  default void read(BlockFile file, int offset, byte[] into, int at, int length) {
    System.arraycopy(read(file, offset, length), 0, into, at, length);
  }
}
