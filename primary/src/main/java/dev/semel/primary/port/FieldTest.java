package dev.semel.primary.port;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A condition on one field of a reply or a request.
 *
 * @param values the field must be one of these; if there are none, it must exist and not be null
 * @param negated whether the opposite must hold
 */
public record FieldTest(JsonPointer field, Set<String> values, boolean negated) {
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  /** Reads {@code error.code}, {@code !error.code} or {@code status=paid|void}. */
  public static FieldTest parse(String text) {
    boolean negated = text.startsWith("!");
    String[] sides = text.substring(negated ? 1 : 0).split("=", 2);
    if (text.chars().anyMatch(Character::isWhitespace) || sides[0].endsWith("!")) {
      throw new IllegalArgumentException(
          "a test must look like \"id\", \"!error\" or \"status=paid|void\", with no spaces");
    }
    Set<String> values =
        sides.length == 1 ? Set.of() : Set.copyOf(Arrays.asList(sides[1].split("\\|", -1)));
    return new FieldTest(pointer(sides[0]), values, negated);
  }

  /** Turns {@code error.code} into a JSON pointer. A pointer can name a field with a dot in it. */
  public static JsonPointer pointer(String field) {
    if (field.startsWith("/")) {
      return JsonPointer.compile(field);
    }
    List<String> steps = Arrays.asList(field.split("\\.", -1));
    if (steps.contains("") || field.startsWith("$.") || field.contains("[")) {
      throw new IllegalArgumentException(
          "it must be names joined by dots, as in \"error.code\" or \"errors.0.code\"");
    }
    return JsonPointer.compile(
        steps.stream()
            .map(step -> "/" + step.replace("~", "~0").replace("/", "~1"))
            .collect(Collectors.joining()));
  }

  /** Nothing is known to be absent from a document that could not be read. */
  static boolean allPass(List<FieldTest> tests, JsonNode document) {
    for (FieldTest test : tests) {
      if (document.isMissingNode() || holds(document.at(test.field), test.values) == test.negated) {
        return false;
      }
    }
    return true;
  }

  /** A number with a fraction or an exponent has many spellings, and loses its own when read. */
  static boolean holds(JsonNode value, Set<String> values) {
    if (values.isEmpty()) {
      return !value.isMissingNode() && !value.isNull();
    }
    return (value.isValueNode() && values.contains(value.asText()))
        || (value.isFloatingPointNumber()
            && values.stream()
                .filter(NUMBER.asMatchPredicate())
                .anyMatch(listed -> Double.parseDouble(listed) == value.doubleValue()));
  }
}
