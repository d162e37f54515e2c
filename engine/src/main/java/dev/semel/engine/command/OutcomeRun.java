package dev.semel.engine.command;

import dev.semel.api.Transaction;
import dev.semel.app.Gathering;
import dev.semel.app.GivenOutcome;
import dev.semel.app.Handlers;
import dev.semel.app.WriteSet;
import dev.semel.engine.command.HandlerRun.EmittedCall;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.outbox.effect.Slot;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.state.RowRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of the outcome handler of a call or a message. */
abstract class OutcomeRun implements Trigger.OfOutcome {
  private final EffectRow row;
  private final @Nullable LiveChain chain;
  private final HandlerFailures failures;
  private @Nullable Function<Transaction, Object> handler;
  private boolean isWithdrawn;

  // For a joined effect: its place, and the answers of its join that close with it.
  private final @Nullable JoinPlace join;
  private final HeldAnswers heldAnswers;
  private List<Slot> companions = List.of();
  private @Nullable Gathering gathering;

  OutcomeRun(
      EffectRow row, @Nullable LiveChain chain, HandlerFailures failures, HeldAnswers heldAnswers) {
    this.row = row;
    this.chain = chain;
    this.failures = failures;
    this.heldAnswers = heldAnswers;
    join = JoinPlace.of(row);
  }

  /** That of its call or message. */
  abstract String id();

  /** Schedules another run for when a row has come. */
  abstract void await(RowRef missing, List<RowRef> keep);

  /** Schedules another run after a failure. */
  abstract void postpone(String why);

  /** Closes the effect in the entry that has its handler's decision, which emitted these calls. */
  abstract void close(List<EmittedCall> calls);

  /** Keeps a note for an operator, in the entry that closes the effect. */
  abstract void keepUnheard(String detail);

  /**
   * What an operator must know of an orphan besides its own answer, since its key's records went.
   */
  static String besideOrphan(EffectRow orphan) {
    return JoinPlace.of(orphan) == null
        ? ""
        : "; it was joined with other effects, which may have succeeded unheard too";
  }

  /** Closes an orphan, whose handler never runs. */
  final void skip() {
    onHandled(List.of());
  }

  final void start(
      Runner runner,
      GroupApplications apps,
      Twins twins,
      ServiceAnswer answer,
      boolean isOfMessage,
      Restarts restarts) {
    Handlers app = apps.get(row.appKey().app());
    if (app != null && join == null) {
      handler = app.outcome(row.intent(), answer, isOfMessage);
    } else if (app != null && join != null) {
      gathering = gather(join, answer, isOfMessage);
      handler = app.outcome(row.intent(), gathering);
    }
    if (handler == null) {
      var lack = apps.lacks(row.appKey().app(), kind(), handlerName());
      boolean awaitsJars = lack.problem() == GroupReply.Problem.OVERLOADED;
      onFailed(awaitsJars ? new NotReady(lack.detail()) : new IllegalStateException(lack.detail()));
      return;
    }
    HandlerRun run =
        runner.begin(row.appKey(), WriteSet.NO_INPUT, Handlers.OUTCOME_DESTINATIONS, restarts);
    isWithdrawn = answer.isWithdrawn();
    run.follows(row, chain);
    run.mayHaveTwin(twins.ofOutcome(row));
    runner.run(run, this);
  }

  private Gathering gather(JoinPlace own, ServiceAnswer answer, boolean isOfMessage) {
    companions = chain == null ? List.of() : heldAnswers.take(chain, own);
    List<GivenOutcome> inHand = new ArrayList<>(companions.size() + 1);
    for (int i = 0; i < companions.size(); i++) {
      Slot slot = companions.get(i);
      int index = Objects.requireNonNull(JoinPlace.of(slot.row())).index();
      inHand.add(new GivenOutcome(slot.answer(), slot.row().intent().context(), false, index));
    }
    inHand.add(new GivenOutcome(answer, row.intent().context(), isOfMessage, own.index()));
    return new Gathering(row.commandId(), own, inHand);
  }

  private void putBackCompanions() {
    if (chain != null) {
      heldAnswers.putBack(chain, companions);
    }
  }

  @Override
  public final void onNeedsRow(RowRef missing, List<RowRef> keep) {
    putBackCompanions();
    await(missing, keep);
  }

  @Override
  public final Object apply(Transaction transaction) {
    return Objects.requireNonNull(handler).apply(transaction);
  }

  @Override
  public final UUID nameOf(HandlerRun run) {
    return join != null
        ? ActionKeys.nameOfRun(run.secret(), row, join)
        : ActionKeys.nameOfRun(run.secret(), row, isWithdrawn, this::id);
  }

  @Override
  public final String handlerName() {
    return row.intent().handler();
  }

  @Override
  public final void onFailed(Throwable cause) {
    putBackCompanions();
    failures.failed(row.appKey().app(), handlerName(), cause);
    postpone("the outcome handler " + handlerName() + HandlerFailures.describe(cause));
  }

  @Override
  public void onDecided(HandlerRun run) {
    if (gathering != null && run.decision().purges() && gathering.gaveSuccessAfterAnother()) {
      keepUnheard(
          "its key was purged as its join broke, so effects that were joined with "
              + id()
              + " may have succeeded unheard");
    }
    onHandled(run.calls());
  }

  private void onHandled(List<EmittedCall> calls) {
    if (chain != null) {
      chain.onHandled();
    }
    heldAnswers.close(companions);
    close(calls);
  }
}
