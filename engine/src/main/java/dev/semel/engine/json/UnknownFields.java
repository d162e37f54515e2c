package dev.semel.engine.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one stored record that its reader's type lacks, such as those of a newer jar. It
 * collects their names while the record is read, and puts them back when that is written again.
 */
final class UnknownFields extends DeserializationProblemHandler {
  private final Set<String> names = new HashSet<>();

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser parser,
      JsonDeserializer<?> deserializer,
      Object bean,
      String name) {
    // The field may be named by an annotation that a node cannot obey.
    OwnJackson.checkAnnotations(bean instanceof Class<?> type ? type : bean.getClass());
    names.add(name);
    return false;
  }

  boolean isEmpty() {
    return names.isEmpty();
  }

  /**
   * Adds them to the next version of the record.
   *
   * @param known the stored record as its reader would write it
   * @throws IOException if one has no certain place there
   */
  void carry(JsonNode stored, JsonNode known, JsonNode next) throws IOException {
    if (stored.isObject() && next instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> field : stored.properties()) {
        String name = field.getKey();
        if (known.has(name)) {
          carry(field.getValue(), known.get(name), next.path(name));
        } else if (names.contains(name) && !field.getValue().isNull()) {
          object.putIfAbsent(name, field.getValue());
        }
      }
    } else if (stored.isArray() && next instanceof ArrayNode array) {
      carryElements(stored, known, array);
    }
  }

  /**
   * An element has no name, so it is recognised by its known fields. If one is gone and another is
   * new, nothing tells a change of the first from its replacement.
   */
  private void carryElements(JsonNode stored, JsonNode known, ArrayNode next) throws IOException {
    Map<JsonNode, Queue<JsonNode>> left = new HashMap<>();
    for (int i = 0; i < stored.size(); i++) {
      JsonNode element = stored.get(i);
      JsonNode bound = boundForm(element, known, i);
      if (bound != null) {
        JsonNode whole = bound.deepCopy();
        carry(element, bound, whole);
        left.computeIfAbsent(bound, _ -> new ArrayDeque<>()).add(whole);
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
      } else {
        kept.add(next.set(i, alike.remove()));
      }
    }
    for (Map.Entry<JsonNode, Queue<JsonNode>> gone : left.entrySet()) {
      boolean mayLiveOn = hasNew || kept.contains(gone.getKey());
      if (mayLiveOn && !gone.getValue().stream().allMatch(gone.getKey()::equals)) {
        throw hasNoPlace();
      }
    }
  }

  /** What a stored element was bound to. It has the same index in a list, but not in a set. */
  private @Nullable JsonNode boundForm(JsonNode element, JsonNode known, int index) {
    if (known.has(index) && (element.isValueNode() || agree(element, known.get(index)))) {
      return known.get(index);
    }
    return known.valueStream().filter(each -> agree(element, each)).findFirst().orElse(null);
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
