package dev.semel.engine.command;

import dev.semel.api.Transaction;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.state.RowRef;
import java.util.List;
import java.util.function.Function;

/**
 * Runs outcome handlers. A handler's decisions and its effect's acknowledgement share one entry.
 */
final class Outcomes {
  private static final byte[] NO_INPUT = new byte[0];

  private final AppContext context;
  private final HandlerFailures failures;

  Outcomes(AppContext context, HandlerFailures failures) {
    this.context = context;
    this.failures = failures;
  }

  void onOutcome(OpenEffect effect, ServiceAnswer answer) {
    EffectRow row = effect.row();
    Handlers app = context.apps().get(row.appKey().app());
    Function<Transaction, Object> handler = app == null ? null : app.outcome(row.intent(), answer);
    if (handler == null) {
      fail(effect, answer, new IllegalStateException("this node has no such outcome handler"));
      return;
    }
    HandlerRun run = new HandlerRun(context, row.appKey(), NO_INPUT, Handlers.OUTCOME_DESTINATIONS);
    switch (run.run(handler)) {
      case HandlerRun.NeedsRow(RowRef ref) ->
          context
              .pending()
              .whenLoaded(ref, run.rowsWith(List.of()), () -> onOutcome(effect, answer));
      case HandlerRun.Threw(Throwable cause) -> fail(effect, answer, cause);
      case HandlerRun.Refused(var refusal, _) -> fail(effect, answer, refusal);
      case HandlerRun.Returned _ -> {
        run.commit(row.commandId());
        context.outbox().close(effect);
      }
    }
  }

  private void fail(OpenEffect effect, ServiceAnswer answer, Throwable cause) {
    String handler = effect.row().intent().handler();
    failures.failed(effect.row().appKey().app(), handler, cause);
    context
        .outbox()
        .postpone(effect, answer, "the outcome handler " + handler + " failed: " + cause);
  }
}
