package dev.semel.engine.restore;

import static java.util.Objects.requireNonNull;

import dev.semel.base.ByteWriter;
import dev.semel.base.Digests;
import dev.semel.format.AppKey;
import dev.semel.format.FeatureLevel;
import dev.semel.format.RowKey;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.effect.OnceName;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.format.effect.UsedKeys;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.EffectStep;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.PageCursor;
import dev.semel.primary.port.Destination;
import dev.semel.rows.Rows;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What became of a group's effects after the time that is being restored, in that history and in
 * every later one. It keeps the effects of the commands that the restore keeps, and passes the
 * others on as they end.
 *
 * <p>Nothing pairs a call with its copy in another history, since a run that is made again may have
 * another ID, key or group. So beside another history only a success is believed, and every other
 * open call becomes unknown. See journal/decisions/restore/believing-only-successes.md.
 */
final class RestoreLedger {
  /** Calls beyond this much of one command's row are left out, so an operator gets them. */
  private static final int MOST_ROW_BYTES = 512 << 10;

  private static final EffectProgress SUCCEEDED =
      new EffectProgress.Answered(new ServiceAnswer(true, 0, new byte[0]));

  private static final EffectProgress SENT_ELSEWHERE =
      new EffectProgress.Unknown("another history may have sent it under another ID");

  private static final EffectRow BLANK =
      new EffectRow(
          0, AppKey.of("", ""), new Intent("", "", "", new byte[0]), EffectProgress.PLAIN);

  private static final class Call {
    final EffectId id;
    final DestinationRecord destination;

    /** Its first row, or null if it was emitted before the entries that were scanned. */
    @Nullable EffectRow emitted;

    EffectProgress progress = EffectProgress.PLAIN;
    boolean closed;

    /** Whether an operator has had it repeated under a new ID. */
    boolean isMoved;

    /**
     * Whether another history may have made it under another ID, so that a success is only an
     * operator's word on that copy.
     */
    boolean mayBeCopied;

    /** Why it is to be listed, or null if the restored state has emitted it. */
    Finding.@Nullable Kind kind;

    /** False while it only stands for another history's call, as one that began answered does. */
    boolean mayHaveLeft = true;

    /** Whether that other call may be in no part of the archive that is read. */
    boolean mayStandForLostCall;

    Call(EffectId id, DestinationRecord destination) {
      this.id = id;
      this.destination = destination;
    }

    /** Its answer, or why it has none though it was closed; null if it is still open. */
    @Nullable EffectProgress end(boolean hasHandler) {
      if (isMoved) {
        return SENT_ELSEWHERE;
      } else if (progress instanceof EffectProgress.Answered) {
        return progress;
      } else if (!closed) {
        return null;
      }
      return hasHandler
          ? new EffectProgress.Unknown(
              "the history that a restore dropped closed it as " + id + ", and logged no answer")
          : SUCCEEDED;
    }
  }

  private final Cut cut;
  private final Rows restoredRows;
  private final GroupMetadata restored;
  private final CarriedRows carried;
  private final long lastKeptCommandId;
  private final Consumer<Finding> findings;
  private final Map<EffectId, Call> calls = new LinkedHashMap<>();
  private final List<Call> followOns = new ArrayList<>();
  private final LedgerDestinations destinations = new LedgerDestinations();

  /** For each gap, the effects that were closed by its end. */
  private final List<Predicate<EffectId>> closedByGaps = new ArrayList<>();

  private final LongSet succeededKeys = new LongOpenHashSet();

  /** Whether a history other than the restored one may have made any of its calls. */
  private boolean hasOtherHistory;

  /** Whether the history that is being read began from before the restored time. */
  private boolean beganEarlier;

  private long history;
  private long lastSharedCommandId;

