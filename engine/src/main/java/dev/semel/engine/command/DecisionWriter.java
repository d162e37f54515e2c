package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.Decision.Touched;
import dev.semel.engine.message.GroupMessages;
import dev.semel.format.Fields;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.KeptNames;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.primary.expiry.ExpiryWatermark;
import dev.semel.primary.expiry.Waiting;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies handlers' decisions to a primary's pending state and outbox, which log them. */
record DecisionWriter(
    DecisionLog log,
    GroupClock clock,
    PendingState pending,
    Outbox outbox,
    GroupMessages messages) {
  /** Outcome handlers mostly read the records that the run before them used: its first few. */
  private static final int MOST_EXPECTED_ROWS = 4;

  record EmittedCall(DestinationQueue queue, long sequence, EffectRow row) {
    EffectId id() {
      return queue.effectId(sequence);
    }
  }

  /**
   * Adds the writes and effects to the open entry, and returns the effects that are calls. It may
   * seal that entry first, so nothing that must commit with them may have been added yet.
   */
  List<EmittedCall> write(
      HandlerRun run,
      Decision<RowRef> decision,
      long commandId,
      @Nullable ActionKeys keys,
      @Nullable FollowOns followOns) {
    Pins pins = run.pins();
    if (pins != null) {
      pins.write();
    }
    boolean continues = false;
    for (Emitted effect : decision.effects()) {
      continues |= effect.intent().hasHandler();
    }
    KeptNames kept = continues ? run.keptNames() : KeptNames.NONE;
    if (continues) {
      extendOverdue(decision, commandId);
      if (!run.beginsChain()) {
        outbox.watermark().onContinued(new Waiting.Chain(run.appKey, kept));
      }
    }
    for (Touched<RowRef> record : decision.records()) {
      if (record.isWritten()) {
        Duration lifetime = record.lifetime();
        long least = pins == null ? 0 : pins.leastBucket(record.row());
        long bucket = lifetime == null ? Row.PERMANENT : Math.max(least, clock.bucketFor(lifetime));
        pending.write(record.row(), record.value(), bucket);
      }
    }
    for (int i = 0; i < decision.cancelled().size(); i++) {
      outbox.cancellations().add(EffectName.of(run.appKey, decision.cancelled().get(i)));
    }
    if (decision.purges()) {
      run.writePurge(decision);
    }
    if (!decision.needsKeys()) {
      run.writeTimers(decision, null, null);
      return List.of();
    }
    int[] rowHashes =
        new int[continues ? Math.min(decision.records().size(), MOST_EXPECTED_ROWS) : 0];
    for (int i = 0; i < rowHashes.length; i++) {
      rowHashes[i] = pending.expect(decision.records().get(i).row());
    }
    List<Fields<EffectField>> fields =
        Objects.requireNonNull(keys).commit(outbox.watermark().bucketOfRetention());
    run.writeTimers(decision, keys, followOns);
    List<EmittedCall> effects = new ArrayList<>(decision.effects().size());
    for (int i = 0; i < fields.size(); i++) {
      Emitted effect = decision.effects().get(i);
      Fields<EffectField> own = run.withOrigin(fields.get(i));
      if (kept.isWholeKey() && !run.followsUnknownNames()) {
        own = own.with(EffectField.MANY_NAMES, 1);
      }
      EffectRow row =
          new EffectRow(commandId, run.appKey, effect.intent(), EffectProgress.PLAIN)
              .withFields(
                  effect.intent().hasHandler() ? own.with(EffectField.KEPT, kept.encode()) : own);
      if (effect.target() != null) {
        messages.send(
            effect.target(), followOns == null ? row : followOns.beginMessage(row), keys.chain());
        continue;
      }

      DestinationQueue queue = Objects.requireNonNull(outbox.queue(effect.destination()));
      EffectRow call = rowOfCall(run, effect, queue, row, followOns);
      effects.add(new EmittedCall(queue, queue.emit(call, rowHashes, keys.chain()), call));
    }
    return effects;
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
