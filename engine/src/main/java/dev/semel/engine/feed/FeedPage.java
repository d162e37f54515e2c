package dev.semel.engine.feed;

import dev.semel.format.AppKey;
import dev.semel.format.GroupField;
import dev.semel.format.RowKey;
import dev.semel.format.entry.EntryRecords;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply.Changes.State;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a feed, off the loop. A reader that is still copying follows the log only as
 * far as the store has, and gets stored rows only when it is exactly there. So no record ever goes
 * back in time for it, and however long its copy takes, it needs only the last of the log.
 */
final class FeedPage {
  private static final int FULL_BYTES = 512 << 10;

  /** The limit of a page for a reader that is far behind. */
  private static final int MOST_BYTES = 4 << 20;

  /** About what a line of JSON adds to a record. */
  private static final int LINE_BYTES = 96;

  private static final int ROWS_PER_SCAN = 2048;

  final List<RecordReport> records = new ArrayList<>();

  /** Null until the reader can begin. */
  @Nullable FeedCursor next;

  State state = State.WAITING;

  /** Whether it has read stored rows. */
  boolean hasCopied;

  private final Rows store;
  private final boolean mayCopy;
  private final byte[] prefix;
  private final long clockZeroMillis;
  private final UnaryOperator<byte[]> mask;
  private long bytes;

  /** An empty {@code app} stands for all. */
  FeedPage(
      Rows store, String app, long clockZeroMillis, boolean mayCopy, UnaryOperator<byte[]> mask) {
    this.mask = mask;
    this.store = store;
    this.mayCopy = mayCopy;
    this.clockZeroMillis = clockZeroMillis;
    prefix = app.isEmpty() ? new byte[] {RowKey.APP_KEY} : AppKey.prefixOf(app);
  }

  static boolean isRead(GroupMetadata metadata) {
    return metadata.fields().number(GroupField.FEED_END) > metadata.clockMillis() / 1000;
  }

  /** Begins at the store's checkpoint, once every member is sure to keep the log from there on. */
  FeedPage begin() {
    GroupMetadata stored = GroupMetadata.read(store);
    return isRead(stored)
        ? read(new FeedCursor(stored.op(), 0, Row.PERMANENT, prefix), List.of(), Long.MAX_VALUE)
        : this;
  }

  /** The entries are some of the committed ones that follow the cursor. */
  FeedPage read(FeedCursor from, List<Entry> entries, long commit) {
    if (!from.isCopying()) {
      next = follow(from, entries, commit);
      state = next.op() == commit ? State.CURRENT : State.BEHIND;
      return this;
    }
    long storedOp = GroupMetadata.read(store).op();
    FeedCursor at = follow(from, entries, storedOp);
    boolean canCopy = mayCopy && at.op() == storedOp && at.sent() == 0;
    state = canCopy || at.op() < storedOp ? State.COPYING : State.WAITING;
    next = at;
    if (canCopy && records.isEmpty()) {
      hasCopied = true;
      FeedCursor copied = at.bucket() == Row.PERMANENT ? copyPermanent(at) : copyExpiring(at);
      if (GroupMetadata.read(store).op() == storedOp) {
        next = copied;
      } else {
        records.clear();
      }
    }
    return this;
  }

  /**
   * A reader gets one page for each round trip, which a busy node makes long. So a page goes on
   * through a quarter of the entries that it lacks, and its lag settles at a few round trips.
   */
  private FeedCursor follow(FeedCursor from, List<Entry> entries, long throughOp) {
    long op = from.op();
    int sent = from.sent();
    long quarterOp = op + (throughOp - op) / 4;
    for (Entry entry : entries) {
      int fullBytes = op < quarterOp ? MOST_BYTES : FULL_BYTES;
      if (op >= throughOp || bytes >= fullBytes) {
        break;
      }
      List<Change> changes = EntryRecords.of(entry, this::isWanted);
      while (sent < changes.size() && bytes < fullBytes) {
        add(op + 1, changes.get(sent++));
      }
      if (sent == changes.size()) {
        op++;
        sent = 0;
      }
    }
    return new FeedCursor(op, sent, from.bucket(), from.position());
  }

  private FeedCursor copyPermanent(FeedCursor at) {
    List<Row> rows = store.scan(at.position(), RowKey.afterAll(prefix), ROWS_PER_SCAN);
    int taken = 0;
    while (taken < rows.size() && bytes < FULL_BYTES) {
      copy(at.op(), rows.get(taken++));
    }
    return rows.isEmpty()
        ? new FeedCursor(at.op(), 0, BucketPage.FIRST, FeedCursor.START)
        : new FeedCursor(at.op(), 0, Row.PERMANENT, RowKey.after(rows.get(taken - 1).key()));
  }

  private FeedCursor copyExpiring(FeedCursor at) {
    BucketPage page = store.expiringRows(at.bucket(), at.position(), this::isWanted);
    page.rows().forEach(row -> copy(at.op(), row));
    return new FeedCursor(at.op(), 0, page.bucket(), page.position());
  }

  private void copy(long op, Row row) {
    if (isWanted(row.key())) {
      add(op, new Change(row.key(), row.value(), row.bucket()));
    }
  }

  private void add(long op, Change change) {
    records.add(RecordReport.of(op, change, clockZeroMillis).masked(mask));
    bytes +=
        LINE_BYTES + change.key().length + (change.value() == null ? 0 : change.value().length);
  }

  private boolean isWanted(byte[] key) {
    return Arrays.mismatch(key, prefix) == prefix.length && AppKey.isUsersRecord(key);
  }
}
