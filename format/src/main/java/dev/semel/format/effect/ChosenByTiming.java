package dev.semel.format.effect;

import dev.semel.format.Fields;

/**
 * What may differ between an effect and its twin in a lost history, because timing chose it. The
 * ordinals are stored, as {@link EffectField#BY_TIMING}. No key depends on it.
 */
public enum ChosenByTiming {
  NOTHING,
  /** Its chain, and so every key that is drawn in that, or in a chain that follows from it. */
  CHAIN,
  /** Its generated {@link OnceName} too. */
  NAME;

  private static final ChosenByTiming[] ALL = values();

  public static ChosenByTiming in(Fields<EffectField> fields) {
    return ALL[(int) fields.number(EffectField.BY_TIMING)];
  }

  public Fields<EffectField> addTo(Fields<EffectField> fields) {
    return this == NOTHING ? fields : fields.with(EffectField.BY_TIMING, stored());
  }

  @SuppressWarnings("EnumOrdinal")
  private int stored() {
    return ordinal();
  }
}
