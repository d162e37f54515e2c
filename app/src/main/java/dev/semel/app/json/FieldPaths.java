package dev.semel.app.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The names of a JSON value's fields, at every depth. A list's elements count as one. */
final class FieldPaths {
  private final Map<String, FieldPaths> fields = new HashMap<>();

  static FieldPaths of(JsonNode json) {
    FieldPaths paths = new FieldPaths();
    paths.add(json);
    return paths;
  }

  FieldPaths add(String name) {
    return fields.computeIfAbsent(name, _ -> new FieldPaths());
  }

  void add(JsonNode json) {
    if (json.isArray()) {
      json.forEach(this::add);
    }
    json.forEachEntry((name, value) -> add(name).add(value));
  }

  /** Whether an object to which these names lead has the field. */
  boolean has(List<String> names, String field) {
    if (names.isEmpty()) {
      return fields.containsKey(field);
    }
    FieldPaths next = fields.get(names.getFirst());
    return next != null && next.has(names.subList(1, names.size()), field);
  }

  boolean hasAnywhere(String field) {
    return fields.containsKey(field)
        || fields.values().stream().anyMatch(it -> it.hasAnywhere(field));
  }
}
