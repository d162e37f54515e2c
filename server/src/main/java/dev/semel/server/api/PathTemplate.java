package dev.semel.server.api;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A route's path, in which a segment in braces is a variable. Matching copies nothing but the
 * variables, since every request passes here.
 */
final class PathTemplate {
  private final String text;

  /** The text before the first variable, between each two, and after the last. */
  private final String[] literals;

  PathTemplate(String text) {
    this.text = text;
    this.literals = text.split("\\{[^/]*}", -1);
  }

  /** The place of a variable among those of {@link #match}, or -1. */
  int placeOf(String variable) {
    return Stream.of(text.split("/", -1))
        .filter(it -> it.startsWith("{"))
        .toList()
        .indexOf("{" + variable + "}");
  }

  /** The variables, still percent-encoded, or null if the path is another. None may be empty. */
  String @Nullable [] match(String path) {
    if (!path.startsWith(literals[0])) {
      return null;
    }
    String[] variables = new String[literals.length - 1];
    int at = literals[0].length();
    for (int i = 0; i < variables.length; i++) {
      int slash = path.indexOf('/', at);
      int end = slash < 0 ? path.length() : slash;
      if (end == at || !path.startsWith(literals[i + 1], end)) {
        return null;
      }
      variables[i] = path.substring(at, end);
      at = end + literals[i + 1].length();
    }
    return at == path.length() ? variables : null;
  }

  @Override
  public String toString() {
    return text;
  }
}
