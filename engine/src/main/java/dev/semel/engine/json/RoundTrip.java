package dev.semel.engine.json;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record back before it is stored, so that a value which cannot be read, or which would
 * come back as another, fails its write. The type that a later reader will ask for is not known, so
 * the value's own stands in for it.
 */
final class RoundTrip {
  private RoundTrip() {}

  static void check(Object value, byte[] json) throws IOException {
    Collection<?> elements = elementsOf(value);
    if (elements == null && !typesOf(value).isEmpty()) {
      checkObject(value, json);
    } else {
      // Its elements' types are erased, or it is one of the JDK's values.
      var _ = read(json, Object.class);
      checkElements(elements);
    }
  }

  private static void checkElements(@Nullable Collection<?> elements) throws IOException {
    Map<Class<?>, Class<?>> kinds = new HashMap<>();
    for (Object element : Objects.requireNonNullElse(elements, List.of())) {
      if (element != null) {
        Collection<?> nested = elementsOf(element);
        if (nested != null) {
          checkElements(nested);
        } else if (!typesOf(element).isEmpty()) {
          checkObject(element, write(element));
          checkOneKind(typesOf(element), kinds);
        }
      }
    }
  }

  /**
   * Refuses two kinds of one sealed type that writes no type IDs, since no reader could tell them
   * apart.
   *
   * @param kinds by sealed type, the class of the elements so far
   */
  private static void checkOneKind(List<Class<?>> types, Map<Class<?>, Class<?>> kinds)
      throws IOException {
    if (types.stream().anyMatch(type -> type.isAnnotationPresent(JsonTypeInfo.class))) {
      return;
    }
    for (Class<?> type : types) {
      if (type.isSealed()
          && kinds.computeIfAbsent(type, _ -> types.getFirst()) != types.getFirst()) {
        throw new IOException(
            "the kinds of " + type.getName() + " would be stored alike; give it @JsonTypeInfo");
      }
    }
  }

  /** An object may be made by a factory method of a supertype, so any of its types will do. */
  private static void checkObject(Object value, byte[] json) throws IOException {
    IOException first = null;
    for (Class<?> type : typesOf(value)) {
      try {
        Object again = read(json, type);
        // Not every class has an equals method, and a field of type Object gives back a map.
        if (value.equals(again) || isSame(json, write(again))) {
          return;
        }
        throw new IOException("a " + value.getClass().getName() + " would read back as another");
      } catch (IOException e) {
        first = first == null ? e : first;
      }
    }
    throw Objects.requireNonNull(first);
  }

  private static List<Class<?>> typesOf(Object value) {
    return ApplicationTypes.of(
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
  }

  private static @Nullable Collection<?> elementsOf(Object value) {
    return switch (value) {
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.values();
      case Object[] array -> Arrays.asList(array);
      default -> null;
    };
  }

  /** Under an answer's limits on numbers and names, which every release can read. */
  private static @Nullable Object read(byte[] json, Class<?> type) throws IOException {
    try (JsonParser parser = Source.ANSWER.newFactory().createParser(json)) {
      return Mappers.RECORDS.readValue(parser, type);
    }
  }

  private static byte[] write(@Nullable Object value) throws IOException {
    return Mappers.RECORDS.writeValueAsBytes(value);
  }

  private static boolean isSame(byte[] one, byte[] other) throws IOException {
    return Arrays.equals(one, other)
        || content(Trees.parse(one)).equals(content(Trees.parse(other)));
  }

  /** Leaves out how numbers are spelt, and the order of arrays, which a set does not keep. */
  private static Object content(JsonNode node) {
    if (node.isObject()) {
      return node.propertyStream().collect(toMap(Map.Entry::getKey, it -> content(it.getValue())));
    } else if (node.isArray()) {
      return List.of(
          node.valueStream().map(RoundTrip::content).collect(groupingBy(identity(), counting())));
    }
    return node.isNumber() ? node.decimalValue().stripTrailingZeros() : node;
  }
}
