package dev.semel.vsr.log;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * The latest restore that a log has gone through. Epochs and views order only the logs of one
 * timeline, since a restore cannot know how far the history that it gives up has come.
 *
 * @param restoreMillis when the operator decided on the restore, since 1970. It rises along a log.
 * @param parentEpoch the epoch that the restore ended
 */
public record LogTimeline(long restoreMillis, int parentEpoch) implements Comparable<LogTimeline> {
  /** That of a log which has gone through no restore, or only through an earlier release's. */
  public static final LogTimeline FIRST = new LogTimeline(0, 0);

  /**
   * Whether this timeline came later than the other, and branched off before {@code otherEpoch}. No
   * log then leads from that epoch to this timeline, or back.
   */
  public boolean gaveUp(LogTimeline other, int otherEpoch) {
    return compareTo(other) > 0 && otherEpoch > parentEpoch;
  }

  @Override
  public int compareTo(LogTimeline other) {
    int byTime = Long.compare(restoreMillis, other.restoreMillis);
    return byTime != 0 ? byTime : Integer.compare(parentEpoch, other.parentEpoch);
  }

  public void writeTo(ByteWriter out) {
    out.varint(restoreMillis).varint(parentEpoch);
  }

  public static LogTimeline readFrom(ByteReader in) {
    return new LogTimeline(in.varint(), in.varint32());
  }
}
