package dev.semel.engine.restore;

import static java.util.Objects.requireNonNull;

import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.EffectStep;
import dev.semel.format.entry.GroupMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What became of a group's effects after the time that is being restored, in that history and in
 * every later one. It keeps the effects of the commands that the restore keeps, and passes the
 * others on as they end.
 */
final class RestoreLedger {
  /** Calls beyond this much of one command's row are left out, so an operator gets them. */
  private static final int MOST_ROW_BYTES = 512 << 10;

  private static final EffectProgress SUCCEEDED =
      new EffectProgress.Answered(new ServiceAnswer(true, 0, new byte[0]));

  private static final class Call {
    final EffectId id;
    final String destination;

    /** Its first row, or null if it was emitted before the entries that were scanned. */
    @Nullable EffectRow emitted;

    EffectProgress progress = EffectProgress.PLAIN;
    boolean closed;
    boolean dropped;

    Call(EffectId id, String destination) {
      this.id = id;
      this.destination = destination;
    }

    /** Its answer, or why it has none though it was closed; null if it is still open. */
    @Nullable EffectProgress end(boolean hasHandler) {
      if (progress instanceof EffectProgress.Answered) {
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

  private record Target(long commandId, String key, String destination) {}

  private final int group;
  private final long lastKeptCommandId;
  private final Consumer<Finding> findings;
  private final Map<EffectId, Call> calls = new LinkedHashMap<>();
  private final List<Call> followOns = new ArrayList<>();
  private final Map<String, Set<String>> addresses = new HashMap<>();

  /** What later histories emitted for commands that the restored state may have too. */
  private final Set<Target> emittedElsewhere = new HashSet<>();

  private long history;
  private boolean inLaterHistory;
  private long lastSharedCommandId;

  RestoreLedger(int group, long history, GroupMetadata cut, Consumer<Finding> findings) {
    this.group = group;
    this.history = history;
    this.findings = findings;
    lastKeptCommandId = cut.lastCommandId();
    lastSharedCommandId = lastKeptCommandId;
    add(List.of(), cut);
  }

  /** The steps that follow are of a history that began with this metadata. */
  void beginLaterHistory(long next, GroupMetadata start) {
    history = next;
    inLaterHistory = true;
    lastSharedCommandId = Math.min(lastKeptCommandId, start.lastCommandId());
  }

  /** Takes one entry's steps, and the metadata after it. */
  void add(List<EffectStep> steps, GroupMetadata metadata) {
    for (AppliedDestination destination : metadata.destinations()) {
      DestinationRecord record = destination.record();
      if (!record.isRetired() && !record.calls().address().isEmpty()) {
        addresses
            .computeIfAbsent(record.name(), _ -> new TreeSet<>())
            .add(record.calls().address());
      }
    }
    for (EffectStep step : steps) {
      DestinationRecord record = metadata.destinations().get(step.destination() - 1).record();
      EffectId id =
          new EffectId(record.history(history), group, step.destination(), step.sequence());
      follow(calls.computeIfAbsent(id, _ -> new Call(id, record.name())), step);
    }
  }

  private void follow(Call call, EffectStep step) {
    EffectRow row = step.row();
    call.closed = row == null;
    if (row == null) {
      if (step.answer() != null) {
        call.progress = new EffectProgress.Answered(step.answer());
      }
      if (call.dropped) {
        calls.remove(call.id);
        report(call);
      }
      return;
    }
    call.progress = row.progress();
    if (step.emits()) {
      boolean shared = row.commandId() <= lastSharedCommandId;
      call.emitted = row;
      call.dropped = inLaterHistory || !shared;
      if (!call.dropped) {
        followOns.add(call);
      } else if (shared) {
        emittedElsewhere.add(new Target(row.commandId(), row.appKey().key(), call.destination));
      }
    }
  }

  /** Reports the dropped effects that were still open at the end of the last history. */
  void finish() {
    calls.values().stream().filter(call -> call.dropped).forEach(this::report);
  }

  private void report(Call call) {
    boolean isSilent = call.closed && !(call.progress instanceof EffectProgress.Answered);
    findings.accept(
        new Finding(
            Finding.Kind.DROPPED,
            call.id,
            call.destination,
            requireNonNull(call.emitted),
            isSilent ? null : call.progress));
  }

  private void reportIfWithdrawn(
      EffectId id, String destination, EffectRow row, EffectProgress fate) {
    if (fate instanceof EffectProgress.Answered(ServiceAnswer answer)
        && answer.isWithdrawn()
        && EffectName.of(row) != null
        && !row.isCancelled()) {
      findings.accept(new Finding(Finding.Kind.WITHDRAWN_LATER, id, destination, row, fate));
    }
  }

  /** The progress that an effect which is open in the restored state must go on from. */
  EffectProgress fateOf(EffectId id, String destination, EffectRow row) {
    Call call = calls.get(id);
    EffectProgress end = call == null ? null : call.end(row.intent().hasHandler());
    if (row.progress() instanceof EffectProgress.Answered) {
      return row.progress();
    } else if (end != null) {
      reportIfWithdrawn(id, destination, row, end);
      return end;
    } else if (emittedElsewhere.contains(
        new Target(row.commandId(), row.appKey().key(), destination))) {
      return new EffectProgress.Unknown("a later history may have sent it under another ID");
    }
    // A mark is kept even if the ledger lifted it, since it names the first address and time.
    return call == null || call.progress instanceof EffectProgress.Plain
        ? row.progress()
        : call.progress;
  }

  /** Every address at which the ledger has seen each third party, joined into one text. */
  Map<String, String> addresses() {
    Map<String, String> joined = new TreeMap<>();
    addresses.forEach((name, all) -> joined.put(name, String.join(" or ", all)));
    return joined;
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
      }
      reportIfWithdrawn(call.id, call.destination, row, fate);
      ByteWriter value =
          rows.computeIfAbsent(new RowKey(LedgerCall.rowKey(row)), _ -> new ByteWriter());
      if (value.size() < MOST_ROW_BYTES) {
        new LedgerCall(call.destination, row.intent().head(), row.intent().body(), fate)
            .writeTo(value);
      }
    }
    return rows;
  }
}
