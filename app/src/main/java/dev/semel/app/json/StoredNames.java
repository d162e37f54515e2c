package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.Set;

/**
 * Looks over the names in a stored object before it is bound.
 *
 * <p>A class that carries unknown fields stores its {@link Renames}. A jar that knows only the old
 * name then reads the field under that. Otherwise it would write its own value beside the one that
 * it carries, and nobody could tell which of the two holds.
 *
 * <p>It also reports a field with the name of an ignored component, which Jackson drops unseen.
 */
final class StoredNames extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  /**
   * The names of one class.
   *
   * @param declared with their aliases
   * @param hidden those of its ignored components, unless it drops them by name
   */
  private record Names(Set<String> declared, Set<String> hidden) {}

  StoredNames() {}

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    if (!description.isRecordType() || description.findJsonValueAccessor() != null) {
      return standard;
    }
    Names names = new Names(new HashSet<>(), new HashSet<>());
    boolean carries = false;
    for (RecordComponent component : description.getBeanClass().getRecordComponents()) {
      carries |= component.getAccessor().isAnnotationPresent(JsonAnySetter.class);
      if (component.getAccessor().isAnnotationPresent(JsonIgnore.class)) {
        names.hidden.add(RequiredFields.nameOf(component));
      }
    }
    for (BeanPropertyDefinition property : description.findProperties()) {
      names.declared.add(property.getName());
      names.declared.addAll(Aliases.of(property));
    }
    names.hidden.retainAll(description.getIgnoredPropertyNames());
    var listed = description.getClassAnnotations().get(JsonIgnoreProperties.class);
    names.hidden.removeAll(JsonIgnoreProperties.Value.from(listed).getIgnored());
    return carries || !names.hidden.isEmpty() ? new Checked(standard, names) : standard;
  }

  private static final class Checked extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient Names names;

    Checked(JsonDeserializer<?> standard, Names names) {
      super(standard);
      this.names = names;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Checked(standard, names);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if ((names.hidden.isEmpty() && UndeclaredFields.of(context).renames.isEmpty())
          || (!parser.hasToken(JsonToken.START_OBJECT) && !parser.hasToken(JsonToken.FIELD_NAME))) {
        return super.deserialize(parser, context);
      }
      Class<?> nested = parser.getParsingContext().getParent().inRoot() ? null : handledType();
      TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
      UndeclaredFields record = UndeclaredFields.of(context);
      Set<String> absent = new HashSet<>(names.declared);
      try (JsonParser fields = object.asParserOnFirstToken()) {
        for (String name; (name = fields.nextFieldName()) != null; fields.skipChildren()) {
          absent.remove(name);
          if (fields.nextToken() != JsonToken.VALUE_NULL && names.hidden.contains(name)) {
            record.note(handledType(), name);
          }
        }
      }
      TokenBuffer renamed = context.bufferForInputBuffering(parser);
      renamed.writeStartObject();
      try (JsonParser fields = object.asParserOnFirstToken()) {
        while (fields.nextFieldName() != null) {
          String name = fields.currentName();
          renamed.writeFieldName(
              names.declared.contains(name)
                  ? name
                  : absent.stream()
                      .filter(former -> record.renames.contains(Renames.of(nested, former, name)))
                      .findAny()
                      .orElse(name));
          fields.nextToken();
          renamed.copyCurrentStructure(fields);
        }
      }
      renamed.writeEndObject();
      return super.deserialize(renamed.asParserOnFirstToken(), context);
    }
  }
}
