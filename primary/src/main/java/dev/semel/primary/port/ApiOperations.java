package dev.semel.primary.port;

import dev.semel.format.effect.Shape;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Names the operation of a provider's API that a call makes, as in {@code POST
 * /v2/checkout/orders}. A destination's URL may hold any part of that path.
 *
 * @param method that of a call which sets none
 * @param basePath the path of the destination's URL
 * @param repeatable matches the operations that take an idempotency key, or only read
 */
public record ApiOperations(String method, String basePath, Pattern repeatable) {

  /** For a service that has no preset, whose operator says that it honours keys. */
  static final ApiOperations ALL_REPEATABLE = new ApiOperations("POST", "", Pattern.compile(".*"));

  /**
   * Matches the listed operations. Each is a method, and perhaps the end of a path, in which a star
   * stands for one segment.
   */
  public static Pattern matching(List<String> listed) {
    return Pattern.compile(
        listed.stream()
            .map(
                each ->
                    each.contains(" ")
                        ? each.replace("*", "[^/]+").replace(" ", " .*") + "/?"
                        : each + " .*")
            .collect(Collectors.joining("|")));
  }

  String nameOf(String path, @Nullable Shape shape) {
    String own = shape == null || shape.method().isEmpty() ? method : shape.method();
    return own + " " + basePath + path.split("\\?", 2)[0];
  }
}
