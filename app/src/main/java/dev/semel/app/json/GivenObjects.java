package dev.semel.app.json;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The values that a run was given from outside, its input or an outcome's body, and their parts.
 */
final class GivenObjects {
  private final List<Object> values = new ArrayList<>(1);
  private @Nullable Set<Object> withParts;

  void add(Object value) {
    values.add(value);
    withParts = null;
  }

  boolean contains(Object instance) {
    if (withParts == null) {
      withParts = Collections.newSetFromMap(new IdentityHashMap<>());
      addWithParts(values, withParts);
    }
    return withParts.contains(instance);
  }

  private static void addWithParts(@Nullable Object value, Set<Object> objects) {
    if (value != null && objects.add(value)) {
      var elements = RoundTrip.elementsOf(value);
      if (elements != null) {
        elements.forEach(each -> addWithParts(each, objects));
      }
      HiddenFields.ownState(value.getClass())
          .forEach(field -> addWithParts(HiddenFields.valueOf(field, value), objects));
    }
  }
}
