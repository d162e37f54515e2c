package dev.semel.engine.restore;

import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.GroupField;
import dev.semel.format.Range;
import dev.semel.format.destination.AlarmCause;
import dev.semel.format.destination.CallRecord;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.DestinationRecord.Stuck;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Holds;
import dev.semel.format.destination.ReceiverRecord;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.PageCursor;
import dev.semel.format.timer.TimerPause;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and stores the entries that turn a group's restored state into a new history's first. */
final class HistoryStart {
  private static final int FULL_ENTRY_BYTES = 1 << 20;

  /** A surviving cluster may go on calling for this long after its history was sealed. */
  private static final long SEAL_UNNOTICED_MILLIS = 5_000;

  private final Cut cut;
  private final Rows rows;
  private final GroupMetadata restored;
  private final Consumer<List<Entry>> store;
  private final EntryWriter writer;
  private long op;
  private List<Integer> messageGaps = List.of();

  HistoryStart(Cut cut, Rows rows, GroupMetadata restored, Consumer<List<Entry>> store) {
    this.cut = cut;
    this.rows = rows;
    this.restored = restored;
    this.store = store;
    op = restored.op();
    writer = new EntryWriter(restored, restored.rowHash());
    writer.featureLevel(FeatureLevel.afterRestore(restored.featureLevel()));
  }

  /** The metadata before these entries. */
  GroupMetadata restored() {
    return restored;
  }

  /** See {@link MessageCut#write}. */
  List<Integer> messageGaps() {
    return messageGaps;
  }

  void store(Collection<Row> carried) {
    for (Row row : carried) {
      Row old = rows.get(row.key());
      entry()
          .put(row.key(), row.value(), row.bucket(), old == null ? Change.NOTHING : old.bucket());
    }
    seal();
  }