  RestoreLedger(
      Cut cut,
      Rows restoredRows,
      GroupMetadata restored,
      CarriedRows carried,
      Consumer<Finding> findings) {
    this.carried = carried;
    this.cut = cut;
    this.restoredRows = restoredRows;
    this.restored = restored;
    this.findings = findings;
    history = cut.history();
    lastKeptCommandId = restored.lastCommandId();
    lastSharedCommandId = lastKeptCommandId;
    hasOtherHistory = cut.parting() != null;
    add(List.of(), restored);
  }

  /** The steps that follow are of a history that began with this metadata. */
  void beginLaterHistory(long next, @Nullable GroupMetadata start) {
    history = next;
    hasOtherHistory = true;
    beganEarlier = start == null || start.time().hybrid() < restored.time().hybrid();
    for (Call call : calls.values()) {
      // Even a call that has closed is open again in a history that begins from before that.
      call.mayBeCopied |=
          !isSuccess(call.progress) && (start == null || !knows(start, next, call.id));
    }
    if (start != null) {
      lastSharedCommandId = Math.min(lastKeptCommandId, start.lastCommandId());
      add(List.of(), start);
    }
  }

  /** Takes a history that dropped nothing and has done nothing, unless the archive has lost it. */
  void addIdleHistory(long idle, GroupMetadata start) {
    if (destinations.of(idle).isEmpty()) {
      hasOtherHistory |= !cut.complete();
      destinations.add(idle, start);
    }
  }

  LedgerDestinations destinations() {
    return destinations;
  }

  /** Takes one entry's steps, and the metadata after it. */
  void add(List<EffectStep> steps, GroupMetadata metadata) {
    destinations.add(history, metadata);
    Call justEmitted = null;
    for (EffectStep step : steps) {
      DestinationRecord record = metadata.destinations().get(step.destination() - 1).record();
      Call call = callOf(record, step.destination(), step.sequence());
      follow(call, step);
      // An effect that begins with progress is emitted plain, and amended by the very next step.
      if (call.equals(justEmitted) && step.row() != null && !isSendable(call.progress)) {
        call.mayHaveLeft = false;
        call.mayStandForLostCall =
            call.progress instanceof EffectProgress.Unknown
                && (history == cut.history() || !cut.complete());
      }
      justEmitted = step.emits() ? call : null;
    }
  }

  /**
   * Takes the open effects of a checkpoint that follows a gap. What closed in the gap has no fate.
   */
  void bridgeGap(Rows checkpoint, GroupMetadata metadata) {
    List<AppliedDestination> before = destinations.of(history);
    add(List.of(), metadata);
    RestoreDoubts doubts = RestoreDoubts.of(metadata);
    for (int number = 1; number <= metadata.destinations().size(); number++) {
      AppliedDestination destination = metadata.destinations().get(number - 1);
      DestinationRecord record = destination.record();
      long known = number <= before.size() ? before.get(number - 1).sequences().issued() : 0;
      long next = known + 1;
      long from = 1;
      LongSet stillOpen = new LongOpenHashSet();
      EffectId last = idOf(record, number, destination.sequences().issued());
      Predicate<EffectId> isClosed =
          id ->
              id.cluster() == last.cluster()
                  && id.destination() == last.destination()
                  && id.sequence() <= last.sequence()
                  && !stillOpen.contains(id.sequence());
      closedByGaps.add(isClosed);
      PageCursor open = new PageCursor(checkpoint, number);
      for (EffectPage page; (page = open.seek(from)) != null; from = page.through() + 1) {
        for (int i = 0; i < page.sequences().length; i++) {
          long sequence = page.sequences()[i];
          if (sequence >= from) {
            reportUnseen(record, number, next, sequence);
            stillOpen.add(sequence);
            next = Math.max(next, sequence + 1);
            EffectRow row = page.row(i);
            boolean isNew = endOtherBranch(idOf(record, number, sequence), row) || sequence > known;
            Call call = callOf(record, number, sequence);
            follow(call, new EffectStep(number, sequence, isNew, row, null));
            // The gap hides whether a twin was sent, or began with its answer or its hold.
            boolean mayBeTwin = isNew && doubts.covers(row);
            call.mayBeCopied |= mayBeTwin && !isSendable(row.progress());
            call.mayHaveLeft |= row.repeats() > 0;
          }
        }
      }
      reportUnseen(record, number, next, destination.sequences().issued() + 1);
      long stayedOpen = stillOpen.longStream().filter(it -> it <= known).count();
      if (known > 0 && stayedOpen < before.get(number - 1).sequences().open()) {
        reportUnseenRepeats(record, number, isClosed);
      }
    }
  }

