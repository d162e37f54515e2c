package dev.semel.engine.app;

import dev.semel.api.Transaction;
import dev.semel.engine.log.EffectRow;
import dev.semel.engine.outbox.OpenEffect;
import dev.semel.engine.port.Answer;
import dev.semel.engine.view.Slot;
import java.util.List;
import java.util.function.Function;

/** Runs outcome handlers. One's decisions and the acknowledgement go into the same entry. */
final class Outcomes {
  private static final byte[] NO_INPUT = new byte[0];

  private final AppContext context;
  private final Failures failures;

  Outcomes(AppContext context, Failures failures) {
    this.context = context;
    this.failures = failures;
  }

  void take(OpenEffect effect, Answer answer) {
    take(effect, answer, List.of());
  }

  private void take(OpenEffect effect, Answer answer, List<Slot> kept) {
    EffectRow row = effect.row();
    Handlers app = context.apps().get(row.subject().app());
    Function<Transaction, Object> handler = app == null ? null : app.outcome(row.intent(), answer);
    if (handler == null) {
      fail(effect, answer, new IllegalStateException("this node has no such outcome handler"));
      return;
    }
    HandlerRun run =
        new HandlerRun(context, row.subject(), NO_INPUT, Handlers.OUTCOME_DESTINATIONS);
    switch (run.run(handler)) {
      case HandlerRun.NeedsRow(Slot slot) -> {
        List<Slot> keep = run.rowsWith(kept);
        context.tip().whenLoaded(slot, keep, () -> take(effect, answer, keep));
      }
      case HandlerRun.Threw(Throwable cause) -> fail(effect, answer, cause);
      case HandlerRun.Refused(var refusal, _) -> fail(effect, answer, refusal);
      case HandlerRun.Returned _ -> {
        run.commit(row.origin());
        context.outbox().close(effect);
      }
    }
  }

  private void fail(OpenEffect effect, Answer answer, Throwable cause) {
    String handler = effect.row().intent().handler();
    failures.failed(effect.row().subject().app(), handler, cause);
    context
        .outbox()
        .postpone(effect, answer, "the outcome handler " + handler + " failed: " + cause);
  }
}
