package dev.semel.engine.command;

import dev.semel.engine.command.HandlerRun.EmittedCall;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.purge.Purges;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.effect.OnceName;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Stage;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Turn;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Takes outcomes from the outbox and runs their handlers. A handler's decisions and its effect's
 * acknowledgement share one entry.
 */
final class Outcomes {
  /** Enough for the misses to overlap, and few enough that a slice of time gets through them. */
  private static final int READ_AHEAD = 32;

  private final DecisionLog log;
  private final PendingState pending;
  private final Outbox outbox;
  private final GroupMessages messages;
  private final Turn turn;
  private final GroupApplications apps;
  private final Runner runner;
  private final Twins twins;
  private final Purges purges;
  private final SettlementWaits settlements;
  private final HandlerFailures failures;
  private final RowHints hints;
  private final HeldAnswers heldAnswers;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the reads.
  private long readAheadSum;

  Outcomes(
      DecisionLog log,
      PendingState pending,
      Outbox outbox,
      GroupMessages messages,
      Turn turn,
      GroupApplications apps,
      Runner runner,
      Twins twins,
      Purges purges,
      SettlementWaits settlements,
      HandlerFailures failures) {
    this.log = log;
    this.pending = pending;
    this.outbox = outbox;
    this.messages = messages;
    this.turn = turn;
    this.apps = apps;
    this.runner = runner;
    this.twins = twins;
    this.purges = purges;
    this.settlements = settlements;
    this.failures = failures;
    hints = new RowHints(pending);
    heldAnswers = new HeldAnswers(outbox);
  }

  /** Runs outcomes for as long as some wait, there is room for their decisions, and time. */
  void run(BooleanSupplier hasTime) {
    outbox.beforeOutcomes();
    outbox.forEachNearingOutcome(this::fetchRecords);
    turn.run(() -> runEach(hasTime), outbox::afterOutcomes);
  }

  private void runEach(BooleanSupplier hasTime) {
    for (int taken = 0; log.hasRoom(); taken++) {
      if (taken % READ_AHEAD == 0) {
        readAhead();
      }
      AnsweredCall outcome = outbox.takeOutcome();
      if (outcome == null) {
        break;
      } else if (outcome.hasHandler()) {
        JoinPlace join = JoinPlace.of(outcome.row());
        if (join == null || !heldAnswers.tryHold(outcome, join)) {
          run(outcome, new Restarts());
        }
      } else {
        close(outcome);
      }
      if (!hasTime.getAsBoolean()) {
        break;
      }
    }
  }

  /** Has reader threads load a late handler's records, which costs the loop half as much. */
  private void fetchRecords(OpenEffect effect) {
    KeptNames.of(effect.row()).rowKeys(effect.row().appKey()).forEach(pending::findOrFetch);
  }

  /**
   * Brings what the handlers will read into the processor's cache. Each would wait for a chain of
   * about eight misses. A short loop here follows one link of every chain, so its misses overlap.
   */
  private void readAhead() {
    List<AnsweredCall> effects = outbox.nextOutcomes(READ_AHEAD);
    long sum = 0;
    for (int i = 0; i < effects.size(); i++) {
      AnsweredCall effect = effects.get(i);
      LiveChain chain = effect.chain();
      sum += effect.row().commandId() + effect.rowHashes().length;
      sum += chain == null ? 0 : chain.waitingHandlers();
    }
    for (int i = 0; i < effects.size(); i++) {
      AnsweredCall effect = effects.get(i);
      sum +=
          effect.row().appKey().prefix().length + (effect.row().intent().terms() == null ? 0 : 1);
      sum += effect.row().progress() instanceof EffectProgress.Plain ? 0 : 1;
      sum += hints.touch(effect.destination(), effect.rowHashes(), false);
    }
    for (int i = 0; i < effects.size(); i++) {
      AnsweredCall effect = effects.get(i);
      sum += effect.row().intent().context().length() + effect.row().fields().encodedBytes();
      sum += hints.touch(effect.destination(), effect.rowHashes(), true);
    }
    readAheadSum = sum;
  }

  /** Tells an operator what the service did, in the entry that closes an orphan. */
  private void keepUnheard(OpenEffect effect) {
    DestinationQueue queue = outbox.queueOf(effect);
    messages.keepUnheard(
        effect.row(),
        "its key was purged, so no handler heard that call %s to %s %s%s%s"
            .formatted(
                effect.id(),
                queue.name(),
                effect.answer().isWithdrawn()
                    ? "was withdrawn"
                    : (effect.answer().succeeded() ? "succeeded" : "failed")
                        + " with HTTP "
                        + effect.answer().status(),
                queue.kind() == DestinationKind.IDEMPOTENCY_KEY
                    ? "; its idempotency key is " + effect.row().idempotencyKey(effect.id())
                    : "",
                OutcomeRun.besideOrphan(effect.row())));
  }

  private void run(AnsweredCall outcome, Restarts restarts) {
    OfCall run = new OfCall(outcome, restarts);
    if (!purges.orphans(outcome.row())) {
      run.start(runner, apps, twins, outcome.answer(), false, restarts);
      return;
    }
    if (!outcome.answer().isWithdrawn() || JoinPlace.of(outcome.row()) != null) {
      keepUnheard(outbox.effectOf(outcome));
    }
    run.skip();
  }

  private final class OfCall extends OutcomeRun {
    private final AnsweredCall outcome;
    private final Restarts restarts;

    OfCall(AnsweredCall outcome, Restarts restarts) {
      super(outcome.row(), outcome.chain(), failures, heldAnswers);
      this.outcome = outcome;
      this.restarts = restarts;
    }

    @Override
    String id() {
      return outbox.queueOf(outcome).effectId(outcome.sequence()).toString();
    }

    @Override
    void await(RowRef row, List<RowRef> keep) {
      OpenEffect effect = outbox.effectOf(outcome);
      outbox.onFetching(effect);
      pending.whenLoaded(row, keep, () -> resume(effect, restarts), null);
    }

    @Override
    public void onDecided(HandlerRun run) {
      hints.onRun(outcome.destination(), outcome.rowHashes(), run.decision().records());
      super.onDecided(run);
    }

    @Override
    void keepUnheard(String detail) {
      messages.keepUnheard(outcome.row(), detail);
    }

    @Override
    void postpone(String why) {
      outbox.queueOf(outcome).postpone(outbox.effectOf(outcome), why);
      log.sealIfFull();
    }

    @Override
    void close(List<EmittedCall> calls) {
      DestinationQueue queue = outbox.queueOf(outcome);
      OnceName freed = outcome.answer().isWithdrawn() ? HeldNames.freedBy(outcome.row()) : null;
      if (freed != null && calls.stream().anyMatch(it -> freed.equals(it.row().onceName()))) {
        queue.handOnName(outbox.effectOf(outcome));
      }
      if (queue.isDraining()) {
        calls.forEach(each -> queue.feeds(each.queue()));
      }
      Outcomes.this.close(outcome);
    }
  }

  /** Runs an outcome that has been taken, or queues it again if it cannot run now. */
  void resume(OpenEffect effect, Restarts restarts) {
    if (effect.stage() == Stage.CLOSED) {
      return; // An operator has discarded it.
    } else if (log.hasRoom() && turn.isUnderWay()) {
      run(AnsweredCall.of(effect), restarts);
    } else {
      outbox.putBack(effect);
    }
  }

  private void close(AnsweredCall outcome) {
    if (outbox.close(outcome)) {
      settlements.check(outcome.commandId());
    }
    log.sealIfFull();
  }
}
