package dev.semel.format;

/** The optional fields of a {@link DestinationRecord}. */
public enum DestinationField implements Fields.Field {
  ;

  private final int tag;

  DestinationField(int tag) {
    this.tag = tag;
  }

  @Override
  public int tag() {
    return tag;
  }
}
