package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/** An answered effect, with all that its handler needs. */
public interface AnsweredCall {
  /** The number of its destination. */
  int destination();

  long sequence();

  long commandId();

  boolean hasHandler();

  EffectRow row();

  ServiceAnswer answer();

  /** The hashes of rows that its handler is likely to read. They are only a hint. */
  int[] rowHashes();

  /** Null unless it has a handler, and has been in memory since its command ran. */
  @Nullable LiveChain chain();

  /** The effect must be in the handling stage. */
  static AnsweredCall of(OpenEffect effect) {
    record OfEffect(
        int destination,
        long sequence,
        long commandId,
        boolean hasHandler,
        EffectRow row,
        ServiceAnswer answer,
        int[] rowHashes,
        @Nullable LiveChain chain)
        implements AnsweredCall {}

    return new OfEffect(
        effect.destination(),
        effect.sequence,
        effect.commandId,
        effect.hasHandler,
        effect.row(),
        effect.answer(),
        effect.rowHashes(),
        effect.chain());
  }
}
