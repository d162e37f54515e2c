package dev.semel.host.disk;

import dev.semel.host.disk.LogRecord.Identity;

/**
 * What the file system says about where a disk's files come from.
 *
 * @param copied they are not the files that the node last wrote, but copies
 * @param reached how far the log had been written in this place, or {@link DurablePosition#NONE} if
 *     unknown
 */
public record DiskOrigin(boolean copied, DurablePosition reached) {
  /** There is no sign that the files were copied or rolled back. */
  public static final DiskOrigin UNKNOWN = new DiskOrigin(false, DurablePosition.NONE);

  /** Whether the log with this identity may be older than what the node had written. */
  public boolean showsCopyOf(Identity identity) {
    return copied || (!reached.equals(DurablePosition.NONE) && !identity.covers(reached));
  }
}
