package dev.semel.format.entry;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/**
 * What one step of an entry did to one effect.
 *
 * @param row the effect's new row; null if the step closed it
 * @param answer the answer that its handler was given, if the step closed it and logged that
 */
public record EffectStep(
    int destination,
    long sequence,
    boolean emits,
    @Nullable EffectRow row,
    @Nullable ServiceAnswer answer) {}
