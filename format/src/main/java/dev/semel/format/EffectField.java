package dev.semel.format;

/** The optional fields of an {@link EffectRow}. */
public enum EffectField implements Fields.Field {
  ;

  private final int tag;

  EffectField(int tag) {
    this.tag = tag;
  }

  @Override
  public int tag() {
    return tag;
  }
}
