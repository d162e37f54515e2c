package dev.semel.vsr.recovery;

import dev.semel.vsr.log.EntryId;
import java.util.Objects;

/**
 * The log that an operator's restore goes on from.
 *
 * @param epoch only the members of this epoch take part in the restore
 * @param lastEntry no view starts from a log that is older than this
 */
public record RestorePoint(int epoch, EntryId lastEntry) {
  public RestorePoint {
    Objects.requireNonNull(lastEntry, "a log has no last entry");
    if (epoch < 0 || lastEntry.view() < 0 || lastEntry.op() < 0) {
      throw new IllegalArgumentException("a log's epoch, view and op cannot be negative");
    }
  }
}
