package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The fields of one stored record that its reader's type lacks, such as those of a newer jar. It
 * collects their names while the record is read.
 */
final class UnknownFields extends DeserializationProblemHandler {
  private final Set<String> names = new HashSet<>();
  private final Set<String> typeIdNames = new HashSet<>();

  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser parser,
      JsonDeserializer<?> deserializer,
      Object bean,
      String name) {
    Class<?> type = bean instanceof Class<?> given ? given : bean.getClass();
    // The field may be named by an annotation that a node cannot obey.
    OwnJackson.checkAnnotations(type);
    for (Class<?> each : ApplicationTypes.of(type)) {
      JsonTypeInfo ids = each.getAnnotation(JsonTypeInfo.class);
      if (ids != null
          && (!ids.property().isEmpty() || ids.use().getDefaultPropertyName() != null)) {
        typeIdNames.add(
            ids.property().isEmpty() ? ids.use().getDefaultPropertyName() : ids.property());
      }
    }
    names.add(name);
    return false;
  }

  boolean isEmpty() {
    return names.isEmpty();
  }

  /** Prepares to put them back, but for those that are in any of these trees. */
  FieldCarrier carrier(List<JsonNode> knownOtherwise) {
    Set<String> carried = new HashSet<>(names);
    carried.removeIf(name -> knownOtherwise.stream().anyMatch(it -> it.findValue(name) != null));
    return new FieldCarrier(carried, typeIdNames);
  }
}
