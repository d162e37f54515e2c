package dev.semel.engine.command;

import dev.semel.app.Decision;
import dev.semel.app.HandlerLimits;
import dev.semel.app.Handlers;
import dev.semel.app.MessageRules;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.ValueJson;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.message.IncomingMessages;
import dev.semel.engine.message.Notice;
import dev.semel.engine.message.OpenMessage;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Lineage;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the commands of the messages that come to a group, and the outcome handlers of those that it
 * has sent.
 */
record MessageRuns(
    GroupId group,
    DecisionLog log,
    GroupClock clock,
    PendingState pending,
    Outbox outbox,
    GroupMessages messages,
    GroupApplications apps,
    HandlerRun.Factory runs,
    DecisionWriter writer,
    DecisionAdmission admission,
    Outcomes outcomes,
    SettlementWaits settlements,
    HandlerFailures failures) {

  private static final ServiceAnswer CANCELLED =
      MessageRules.refusal(410, "an operator has cancelled this message");

  MessageRuns {
    messages.outgoing().tellJarsBy(apps::isJar);
  }

  /** Outcomes and commands take turns, so that neither kind starves the other. */
  void run(BooleanSupplier hasTime) {
    if (!messages.hasWork()) {
      return;
    }
    messages.readBatches();
    boolean ran;
    do {
      ran = runNextOutcome();
      ran |= runNextCommand();
    } while (ran && hasTime.getAsBoolean());
  }

  private boolean runNextOutcome() {
    OpenMessage message = log.hasRoom() ? messages.outgoing().takeAnswered() : null;
    if (message != null) {
      runOutcome(message, new Restarts());
    }
    return message != null;
  }

  private boolean runNextCommand() {
    Notice.Message message = log.hasRoom() ? messages.incoming().take() : null;
    if (message != null) {
      runCommand(message, new Restarts());
    }
    return message != null;
  }

  private void runCommand(Notice.Message message, Restarts restarts) {
    IncomingMessages incoming = messages.incoming();
    if (!incoming.isDue(message)) {
      return;
    } else if (!log.hasRoom()) {
      incoming.putBack(message);
      return;
    } else if (message.cancelled() || message.hops() > HandlerLimits.MESSAGE_HOPS) {
      answer(message, message.cancelled() ? CANCELLED : MessageRules.TOO_DEEP);
      return;
    }
    String appName = message.target().app();
    Handlers app = apps.get(appName);
    Handlers.Command<?> declared = app == null ? null : app.command(message.command());
    if (declared == null) {
      incoming.fail(message, apps.lacks(appName, "command", message.command()).detail());
      return;
    }
    String overload = BacklogQuotas.overQuota(outbox, declared.destinations());
    if (overload != null) {
      incoming.fail(message, overload);
      return;
    }
    Consumer<Throwable> fail =
        cause -> {
          failures.failed(appName, message.command(), cause);
          incoming.fail(message, "the command" + HandlerFailures.describe(cause));
        };
    HandlerRun run =
        runs.begin(
            message.target(),
            ValueJson.normalize(message.input()),
            declared.destinations(),
            restarts);
    run.handlesMessage(message.jarReadsReply());
    run.continuesTrace(message.trace());
    run.receives(message.hops(), message.restartLead());
    if (message.handling() != Notice.Handling.RUN) {
      run.mayHaveTwin(runs.twins().since(outbox.doubts().partingMillis(), rootOf(message)));
    }
    switch (run.run("command", message.command(), declared::run, fail)) {
      case HandlerRun.NeedsRow(RowRef ref) ->
          pending.whenLoaded(
              ref, run.rowsWith(List.of()), () -> runCommand(message, restarts), null);
      // The next jar may know the field, so this is no refusal.
      case HandlerRun.Threw(MalformedInput malformed) ->
          incoming.fail(message, "the input does not fit: " + malformed.getMessage());
      case HandlerRun.Threw(Throwable cause) -> fail.accept(cause);
      case HandlerRun.Refused(var refusal, byte[] reply) ->
          answer(message, ServiceAnswer.ofStatus(refusal.status(), reply, false));
      case HandlerRun.Returned(var decision) -> decide(message, run, decision);
    }
  }

  private void decide(Notice.Message message, HandlerRun run, Decision<RowRef> decision) {
    boolean isOwn = message.ticket().group() == group.group();
    String whyNot = admission.whyNot(DecisionAdmission.Source.of(message, isOwn), decision);
    if (whyNot != null) {
      messages.incoming().fail(message, whyNot);
      return;
    }
    if (decision.needsKeys()) {
      long commandId = clock.nextCommandId();

      writer.write(
          run,
          decision,
          commandId,
          runs.keysOf(run.appKey, rootOf(message), new LiveChain(), false, decision),
          run.followOns());
    } else {
      writer.write(run, decision, CommandId.NONE, null, null);
    }
    answer(message, ServiceAnswer.ofStatus(200, decision.reply(), false));
  }

  private static Lineage rootOf(Notice.Message message) {
    return ActionKeys.rootOfMessage(message.root(), message.ticket().call(), message.forked());
  }

  private void answer(Notice.Message message, ServiceAnswer answer) {
    messages.incoming().answer(message, answer);
    log.sealIfFull();
  }

  private void runOutcome(OpenMessage message, Restarts restarts) {
    EffectRow row = message.row().effect();
    if (message.isDropped()) {
      return;
    } else if (!log.hasRoom()) {
      messages.outgoing().putBack(message);
      return;
    }
    // The handler may purge the key itself, and has heard the answer then.
    boolean isOrphan = runs.isOrphan(row);
    if (!row.intent().hasHandler()) {
      close(message, isOrphan);
      return;
    }
    outcomes.runHandler(
        row,
        message.answer(),
        true,
        message.chain(),
        restarts,
        new Outcomes.Ending() {
          @Override
          public void onMissing(RowRef missing, List<RowRef> keep) {
            pending.whenLoaded(missing, keep, () -> runOutcome(message, restarts), null);
          }

          @Override
          public void onFailed(String why) {
            messages.outgoing().postpone(message, why);
            log.sealIfFull();
          }

          @Override
          public void onDecided(List<DecisionWriter.EmittedCall> calls) {
            close(message, isOrphan);
          }
        });
  }

  private void close(OpenMessage message, boolean isOrphan) {
    messages.outgoing().close(message, isOrphan);
    settlements.check(message.row().effect().commandId());
    log.sealIfFull();
  }
}
