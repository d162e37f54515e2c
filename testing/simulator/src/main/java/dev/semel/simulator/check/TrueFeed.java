package dev.semel.simulator.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.entry.EntryRecords;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.GroupImage;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A feed gives only committed states of records, in the order of the log, and a reader that is told
 * that it is current has exactly the group's records. A list of a key's records is linearizable.
 */
public final class TrueFeed implements Checker {
  /** What a reader has at a cursor, through which op, and from which node it had the last page. */
  private record Copy(Map<RowKey, Row> rows, long op, int node) {}

  private final World world;
  private final CommittedLogs logs;
  private final Map<String, Copy> copies = new HashMap<>(Map.of("", new Copy(Map.of(), 0, 0)));
  private final Map<Integer, Integer> committedWhenAsked = new HashMap<>();

  public TrueFeed(World world, CommittedLogs logs) {
    this.world = world;
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Asked(Attempt attempt)) {
      committedWhenAsked.put(attempt.number(), logs.of(attempt.group()).size() - 1);
    } else if (event instanceof Event.Answered(Attempt attempt, GroupReply reply, _)) {
      int askedOp = requireNonNullElse(committedWhenAsked.remove(attempt.number()), 0);
      if (attempt.request() instanceof GroupRequest.ReadChanges read) {
        if (reply instanceof GroupReply.Changes page) {
          onPage(attempt, requireNonNull(copies.get(read.cursor())), page, askedOp);
        } else if (reply instanceof GroupReply.Failure failure) {
          onFailure(attempt, failure);
        }
      } else if (attempt.request() instanceof GroupRequest.ListRecords list
          && reply instanceof GroupReply.RecordList found) {
        onList(attempt, list, found, askedOp);
      }
    }
  }

  private void onFailure(Attempt attempt, GroupReply.Failure failure) {
    switch (failure.problem()) {
      case GONE -> world.reached(Rare.FEED_CURSOR_TOO_OLD);
      case OVERLOADED, NO_MAJORITY -> {}
      default -> throw new Violation("a feed knows its own cursors", attempt + " got " + failure);
    }
  }

  private void onPage(Attempt attempt, Copy before, GroupReply.Changes page, int askedOp) {
    List<CommittedLogs.Point> log = logs.of(page.group());
    Map<RowKey, Row> rows = page.records().isEmpty() ? before.rows : new HashMap<>(before.rows);
    long op = before.op;
    for (RecordReport record : page.records()) {
      if (record.op() < op || record.op() >= log.size()) {
        throw new Violation("a feed follows the committed log", attempt + " got op " + record.op());
      }
      op = record.op();
      Row row = log.get((int) op).image().get(record.rowKey());
      if (!Arrays.equals(record.value(), row == null ? null : row.value())
          && !(row == null && isWrittenAndExpired(page.group(), record))) {
        throw new Violation(
            "a feed gives a record as it was at its op",
            attempt + " differs from " + GroupImage.describe(row));
      }
      rows.compute(new RowKey(record.rowKey()), (_, _) -> row);
    }
    if (page.state() == GroupReply.Changes.State.CURRENT) {
      if (page.op() < askedOp || !isWhole(rows, log.get((int) page.op()).image())) {
        throw new Violation(
            "a current reader has exactly the group's records", attempt + " at op " + page.op());
      }
      world.reached(
          before.node == page.node() ? Rare.FEED_CURRENT : Rare.FEED_FOLLOWED_A_FAIL_OVER);
    }
    if (!page.cursor().isEmpty()) {
      copies.put(page.cursor(), new Copy(rows, op, page.node()));
    }
  }

  /**
   * A feed reports no expiry, so it gives what an entry wrote into a bucket that it also expires.
   */
  private boolean isWrittenAndExpired(int group, RecordReport record) {
    Entry entry = logs.entriesAfter(group, record.op() - 1).getFirst();
    long watermarkSeconds = logs.of(group).get((int) record.op()).image().watermarkSeconds();
    return EntryRecords.of(entry, key -> Arrays.equals(key, record.rowKey())).stream()
        .anyMatch(
            written ->
                Arrays.equals(written.value(), record.value())
                    && Row.expiresBy(written.bucket(), watermarkSeconds));
  }

  private static boolean isWhole(Map<RowKey, Row> copy, GroupImage image) {
    return describe(
            copy.values().stream()
                .filter(row -> !Row.expiresBy(row.bucket(), image.watermarkSeconds())))
        .equals(describe(image.rows().stream().filter(row -> AppKey.isUsersRecord(row.key()))));
  }

  private static List<String> describe(Stream<Row> rows) {
    return rows.map(GroupImage::describe).sorted().toList();
  }

  private void onList(
      Attempt attempt, GroupRequest.ListRecords list, GroupReply.RecordList found, int askedOp) {
    List<CommittedLogs.Point> log = logs.of(attempt.group());
    List<RowKey> keys = found.records().stream().map(it -> new RowKey(it.rowKey())).toList();
    for (CommittedLogs.Point point : log.subList(askedOp, log.size()).reversed()) {
      List<RowKey> all =
          point.image().rows().stream()
              .map(row -> new RowKey(row.key()))
              .filter(
                  key ->
                      key.startsWith(list.key().record(list.prefix()))
                          && AppKey.isUsersRecord(key.bytes()))
              .filter(
                  key ->
                      list.after() == null
                          || key.compareTo(new RowKey(list.key().record(list.after()))) > 0)
              .toList();
      if (keys.equals(all.stream().limit(list.limit()).toList())
          && found.more() == (all.size() > keys.size())) {
        world.reached(Rare.RECORDS_LISTED);
        return;
      }
    }
    throw new Violation("a list has the records of one moment of its request", attempt.toString());
  }
}
