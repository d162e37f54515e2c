package dev.semel.outbox;

import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.schedule.EffectReader.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Which effects an operator wants to see, and how much of each.
 *
 * @param key null for every key's
 */
public record EffectFilter(@Nullable AppKey key, boolean stuckOnly, boolean withBodies) {
  boolean admits(EffectRow row) {
    return key == null || key.isSameAs(row.appKey());
  }

  @Nullable EffectRow select(long sequence, EffectRow row) {
    return admits(row)
        ? (withBodies ? Selection.WHOLE : Selection.SUMMARY).select(sequence, row)
        : null;
  }
}
