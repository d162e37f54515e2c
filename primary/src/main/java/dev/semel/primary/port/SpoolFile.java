package dev.semel.primary.port;

import org.jspecify.annotations.Nullable;

/**
 * Bytes that wait on the node's disk because memory is short. They are not synced, and do not
 * outlive the process. One thread uses a spool file at a time.
 */
public interface SpoolFile {
  /** A spool leaves this much of the disk to the log and the store, which halt without room. */
  long LEFT_FREE_BYTES = 256 << 20;

  /** How a call ends whose answer neither memory nor the disk could keep. It may have acted. */
  Result.Failed LOST =
      new Result.Failed("the service answered, but memory was full and the disk failed", true, 0);

  /** Returns false, and holds what it held before, if the disk cannot take the bytes. */
  boolean append(byte[] bytes);

  /** Deletes the file and returns all that was appended, or null if that cannot be read back. */
  byte @Nullable [] take();

  /** Deletes the file unread. */
  void discard();
}
