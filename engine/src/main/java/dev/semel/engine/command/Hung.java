package dev.semel.engine.command;

/** Why a run has failed whose handler hung, now or earlier. */
final class Hung extends RuntimeException {
  private static final long serialVersionUID = 1;

  Hung(String handler, String what) {
    super("the " + handler + " " + what, null, false, false);
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // Operators read it in an effect's state.
  public String toString() {
    return String.valueOf(getMessage());
  }
}
