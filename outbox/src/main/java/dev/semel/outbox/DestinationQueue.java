package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.OpenEffect.Stage;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.limit.RateLimiter;
import dev.semel.primary.report.DestinationReport;
import java.util.function.Predicate;

/**
 * One group's effects for one destination. It moves each effect from stage to stage. A backlog or
 * failure here does not slow another destination.
 */
public final class DestinationQueue extends QueueParts {
  /** A handler's exception may quote a whole answer. Each effect keeps this many characters. */
  private static final int LONGEST_DETAIL = 500;

  /**
   * A take-over counts as finished when fewer inherited effects than this remain to be checked,
   * since some may be in progress for good. The receiver has had to keep all their outcomes, so the
   * next report of closed effects is then brought forward.
   */
  private static final int STRAGGLERS = 1024;

  public final OperatorControls controls;
  public final QueueStatus status;
  final QueueDriver driver;
  private final EffectLoader loader;

  DestinationQueue(
      Common common,
      SendGate gate,
      RateLimiter limiter,
      int number,
      AppliedDestination applied,
      boolean undeclared) {
    super(common, limiter, number, applied, undeclared);
    controls = new OperatorControls(this);
    loader = new EffectLoader(this);
    status = new QueueStatus(this);
    driver = new QueueDriver(this, gate, loader);
    loader.admitUnstored(applied);
  }

  /** Notes that an outcome handler of this queue has emitted to another, during a drain. */
  public void feeds(DestinationQueue next) {
    driver.feeds(next.driver);
  }

  public boolean isDraining() {
    return driver.isDraining();
  }

  public DestinationKind kind() {
    return declared.kind();
  }

  public String name() {
    return declared.name();
  }

  /** Whether commands that lead here must be refused. */
  public boolean isOverQuota() {
    return sequences.open() - refusals.size() >= declared.backlogQuota();
  }

  /**
   * Decides an effect. It is sent once the open entry has committed. A row that comes with
   * progress, as after a restore, goes on from that.
   */
  public OpenEffect emit(EffectRow decided) {
    long nowNanos = ports.nanos();
    boolean begun = !(decided.progress() instanceof EffectProgress.Plain);
    EffectRow row = begun ? decided.with(EffectProgress.PLAIN) : decided;
    EffectProgress.Marked mark = null;
    if (fence == null) {
      // A mark in the row itself saves a third party's effect a second entry, and its commit.
      mark =
          !begun && driver.maySend(nowNanos)
              ? dispatcher.markAtOnce(decided.commandId(), nowNanos)
              : null;
      row = row.withNonce(Nonce.at(ports.wallMillis()));
      row = mark == null ? row : row.with(mark);
    }
    log.entry().emit(number, row);
    long sequence = sequences.issue(row.intent().hasHandler());
    OpenEffect effect = new OpenEffect(destinationState, sequence, row, log.tipOp());
    effect.onEmitted(nowNanos);
    table.add(effect);
    table.counts().emitted++;
    if (begun) {
      progress.amendWithinDecision(effect, row.with(decided.progress()));
      table.recount(effect);
      effect.addDoubt(Doubt.UNANSWERED);
      effect.recent = false;
      if (decided.progress() instanceof EffectProgress.Unknown) {
        scheduler.park(effect);
      } else {
        scheduler.backOff(effect, 0);
        if (fence != null) {
          fence.onGivenUp(sequence); // It has its answer, so the receiver will never take it.
        }
      }
    } else if (mark != null) {
      dispatcher.awaitMark(effect);
    } else {
      ready.addFresh(effect);
    }
    return effect;
  }

  EffectId effectId(long sequence) {
    return destinationState.channel().effectId(sequence);
  }

  /** Whether no receiver here can still take a call of an earlier view. */
  boolean letsViewOpen(long nowNanos) {
    return fence == null || fence.rejectsEarlierViews(nowNanos);
  }

  /**
   * The group time that the expiry watermark must not pass, because a handler may need its rows.
   */
  long watermarkLimitSeconds() {
    return scheduler.oldestWithHandlerSeconds(sequences.lastWithHandler());
  }

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  boolean close(OpenEffect effect) {
    if (effect.sequence <= inheritedThrough) {
      loader.onInheritedClosed();
      if (fence != null && inherited.isEmpty() && driver.inTakeOver() < STRAGGLERS) {
        fence.reports().expedite();
      }
    }
    return acknowledgements.close(effect);
  }

  /** Logs an effect's answer after its handler has failed, and schedules another run. */
  public void postpone(OpenEffect effect, String why) {
    acknowledgements.postpone(effect);
    effect.detail =
        why.codePointCount(0, why.length()) > LONGEST_DETAIL
            ? why.substring(0, why.offsetByCodePoints(0, LONGEST_DETAIL)) + "..."
            : why;
    scheduler.backOff(effect, RetryPolicy.HANDLER.nanos(++effect.attempts, ports.random()));
  }

  /** Runs {@code then} once the effect is in memory, if it is open. */
  public void fetch(long sequence, Runnable then) {
    loader.fetch(sequence, then);
  }

  /**
   * If the destination is of this kind, logs the chosen answers among those that still wait for
   * their handlers or for room.
   */
  void logAnswers(DestinationKind kind, Predicate<ServiceAnswer> chosen) {
    if (declared.kind() != kind) {
      return;
    }
    for (OpenEffect effect :
        table
            .effects()
            .filter(each -> each.stage() == Stage.HANDLING)
            .filter(each -> chosen.test(requireNonNull(each.answer)))
            .toList()) {
      if (!log.hasRoomForFreeing()) {
        return;
      } else if (effect.hasHandler) {
        acknowledgements.postpone(effect);
      } else {
        close(effect);
      }
    }
  }

  void onCheckpoint(long op) {
    refusals.onCheckpoint(op);
    scheduler.onCheckpoint(op);
  }

  long pendingOutcomes() {
    return progress.pendingOutcomes();
  }

  DestinationReport report() {
    return status.report(loader.inheritedOpen());
  }
}
