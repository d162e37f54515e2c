package dev.semel.app.json;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a run has read the fields that its classes carry. It tells {@link Aliases}
 * which of a field's two names holds, so a class that sorts or copies its map must not change it.
 *
 * <p>Objects may have the same names in different orders. So each name that is read is a string of
 * its own, which every copy of its map shares, and is known by its identity.
 */
public final class CarriedOrder {
  /**
   * One carried field, as it was read.
   *
   * @param object stands, by its identity, for the stored object that had the field
   * @param rank is lower for the fields that came earlier in that object
   */
  public record Field(String name, Object object, int rank) {}

  private final IdentityHashMap<Object, Field> fields = new IdentityHashMap<>();

  public void add(List<Field> read) {
    read.forEach(field -> fields.put(field.name, field));
  }

  /**
   * The same entries. Those of one stored object change places among themselves, to take its order.
   */
  public Map<?, ?> restore(Map<?, ?> carried) {
    IdentityHashMap<Object, Queue<Field>> byObject = new IdentityHashMap<>();
    for (Object name : carried.keySet()) {
      Field field = fields.get(name);
      if (field != null) {
        byObject
            .computeIfAbsent(field.object, _ -> new PriorityQueue<>(comparingInt(Field::rank)))
            .add(field);
      }
    }
    if (byObject.values().stream().allMatch(it -> it.size() == 1)) {
      return carried;
    }
    Map<Object, @Nullable Object> restored = new LinkedHashMap<>();
    for (Object name : carried.keySet()) {
      Field field = fields.get(name);
      Object next = field == null ? name : requireNonNull(byObject.get(field.object)).remove().name;
      restored.put(next, carried.get(next));
    }
    return restored;
  }
}
