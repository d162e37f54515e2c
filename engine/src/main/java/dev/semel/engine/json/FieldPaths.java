package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Field;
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

  /** Only the fields of an application's classes, under all their names, and no keys of maps. */
  static FieldPaths declaredBy(List<WrittenObject> objects) {
    FieldPaths paths = new FieldPaths();
    for (WrittenObject object : objects) {
      FieldPaths place = paths;
      for (String name : object.names()) {
        place = place.add(name);
      }
      object.json().fieldNames().forEachRemaining(place::add);
      for (Field field : HiddenFields.ownState(object.type())) {
        for (JsonAlias aliases : field.getAnnotationsByType(JsonAlias.class)) {
          List.of(aliases.value()).forEach(place::add);
        }
      }
    }
    return paths;
  }

  private FieldPaths add(String name) {
    return fields.computeIfAbsent(name, _ -> new FieldPaths());
  }

  private void add(JsonNode json) {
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