  /**
   * Below feature level 12 a history could get a checkpoint of a log that its disks then lost. If
   * the ledger has another command's call with this ID, it reports that one, and returns true.
   */
  private boolean endOtherBranch(EffectId id, EffectRow row) {
    Call other = calls.get(id);
    if (other == null || other.emitted == null || other.emitted.commandId() == row.commandId()) {
      return false;
    }
    calls.remove(id);
    report(other);
    return true;
  }

  /**
   * An effect that was open before a gap has closed in it, perhaps after an operator's repeat. The
   * ledger cannot tell which effects a later history inherited open, so the sequence 0 stands for
   * those that have ended in the restored state.
   */
  private void reportUnseenRepeats(
      DestinationRecord record, int number, Predicate<EffectId> isClosed) {
    boolean isInherited = history != cut.history() && record.history(history) != history;
    for (Call call : calls.values()) {
      boolean hadEnded = isInherited ? isSuccess(call.progress) : call.end(true) != null;
      if (call.kind != null && !hadEnded && isClosed.test(call.id)) {
        call.progress = EffectProgress.PLAIN;
        call.closed = false;
        call.mayHaveLeft = true;
      }
    }
    if (isInherited && beganEarlier) {
      reportUnseen(record, number, 0, 1);
    }
  }

  private void reportUnseen(DestinationRecord record, int number, long from, long until) {
    for (long sequence = from; sequence < until; sequence++) {
      EffectId id = idOf(record, number, sequence);
      findings.accept(
          new Finding(Finding.Kind.IN_A_GAP, id, record.name(), BLANK, EffectProgress.PLAIN));
    }
  }

  private Call callOf(DestinationRecord record, int number, long sequence) {
    return calls.computeIfAbsent(idOf(record, number, sequence), id -> new Call(id, record));
  }

  private EffectId idOf(DestinationRecord record, int number, long sequence) {
    return new EffectId(record.history(history), cut.group(), number, sequence);
  }

  private void follow(Call call, EffectStep step) {
    EffectRow row = step.row();
    call.closed = row == null;
    if (row == null) {
      if (step.answer() != null) {
        call.progress = new EffectProgress.Answered(step.answer());
      }
      // A later history may inherit a call that has not succeeded, and send it after all.
      if (call.kind != null && !(cut.hasLaterHistories() && isRefusal(call.progress))) {
        calls.remove(call.id);
        report(call);
      }
      return;
    }
    call.progress = row.progress();
    call.isMoved |= call.progress.equals(LedgerCall.MOVED);
    call.mayHaveLeft |= isSendable(call.progress);
    call.mayBeCopied &= !isSendable(call.progress);
    if (step.emits()) {
      boolean shared = row.commandId() <= lastSharedCommandId;
      OnceName name = row.onceName();
      if (name != null) {
        carried.addName(
            name, Destination.keyMemory(Duration.ofMillis(call.destination.keyLifetimeMillis())));
      }
      call.emitted = row;
      call.kind = shared ? Finding.Kind.FOLLOW_ON : Finding.Kind.DROPPED;
      if (shared && history == cut.history()) {
        followOns.add(call);
      }
    } else if (call.kind == null
        && row.repeats() > 0
        && isSendable(call.progress)
        && !isOpenInRestoredState(call.id)) {
      call.emitted = row;
      call.kind = Finding.Kind.DROPPED;
    }
  }

