package dev.semel.engine.command;

/** Why a run that hung has failed. */
final class Hung extends RuntimeException {
  private static final long serialVersionUID = 1;

  Hung(String why) {
    super(why, null, false, false);
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // Operators read it in an effect's state.
  public String toString() {
    return String.valueOf(getMessage());
  }
}
