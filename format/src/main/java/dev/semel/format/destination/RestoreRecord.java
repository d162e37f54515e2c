package dev.semel.format.destination;

import dev.semel.format.Range;
import java.util.List;

/**
 * What restores of the log mean for one destination.
 *
 * @param through the last sequence that the restored log had issued, until a third party's effects
 *     are all marked or a receiver is fenced; then {@link #NOT_RESTORED}
 * @param address where the old history would have sent those effects; empty if its log did not say
 * @param jumped whether a restore below feature level 5 went on to leave the lost log's sequences
 *     behind
 * @param gaps the sequences that such restores jumped over. Another log may own some, so a receiver
 *     is never told that they are closed.
 */
public record RestoreRecord(long through, String address, boolean jumped, List<Range> gaps) {
  public static final long NOT_RESTORED = -1;

  /** Every gap is at least this long, and no run of effects that are open together is. */
  public static final long LEAST_GAP = 1L << 32;

  static final RestoreRecord NONE = new RestoreRecord(NOT_RESTORED, "", false, List.of());

  public static final String UNNAMED_ADDRESS = "an address that the restored copy does not name";

  public boolean isPending() {
    return through != NOT_RESTORED;
  }

  /** Where the copy's effects may have gone. If the copy did not say, it matches no address. */
  public String origin() {
    return address.isEmpty() ? UNNAMED_ADDRESS : address;
  }

  /** Another restore. If the last is pending, its effects may have gone to either address. */
  RestoreRecord begun(long sequence, String calledAt) {
    boolean same = !isPending() || address.equals(calledAt);
    return new RestoreRecord(sequence, same ? calledAt : origin() + " or " + calledAt, false, gaps);
  }

  public RestoreRecord ended() {
    return new RestoreRecord(NOT_RESTORED, "", jumped, gaps);
  }
}
