package dev.semel.outbox.close;

import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One destination's answered effects. Each waits here until the primary takes it for its outcome
 * handler, and is then closed in the log or postponed.
 */
public final class Acknowledgements {
  /**
   * No more calls start while the answers that wait for their handlers fill one part in this many
   * of the window. Handlers may have to wait for the disk, so a draining backlog could otherwise
   * fill memory with answers.
   */
  private static final int WINDOW_PARTS_FOR_HANDLING = 8;

  /** With more answers than this waiting, new requests' reads from the disk queue behind theirs. */
  private static final int FEW_HANDLING = 256;

  /** A pending outcome that is due is passed over at most this many times in a row. */
  private static final int MOST_PASSES = 64;

  private final DecisionLog log;

  private final Sequences sequences;
  private final EffectTable table;
  private final ProgressLog progress;
  private final KeptRefusals refusals;
  private final int number;
  private final int mostHandling;

  /** Whether the log is archived, so that a restore to an earlier time may need each answer. */
  private final boolean logsAnswers;

  /** The effects that the primary has not taken yet. */
  private final ArrayDeque<OpenEffect> answered = new ArrayDeque<>();

  /**
   * The pending outcomes that are due. They wait apart, because a handler that fails slowly may
   * never get through them, and no call or new answer may wait for that.
   */
  private final ArrayDeque<OpenEffect> retries = new ArrayDeque<>();

  private int passes;

  /** How many new answers have been neither closed nor postponed, whether taken or not. */
  private int handling;

  /** The memory of the pending outcomes in the handling stage, which cannot be spilled. */
  private long retryBytes;

  public Acknowledgements(
      Limits limits,
      DecisionLog log,
      int number,
      Sequences sequences,
      EffectTable table,
      ProgressLog progress,
      KeptRefusals refusals,
      boolean logsAnswers) {
    this.logsAnswers = logsAnswers;
    this.log = log;

    this.number = number;
    this.sequences = sequences;
    this.table = table;
    this.progress = progress;
    this.refusals = refusals;
    this.mostHandling = Math.ceilDiv(limits.window(), WINDOW_PARTS_FOR_HANDLING);
  }

  /** Whether few enough answers wait for their handlers that more calls may start. */
  public boolean hasRoom() {
    return handling < mostHandling;
  }

  /** Whether another pending outcome may be queued, and still leave memory for calls. */
  public boolean hasRoomForRetry() {
    return retryBytes <= table.memory().readBytes() / 2;
  }

  /** Whether so few wait that a drain may speed up. */
  public boolean keepsUp() {
    return handling <= FEW_HANDLING;
  }

  /** How many new answers have been neither closed nor postponed. */
  public int handling() {
    return handling;
  }

  public boolean isIdle() {
    return handling == 0;
  }

  /** Queues an answer for the effect's handler. */
  public void acknowledge(OpenEffect effect, ServiceAnswer answer) {
    begin(effect, answer);
    queue(effect);
  }

  /** Queues an answer that is in the log already for another run of its handler. */
  public void retry(OpenEffect effect, ServiceAnswer answer) {
    effect.handle(answer, /* again= */ true);
    countHandling(effect, 1);
    queue(effect);
  }

  /** Moves an effect to the handling stage. The caller must then close or postpone it. */
  public void begin(OpenEffect effect, ServiceAnswer answer) {
    effect.handle(answer, /* again= */ false);
    countHandling(effect, 1);
  }

  /** Lets the primary take an effect that is in the handling stage. */
  public void queue(OpenEffect effect) {
    (effect.retriesHandler() ? retries : answered).add(effect);
    log.requestWork(hasRoom() ? Urgency.LAZY : Urgency.PROMPT);
  }

  /** The new answers that wait for the primary, in the order in which it will take them. */
  public Iterable<OpenEffect> answered() {
    return answered;
  }

  public boolean hasQueued() {
    return !answered.isEmpty() || !retries.isEmpty();
  }

  /** Removes the next new answer, if any, or now and then a pending outcome. */
  public @Nullable OpenEffect take() {
    passes += retries.isEmpty() ? 0 : 1;
    return passes > MOST_PASSES ? takeRetry() : answered.poll();
  }

  /** Removes the next pending outcome that is due, if any. */
  public @Nullable OpenEffect takeRetry() {
    passes = 0;
    return retries.poll();
  }

  /**
   * Logs that the effect is closed, and returns whether it was its command's last in memory. A
   * refused effect with no handler keeps its row, for an operator.
   */
  public boolean close(OpenEffect effect) {
    ServiceAnswer answer = effect.answer();
    countHandling(effect, -1);
    effect.close();
    table.counts().closed++;
    if (answer.succeeded() || effect.hasHandler) {
      if (effect.hasHandler && logsAnswers && !effect.isAnswered()) {
        log.entry().close(number, effect.sequence, answer);
      } else {
        log.entry().close(number, effect.sequence);
      }
      sequences.close(effect.sequence);
    } else {
      refusals.keep(effect, answer.status());
    }
    progress.onClosed(effect.row());
    return table.remove(effect);
  }

  /** Logs the answer of an effect whose handler has failed, so that it is never sent again. */
  public void postpone(OpenEffect effect) {
    countHandling(effect, -1);
    if (!effect.isAnswered()) {
      progress.amend(effect, new EffectProgress.Answered(effect.answer()));
      table.recount(effect);
    }
  }

  /** Counts an effect and its answer in, with 1, or out, with -1. */
  private void countHandling(OpenEffect effect, int sign) {
    long answerBytes = effect.answer().body().length;
    if (effect.retriesHandler()) {
      retryBytes += sign * (answerBytes + effect.bytes());
    } else {
      handling += sign;
    }
    table.memory().addAnswer(sign * answerBytes);
    table.memory().addActive((long) sign * effect.bytes());
  }
}
