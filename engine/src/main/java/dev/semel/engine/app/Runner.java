package dev.semel.engine.app;

import dev.semel.api.Transaction;
import dev.semel.engine.log.Subject;
import dev.semel.engine.outbox.OpenEffect;
import dev.semel.engine.outbox.Outbox;
import dev.semel.engine.outbox.OutcomeTaker;
import dev.semel.engine.port.Answer;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Reply.Problem;
import dev.semel.engine.request.Request;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.GroupClock;
import dev.semel.engine.view.Slot;
import dev.semel.engine.view.Tip;
import dev.semel.engine.view.ViewContext;
import dev.semel.engine.view.Waiter;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each command, query and outcome of one view to its application's handler. */
public final class Runner implements OutcomeTaker {
  private static final byte[] NO_INPUT = new byte[0];

  private final AppContext context;
  private final Fetches fetches;
  private final Settlements settlements;
  private final Failures failures;
  private final Commands commands;
  private final Outcomes outcomes;

  public Runner(
      ViewContext view,
      DecisionLog log,
      GroupClock clock,
      Tip tip,
      Outbox outbox,
      Map<String, Handlers> apps) {
    context = new AppContext(view, log, clock, tip, outbox, apps);
    fetches = new Fetches(tip);
    settlements = new Settlements(context);
    failures = new Failures(view);
    commands = new Commands(context, fetches, settlements, failures);
    outcomes = new Outcomes(context, failures);
  }

  public void command(Request.Command request, Consumer<Reply> then) {
    Handlers app = appFor(request.app(), request.key(), request.body().length, then);
    if (app != null) {
      commands.submit(request, app, then);
    }
  }

  public void query(Request.Query request, Consumer<Reply> then) {
    Handlers app = appFor(request.app(), request.key(), 0, then);
    if (app == null) {
      return;
    }
    Function<Transaction, Object> handler = app.query(request.name(), request.parameters());
    if (handler == null) {
      then.accept(new Reply.Failure(Problem.NOT_FOUND, app.lacks("query", request.name())));
    } else {
      context.view().counters().count(Event.QUERY);
      run(request, handler, List.of(), then);
    }
  }

  @Override
  public void take(OpenEffect effect, Answer answer) {
    outcomes.take(effect, answer);
  }

  @Override
  public void onQuiet(long origin) {
    settlements.check(origin);
  }

  public void tick() {
    settlements.tick();
  }

  /** Tells those who wait for effects that their commands have committed, and no more. */
  public void giveUpSettlements() {
    settlements.giveUpAll();
  }

  public int waitingForDisk() {
    return fetches.waiting();
  }

  public long commandCount() {
    return commands.count();
  }

  private @Nullable Handlers appFor(String name, String key, int bodyBytes, Consumer<Reply> then) {
    Handlers app = context.apps().get(name);
    if (app == null) {
      then.accept(new Reply.Failure(Problem.NOT_FOUND, "no application is named " + name));
      return null;
    }
    Reply.Failure failure = Handlers.check(key, bodyBytes, context.view().limits());
    if (failure != null) {
      then.accept(failure);
      return null;
    }
    return app;
  }

  private void run(
      Request.Query request,
      Function<Transaction, Object> handler,
      List<Slot> kept,
      Consumer<Reply> then) {
    HandlerRun run =
        new HandlerRun(context, Subject.of(request.app(), request.key()), NO_INPUT, List.of());
    switch (run.run(handler)) {
      case HandlerRun.NeedsRow(Slot slot) -> {
        List<Slot> keep = run.rowsWith(kept);
        fetches.await(slot, keep, () -> run(request, handler, keep, then), then);
      }
      case HandlerRun.Threw(Throwable cause) ->
          answer(failures.failed(request.app(), request.name(), cause), then);
      case HandlerRun.Refused(var refusal, byte[] reply) ->
          answer(done(refusal.status(), reply), then);
      case HandlerRun.Returned(byte[] reply) -> answer(done(200, reply), then);
    }
  }

  private Reply done(int status, byte[] body) {
    ViewContext view = context.view();
    return new Reply.Done(
        view.group().group(),
        view.term().view(),
        context.log().tipOp(),
        status,
        body,
        List.of(),
        false,
        false);
  }

  private void answer(Reply reply, Consumer<Reply> then) {
    context.log().await(Waiter.ofRead(reply, then));
  }
}
