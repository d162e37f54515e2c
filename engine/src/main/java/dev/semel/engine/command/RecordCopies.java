package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.app.Decision.Touched;
import dev.semel.app.HandlerLimits;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import org.jspecify.annotations.Nullable;

/**
 * A small decision may make hundreds of megabytes of records last longer, by writing them again.
 * The disk's reserve covers only as much as a decision can hold.
 */
final class RecordCopies {
  private RecordCopies() {}

  /** Whether the disks have room for the copies of a run whose rows are all loaded. */
  static boolean fit(HandlerRun run, @Nullable Pins pins, DecisionLog log, GroupClock clock) {
    long bytes =
        Math.max(pins == null ? 0 : pins.movedBytes(), overdueBytes(run.decision(), clock));
    return bytes <= HandlerLimits.DECISION_BYTES || log.hasRoomToCopy(bytes, run.parent() != null);
  }

  /** The records that it has read past their lifetimes, which its chain may have to keep. */
  private static long overdueBytes(Decision<RowRef> decision, GroupClock clock) {
    if (clock.watermarkSeconds() >= clock.seconds()
        || (decision.effects().isEmpty() && !decision.stores())) {
      return 0;
    }
    long bytes = 0;
    for (int i = 0; i < decision.records().size(); i++) {
      Touched<RowRef> record = decision.records().get(i);
      if (!record.isWritten() && Row.expiresBy(record.row().bucket(), clock.seconds())) {
        bytes += record.row().valueBytes();
      }
    }
    return bytes;
  }
}
