package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.Set;

/**
 * Looks over the names in a stored object before it is bound.
 *
 * <p>A record notes its class's renames. A jar that knows only the old name then reads the field
 * under that. Otherwise it would find the field missing, or write its own value beside the one that
 * it carries, and nobody could tell which of the two holds.
 *
 * <p>It also reports a field that Jackson drops unseen: one with the name of an ignored member, or
 * of a getter if the record notes that it holds none.
 */
final class StoredNames extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    BeanDeserializerBase bean = MissingPrimitives.beanOf(standard);
    // Jackson can construct an inner class only if it sees its own deserializer.
    if (bean == null
        || description.isNonStaticInnerClass()
        || description.findJsonValueAccessor() != null) {
      return standard;
    }
    Names names = new Names(new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (BeanPropertyDefinition property : description.findProperties()) {
      boolean isRead = property.couldDeserialize() || bean.hasProperty(property.getName());
      (isRead ? names.declared : names.getters).add(property.getName());
      names.declared.addAll(Aliases.of(property));
    }
    if (description.isRecordType()) {
      for (RecordComponent component : description.getBeanClass().getRecordComponents()) {
        if (component.getAccessor().isAnnotationPresent(JsonIgnore.class)) {
          names.hidden.add(RequiredFields.nameOf(component));
        }
      }
    }
    names.hidden.retainAll(description.getIgnoredPropertyNames());
    names.getters.addAll(description.getIgnoredPropertyNames());
    names.getters.removeAll(names.declared);
    names.getters.addAll(names.hidden);
    var listed = description.getClassAnnotations().get(JsonIgnoreProperties.class);
    names.hidden.removeAll(JsonIgnoreProperties.Value.from(listed).getIgnored());
    names.getters.removeAll(JsonIgnoreProperties.Value.from(listed).getIgnored());
    return new Wrapped(standard, names);
  }

  /**
   * The names of one class. The last two leave out those that it drops by name.
   *
   * @param declared with their aliases
   * @param hidden those of its ignored components
   * @param getters those of all the members that it does not read
   */
  private record Names(Set<String> declared, Set<String> hidden, Set<String> getters)
      implements Wrapped.Rule {
    @Override
    public Object read(JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
        throws IOException {
      UndeclaredFields record = UndeclaredFields.of(context);
      Set<String> unread = record.notes.omitsGetters() ? getters : hidden;
      if ((unread.isEmpty() && record.notes.renames().isEmpty()) || !Wrapped.isAtObject(parser)) {
        return inner.deserialize(parser, context);
      }
      Class<?> nested =
          parser.getParsingContext().getParent().inRoot() ? null : inner.handledType();
      TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
      Set<String> absent = new HashSet<>(declared);
      try (JsonParser fields = object.asParserOnFirstToken()) {
        for (String name; (name = fields.nextFieldName()) != null; fields.skipChildren()) {
          absent.remove(name);
          if (fields.nextToken() != JsonToken.VALUE_NULL && unread.contains(name)) {
            record.note(inner.handledType(), name);
          }
        }
      }
      TokenBuffer renamed = context.bufferForInputBuffering(parser);
      renamed.writeStartObject();
      try (JsonParser fields = object.asParserOnFirstToken()) {
        while (fields.nextFieldName() != null) {
          String name = fields.currentName();
          renamed.writeFieldName(
              declared.contains(name) ? name : record.formerName(nested, absent, name));
          fields.nextToken();
          renamed.copyCurrentStructure(fields);
        }
      }
      renamed.writeEndObject();
      return inner.deserialize(renamed.asParserOnFirstToken(), context);
    }
  }
}
