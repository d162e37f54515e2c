package dev.semel.engine.operator;

import dev.semel.engine.purge.Purge;
import dev.semel.engine.purge.Purges;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowListings;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Waiter;
import dev.semel.rows.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Shows one key's records to an operator, as they all were at one op. */
public record KeyRecords(DecisionLog log, GroupClock clock, PendingState pending, Purges purges) {
  /** A page ends with the record that brings it to this size. */
  private static final int PAGE_BYTES = 512 << 10;

  void list(GroupRequest.ListRecords request, Consumer<GroupReply> then) {
    // The seal expires records, and afterwards no decision can change any under the same op.
    log.seal();
    Runnable again = () -> list(request, then);
    Purge purge = purges.of(request.key());
    RowListings.Listed listed =
        purge != null && !purge.isSwept()
            ? keptBy(purge, request)
            : pending
                .listings()
                .records(request.key(), request.prefix(), request.after(), request.limit() + 1);
    if (!listed.isComplete()) {
      pending.whenLoaded(listed.sources().getLast(), List.of(), again, then);
      return;
    }
    List<RowRef> rows = new ArrayList<>();
    for (long bytes = 0;
        rows.size() < Math.min(request.limit(), listed.keys().size()) && bytes < PAGE_BYTES; ) {
      rows.add(pending.find(listed.keys().get(rows.size())));
      bytes += rows.getLast().key.length + rows.getLast().valueBytes();
    }
    long clockZeroMillis = log.clockZeroMillis(clock.millis());
    List<RecordReport> records = new ArrayList<>();
    for (RowRef row : rows) {
      if (!row.isLoaded()) {
        pending.whenLoaded(row, rows, again, then);
        return;
      }
      records.add(
          RecordReport.of(
              log.tipOp(), new Change(row.key, pending.read(row), row.bucket()), clockZeroMillis));
    }
    log.await(
        Waiter.ofRead(
            new GroupReply.RecordList(records, rows.size() < listed.keys().size()), then));
  }

  /** Until its sweep, a purged key has only the records that the purging run wrote. */
  private RowListings.Listed keptBy(Purge purge, GroupRequest.ListRecords request) {
    return new RowListings.Listed(
        purge.keptRecords(request.prefix(), request.after()).stream()
            .map(pending::find)
            .filter(row -> !row.isLoaded() || pending.read(row) != null)
            .map(row -> row.key)
            .toList(),
        List.of());
  }
}
