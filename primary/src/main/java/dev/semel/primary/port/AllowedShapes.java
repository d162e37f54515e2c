package dev.semel.primary.port;

import dev.semel.format.effect.Shape;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The methods, and the lower-case names of headers, that a destination lets a call set. */
public record AllowedShapes(Set<String> methods, Set<String> headers) {
  public static final AllowedShapes NONE = new AllowedShapes(Set.of(), Set.of());

  /**
   * Names the setting that keeps a call of this shape from its destination, or returns null.
   *
   * @param asSent whether the shape may hold the trace that Semel adds
   */
  public @Nullable String whyNot(String destination, Shape shape, boolean asSent) {
    if (!shape.method().isEmpty() && !methods.contains(shape.method())) {
      return lacks(destination, "methods", shape.method());
    }
    for (String name : shape.headers().keySet()) {
      if (!headers.contains(name) && !(asSent && name.equals(Shape.TRACEPARENT))) {
        return lacks(destination, "headers", name);
      }
    }
    return null;
  }

  private static String lacks(String destination, String setting, String item) {
    return "destinations.%s.allow.%s in the cluster file does not list %s"
        .formatted(destination, setting, item);
  }
}
