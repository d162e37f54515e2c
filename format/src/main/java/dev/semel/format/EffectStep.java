package dev.semel.format;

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
