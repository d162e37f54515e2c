package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A stage's item, from which an equal one can be made. The classes within a collection or an entry
 * are declared nowhere, so each part names its own.
 *
 * @param type a class, or {@code entry}, {@code list}, {@code set} or {@code map}
 * @param json that of a class's value
 * @param parts those of the other types
 */
record ItemCopy(String type, String json, List<ItemCopy> parts) {
  /** What the names of its fields take. */
  private static final int FRAME_LENGTH = 32;

  /** Returns null if some part's JSON does not bind to an equal value, as a masked one does not. */
  static @Nullable ItemCopy of(Transaction tx, @Nullable Object value) {
    if (value == null) {
      return null;
    } else if (value instanceof Map.Entry<?, ?> entry && !(value instanceof Record)) {
      return ofParts(tx, "entry", Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Map<?, ?> map) {
      return ofParts(tx, "map", map.entrySet());
    } else if (value instanceof Collection<?> all) {
      return ofParts(tx, all instanceof Set ? "set" : "list", all);
    }
    try {
      String json = new String(tx.toJson(value), UTF_8);
      Object bound = tx.bind(json.getBytes(UTF_8), Records.Json.EVENT, value.getClass());
      return Values.areEqual(value, bound)
          ? new ItemCopy(value.getClass().getName(), json, List.of())
          : null;
    } catch (RuntimeException doesNotBind) {
      return null;
    }
  }

  private static @Nullable ItemCopy ofParts(Transaction tx, String type, Collection<?> values) {
    List<ItemCopy> parts = new ArrayList<>();
    for (Object value : values) {
      ItemCopy part = of(tx, value);
      if (part == null) {
        return null;
      }
      parts.add(part);
    }
    return new ItemCopy(type, "", parts);
  }

  /** About how many characters it takes in a record. */
  int length() {
    return FRAME_LENGTH
        + type.length()
        + json.length()
        + parts.stream().mapToInt(ItemCopy::length).sum();
  }

  /** It throws if a class has gone, or has gained a field that is not {@code @Nullable}. */
  Object bind(Transaction tx, ClassLoader code) throws ClassNotFoundException {
    List<Object> values = new ArrayList<>();
    for (ItemCopy part : parts) {
      values.add(part.bind(tx, code));
    }
    return switch (type) {
      case "entry" -> Map.entry(values.get(0), values.get(1));
      case "list" -> values;
      case "set" -> new LinkedHashSet<>(values);
      case "map" -> mapOf(values);
      default ->
          tx.bind(json.getBytes(UTF_8), Records.Json.EVENT, Class.forName(type, false, code));
    };
  }

  private static Map<Object, Object> mapOf(List<Object> entries) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (Object each : entries) {
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) each;
      map.put(entry.getKey(), entry.getValue());
    }
    return map;
  }
}
