package dev.semel.engine.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The unknown fields that one written value has from other records. Only the end of the run shows
 * whether their objects were moved, or were copied from a record that still has them.
 *
 * @param <S> where a field came from
 */
final class BorrowedFields<S> {
  private record Field<S>(S source, ObjectNode object, String name) {}

  private final JsonNode value;
  private final List<Field<S>> fields = new ArrayList<>();

  BorrowedFields(JsonNode value) {
    this.value = value;
  }

  void add(S source, ObjectNode object, String name) {
    fields.add(new Field<>(source, object, name));
  }

  boolean isEmpty() {
    return fields.isEmpty();
  }

  /** The value, without the fields of any source but these. */
  JsonNode onlyFrom(Set<S> sources) {
    for (Field<S> field : fields) {
      if (!sources.contains(field.source)) {
        field.object.remove(field.name);
      }
    }
    return value;
  }
}
