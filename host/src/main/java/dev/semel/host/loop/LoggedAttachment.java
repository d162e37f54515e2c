package dev.semel.host.loop;

import dev.semel.format.Attachment;
import dev.semel.format.entry.EntryScanner;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Finds out from a replica's log whether effects wait for the archive. A restore that does not
 * reach the primary may have no other witness of a detachment.
 */
record LoggedAttachment(Executor readers, Supplier<Rows> rows) {
  /** Gives the log's last op if effects do not wait, and otherwise 0, on a reader's thread. */
  void readUngatedOp(ReplicaLog log, LongConsumer then) {
    long lastOp = log.lastOp();
    List<Entry> entries = List.copyOf(log.between(log.checkpoint().op(), lastOp));
    readers.execute(
        () -> {
          GroupMetadata metadata = EntryScanner.metadataAfter(rows.get(), entries);
          boolean isUngated =
              metadata.op() >= lastOp && !Attachment.of(metadata.fields()).holdsEffects();
          then.accept(isUngated ? lastOp : 0);
        });
  }
}
