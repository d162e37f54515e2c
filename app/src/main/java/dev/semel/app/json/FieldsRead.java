package dev.semel.app.json;

import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The fields of a record that a handler has seen through one class.
 *
 * @param declared those that a class names
 * @param possible also those that it may have seen in a map, or in an object that cannot be placed
 */
record FieldsRead(FieldPaths declared, FieldPaths possible) {
  /** The names under which a class takes fields, and those of them that it has no getter for. */
  private record Names(List<String> all, List<String> hidden) {}

  private static final ClassValue<Names> NAMES =
      new ClassValue<>() {
        @Override
        protected Names computeValue(Class<?> type) {
          Names names = new Names(new ArrayList<>(), new ArrayList<>());
          if (ApplicationTypes.of(type).isEmpty()) {
            return names;
          }
          DeserializationConfig config = Mappers.RECORDS.reader(Object.class).getConfig();
          for (BeanPropertyDefinition property :
              config.introspect(config.constructType(type)).findProperties()) {
            if (property.couldDeserialize()) {
              names.all.add(property.getName());
              names.all.addAll(Aliases.of(property));
              if (!property.couldSerialize()) {
                names.hidden.add(property.getName());
              }
            }
          }
          return names;
        }
      };

  /** Writing the value shows where its objects and maps are. */
  static FieldsRead of(Class<?> type, JsonNode stored, WrittenObject.Tree written) {
    FieldsRead read = ofTop(type, stored, NAMES.get(type).hidden::contains);
    read.possible.add(written.json());
    for (WrittenObject object : written.objects()) {
      FieldPaths place = read.declared;
      for (String name : object.names()) {
        place = place.add(name);
      }
      object.json().fieldNames().forEachRemaining(place::add);
      NAMES.get(object.type()).all.forEach(place::add);
    }
    return read;
  }

  /** For a class that is only ever read, and that lacks the fields {@code unknown}. */
  static FieldsRead ofUnwritable(Class<?> type, JsonNode stored, Set<String> unknown) {
    FieldsRead read = ofTop(type, stored, name -> !unknown.contains(name));
    if (stored.isArray()) {
      read.possible.add(stored);
    }
    return read;
  }

  private static FieldsRead ofTop(Class<?> type, JsonNode stored, Predicate<String> isHidden) {
    FieldsRead read = new FieldsRead(new FieldPaths(), new FieldPaths());
    NAMES.get(type).all.forEach(read.declared::add);
    stored.forEachEntry(
        (name, value) -> {
          if (isHidden.test(name)) {
            read.possible.add(name).add(value);
          }
        });
    return read;
  }
}
