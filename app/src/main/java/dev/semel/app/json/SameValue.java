package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.SerializationConfig;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with what was read from its JSON, by its fields, since it may have no {@code
 * equals}.
 */
final class SameValue {
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          SerializationConfig config = Mappers.CARRIED.newMapper().getSerializationConfig();
          return HiddenFields.stateOf(config, config.introspect(config.constructType(type)))
              .filter(it -> !isChangedOnPurpose(it) && it.trySetAccessible())
              .toList();
        }
      };

  private final Set<Object> begun = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * Whether this is within a field with {@code @JsonFormat}, which may change all but an amount.
   */
  private boolean isFormatted;

  private SameValue() {}

  /** The first field in which the copy differs, or null. */
  static @Nullable String difference(Object value, @Nullable Object copy) {
    try {
      return new SameValue().compare(value.getClass().getName(), value, copy);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("an application's classes are open to Semel", e);
    }
  }

  private @Nullable String compare(String place, @Nullable Object value, @Nullable Object copy)
      throws IllegalAccessException {
    if (value == null || copy == null) {
      return isFormatted || (value == null && copy == null) ? null : place;
    } else if ((copy instanceof SortedSet || copy instanceof SortedMap)
        && hasComparator(value)
        && !hasComparator(copy)) {
      return place;
    } else if (value instanceof Object[] array && copy instanceof Object[] other) {
      return compare(place, Arrays.asList(array), Arrays.asList(other));
    } else if (value instanceof Map<?, ?> map && copy instanceof Map<?, ?> other) {
      // Keys that are declared as Object are read as text, in the same order.
      boolean hasSameKeys = new HashSet<Object>(other.keySet()).containsAll(map.keySet());
      if (!hasSameKeys && compare(place, map.keySet(), other.keySet()) != null) {
        return place;
      }
      return compare(
          place,
          map.values(),
          hasSameKeys ? map.keySet().stream().map(other::get).toList() : other.values());
    } else if (value instanceof Set<?> set
        && copy instanceof Set<?> other
        && new HashSet<Object>(other).containsAll(set)) {
      return null;
    } else if (value instanceof Collection<?> all && copy instanceof Collection<?> other) {
      String found = all.size() == other.size() ? null : place;
      for (Iterator<?> each = all.iterator(), read = other.iterator();
          found == null && each.hasNext(); ) {
        found = compare(place, each.next(), read.next());
      }
      return found;
    } else if (value.getClass() != copy.getClass()) {
      return isFormatted || isPlainJson(copy) ? null : place;
    } else if (ApplicationTypes.of(value.getClass()).isEmpty() || value instanceof Enum) {
      return (isFormatted && !(value instanceof Number))
              || Objects.deepEquals(value, copy)
              || value.toString().equals(copy.toString())
          ? null
          : place;
    }
    for (Field field : begun.add(value) ? FIELDS.get(value.getClass()) : List.<Field>of()) {
      boolean outer = isFormatted;
      isFormatted |= field.isAnnotationPresent(JsonFormat.class);
      String found = compare(field.getName(), field.get(value), field.get(copy));
      isFormatted = outer;
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private static boolean hasComparator(Object value) {
    Comparator<?> order =
        switch (value) {
          case SortedSet<?> set -> set.comparator();
          case SortedMap<?, ?> map -> map.comparator();
          default -> null;
        };
    return order != null && !order.equals(Comparator.naturalOrder());
  }

  private static boolean isChangedOnPurpose(Field field) {
    JsonProperty property = field.getAnnotation(JsonProperty.class);
    return property != null && property.access() == JsonProperty.Access.READ_ONLY;
  }

  /** Whether it is what a place that is declared as {@code Object} holds after a read. */
  private static boolean isPlainJson(Object copy) {
    return copy instanceof Map
        || copy instanceof List
        || copy instanceof String
        || copy instanceof Number
        || copy instanceof Boolean;
  }
}
