package dev.semel.engine.restore;

import dev.semel.format.EntryTime;
import dev.semel.format.Range;
import dev.semel.format.RowKey;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.entry.EffectStep;
import dev.semel.format.entry.EntryScanner;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.page.PageCursor;
import dev.semel.rows.BucketPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Restores one group whose checkpoint has been installed. It stores the entries up to the cut,
 * reads the later ones into a {@link RestoreLedger}, and then has {@link HistoryStart} begin the
 * new history. Use it from one thread at a time.
 */
public final class GroupRestore {

  /**
   * What a group was restored to.
   *
   * @param wallMillis the time of the last entry that was kept, or 0 if it has none
   * @param messageGaps the other groups that have lost messages or answers that this one has heard
   * @param highestView among all the entries that were read
   */
  public record Result(
      int group,
      long wallMillis,
      long openEffects,
      long droppedCommands,
      List<Integer> messageGaps,
      long highestView) {}

  /** The state once the last entry to be kept has been stored. */
  private record AfterCut(HistoryStart start, RestoreLedger ledger, CarriedRows carried) {}

  private final Cut cut;
  private final Rows rows;
  private final Consumer<List<Entry>> store;
  private final Consumer<Finding> findings;
  private @Nullable GroupMetadata proved;
  private @Nullable AfterCut afterCut;
  private @Nullable EntryScanner scanner;

  private long highestView;

  /** {@code store} applies entries to the rows. */
  public GroupRestore(Cut cut, Rows rows, Consumer<List<Entry>> store, Consumer<Finding> findings) {
    this.cut = cut;
    this.rows = rows;
    this.store = store;
    this.findings = findings;
  }

  /** Takes the next entries of the restored history, or of the later one that was begun last. */
  public void add(List<Entry> entries) {
    entries.forEach(entry -> highestView = Math.max(highestView, entry.view()));
    int kept = afterCut != null ? 0 : (int) entries.stream().takeWhile(this::isKept).count();
    int certain =
        (int) entries.stream().limit(kept).takeWhile(it -> it.op() <= cut.provedOp()).count();
    store.accept(entries.subList(0, certain));
    entries.subList(certain, kept).forEach(this::keepUnproved);
    entries.subList(kept, entries.size()).forEach(this::drop);
  }

  /**
   * The entries that follow, if any, are those of a later history. Returns the op after which they
   * start.
   *
   * @param metadataRow with which that history began, or null if the archive lacks it
   */
  public long beginLaterHistory(long history, byte @Nullable [] metadataRow) {
    scanner = metadataRow == null ? null : new EntryScanner(rows, metadataRow);
    GroupMetadata start = scanner == null ? null : scanner.metadata();
    afterCut().ledger.beginLaterHistory(history, start);
    return start == null ? 0 : start.op();
  }

  /**
   * Has the receivers asked about a later history of which the archive holds only this first row.
   * Call it last.
   */
  public void addIdleHistory(long history, byte[] metadataRow) {
    afterCut().ledger.addIdleHistory(history, new EntryScanner(rows, metadataRow).metadata());
  }

  /**
   * Goes on after a gap in the ledger, from the rows of a later checkpoint of the same history.
   * They have the commands of the gap, and its effects that were still open.
   */
  public void bridgeGap(Rows checkpoint) {
    AfterCut after = afterCut();
    GroupMetadata metadata = GroupMetadata.read(checkpoint);
    // Stores give their rows in different orders, and every node must write the same entries.
    Map<RowKey, Row> found = new TreeMap<>();
    for (BucketPage page = new BucketPage(List.of(), BucketPage.FIRST, new byte[0]);
        page.bucket() != BucketPage.END; ) {
      page = checkpoint.expiringRows(page.bucket(), page.position(), CarriedRows::isCarried);
      page.rows().stream()
          .filter(after.carried::isNew)
          .forEach(row -> found.put(new RowKey(row.key()), row));
    }
    found.values().forEach(row -> after.carried.add(row, metadata.clockMillis()));
    after.ledger.bridgeGap(checkpoint, metadata);
    scanner = new EntryScanner(rows, metadata.encode());
  }

  /** Whether every entry that is to be kept has been added. */
  public boolean hasPassedCut() {
    return afterCut != null;
  }

  /** Stores the entries that begin the new history. */
  public Result finish() {
    AfterCut after = afterCut();
    after.ledger.finish();
    after.carried.store();
    GroupMetadata restored = after.start.restored();
    after.start.write(after.ledger, proved);
    long open = restored.destinations().stream().mapToLong(it -> it.sequences().open()).sum();
    return new Result(
        cut.group(),
        restored.time().wallMillis(),
        open,
        after.carried.droppedCommands(),
        after.start.messageGaps(),
        highestView);
  }

  private boolean isKept(Entry entry) {
    EntryTime time = EntryTime.of(entry);
    return time == null || time.hybrid() <= cut.lastHybrid();
  }

  private AfterCut afterCut() {
    if (afterCut == null) {
      GroupMetadata metadata = GroupMetadata.read(rows);
      HistoryStart start = new HistoryStart(cut, rows, metadata, store);
      CarriedRows carried =
          new CarriedRows(rows, metadata.clockMillis(), start::store, cut.idempotencyRetention());
      afterCut =
          new AfterCut(start, new RestoreLedger(cut, rows, metadata, carried, findings), carried);
    }
    return afterCut;
  }

  /**
   * Stores an entry that may not have committed, since a client may have been told that it has. If
   * it had not, the lost history may have ended an effect otherwise than this entry does.
   */
  private void keepUnproved(Entry entry) {
    GroupMetadata before = GroupMetadata.read(rows);
    proved = proved == null ? before : proved;
    Set<EffectId> listed = new HashSet<>();
    EntryScanner one = new EntryScanner(rows, before.encode());
    for (EffectStep step : one.scan(entry, _ -> false, _ -> {})) {
      EffectProgress fate =
          step.row() != null
              ? step.row().progress()
              : step.answer() == null ? null : new EffectProgress.Answered(step.answer());
      var destination = one.metadata().destinations().get(step.destination() - 1);
      DestinationRecord record = destination.record();
      // A fenced receiver always gives the same outcome, so only an operator's can differ.
      List<Range> only = List.of(new Range(step.sequence(), step.sequence()));
      if ((fate == null || fate instanceof EffectProgress.Answered)
          && (record.kind() != DestinationKind.FENCED
              || !destination.sequences().excused().within(only).isEmpty())) {
        EffectRow row = new PageCursor(rows, step.destination()).find(step.sequence());
        long history = record.history(cut.history());
        EffectId id = new EffectId(history, cut.group(), step.destination(), step.sequence());
        if (row != null && !(row.progress() instanceof EffectProgress.Answered) && listed.add(id)) {
          findings.accept(new Finding(Finding.Kind.UNPROVED_OUTCOME, id, record.name(), row, fate));
        }
      }
    }
    store.accept(List.of(entry));
  }

  private void drop(Entry entry) {
    AfterCut after = afterCut();
    if (scanner == null) {
      scanner = new EntryScanner(rows, after.start.restored().encode());
    }
    List<Row> written = new ArrayList<>();
    after.ledger.add(scanner.scan(entry, CarriedRows::isCarried, written::add), scanner.metadata());
    long clockMillis = scanner.metadata().clockMillis();
    written.forEach(row -> after.carried.add(row, clockMillis));
  }
}
