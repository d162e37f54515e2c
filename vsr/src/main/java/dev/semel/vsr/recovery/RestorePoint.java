package dev.semel.vsr.recovery;

import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.log.Members;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The log that an operator's restore goes on from.
 *
 * @param epoch only the members of this epoch take part in the restore
 * @param lastEntry no view starts from a log that is older than this
 * @param commonEntry the last entry of that log which the lost history is sure to hold too. It may
 *     have replaced later ones, and decided their commands again.
 * @param leastEpoch the restore jumps at least to this epoch
 */
public record RestorePoint(int epoch, EntryId lastEntry, EntryId commonEntry, int leastEpoch) {
  public RestorePoint {
    Objects.requireNonNull(lastEntry, "a log has no last entry");
    Objects.requireNonNull(commonEntry, "a log has no common entry");
    if (epoch < 0
        || Stream.of(lastEntry, commonEntry).anyMatch(it -> it.view() < 0 || it.op() < 0)) {
      throw new IllegalArgumentException("a log's epoch, view and op cannot be negative");
    }
  }

  /** Whether the log has no entry of its own epoch, so that a member who has left may hold it. */
  public boolean precedesItsEpoch() {
    return Members.epochOf(lastEntry.view()) < epoch;
  }
}
