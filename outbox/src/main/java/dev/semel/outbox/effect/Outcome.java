package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/**
 * An answered effect, with all that its handler needs.
 *
 * @param rowHashes those of rows that its handler is likely to read. They are only a hint.
 * @param chain null unless it has a handler, and has been in memory since its command ran
 * @param answeredNanos when its call ended
 */
public record Outcome(
    int destination,
    long sequence,
    long commandId,
    boolean hasHandler,
    EffectRow row,
    ServiceAnswer answer,
    int[] rowHashes,
    @Nullable LiveChain chain,
    long answeredNanos) {

  /** The effect must be in the handling stage. */
  public static Outcome of(OpenEffect effect) {
    return new Outcome(
        effect.destination(),
        effect.sequence,
        effect.commandId,
        effect.hasHandler,
        effect.row(),
        effect.answer(),
        effect.rowHashes(),
        effect.chain(),
        effect.dueNanos());
  }
}