  /**
   * If not, it has ended, or an earlier restore has dropped it. A history that began while it was
   * open may still have had it repeated under the same ID.
   */
  private boolean isOpenInRestoredState(EffectId id) {
    if (!knows(restored, cut.history(), id)) {
      return false;
    }
    EffectRow row = new PageCursor(restoredRows, id.destination()).find(id.sequence());
    return row != null && !isSettled(row);
  }

  /**
   * A refusal that its handler has yet to hear may be untrue by now, because of another history.
   */
  private boolean isSettled(EffectRow row) {
    return row.progress() instanceof EffectProgress.Answered
        && (isSuccess(row.progress()) || !row.intent().hasHandler() || !hasOtherHistory);
  }

  /** Reports the effects that had not ended for good by the end of the last history. */
  void finish() {
    calls.values().stream().filter(call -> call.kind != null).forEach(this::report);
  }

  private void report(Call call) {
    if (call.isMoved) {
      return; // It is listed under its new ID.
    }
    EffectProgress fate = call.progress;
    if (!call.mayHaveLeft || (call.mayBeCopied && !isRefusal(fate))) {
      fate = SENT_ELSEWHERE;
    } else if (call.closed && !(fate instanceof EffectProgress.Answered)) {
      fate = null;
    }
    EffectRow row = requireNonNull(call.emitted);
    Finding.Kind kind = requireNonNull(call.kind);
    if (kind == Finding.Kind.FOLLOW_ON && isWithdrawalDropped(row, fate)) {
      kind = Finding.Kind.WITHDRAWN_LATER;
    }
    boolean succeeded = isSuccess(fate != null ? fate : call.end(row.intent().hasHandler()));
    boolean isListed =
        call.mayHaveLeft
            ? !succeeded || isFirstSuccessOfKey(call, row)
            : call.mayStandForLostCall && kind == Finding.Kind.DROPPED;
    if (isListed) {
      findings.accept(new Finding(kind, call.id, call.destination.name(), row, fate));
    }
    boolean mayRunAgain =
        kind != Finding.Kind.DROPPED
            || row.fields().number(EffectField.HOPS) > 0
            || row.fields().number(EffectField.TIMED) > 0;
    if (call.mayHaveLeft && mayRunAgain && UsedKeys.appliesTo(row)) {
      carried.addUsedKey(row, Duration.ofMillis(call.destination.keyLifetimeMillis()));
    }
  }

  /** An effect or a history that sent the same key again has only got the first call's answer. */
  private boolean isFirstSuccessOfKey(Call call, EffectRow row) {
    if (!(cut.hasLaterHistories() ? row.hasRecurringKey() : row.intent().hasChosenKey())) {
      return true;
    }
    ByteWriter key =
        new ByteWriter().text(call.destination.name()).text(row.idempotencyKey(call.id));
    return succeededKeys.add(Digests.sha256(key, new byte[0]).getLong());
  }

  /** The progress that an effect which is open in the restored state must go on from. */
  EffectProgress fateOf(EffectId id, String destination, EffectRow row) {
    EffectProgress fate = ownFateOf(id, destination, row);
    if (!(fate instanceof EffectProgress.Unknown) || !row.hasOnceKey()) {
      return fate;
    }
    // Any other reason would let an operator repeat it under a key that another call may have used.
    OnceName name = row.onceName();
    return row.mayShareKey() || (name != null && carried.hasName(name))
        ? EffectProgress.NAME_DROPPED
        : fate;
  }

