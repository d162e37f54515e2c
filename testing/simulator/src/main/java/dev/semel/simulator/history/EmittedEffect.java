package dev.semel.simulator.history;

import dev.semel.api.Effect;
import dev.semel.format.effect.Shape;
import java.time.Duration;
import java.util.Map;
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

  public boolean isNamed() {
    return handled && number % 5 == 1;
  }

  /** How long after its emission its deadline is, or null if it has none. */
  public @Nullable Duration patience() {
    return handled && number % 7 == 2 ? Duration.ofMillis(number % 4 * 300L) : null;
  }

  /** The method and headers that its handler gives it, or null. */
  public @Nullable Shape shape() {
    return handled && number % 11 == 5 ? new Shape("PUT", Map.of("if-match", "v" + number)) : null;
  }

  public Effect call(String destination, byte[] body) {
    return call(destination, body, 0);
  }

  /** The same action under another path, which has this many zeros before the number. */
  public Effect call(String destination, byte[] body, int zeros) {
    Effect call = Effect.call(destination, PATH + "0".repeat(zeros) + number, body);
    return shape() == null ? call : call.method("put").header("If-Match", "v" + number);
  }

  public String path() {
    return PATH + number;
  }
}
