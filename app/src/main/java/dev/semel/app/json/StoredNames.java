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
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableAnyProperty;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    SettableAnyProperty others = builder.getAnySetter();
    if (others != null && others.getParameterIndex() >= 0) {
      builder.setAnySetter(null);
      builder.setAnySetter(new InOrder(others, null));
    }
    return builder;
  }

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
    return carries || !names.hidden.isEmpty() ? new Wrapped(standard, names) : standard;
  }

  /** A record's map of other fields. Jackson's loses their order, which {@link Aliases} needs. */
  private static final class InOrder extends SettableAnyProperty {
    private static final long serialVersionUID = 1;

    private final SettableAnyProperty standard;

    InOrder(SettableAnyProperty standard, @Nullable JsonDeserializer<Object> values) {
      super(
          standard.getProperty(),
          standard.getProperty().getMember(),
          standard.getType(),
          null,
          values,
          null);
      this.standard = standard;
    }

    @Override
    public SettableAnyProperty withValueDeserializer(JsonDeserializer<Object> values) {
      return new InOrder(standard.withValueDeserializer(values), values);
    }

    @Override
    public int getParameterIndex() {
      return standard.getParameterIndex();
    }

    @Override
    public Object createParameterObject() {
      return new LinkedHashMap<>();
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      UndeclaredFields record = UndeclaredFields.of(context);
      record.carrying = record.carrying.isEmpty() ? new ArrayList<>() : record.carrying;
      record.carrying.add(parser.currentName());
      return standard.deserialize(parser, context);
    }

    /** Jackson sets them from the last to the first. */
    @Override
    @SuppressWarnings("unchecked")
    protected void _set(Object map, Object name, Object value) {
      ((LinkedHashMap<Object, Object>) map).putFirst(name, value);
    }
  }

  /**
   * The names of one class.
   *
   * @param declared with their aliases
   * @param hidden those of its ignored components, unless it drops them by name
   */
  private record Names(Set<String> declared, Set<String> hidden) implements Wrapped.Rule {
    @Override
    public Object read(JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
        throws IOException {
      UndeclaredFields record = UndeclaredFields.of(context);
      List<String> outer = record.carrying;
      record.carrying = List.of();
      Object value = bind(inner, parser, context, record);
      if (record.carrying.size() > 1) {
        record.carried.add(record.carrying);
      }
      record.carrying = outer;
      return value;
    }

    private Object bind(
        JsonDeserializer<?> inner,
        JsonParser parser,
        DeserializationContext context,
        UndeclaredFields record)
        throws IOException {
      if ((hidden.isEmpty() && record.renames.isEmpty()) || !Wrapped.isAtObject(parser)) {
        return inner.deserialize(parser, context);
      }
      Class<?> nested =
          parser.getParsingContext().getParent().inRoot() ? null : inner.handledType();
      TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
      Set<String> absent = new HashSet<>(declared);
      try (JsonParser fields = object.asParserOnFirstToken()) {
        for (String name; (name = fields.nextFieldName()) != null; fields.skipChildren()) {
          absent.remove(name);
          if (fields.nextToken() != JsonToken.VALUE_NULL && hidden.contains(name)) {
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
