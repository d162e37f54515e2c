package dev.semel.format;

import java.util.List;
import java.util.stream.Stream;

/**
 * What restores of the log mean for one destination. All but {@code through} needs the fourth
 * feature level.
 *
 * @param through the last sequence that the copy had issued, until the effects of the latest
 *     restore have been dealt with; then {@link #NOT_RESTORED}
 * @param address where the copy would have sent those effects; empty if it did not say
 * @param jumped whether the sequences have left behind all that a lost log may have issued
 * @param gaps the sequences that they have jumped over. Another log may own some, so a receiver is
 *     never told that they are closed.
 */
public record RestoreRecord(long through, String address, boolean jumped, List<Range> gaps) {
  public static final long NOT_RESTORED = -1;

  static final RestoreRecord NONE = new RestoreRecord(NOT_RESTORED, "", false, List.of());

  static final String UNNAMED_ADDRESS = "an address that the restored copy does not name";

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

  public RestoreRecord jumpedOver(Range gap) {
    return new RestoreRecord(
        through, address, true, Stream.concat(gaps.stream(), Stream.of(gap)).toList());
  }
}
