package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Handlers;
import dev.semel.app.WriteSet;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Waiter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs queries, whose answers wait until all that they have read has committed. */
final class Queries {
  private final DecisionLog log;
  private final PendingState pending;
  private final GroupApplications apps;
  private final Runner runner;
  private final Answers answers;
  private final HandlerFailures failures;

  Queries(
      DecisionLog log,
      PendingState pending,
      GroupApplications apps,
      Runner runner,
      Answers answers,
      HandlerFailures failures) {
    this.log = log;
    this.pending = pending;
    this.apps = apps;
    this.runner = runner;
    this.answers = answers;
    this.failures = failures;
  }

  void submit(GroupRequest.Query request, Consumer<GroupReply> then) {
    new Query(request, then).run();
  }

  /** One query. It starts afresh after each fetch. */
  private final class Query implements Trigger.OfQuery, Runnable {
    private final GroupRequest.Query request;
    private final Consumer<GroupReply> then;
    private final Restarts restarts = new Restarts();
    private @Nullable Function<Transaction, Object> handler;

    Query(GroupRequest.Query request, Consumer<GroupReply> then) {
      this.request = request;
      this.then = then;
    }

    @Override
    public void run() {
      Handlers app = apps.get(request.app());
      handler = app == null ? null : app.query(request.name(), request.parameters());
      if (handler == null) {
        log.await(Waiter.ofRead(apps.lacks(request.app(), kind(), request.name()), then));
      } else {
        AppKey appKey = AppKey.of(request.app(), request.key());
        runner.run(runner.begin(appKey, WriteSet.NO_INPUT, List.of(), restarts), this);
      }
    }

    @Override
    public Object apply(Transaction transaction) {
      return Objects.requireNonNull(handler).apply(transaction);
    }

    @Override
    public String handlerName() {
      return request.name();
    }

    @Override
    public void onNeedsRow(RowRef row, List<RowRef> keep) {
      pending.whenLoadedForQuery(row, keep, this, then);
    }

    @Override
    public void onFailed(Throwable cause) {
      log.await(Waiter.ofRead(failures.failed(request.app(), request.name(), cause), then));
    }

    @Override
    public void onRefused(Refusal refusal, byte[] reply) {
      answers.toQuery(refusal.status(), reply, then);
    }

    @Override
    public void onDecided(HandlerRun run) {
      answers.toQuery(200, run.decision().reply(), then);
    }
  }
}
