package dev.semel.engine.outbox.close;

import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.effect.EffectSlots;
import dev.semel.engine.outbox.effect.EffectTable;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Stage;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.port.ServiceAnswer;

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
  private final EffectTable table;
  private final ProgressLog progress;
  private final KeptRefusals refusals;
  private final int number;
  private final int mostHandling;
  private int handling;

  public Acknowledgements(
      OutboxContext context,
      int number,
      Sequences sequences,
      EffectTable table,
      ProgressLog progress,
      KeptRefusals refusals) {
    this.context = context;
    this.number = number;
    this.sequences = sequences;
    this.table = table;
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

  /** Like {@link #acknowledge}, for an effect that is still in its slot. */
  public void acknowledgeSlot(long sequence, ServiceAnswer answer) {
    EffectSlots slots = table.slots();
    if (slots.hasHandler(sequence) || !answer.succeeded()) {
      acknowledge(table.lend(sequence), answer);
      table.takeBack();
    } else {
      EffectRow row = slots.row(sequence);
      logClosed(sequence);
      context.counts().closed++;
      context.onClosed().accept(row, table.removeSlot(sequence));
    }
  }

  /** Moves an effect to the handling stage. The caller must then close or postpone it. */
  public void begin(OpenEffect effect) {
    effect.moveTo(Stage.HANDLING);
    handling++;
    table.memory().addActive(effect.bytes);
  }

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  public boolean close(OpenEffect effect) {
    logClosed(effect.sequence);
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
    table.memory().addActive(-effect.bytes);
    if (!effect.isAnswered()) {
      progress.amend(effect, new EffectProgress.Answered(answer));
      table.recount(effect);
      effect.attempts = 0;
    }
  }

  private void logClosed(long sequence) {
    context.log().entry().close(number, sequence);
    sequences.close(sequence);
  }

  private boolean forget(OpenEffect effect) {
    effect.moveTo(Stage.CLOSED);
    handling--;
    table.memory().addActive(-effect.bytes);
    progress.onClosed(effect.row);
    context.counts().closed++;
    return table.remove(effect);
  }
}
