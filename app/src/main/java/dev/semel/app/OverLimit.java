package dev.semel.app;

/** A handler has decided more than one entry may hold. The message may be shown to a client. */
public final class OverLimit extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OverLimit(String limit) {
    super(limit, null, false, false);
  }
}
