package dev.semel.format.effect;

/** An open effect's row, as the store or the log has it. */
public record StoredEffect(long sequence, EffectRow row) {}
