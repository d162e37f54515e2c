package dev.semel.engine.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Matches what has left its place in a record with what is new in another, at any depth. A value is
 * recognised by its known form, and is replaced by its whole form, which has the unknown fields
 * too.
 */
final class Moves {
  private enum Kind {
    NEW_ELEMENT,
    NEW_FIELD,
    CHANGED_FIELD
  }

  private record Place(Kind kind, JsonNode value, Consumer<JsonNode> replace) {}

  /** The elements that have left their lists, by their known forms. */
  private final Map<JsonNode, Queue<JsonNode>> elements = new HashMap<>();

  /** Likewise the objects that have left their fields, and the parts of those elements. */
  private final Map<JsonNode, Queue<JsonNode>> others = new HashMap<>();

  private final Queue<Place> places = new ArrayDeque<>();

  /** Notes that a field's value is gone. */
  void left(JsonNode known, JsonNode whole) {
    if (known.equals(whole)) {
      return;
    }
    add(others, known, whole);
    known.forEachEntry((name, value) -> left(value, whole.get(name)));
    for (int i = 0; known.isArray() && i < known.size(); i++) {
      if (!known.get(i).equals(whole.get(i))) {
        elementLeft(known.get(i), whole.get(i));
      }
    }
  }

  void elementLeft(JsonNode known, JsonNode whole) {
    add(elements, known, whole);
    addParts(known, whole);
  }

  private void addParts(JsonNode known, JsonNode whole) {
    known.forEachEntry((name, value) -> addPart(value, whole.get(name)));
    for (int i = 0; known.isArray() && i < known.size(); i++) {
      addPart(known.get(i), whole.get(i));
    }
  }

  private void addPart(JsonNode known, JsonNode whole) {
    if (!known.equals(whole)) {
      add(others, known, whole);
      addParts(known, whole);
    }
  }

  void arrived(ArrayNode list, int index) {
    places.add(new Place(Kind.NEW_ELEMENT, list.get(index), it -> list.set(index, it)));
  }

  void arrived(ObjectNode parent, String name) {
    JsonNode value = parent.get(name);
    if (value.isObject() && !value.isEmpty()) {
      places.add(new Place(Kind.NEW_FIELD, value, it -> parent.set(name, it)));
    } else {
      partsArrived(value);
    }
  }

  private void partsArrived(JsonNode value) {
    if (value instanceof ObjectNode object) {
      object.forEachEntry((name, _) -> arrived(object, name));
    } else if (value instanceof ArrayNode list) {
      for (int i = 0; i < list.size(); i++) {
        arrived(list, i);
      }
    }
  }

  /** Notes that a field's object differs. It may have been edited, or replaced by an element. */
  void changed(JsonNode known, JsonNode whole, ObjectNode parent, String name) {
    if (!known.equals(whole)) {
      add(others, known, whole);
    }
    places.add(
        new Place(Kind.CHANGED_FIELD, parent.get(name).deepCopy(), it -> parent.set(name, it)));
  }

  /**
   * Gives each value that has moved its unknown fields.
   *
   * @return false if an element with such fields is gone, and a like one is new
   */
  boolean follow() {
    Set<String> firstFieldsOfNew = new HashSet<>();
    Set<List<String>> fieldsOfNew = new HashSet<>();
    for (Place place = places.poll(); place != null; place = places.poll()) {
      JsonNode moved = take(elements, place.value);
      if (moved == null && place.kind != Kind.CHANGED_FIELD && !place.value.isEmpty()) {
        moved = take(others, place.value);
      }
      if (moved != null) {
        place.replace.accept(moved);
      } else if (place.kind != Kind.CHANGED_FIELD) {
        if (place.kind == Kind.NEW_ELEMENT) {
          firstFieldsOfNew.add(firstField(place.value));
        }
        fieldsOfNew.add(fields(place.value));
        partsArrived(place.value);
      }
    }
    return elements.entrySet().stream()
        .filter(gone -> !gone.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .noneMatch(
            it -> firstFieldsOfNew.contains(firstField(it)) || fieldsOfNew.contains(fields(it)));
  }

  private static void add(Map<JsonNode, Queue<JsonNode>> gone, JsonNode known, JsonNode whole) {
    gone.computeIfAbsent(known, _ -> new ArrayDeque<>()).add(whole);
  }

  private static @Nullable JsonNode take(Map<JsonNode, Queue<JsonNode>> gone, JsonNode known) {
    Queue<JsonNode> wholes = gone.get(known);
    return wholes == null ? null : wholes.poll();
  }

  private static List<String> fields(JsonNode value) {
    return value.propertyStream().map(Map.Entry::getKey).toList();
  }

  /** Elements of one class start with the same field. */
  private static String firstField(JsonNode element) {
    return element.propertyStream().map(Map.Entry::getKey).findFirst().orElse("");
  }
}
