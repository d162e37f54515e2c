package dev.semel.engine.command;

import dev.semel.api.Transaction;
import dev.semel.app.Handlers;
import dev.semel.app.WriteSet;
import dev.semel.engine.command.HandlerRun.EmittedCall;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.request.GroupReply;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of the outcome handler of a call or a message. */
abstract class OutcomeRun implements Trigger.OfOutcome {
  private final EffectRow row;
  private final @Nullable LiveChain chain;
  private final HandlerFailures failures;
  private @Nullable Function<Transaction, Object> handler;
  private boolean isWithdrawn;

  OutcomeRun(EffectRow row, @Nullable LiveChain chain, HandlerFailures failures) {
    this.row = row;
    this.chain = chain;
    this.failures = failures;
  }

  /** That of its call or message. */
  abstract String id();

  /** Schedules another run after a failure. */
  abstract void postpone(String why);

  /** Closes the effect in the entry that has its handler's decision, which emitted these calls. */
  abstract void close(List<EmittedCall> calls);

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
    handler = app == null ? null : app.outcome(row.intent(), answer, isOfMessage);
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

  @Override
  public final Object apply(Transaction transaction) {
    return Objects.requireNonNull(handler).apply(transaction);
  }

  @Override
  public final String nameOf(HandlerRun run) {
    return ActionKeys.nameOfRun(run.secret(), row, isWithdrawn, id());
  }

  @Override
  public final String handlerName() {
    return row.intent().handler();
  }

  @Override
  public final void onFailed(Throwable cause) {
    failures.failed(row.appKey().app(), handlerName(), cause);
    postpone("the outcome handler " + handlerName() + HandlerFailures.describe(cause));
  }

  @Override
  public void onDecided(HandlerRun run) {
    onHandled(run.calls());
  }

  private void onHandled(List<EmittedCall> calls) {
    if (chain != null) {
      chain.onHandled();
    }
    close(calls);
  }
}
