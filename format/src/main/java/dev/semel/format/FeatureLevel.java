package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * The levels of a group's stored format. Every entry and the group metadata row start with the
 * level that they need, so a release refuses data that it would misread. A primary may use what a
 * level brought only once its group has reached that level, which all members then support.
 */
public final class FeatureLevel {
  /** The level of an empty log, and of one that release 1.0.0 wrote. */
  public static final int BLOCKS = 2;

  /**
   * Pages of effects, effects' options, excused and skipped sequences, and a receiver's count of
   * reservations.
   */
  public static final int EFFECT_PAGES = 3;

  /** All that decides an effect's fate is in the log. */
  public static final int LOGGED_CALLS = 4;

  /** Tagged optional fields, system tables, and the wall time and hybrid clock of each entry. */
  public static final int TAGGED_FIELDS = 5;

  /** Whatever waits is in the index by due time, and names the records that it keeps. */
  public static final int DUE_INDEX = 6;

  /** Calls' methods, headers and trace context, webhooks' events, and purged keys. */
  public static final int CALL_SHAPES = 7;

  /** What level 7 had to guess is recorded: shared keys' doubts, orphans and earlier restarts. */
  public static final int RECORDED_DOUBTS = 8;

  /** The group of the effect that holds a chosen key can be asked whether it is still open. */
  public static final int ASKED_HOLDERS = 9;

  /** A restore begins a history with other entries, so it cannot finish one that level 9 began. */
  public static final int RECOUNTED_RESTORES = 10;

  /** A restore may choose a later first view, so it cannot finish one that level 10 began. */
  public static final int SPACED_RESTORES = 11;

  /**
   * Actions that are emitted once, clocks in confirmation rounds, one log for a history, and
   * settings in deployments.
   */
  public static final int FEWER_CHOICES = 12;

  /** What a stored effect inherits, names that are kept for good, and keys that timing chose. */
  public static final int STORED_EFFECTS = 13;

  /** The lowest that this release writes. A primary's first entry raises its group to it. */
  public static final int LOWEST_WRITTEN = FEWER_CHOICES;

  /** The highest that this release supports. */
  public static final int HIGHEST = STORED_EFFECTS;

  private FeatureLevel() {}

  /**
   * A new history's feature level. One release restores all its nodes, and its first runs may have
   * twins, so it does not wait for its members to offer the level that can store their doubts.
   */
  public static int afterRestore(int restoredLevel) {
    // Only a primary can raise it to CALL_SHAPES, because that changes how timers draw their keys.
    return restoredLevel < CALL_SHAPES ? DUE_INDEX : HIGHEST;
  }

  /** Whether a node that names this level is too old to share a cluster. A starting one names 0. */
  public static boolean isOutdated(int nodeLevel) {
    return nodeLevel > 0 && nodeLevel < LOWEST_WRITTEN;
  }

  /** Reads the byte that starts an entry or the metadata row. Release 1.0.0 wrote 1 there. */
  public static int read(ByteReader in, String what) {
    int level = in.int8();
    if (level < 1 || level > HIGHEST) {
      throw new ByteReader.Malformed(
          what + " has format " + level + ", and this Semel reads only formats 1 to " + HIGHEST);
    }
    return level;
  }

  /** Writes that byte: the highest level of which this release may use anything in that group. */
  public static void write(int groupLevel, ByteWriter out) {
    out.int8(Math.clamp(groupLevel, LOWEST_WRITTEN, HIGHEST));
  }
}
