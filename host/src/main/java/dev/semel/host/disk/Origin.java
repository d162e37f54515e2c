package dev.semel.host.disk;

import dev.semel.host.disk.LogRecord.Identity;

/**
 * What the file system says about where a disk's files come from.
 *
 * @param copied they are not the files that the node last wrote, but copies
 * @param reached how far the log had been written in this place, or {@link Mark#NONE} if unknown
 */
public record Origin(boolean copied, Mark reached) {
  /** Nothing speaks against the files. */
  public static final Origin UNKNOWN = new Origin(false, Mark.NONE);

  /** Whether the log with this identity may be older than what the node had written. */
  public boolean showsCopyOf(Identity identity) {
    return copied || (!reached.equals(Mark.NONE) && !identity.covers(reached));
  }
}
