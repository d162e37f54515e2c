package dev.semel.app.json;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a run has read the fields that its classes carry. It tells {@link Aliases}
 * which of a field's two names holds, so a class that sorts or copies its map must not change it.
 */
public final class CarriedOrder {
  /** The list is empty for names that were read in more than one order. */
  private final Map<Set<?>, List<String>> orders = new HashMap<>();

  /** Notes the carried names of one object. */
  public void add(List<String> names) {
    orders.merge(new HashSet<>(names), names, (one, other) -> one.equals(other) ? one : List.of());
  }

  /** The same entries, in their stored order if that is known. */
  public Map<?, ?> restore(Map<?, ?> carried) {
    List<String> order = orders.getOrDefault(new HashSet<>(carried.keySet()), List.of());
    if (order.isEmpty()) {
      return carried;
    }
    Map<String, @Nullable Object> restored = new LinkedHashMap<>();
    order.forEach(name -> restored.put(name, carried.get(name)));
    return restored;
  }
}
