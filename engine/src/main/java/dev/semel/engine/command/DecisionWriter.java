package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.Decision.Touched;
import dev.semel.app.RunOrigin;
import dev.semel.engine.command.HandlerRun.EmittedCall;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.effect.Nonce;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.primary.expiry.ExpiryWatermark;
import dev.semel.primary.expiry.Waiting;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.SharedEffects;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies handlers' decisions to a primary's pending state and outbox, which log them. */
record DecisionWriter(
    DecisionLog log,
    GroupClock clock,
    PendingState pending,
    Outbox outbox,
    GroupMessages messages,
    Purges purges,
    TimerWriter timers,
    Twins twins,
    StoringCommands storing) {
  /**
   * Adds the writes and effects to the open entry, and the calls to the run. It may seal that entry
   * first, so nothing that must commit with them may have been added yet.
   */
  void write(HandlerRun run, long commandId) {
    run.writeUnder(commandId);
    Decision<RowRef> decision = run.decision();
    Pins pins = run.pins();
    if (pins != null) {
      pins.write();
    }
    boolean continues = decision.stores();
    for (int i = 0; i < decision.effects().size(); i++) {
      continues |= decision.effects().get(i).intent().hasHandler();
    }
    KeptNames kept = continues ? run.keptNames() : KeptNames.NONE;
    if (continues) {
      extendOverdue(decision, commandId);
      if (run.parent() != null) {
        outbox.watermark().onContinued(new Waiting.Chain(run.appKey(), kept));
      }
    }
    if (decision.stores()) {
      noteStoring(run, commandId);
    }
    writeRecords(decision, pins);
    for (int i = 0; i < decision.keptNames().size(); i++) {
      run.onceNames().keep(decision.keptNames().get(i));
    }
    ListChange listChange = run.listChange();
    if (listChange != null) {
      listChange.write(pending);
    }
    for (int i = 0; i < decision.cancelled().size(); i++) {
      outbox.cancellations().add(EffectName.of(run.appKey(), decision.cancelled().get(i)));
    }
    if (decision.purges()) {
      run.onPurged(purges.add(run.appKey(), decision, run.answerRow()));
    }
    ActionKeys keys = run.keys();
    if (keys == null) {
      writeTimers(run);
      return;
    }
    int[] rowHashes = RowHints.of(decision.records(), continues, pending);
    keys.commit();
    writeTimers(run);
    for (int i = 0; i < decision.effects().size(); i++) {
      Emitted effect = decision.effects().get(i);
      RunOrigin stored = effect.origin();
      FollowOns followOns =
          stored == null ? run.followOns() : twins.ofStored(run.followOns(), stored);
      Fields<EffectField> own = run.fieldsOf(i, kept);
      EffectRow row =
          new EffectRow(
              commandId, run.appKey(), effect.intent(), EffectProgress.PLAIN, Nonce.NONE, 0, own);
      if (effect.target() != null) {
        messages.send(
            effect.target(), followOns == null ? row : followOns.beginMessage(row), keys.chain());
      } else {
        DestinationQueue queue = Objects.requireNonNull(outbox.queue(effect.destination()));
        EffectRow call = rowOfCall(run, effect, queue, row, followOns);
        run.calls().add(new EmittedCall(queue, queue.emit(call, rowHashes, keys.chain()), call));
      }
    }
  }

  /** The run may have no effect of its own that holds its ID and its records. */
  private void noteStoring(HandlerRun run, long commandId) {
    if (run.decision().shares()) {
      storing.add(SharedEffects.idOf(run.appKey()), commandId);
    }
    if (run.parent() == null) {
      log.entry().useCommandId(commandId);
    } else {
      outbox.watermark().onStored(commandId);
    }
  }

  private void writeRecords(Decision<RowRef> decision, @Nullable Pins pins) {
    for (int i = 0; i < decision.records().size(); i++) {
      Touched<RowRef> record = decision.records().get(i);
      if (record.hasValue()) {
        Duration lifetime = record.lifetime();
        long least = pins == null ? 0 : pins.leastBucket(record.row());
        long bucket = lifetime == null ? Row.PERMANENT : Math.max(least, clock.bucketFor(lifetime));
        pending.write(record.row(), decision.values(), record.start(), record.length(), bucket);
      } else if (record.isWritten()) {
        pending.write(record.row(), null, Row.PERMANENT);
      }
    }
  }

  /** The run's keys must have been committed. */
  private void writeTimers(HandlerRun run) {
    if (run.decision().timers().isEmpty()) {
      return;
    }
    FollowOns followOns = run.followOns();
    // One that is due already queues behind the others, so a chain that catches up starves none.
    long[] dueMillis = run.decision().dueMillis(timers.reachedMillis() + 1);
    for (int i = 0; i < run.decision().timers().size(); i++) {
      Decision.TimerChange<RowRef> change = run.decision().timers().get(i);
      if (change.schedules()) {
        ActionKeys keys = Objects.requireNonNull(run.keys());
        timers.schedule(
            change,
            dueMillis[i],
            keys.drawForTimer(i, followOns != null && followOns.mayNamesDiffer()),
            run.keptNames(),
            followOns == null ? 0 : followOns.earliestMillis(),
            run.restartMillis(),
            keys.mayTimersDiffer(),
            run.timingOf(change.name()));
      } else {
        timers.unschedule(change);
      }
    }
  }

  private EffectRow rowOfCall(
      HandlerRun run,
      Emitted call,
      DestinationQueue queue,
      EffectRow plain,
      @Nullable FollowOns followOns) {
    String name = call.onceName();
    EffectRow row =
        name == null
            ? plain
            : plain.withFields(run.onceNames().take(name, plain.fields(), queue, log.secret()));
    row = followOns == null ? row : followOns.begin(call.destination(), row);
    return name == null ? row : run.onceNames().holdIfDropped(name, row);
  }

  /**
   * Extends the records that a handler read although the watermark may pass them while their chain
   * waits. They were visible only because it lags the clock. That changes no value, so it need not
   * commit with the decision.
   */
  private void extendOverdue(Decision<RowRef> decision, long commandId) {
    ExpiryWatermark watermark = outbox.watermark();
    long reachSeconds = watermark.reachSeconds(commandId);
    for (Touched<RowRef> record : decision.records()) {
      if (!record.isWritten() && Row.expiresBy(record.row().bucket(), reachSeconds)) {
        List<RowRef> read =
            decision.records().stream().filter(it -> !it.isWritten()).map(Touched::row).toList();
        watermark.extend(read, reachSeconds, watermark.bucketAfter(reachSeconds));
        return;
      }
    }
  }
}
