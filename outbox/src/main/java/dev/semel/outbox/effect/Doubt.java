package dev.semel.outbox.effect;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;

/**
 * Whether an earlier attempt may have acted. A later reply never lowers the doubt, because it
 * describes only its own attempt.
 */
public enum Doubt {
  /** Every attempt certainly did nothing. */
  NONE,
  /** Every attempt was turned away with a 4xx status, but not all of those were proof. */
  REJECTED,
  /** Some attempt had a server's error, or no response at all. */
  UNANSWERED;

  /** What must be assumed of an effect whose attempts are known only from its row. */
  public static Doubt ofStored(DestinationKind kind, EffectRow row) {
    return switch (row.progress()) {
      // A fenced effect's row says nothing of its attempts.
      case EffectProgress.Plain _ when kind != DestinationKind.FENCED -> NONE;
      case EffectProgress.Marked mark when mark.heldRefusal() != null -> NONE;
      case EffectProgress.Marked mark when mark.rejected() -> REJECTED;
      default -> UNANSWERED;
    };
  }
}
