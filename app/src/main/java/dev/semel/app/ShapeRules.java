package dev.semel.app;

import dev.semel.api.Effect;
import dev.semel.app.json.MalformedInput;
import dev.semel.format.effect.Shape;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks a call's own headers. A value is often a client's text, so a bad one gives a command 400.
 * Names and methods need no check here, since a destination lists those that it allows.
 */
public final class ShapeRules {
  /** Many servers take 8 KiB for a request's whole head. */
  private static final int MOST_CHARACTERS = 4096;

  private ShapeRules() {}

  /** Null for a call that sets nothing itself. */
  public static @Nullable Shape shapeOf(Effect effect) {
    if (effect.method() == null && effect.headers().isEmpty()) {
      return null;
    }
    long characters = 0;
    for (Map.Entry<String, String> header : effect.headers().entrySet()) {
      characters += header.getKey().length() + header.getValue().length();
      if (characters > MOST_CHARACTERS) {
        throw new MalformedInput(
            "an effect's headers have at most " + MOST_CHARACTERS + " characters");
      } else if (!Shape.isHeaderValue(header.getValue())) {
        throw new MalformedInput("the header " + header.getKey() + " " + Shape.VALUE_RULE);
      }
    }
    return new Shape(Objects.requireNonNullElse(effect.method(), ""), effect.headers());
  }
}
