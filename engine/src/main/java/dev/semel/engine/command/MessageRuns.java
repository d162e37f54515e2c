package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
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
import dev.semel.engine.purge.Purges;
import dev.semel.format.FeatureLevel;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.Lineage;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands of the messages that come to a group, and the outcome handlers of those that it
 * has sent.
 */
final class MessageRuns {
  private static final ServiceAnswer CANCELLED =
      MessageRules.refusal(410, "an operator has cancelled this message");

  private final GroupId group;
  private final DecisionLog log;
  private final PendingState pending;
  private final Outbox outbox;
  private final GroupMessages messages;
  private final GroupApplications apps;
  private final Runner runner;
  private final Twins twins;
  private final Purges purges;
  private final DecisionAdmission admission;
  private final SettlementWaits settlements;
  private final HandlerFailures failures;

  MessageRuns(
      GroupId group,
      DecisionLog log,
      PendingState pending,
      Outbox outbox,
      GroupMessages messages,
      GroupApplications apps,
      Runner runner,
      Twins twins,
      Purges purges,
      DecisionAdmission admission,
      SettlementWaits settlements,
      HandlerFailures failures) {
    this.group = group;
    this.log = log;
    this.pending = pending;
    this.outbox = outbox;
    this.messages = messages;
    this.apps = apps;
    this.runner = runner;
    this.twins = twins;
    this.purges = purges;
    this.admission = admission;
    this.settlements = settlements;
    this.failures = failures;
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
    byte[] input = ValueJson.normalize(message.input());
    HandlerRun run = runner.begin(message.target(), input, declared.destinations(), restarts);
    run.continuesTrace(message.trace());
    run.receives(message.hops(), message.restartLead(), message.jarReadsReply());
    run.followsTiming(message.byTiming());
    if (message.handling() != Notice.Handling.RUN) {
      run.mayHaveTwin(twins.since(outbox.doubts().partingMillis(), chainOf(message)));
    }
    runner.run(run, new Delivery(message, declared, restarts));
  }

  /** One run of a message's command. */
  private final class Delivery implements Trigger.OfCommand {
    private final Notice.Message message;
    private final Handlers.Command<?> declared;
    private final Restarts restarts;

    Delivery(Notice.Message message, Handlers.Command<?> declared, Restarts restarts) {
      this.message = message;
      this.declared = declared;
      this.restarts = restarts;
    }

    @Override
    public Object apply(Transaction transaction) {
      return declared.run(transaction);
    }

    @Override
    public String handlerName() {
      return message.command();
    }

    @Override
    public void onNeedsRow(RowRef row, List<RowRef> keep) {
      pending.whenLoaded(row, keep, () -> runCommand(message, restarts), null);
    }

    /** The next jar may know the field, so this is no refusal. */
    @Override
    public void onMalformed(MalformedInput malformed) {
      onHeldBack("the input does not fit: " + malformed.getMessage());
    }

    @Override
    public void onFailed(Throwable cause) {
      failures.failed(message.target().app(), message.command(), cause);
      onHeldBack("the command" + HandlerFailures.describe(cause));
    }

    @Override
    public void onRefused(Refusal refusal, byte[] reply) {
      answer(message, ServiceAnswer.ofStatus(refusal.status(), reply, false));
    }

    @Override
    public @Nullable String whyNot(Decision<RowRef> decision) {
      boolean isOwn = message.ticket().group() == group.group();
      return admission.whyNot(DecisionAdmission.Source.of(message, isOwn), decision);
    }

    @Override
    public void onHeldBack(String why) {
      messages.incoming().fail(message, why);
    }

    @Override
    public Lineage rootOf(HandlerRun run) {
      return chainOf(message);
    }

    @Override
    public void onDecided(HandlerRun run) {
      answer(message, ServiceAnswer.ofStatus(200, run.decision().reply(), false));
    }
  }

  private Lineage chainOf(Notice.Message message) {
    return ReservedNames.isScheduledRun(message.command())
            && log.featureLevel() >= FeatureLevel.STORED_EFFECTS
        ? ActionKeys.rootOfScheduledRun(
            log.secret(), message.target(), message.command(), message.input())
        : ActionKeys.rootOfMessage(message.root(), message.ticket().call(), message.forked());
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
    boolean isOrphan = purges.orphans(row);
    if (!row.intent().hasHandler()) {
      close(message, isOrphan);
      return;
    }
    OutcomeRun run =
        new OutcomeRun(row, message.chain(), failures, new HeldAnswers(outbox)) {
          @Override
          void await(RowRef missing, List<RowRef> keep) {
            pending.whenLoaded(missing, keep, () -> runOutcome(message, restarts), null);
          }

          @Override
          String id() {
            return message.row().id().toString();
          }

          @Override
          void keepUnheard(String detail) {
            messages.keepUnheard(row, detail);
          }

          @Override
          void postpone(String why) {
            messages.outgoing().postpone(message, why);
            log.sealIfFull();
          }

          @Override
          void close(List<HandlerRun.EmittedCall> calls) {
            MessageRuns.this.close(message, isOrphan);
          }
        };
    if (isOrphan) {
      if (JoinPlace.of(row) != null) {
        messages.keepUnheard(
            row,
            "its key was purged, so no handler heard the answer to message "
                + message.row().id()
                + OutcomeRun.besideOrphan(row));
      }
      run.skip();
    } else {
      run.start(runner, apps, twins, message.answer(), true, restarts);
    }
  }

  private void close(OpenMessage message, boolean isOrphan) {
    messages.outgoing().close(message, isOrphan);
    settlements.check(message.row().effect().commandId());
    log.sealIfFull();
  }
}
