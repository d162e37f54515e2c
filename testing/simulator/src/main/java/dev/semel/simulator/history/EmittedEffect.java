package dev.semel.simulator.history;

/**
 * One effect that a handler emitted, whatever ID the engine gave it. Its body is its number. The
 * checkers call it an intent, as the log does.
 *
 * @param root the decision of the command that it follows from
 * @param handled whether it names the outcome handler
 */
public record EmittedEffect(int number, int root, Provider provider, boolean handled) {
  private static final String PATH = "/do/";

  /** The number of the intent with this path. An operator sees the path, but not the body. */
  public static int numberIn(String path) {
    return Integer.parseInt(path, PATH.length(), path.length(), 10);
  }

  public String path() {
    return PATH + number;
  }
}
