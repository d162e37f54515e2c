package dev.semel.host.status;

import dev.semel.vsr.log.Entry;
import java.util.concurrent.atomic.LongAdder;

/**
 * The plain size of the entries that a node has logged and not yet written to its store. They are
 * all in memory. Any thread may read the sums; a group's other calls come from its own tasks.
 */
public final class UnstoredLog {
  private final LongAdder bytes = new LongAdder();
  private final LongAdder carriedOverBytes = new LongAdder();

  // Each group's part of those that no checkpoint has begun to cover.
  private final long[] uncovered;
  private final long[] uncoveredCarriedOver;

  public UnstoredLog(int groups) {
    uncovered = new long[groups];
    uncoveredCarriedOver = new long[groups];
  }

  public long bytes() {
    return bytes.sum();
  }

  /** The part that checkpoints have logged again, because it had not committed. */
  public long carriedOverBytes() {
    return carriedOverBytes.sum();
  }

  public void add(int group, Entry entry) {
    long size = Room.plainBytesOf(entry);
    uncovered[group] += size;
    bytes.add(size);
  }

  /** Adds an entry that a checkpoint has logged again before it committed. */
  public void carryOver(int group, Entry entry) {
    add(group, entry);
    long size = Room.plainBytesOf(entry);
    uncoveredCarriedOver[group] += size;
    carriedOverBytes.add(size);
  }

  /**
   * Notes that a group's checkpoint begins. It stores or logs again all that the group has logged
   * so far, so the result takes that off the sums, and is to be run when it ends.
   */
  public Runnable cover(int group) {
    long covered = uncovered[group];
    long carriedOver = uncoveredCarriedOver[group];
    uncovered[group] = 0;
    uncoveredCarriedOver[group] = 0;
    return () -> {
      bytes.add(-covered);
      carriedOverBytes.add(-carriedOver);
    };
  }
}
