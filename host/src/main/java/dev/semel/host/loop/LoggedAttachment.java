package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.format.Attachment;
import dev.semel.format.entry.EntryScanner;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out from a replica's log whether effects wait for the archive, while no primary can say so.
 * A restore may have no other witness of a detachment.
 */
final class LoggedAttachment {
  /** An ordinary change of primary is over by then, and must not share the readers with this. */
  private static final long DELAY_NANOS = SECONDS.toNanos(1);

  private final GroupExecutor executor;
  private final Executor readers;
  private final Supplier<Rows> rows;
  private long ledNanos;

  /** The end of the log when it was last read. */
  private long op;

  private long hash;
  private ArchiveStatus.@Nullable Report report;

  LoggedAttachment(GroupExecutor executor, Executor readers, Supplier<Rows> rows) {
    this.executor = executor;
    this.readers = readers;
    this.rows = rows;
    ledNanos = executor.nanos();
  }

  /** Null if effects wait, or if that is not known yet. */
  ArchiveStatus.@Nullable Report report(ReplicaLog log, boolean hasPrimary) {
    if (hasPrimary) {
      ledNanos = executor.nanos();
      return null;
    }
    long lastOp = log.lastOp();
    if (executor.nanos() - ledNanos >= DELAY_NANOS
        && lastOp > 0
        && (op != lastOp || hash != log.hashAt(lastOp))) {
      op = lastOp;
      hash = log.hashAt(lastOp);
      List<Entry> entries = List.copyOf(log.between(log.checkpoint().op(), lastOp));
      readers.execute(() -> read(entries, lastOp));
    }
    return report;
  }

  private void read(List<Entry> entries, long lastOp) {
    GroupMetadata metadata = EntryScanner.metadataAfter(rows.get(), entries);
    boolean isUngated = metadata.op() >= lastOp && !Attachment.of(metadata.fields()).holdsEffects();
    executor.execute(
        () ->
            report =
                isUngated
                    ? new ArchiveStatus.Report(null, 0, Map.of(executor.group, lastOp))
                    : null);
  }
}
