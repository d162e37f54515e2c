package dev.semel.outbox.limit;

/** The right to make one call. Its holder gives it back to {@link CallPermits} exactly once. */
public enum Permit {
  /** For a new effect while the service is well. It takes no slot of the {@link Window}. */
  EXEMPT(Line.NEW),
  NEW(Line.NEW),
  BACKLOG(Line.BACKLOG),
  RETRY(Line.RETRY);

  private final Line line;

  Permit(Line line) {
    this.line = line;
  }

  public Line line() {
    return line;
  }
}