  private EffectProgress ownFateOf(EffectId id, String destination, EffectRow row) {
    if (isSettled(row)) {
      return row.progress();
    }
    Call call = calls.get(id);
    EffectProgress end = call == null ? null : call.end(row.intent().hasHandler());
    if (end != null && isSuccess(end)) {
      return end;
    } else if (isRefusal(row.progress())) {
      return SENT_ELSEWHERE;
    }
    Terms terms = row.intent().terms();
    if (isWithdrawalDropped(row, end) && (terms == null || !terms.isCancelledAtOnce())) {
      findings.accept(new Finding(Finding.Kind.WITHDRAWN_LATER, id, destination, row, end));
      // The withdrawal freed its once name, if it has one, and another effect may have acted under
      // it.
      return hasOtherHistory || row.onceName() != null
          ? LedgerCall.WITHDRAWAL_IN_DOUBT
          : LedgerCall.WITHDRAWAL_DROPPED;
    } else if (end != null) {
      return hasOtherHistory ? SENT_ELSEWHERE : end;
    } else if (closedByGaps.stream().anyMatch(closed -> closed.test(id))) {
      findings.accept(
          new Finding(Finding.Kind.IN_A_GAP, id, destination, row, EffectProgress.PLAIN));
    }
    // A mark is kept even if the ledger lifted it, since it names the first address and time.
    boolean isLifted = call != null && call.progress instanceof EffectProgress.Plain;
    EffectProgress last = call == null || isLifted ? row.progress() : call.progress;
    if (LedgerCall.isDroppedWithdrawal(last)) {
      // An earlier restore left it to an operator, who may have had it repeated since.
      return hasOtherHistory || !cut.complete() || isLifted ? LedgerCall.WITHDRAWAL_IN_DOUBT : last;
    }
    return hasOtherHistory ? SENT_ELSEWHERE : last;
  }

  /** Whether a state has this effect, open or closed. */
  private static boolean knows(GroupMetadata state, long ownHistory, EffectId id) {
    if (id.destination() > state.destinations().size()) {
      return false;
    }
    AppliedDestination known = state.destinations().get(id.destination() - 1);
    return known.record().history(ownHistory) == id.cluster()
        && id.sequence() <= known.sequences().issued();
  }

  /**
   * Whether the ledger withdrew an effect for a reason that the restored state may not have. Only a
   * run that is made again shows whether it still cancels what it emits.
   */
  private boolean isWithdrawalDropped(EffectRow row, @Nullable EffectProgress fate) {
    Terms terms = row.intent().terms();
    return fate instanceof EffectProgress.Answered(ServiceAnswer answer)
        && answer.isWithdrawn()
        && !row.isCancelled()
        && (terms == null || terms.isCancelledAtOnce() || !terms.isOverdue(cut.plannedMillis()));
  }

  private static boolean isSuccess(@Nullable EffectProgress fate) {
    return fate instanceof EffectProgress.Answered(ServiceAnswer answer) && answer.succeeded();
  }

  private static boolean isRefusal(@Nullable EffectProgress fate) {
    return fate instanceof EffectProgress.Answered && !isSuccess(fate);
  }

  private static boolean isSendable(EffectProgress progress) {
    return progress instanceof EffectProgress.Plain || progress instanceof EffectProgress.Marked;
  }

  /** The rows from which the kept commands' follow-on effects take their outcomes. */
  Map<RowKey, ByteWriter> rows() {
    Map<RowKey, ByteWriter> rows = new TreeMap<>();
    for (Call call : followOns) {
      EffectRow row = requireNonNull(call.emitted);
      EffectProgress fate = call.end(row.intent().hasHandler());
      if (fate == null) {
        fate =
            new EffectProgress.Unknown(
                "the history that a restore dropped may have sent it as " + call.id);
      } else if (!isSuccess(fate) && hasOtherHistory) {
        fate = SENT_ELSEWHERE;
      } else if (isWithdrawalDropped(row, fate)) {
        fate = LedgerCall.WITHDRAWAL_DROPPED;
      }
      ByteWriter value =
          rows.computeIfAbsent(new RowKey(LedgerCall.rowKey(row)), _ -> new ByteWriter());
      if (value.size() < MOST_ROW_BYTES) {
        String head = LedgerCall.headOf(row, FeatureLevel.afterRestore(restored.featureLevel()));
        new LedgerCall(call.destination.name(), head, row.intent().body(), fate).writeTo(value);
      }
    }
    return rows;
  }
}
