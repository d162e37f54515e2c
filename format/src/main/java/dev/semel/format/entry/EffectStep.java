package dev.semel.format.entry;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/**
 * What one step of an entry did to one effect.
 *
 * @param row the effect's new row; null if the step closed it, or only logged its answer
 * @param answer its handler's answer, if the step logged that without a row
 */
public record EffectStep(
    int destination,
    long sequence,
    boolean emits,
    @Nullable EffectRow row,
    @Nullable ServiceAnswer answer) {}
