package dev.semel.lab.faults;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What is wrong with one node. A node reads a fresh copy at each change, and never alters it. */
public final class Faults {
  public static final long SLOW_SYNC_MILLIS = 500;
  public static final long STALLED = Long.MAX_VALUE;

  /** Counts the changes, so that a script can tell when the node has seen one. */
  public long changes;

  /** The least time that a sync takes. A change applies to the syncs under way too. */
  public long syncMillis;

  /** How long each read of a stored row takes, as if none were in the page cache. */
  public long readMicros;

  /** How long each write takes to reach the archive. */
  public long archiveMillis;

  /** The most free space that the disk has. At 0, writes fail. */
  public long freeBytes = Long.MAX_VALUE;

  /** When, by the real wall clock, the node loses its power; 0 for never. */
  public long powerCutAtMillis;

  /** The nodes to which its frames are lost. */
  public Set<Integer> muteTo = new TreeSet<>();

  /** The destinations to which it has no route. */
  public Set<String> cutOffFrom = new TreeSet<>();

  /** Whether the first fence request of each view, to each destination, is lost. */
  public boolean losesFences;

  /** How long its calls spend on their way out. */
  public long callDelayMillis;

  /**
   * The destinations to which its effect calls are held up. Those with an even sequence wait until
   * the fault ends, and the others for a random time of up to two seconds. Fences pass at once.
   */
  public Set<String> jammedTo = new TreeSet<>();

  /** How long each effect call holds up its event loop, as on a slower processor. */
  public long callCostMicros;

  public long wallClockAheadMillis;

  /** The {@link Knobs} of an experiment that differ from their original values. */
  public Map<String, String> knobs = Map.of();
}
