package dev.semel.server.settings;

/** A mistake in the cluster file or on the command line, worded for the person who made it. */
public final class BadSetting extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public BadSetting(String message) {
    super(message);
  }
}
