package dev.semel.simulator.history;

import org.jspecify.annotations.Nullable;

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

  /**
   * The idempotency key that its handler chooses, or null if it leaves that to Semel. Now and then
   * two actions get the same by mistake, in any groups.
   */
  public static @Nullable String chosenKey(Provider provider, int number) {
    return provider == Provider.CARDS && number % 4 == 3 ? "action-" + number / 8 : null;
  }

  public String path() {
    return PATH + number;
  }
}