  /**
   * Retires and holds every destination, and stores what the ledger knows.
   *
   * @param proved the metadata after the last entry that is sure to have committed, if others
   *     follow
   */
  void write(RestoreLedger ledger, @Nullable GroupMetadata proved) {
    boolean complete = cut.complete() && proved == null;
    boolean exact = cut.exact() && complete;
    Map<String, String> addresses = ledger.destinations().addresses();
    LedgerKeys keys = ledger.destinations().keys();
    if (proved != null) {
      keys.add(proved);
    }
    if (cut.parting() != null) {
      keys.add(cut.parting().start());
    }
    int count = restored.destinations().size();
    boolean wentBack = hasGoneBack(ledger);
    List<DestinationRecord> live = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      AppliedDestination destination = restored.destinations().get(number - 1);
      long issued = destination.sequences().issued();
      ReceiverEvidence evidence =
          ledger.destinations().evidence(destination.record().history(cut.history()), number);
      DestinationRecord record =
          evidence.addedTo(forgetIfUnwatched(number, destination), issued, complete, exact);
      if (!record.isRetired()) {
        live.add(record);
      }
      if (!exact) {
        for (Range range : evidence.excusedThrough(issued)) {
          entry().setExcused(number, range, true);
        }
        record = settle(number, record, ledger);
        record =
            keys.withShortestLifetime(record)
                .withAddress(addresses.getOrDefault(record.name(), record.calls().address()));
      }
      if (proved != null) {
        boolean known = number <= proved.destinations().size();
        entry()
            .uncertainAbove(
                number, known ? proved.destinations().get(number - 1).sequences().issued() : 0);
      }
      if (record.kind() != DestinationKind.FENCED) {
        record = record.withLease(leaseMillis(record, ledger));
      }
      // A restore by an earlier release may not have reached its receiver yet.
      boolean unasked =
          record.kind() == DestinationKind.FENCED
              && record.restore().isPending()
              && !record.isRetired();
      if (unasked || (wentBack && record.kind() == DestinationKind.FENCED && !record.isRetired())) {
        entry().uncertainAbove(number, 0);
      }
      retire(number, record.afterRestore(issued), ledger, complete && !unasked);
    }
    // The numbers that only dropped entries used stay taken, so that their receivers are asked too.
    for (DestinationRecord record; (record = ledger.destinations().numbered(++count)) != null; ) {
      if (restored.destinations().stream().anyMatch(it -> it.record().holds().awaitRetries())) {
        record = record.withHold(Hold.RESTORE, Hold.AWAITS_RETRIES);
      }
      ReceiverEvidence evidence =
          ledger.destinations().evidence(record.history(cut.history()), count);
      record = evidence.addedTo(record, 0, complete, exact);
      boolean isAsked = (complete || record.halted()) && record.kind() == DestinationKind.FENCED;
      retire(count, isAsked ? record.afterRestore(0) : record, ledger, complete);
    }
    // The first metadata names this history's own numbers, in case the archive loses all the rest.
    for (DestinationRecord old : live) {
      entry().destination(count++, successorOf(old, ledger));
    }
    if (!exact) {
      writeDoubt(proved == null ? restored : proved, addresses, keys);
    }
    if (cut.drill()) {
      entry().groupField(GroupField.DRILL, new byte[] {1});
    }
    // Even a group with no timer may get an overdue one, from the retry of a lost command.
    entry().groupField(GroupField.TIMER_PAUSE, TimerPause.RESTORE.encode());
    ledger
        .rows()
        .forEach(
            (key, row) -> entry().put(key.bytes(), row.toArray(), Row.PERMANENT, Row.PERMANENT));
    messageGaps = cut.messages().write(rows, restored, exact, this::entry);
    entry().groupField(GroupField.ATTACHMENT, cut.attachment().encode());
    cut.obsoleteRows().forEach(key -> entry().delete(key, Row.PERMANENT));
    seal();
  }

  /**
   * Whether a receiver has shown that this log went back while it issued sequences. It may then
   * have issued some of them twice, at any receiver, and nothing says from where on.
   */
  private boolean hasGoneBack(RestoreLedger ledger) {
    return Stream.concat(
            restored.destinations().stream().map(AppliedDestination::record),
            ledger.destinations().lastRecords())
        .anyMatch(it -> !it.isRetired() && it.isHaltedBy(AlarmCause.LOG_WENT_BACK));
  }

  /**
   * The name's later numbers check the store of an {@linkplain ReceiverEvidence#isUnwatched
   * unwatched} one, which is asked only whether the archive was complete.
   */
  private DestinationRecord forgetIfUnwatched(int number, AppliedDestination destination) {
    DestinationRecord record = destination.record();
    if (!ReceiverEvidence.isUnwatched(destination)) {
      return record;
    }
    long issued = destination.sequences().issued();
    if (issued > 0) {
      entry().setExcused(number, new Range(1, issued), true);
    }
    return record.withReceiver(new ReceiverRecord("", issued, 0, 0));
  }

  private void writeDoubt(GroupMetadata shared, Map<String, String> addresses, LedgerKeys keys) {
    long sinceMillis = shared.time().wallMillis();
    long overlapMillis = 0;
    if (cut.parting() != null) {
      sinceMillis = Math.min(sinceMillis, cut.parting().wallMillis());
      overlapMillis = Math.max(0, restored.time().wallMillis() - sinceMillis);
    }
    if (keys.hasPeriodVaried()) {
      entry().groupField(GroupField.ROOT_PERIOD, new byte[0]);
    }
    entry().groupField(GroupField.KEY_BASIS, keys.basis().after(restored).encode());
    RestoreDoubts.Doubt doubt =
        new RestoreDoubts.Doubt(restored.lastCommandId(), sinceMillis, addresses, overlapMillis);
    entry().groupField(GroupField.RESTORE_DOUBTS, RestoreDoubts.of(restored).encodeWith(doubt));
    entry().groupField(GroupField.TWINS_END, new ByteWriter().varint(Long.MAX_VALUE).toArray());
  }

  private void retire(
      int number, DestinationRecord record, RestoreLedger ledger, boolean complete) {
    long mostIssued =
        complete
            ? ledger.destinations().issued(record.history(cut.history()), number)
            : DestinationRecord.ANY_SEQUENCE;
    entry().destination(number, held(record.retired(cut.history(), mostIssued), complete));
  }

  private DestinationRecord successorOf(DestinationRecord old, RestoreLedger ledger) {
    String address =
        ledger.destinations().addresses().getOrDefault(old.name(), old.calls().address());
    Holds holds = held(old.withAddress(address), /* asksReceiver= */ false).holds();
    // A twin waits as an inherited effect does, until the old cluster's calls have ended.
    return old.blank()
        .withReceiver(new ReceiverRecord(old.receiver().store(), 0, 0, 0))
        .withLease(leaseMillis(old, ledger))
        .withTimeout(ledger.destinations().longest(old.name(), CallRecord::timeoutMillis))
        .withHolds(holds.without(hold -> hold == Hold.ALARM || hold == Hold.RESTART));
  }

  /** A fenced receiver needs none, since the fence of its retired number ends the old calls. */
  private static long leaseMillis(DestinationRecord old, RestoreLedger ledger) {
    return old.kind() == DestinationKind.FENCED
        ? 0
        : Math.max(
                old.leaseMillis(),
                ledger.destinations().longest(old.name(), CallRecord::leaseMillis))
            + SEAL_UNNOTICED_MILLIS;
  }

  private DestinationRecord held(DestinationRecord found, boolean asksReceiver) {
    DestinationRecord record =
        found.withHolds(found.holds().without(hold -> hold == Hold.EXACT_RESTORE));
    if (cut.drill()) {
      return record.withHold(Hold.DRILL, Hold.CALLS_NOBODY);
    } else if (asksReceiver
        && record.kind() == DestinationKind.FENCED
        && !record.holds().awaitRetries()) {
      return record.withHolds(
          record
              .holds()
              .without(hold -> hold == Hold.RESTORE)
              .with(Hold.EXACT_RESTORE, Hold.RECEIVER_CONFIRMS));
    }
    return record.withHold(
        Hold.RESTORE,
        cut.complete()
            ? record.holds().reasons().getOrDefault(Hold.RESTORE, "the cluster was restored")
            : record.whyIncomplete());
  }

  /** Gives each open effect the progress that the ledger has for it. */
  private DestinationRecord settle(int number, DestinationRecord record, RestoreLedger ledger) {
    long unknown = 0;
    long reopened = 0;
    // Storing an entry rewrites pages, so each page gets a new cursor.
    long from = 1;
    for (EffectPage page; (page = new PageCursor(rows, number).seek(from)) != null; ) {
      for (int i = 0; i < page.sequences().length; i++) {
        StoredEffect effect = new StoredEffect(page.sequences()[i], page.row(i));
        long sequence = effect.sequence();
        EffectId id = new EffectId(record.history(cut.history()), cut.group(), number, sequence);
        EffectProgress fate = ledger.fateOf(id, record.name(), effect.row());
        unknown += sequence >= from && fate instanceof EffectProgress.Unknown ? 1 : 0;
        if (sequence >= from && !fate.equals(effect.row().progress())) {
          entry().amend(number, sequence, effect.row().with(fate));
          reopened += effect.row().progress() instanceof EffectProgress.Answered ? 1 : 0;
        }
      }
      from = page.through() + 1;
    }
    // Loading the rows corrects only a count that is too low.
    Stuck stuck = record.stuck();
    return record.withStuck(
        new Stuck(unknown, Math.max(0, stuck.pendingOutcomes() - reopened), stuck.refusals()));
  }

  private EntryWriter entry() {
    if (writer.size() >= FULL_ENTRY_BYTES) {
      seal();
    }
    writer.endDecision();
    return writer;
  }

  /** The entries keep the restored state's clocks, so that every node writes the same. */
  private void seal() {
    byte[] body =
        writer.seal(
            restored.time().wallMillis(), restored.clockMillis(), restored.watermarkSeconds());
    store.accept(List.of(new Entry(++op, 0, 0, Entry.Kind.DECISIONS, body)));
  }
}
