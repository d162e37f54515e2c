package dev.semel.primary.port;

import org.jspecify.annotations.Nullable;

/**
 * Bytes that wait on the node's disk because memory is short. They are not synced, and do not
 * outlive the process. One thread uses a spool file at a time.
 */
public interface SpoolFile {
  /** Returns false, and holds what it held before, if the disk cannot take the bytes. */
  boolean append(byte[] bytes);

  /** Deletes the file and returns all that was appended, or null if that cannot be read back. */
  byte @Nullable [] take();

  /** Deletes the file unread. */
  void discard();
}
