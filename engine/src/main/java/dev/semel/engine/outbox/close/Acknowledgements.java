package dev.semel.engine.outbox.close;

import dev.semel.base.Invariant;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.backlog.Backlog;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Stage;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.report.Counters.Event;

/**
 * Passes one destination's answered effects to their outcome handlers, and closes them in the log.
 */
public final class Acknowledgements {
  /**
   * No more calls start while the answers that wait for their handlers fill one part in this many
   * of the window. Handlers may have to wait for the disk, so a draining backlog could otherwise
   * fill memory with answers.
   */
  private static final int WINDOW_PARTS_FOR_HANDLING = 8;

  private final OutboxContext context;
  private final Sequences sequences;
  private final Backlog backlog;
  private final ProgressLog progress;
  private final KeptRefusals refusals;
  private final int mostHandling;
  private int handling;

  public Acknowledgements(
      OutboxContext context,
      Sequences sequences,
      Backlog backlog,
      ProgressLog progress,
      KeptRefusals refusals) {
    this.context = context;
    this.sequences = sequences;
    this.backlog = backlog;
    this.progress = progress;
    this.refusals = refusals;
    this.mostHandling = Math.ceilDiv(context.view().limits().window(), WINDOW_PARTS_FOR_HANDLING);
  }

  /** Whether few enough answers wait for their handlers that more calls may start. */
  public boolean hasRoom() {
    return handling < mostHandling;
  }

  public boolean isIdle() {
    return handling == 0;
  }

  /** Gives an answer to the effect's handler. The effect is then closed or postponed. */
  public void acknowledge(OpenEffect effect, ServiceAnswer answer) {
    begin(effect);
    context.onOutcome().accept(effect, answer);
  }

  /** Moves an effect to the handling stage. The caller must then close or postpone it. */
  public void begin(OpenEffect effect) {
    effect.stage = Stage.HANDLING;
    handling++;
    backlog.memory().addActive(effect.bytes);
  }

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  public boolean close(OpenEffect effect) {
    context.log().entry().close(effect.destination(), effect.sequence);
    sequences.close(effect.sequence);
    return forget(effect);
  }

  /** Like {@link #close}, for a refused effect with no handler, whose row stays for an operator. */
  public boolean keepRefusal(OpenEffect effect, int status) {
    refusals.keep(effect, status);
    return forget(effect);
  }

  /** Logs the answer of an effect whose handler has failed, so that it is never sent again. */
  public void postpone(OpenEffect effect, ServiceAnswer answer) {
    handling--;
    backlog.memory().addActive(-effect.bytes);
    if (!effect.isAnswered()) {
      progress.amend(effect, new EffectProgress.Answered(answer));
      backlog.recount(effect);
      effect.attempts = 0;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean forget(OpenEffect effect) {
    Invariant.check(
        backlog.get(effect.sequence) == effect && effect.stage == Stage.HANDLING,
        "only an open effect with an answer is closed");
    effect.stage = Stage.CLOSED;
    handling--;
    backlog.memory().addActive(-effect.bytes);
    progress.count(effect.row, -1);
    context.view().counters().count(Event.EFFECT_CLOSED);
    return backlog.remove(effect);
  }
}
