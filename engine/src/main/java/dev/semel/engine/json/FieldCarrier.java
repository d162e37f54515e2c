package dev.semel.engine.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries unknown fields from a stored record into its next version, once. An object is recognised
 * by its name. A list's element has none, so it is recognised by its known fields.
 */
final class FieldCarrier {
  private final Set<String> names;
  private final Set<String> typeIdNames;

  private final Moves moves = new Moves();

  /** For each array that had to be searched, its elements by their known fields. */
  private final IdentityHashMap<JsonNode, Map<JsonNode, JsonNode>> indexes =
      new IdentityHashMap<>();

  FieldCarrier(Set<String> names, Set<String> typeIdNames) {
    this.names = names;
    this.typeIdNames = typeIdNames;
  }

  /**
   * Adds the fields to {@code next}.
   *
   * @param known the stored record as its reader would write it
   * @throws IOException if an element is gone and a like one is new, since nothing tells a change
   *     of the first from its replacement
   */
  void carry(JsonNode stored, JsonNode known, JsonNode next) throws IOException {
    walk(stored, known, next);
    if (!moves.follow()) {
      throw hasNoPlace();
    }
  }

  private void walk(JsonNode stored, JsonNode known, JsonNode next) throws IOException {
    if (next instanceof ArrayNode list) {
      walkElements(stored.isArray() ? stored : list.arrayNode(), known, list);
    } else if (next instanceof ObjectNode object && !changesKind(known, next)) {
      for (String name : known.propertyStream().map(Map.Entry::getKey).toList()) {
        if (!object.has(name)) {
          leave(stored.path(name), known.get(name));
        }
      }
      for (String name : object.propertyStream().map(Map.Entry::getKey).toList()) {
        walkField(
            known.has(name) ? stored.path(name) : known.path(name), known.path(name), object, name);
      }
      for (Map.Entry<String, JsonNode> field : stored.properties()) {
        String name = field.getKey();
        if (names.contains(name) && !known.has(name) && !field.getValue().isNull()) {
          object.putIfAbsent(name, field.getValue());
        }
      }
    }
  }

  private void walkField(JsonNode stored, JsonNode known, ObjectNode parent, String name)
      throws IOException {
    JsonNode next = parent.get(name);
    if (next.getNodeType() != known.getNodeType() || changesKind(known, next)) {
      leave(stored, known);
      moves.arrived(parent, name);
      return;
    }
    if (next.isObject() && !next.equals(known)) {
      moves.changed(known, whole(stored, known), parent, name);
    }
    walk(stored, known, next);
  }

  private void leave(JsonNode stored, JsonNode known) throws IOException {
    moves.left(known, whole(stored, known));
  }

  /** A value as it was bound, with its unknown fields. */
  private JsonNode whole(JsonNode stored, JsonNode known) throws IOException {
    JsonNode whole = known.deepCopy();
    new FieldCarrier(names, typeIdNames).walk(stored, known, whole);
    return whole;
  }

  private boolean changesKind(JsonNode known, JsonNode next) {
    return typeIdNames.stream()
        .anyMatch(name -> known.has(name) && !known.get(name).equals(next.get(name)));
  }

  private void walkElements(JsonNode stored, JsonNode known, ArrayNode next) throws IOException {
    Map<JsonNode, Queue<JsonNode>> left = new HashMap<>();
    for (int i = 0; i < stored.size(); i++) {
      JsonNode element = stored.get(i);
      JsonNode bound = boundForm(element, known, i);
      // A constructor may have changed an element, as by giving a field a default.
      bound = bound == null && known.size() == stored.size() ? known.get(i) : bound;
      if (bound != null) {
        left.computeIfAbsent(bound, _ -> new ArrayDeque<>()).add(whole(element, bound));
      } else if (names.stream().anyMatch(name -> element.findValue(name) != null)) {
        throw hasNoPlace();
      }
    }
    Set<JsonNode> kept = new HashSet<>();
    boolean hasNew = false;
    for (int i = 0; i < next.size(); i++) {
      Queue<JsonNode> alike = left.get(next.get(i));
      if (alike == null || alike.isEmpty()) {
        hasNew = true;
        moves.arrived(next, i);
      } else {
        kept.add(next.set(i, alike.remove()));
      }
    }
    for (Map.Entry<JsonNode, Queue<JsonNode>> each : left.entrySet()) {
      if (!each.getValue().stream().allMatch(each.getKey()::equals)) {
        if (hasNew || kept.contains(each.getKey())) {
          throw hasNoPlace();
        }
        each.getValue().forEach(whole -> moves.elementLeft(each.getKey(), whole));
      }
    }
  }

  /**
   * What a stored element was bound to. It has the same index in a list, but maybe not in a set.
   */
  private @Nullable JsonNode boundForm(JsonNode element, JsonNode known, int index) {
    if (known.has(index) && (element.isValueNode() || agree(element, known.get(index)))) {
      return known.get(index);
    }
    JsonNode equal = indexes.computeIfAbsent(known, this::indexOf).get(withoutUnknown(element));
    return equal != null
        ? equal
        : known.valueStream().filter(each -> agree(element, each)).findFirst().orElse(null);
  }

  private Map<JsonNode, JsonNode> indexOf(JsonNode list) {
    Map<JsonNode, JsonNode> index = new HashMap<>();
    list.forEach(element -> index.putIfAbsent(withoutUnknown(element), element));
    return index;
  }

  private JsonNode withoutUnknown(JsonNode element) {
    JsonNode copy = element.deepCopy();
    for (String name : names) {
      copy.findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name));
    }
    return copy;
  }

  /** Whether they are equal in the fields that both have, but for those that are never read. */
  private boolean agree(JsonNode one, JsonNode other) {
    if (one.isObject() && other.isObject()) {
      return one.propertyStream()
          .filter(it -> other.has(it.getKey()) && !names.contains(it.getKey()))
          .allMatch(it -> agree(it.getValue(), other.get(it.getKey())));
    } else if (one.isArray() && other.isArray()) {
      return IntStream.range(0, one.size()).allMatch(i -> boundForm(one.get(i), other, i) != null);
    } else if (one.isNumber() && other.isNumber()) {
      return one.decimalValue().compareTo(other.decimalValue()) == 0;
    }
    return one.equals(other);
  }

  private IOException hasNoPlace() {
    return new IOException(
        "a list's changed element would lose fields that this jar does not know, among "
            + new TreeSet<>(names)
            + "; if they were removed on purpose, name them in @JsonIgnoreProperties");
  }
}
