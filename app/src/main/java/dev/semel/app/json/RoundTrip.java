package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record back before it is stored, so that a value which cannot be read, or which would
 * come back as another, fails its write. The type that a later reader will ask for is not known, so
 * the value's own stands in for it.
 */
final class RoundTrip {
  /** By sealed type, the class of the elements so far. */
  private final Map<Class<?>, Class<?>> kinds = new HashMap<>();

  private RoundTrip() {}

  static void check(Object value, byte[] json) throws IOException {
    if (elementsOf(value) == null && !typesOf(value).isEmpty()) {
      checkObject(value, json);
    } else {
      var _ = read(json, Object.class);
      new RoundTrip().checkErased(value);
    }
  }

  /** A collection does not say what its elements are to be read as, so each is read by itself. */
  private void checkErased(@Nullable Object value) throws IOException {
    if (value == null) {
      return;
    }
    Collection<?> elements = elementsOf(value);
    if (elements != null) {
      // Jackson writes only the elements of a collection.
      if (Likeness.comparatorOf(value) != null || HiddenFields.addsStateToACollection(value)) {
        throw new IOException(
            "a " + value.getClass().getName() + " would lose its comparator or its own fields");
      }
      if (value instanceof Map<?, ?> map) {
        checkNamesDiffer(map.keySet());
      }
      for (Object element : elements) {
        checkErased(element);
      }
    } else if (!(value instanceof String || value instanceof Long) && !typesOf(value).isEmpty()) {
      checkObject(value, Mappers.RECORDS.write(value));
      checkOneKind(typesOf(value));
    }
  }

  /** A bare map's keys read back as text, so 42 and "42" would become one. */
  private static void checkNamesDiffer(Set<?> keys) throws IOException {
    if (!keys.stream().allMatch(String.class::isInstance)) {
      IdentityHashMap<Object, Integer> names = new IdentityHashMap<>();
      keys.forEach(key -> names.put(key, 0));
      if (Trees.parse(Mappers.RECORDS.write(names)).size() < keys.size()) {
        throw new IOException(
            "two keys of a map have the same name, and a bare map's keys are read as strings; put the map in a record's field");
      }
    }
  }

  /** No reader could tell two kinds of one sealed type apart, unless it writes type IDs. */
  private void checkOneKind(List<Class<?>> types) throws IOException {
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
        if (new Likeness().holds(value, read(json, type), null)) {
          return;
        }
        throw new IOException("a " + value.getClass().getName() + " would read back as another");
      } catch (IOException e) {
        first = first == null ? e : first;
      }
    }
    throw Objects.requireNonNull(first);
  }

  /** What a reader might ask for. It is empty for a class that the JDK keeps to itself. */
  private static List<Class<?>> typesOf(Object value) {
    Class<?> type =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    List<Class<?>> own = ApplicationTypes.of(type);
    boolean isPublic =
        Modifier.isPublic(type.getModifiers())
            && type.getModule().isExported(type.getPackageName());
    return own.isEmpty() && isPublic ? List.of(type) : own;
  }

  static @Nullable Collection<?> elementsOf(Object value) {
    return switch (value) {
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.values();
      case Map.Entry<?, ?> entry when ApplicationTypes.of(value.getClass()).isEmpty() ->
          Collections.singleton(entry.getValue());
      case Object[] array -> Arrays.asList(array);
      default -> null;
    };
  }

  /** Under an answer's limits on numbers and names, which every release can read. */
  private static @Nullable Object read(byte[] json, Class<?> type) throws IOException {
    try {
      return JsonSource.ANSWER.bind(json, Mappers.RECORDS.reader(type));
    } catch (MismatchedInputException _) {
      return JsonSource.ANSWER.bind(json, Mappers.RECORDS_WITH_FALLBACKS.reader(type));
    }
  }
}
