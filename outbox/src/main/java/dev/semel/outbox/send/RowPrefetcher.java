package dev.semel.outbox.send;

import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.effect.OpenEffect;

/**
 * Brings an effect's row into the processor's cache. The row is a chain of five objects, and their
 * misses overlap only if many effects are fetched in one short loop.
 */
final class RowPrefetcher {
  /** Nothing reads it. It keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private long sum;

  void fetch(OpenEffect effect) {
    EffectRow row = effect.row();
    sum += row.fields().encodedBytes() + (long) row.intent().body().length;
    sum += row.progress() instanceof EffectProgress.Marked mark ? mark.clockMillis() : 0;
  }
}
