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
public record Timeline(long restoreMillis, int parentEpoch) implements Comparable<Timeline> {
  /** That of a log which has gone through no restore, or only through an earlier release's. */
  public static final Timeline FIRST = new Timeline(0, 0);

  /**
   * Whether this timeline came later than the other, and branched off before {@code otherEpoch}. No
   * log then leads from that epoch to this timeline, or back.
   */
  public boolean gaveUp(Timeline other, int otherEpoch) {
    return compareTo(other) > 0 && otherEpoch > parentEpoch;
  }

  @Override
  public int compareTo(Timeline other) {
    int byTime = Long.compare(restoreMillis, other.restoreMillis);
    return byTime != 0 ? byTime : Integer.compare(parentEpoch, other.parentEpoch);
  }

  public void writeTo(ByteWriter out) {
    out.varint(restoreMillis).varint(parentEpoch);
  }

  public static Timeline readFrom(ByteReader in) {
    return new Timeline(in.varint(), in.varint32());
  }
}
