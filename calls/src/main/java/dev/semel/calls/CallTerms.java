package dev.semel.calls;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Terms;
import org.jspecify.annotations.Nullable;

/**
 * What can end a call before it has acted.
 *
 * @param notAfterMillis the last wall time at which it may start
 */
public record CallTerms(long notAfterMillis) {
  /** A cancellation is a deadline that has passed whatever the clocks say. */
  public static final CallTerms CANCELLED = new CallTerms(Long.MIN_VALUE);

  /**
   * Null if nothing limits the call. An operator's repeat overrules an earlier cancellation, and a
   * deadline that had passed by then.
   */
  public static @Nullable CallTerms of(EffectRow row) {
    Terms terms = row.intent().terms();
    if (row.isCancelled()) {
      return row.isCancelledSinceItsRepeat() ? CANCELLED : null;
    }
    return terms != null && terms.hasDeadline() ? new CallTerms(terms.notAfterMillis()) : null;
  }

  boolean haveEnded(CallTime time) {
    return time.earliestMillis() > notAfterMillis;
  }

  boolean mayHaveEnded(CallTime time) {
    return time.latestMillis() > notAfterMillis;
  }
}
