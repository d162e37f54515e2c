package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.app.json.ValueJson;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The input of a timer or a message whose command takes another class. It holds more than a client
 * would get, which must not harm a command that has no use for it.
 */
final class ForeignInput {
  private static final Pattern ZONED_TIME =
      Pattern.compile("(\"[-+0-9]++T[-+0-9:.Z]++)\\[[^\\]\"]++\\]\"");

  private ForeignInput() {}

  /**
   * The value's whole JSON, less the zone IDs that the target would read as text. If the target can
   * read only what a client would get, it is that.
   */
  static byte[] fit(byte[] whole, Object value, Class<?> target) {
    byte[] plain = attempt(() -> ValueJson.write(value)).orElse(whole);
    if (Arrays.equals(plain, whole)) {
      return whole;
    }
    Optional<?> read = attempt(() -> ValueJson.readCarried(whole, target));
    if (read.isEmpty()) {
      return attempt(() -> ValueJson.readCarried(plain, target)).isPresent() ? plain : whole;
    }
    // A client gets a zone ID only in text. This charset keeps every byte as it is.
    String sent = new String(plain, ISO_8859_1);
    String got = new String(attempt(() -> ValueJson.write(read.get())).orElse(plain), ISO_8859_1);
    return ZONED_TIME
        .matcher(new String(whole, ISO_8859_1))
        .replaceAll(it -> got.contains(it.group()) && !sent.contains(it.group()) ? "$1\"" : "$0")
        .getBytes(ISO_8859_1);
  }

  private static <T> Optional<T> attempt(Supplier<T> binding) {
    try {
      return Optional.of(binding.get());
    } catch (RuntimeException doesNotFit) {
      return Optional.empty();
    }
  }
}
