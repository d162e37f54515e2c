package dev.semel.engine.restore;

import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import org.jspecify.annotations.Nullable;

/**
 * An effect that the restored state does not account for, and that an operator must look at.
 *
 * @param fate the last that the log says of it; null if it was closed and no answer was logged
 */
public record Finding(
    Kind kind, EffectId id, String destination, EffectRow row, @Nullable EffectProgress fate) {
  /** Why the effect is listed. */
  public enum Kind {
    /** The run that began its chain came after the time that was restored. */
    DROPPED,
    /** Its outcome is in an entry that may never have committed, and another may have followed. */
    UNPROVED_OUTCOME,
    /** It was withdrawn after the time that was restored, by a decision that was dropped. */
    WITHDRAWN_LATER,
    /** An outcome handler of a kept command emitted it, and may or may not emit it again. */
    FOLLOW_ON,
    /** It was closed inside a gap of the archive. Its row is blank if it began there too. */
    IN_A_GAP
  }
}
