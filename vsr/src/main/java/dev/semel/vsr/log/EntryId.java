package dev.semel.vsr.log;

import java.util.Comparator;

/**
 * Names one entry, and with it the whole log up to there. Of two logs, the one whose last entry has
 * the greater ID is the newer.
 */
public record EntryId(long view, long op) implements Comparable<EntryId> {
  /** The end of an empty log. */
  public static final EntryId NONE = new EntryId(0, 0);

  private static final Comparator<EntryId> ORDER =
      Comparator.comparingLong(EntryId::view).thenComparingLong(EntryId::op);

  @Override
  public int compareTo(EntryId other) {
    return ORDER.compare(this, other);
  }
}
