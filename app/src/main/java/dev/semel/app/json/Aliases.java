package dev.semel.app.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Deals with a field that stands under two of its names. An input is refused, as for any repeated
 * field. A record has both if a jar that knew only one name wrote that, and carried the other. A
 * null then counts as missing. Two values that differ fail the binding, because a value that the
 * jar set has the same bytes as its constructor's default. {@link StoredNames} lets an older jar
 * avoid the second name.
 */
final class Aliases extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private final JsonSource source;

  Aliases(JsonSource source) {
    this.source = source;
  }

  static List<String> of(BeanPropertyDefinition property) {
    AnnotatedMember member = property.getPrimaryMember();
    JsonAlias aliases = member == null ? null : member.getAnnotation(JsonAlias.class);
    return aliases == null ? List.of() : List.of(aliases.value());
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Map<String, String> fields = new HashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      of(property).forEach(alias -> fields.put(alias, property.getName()));
    }
    description.findProperties().forEach(property -> fields.remove(property.getName()));
    boolean mayIgnoreCase =
        source == JsonSource.INPUT && MissingPrimitives.beanOf(standard) != null;
    // Jackson can construct an inner class only if it sees its own deserializer.
    return (fields.isEmpty() && !mayIgnoreCase) || description.isNonStaticInnerClass()
        ? standard
        : new Checked(standard, fields, source);
  }

  private static final class Checked extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient Map<String, String> fieldsByAlias;
    private final JsonSource source;

    Checked(JsonDeserializer<?> standard, Map<String, String> fieldsByAlias, JsonSource source) {
      super(standard);
      this.fieldsByAlias = fieldsByAlias;
      this.source = source;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Checked(standard, fieldsByAlias, source);
    }

    /** The field that holds an object may say that its names ignore case. */
    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> checked = super.createContextual(context, property);
      return fieldsByAlias.isEmpty() && !ignoresCase(checked.getDelegatee())
          ? checked.getDelegatee()
          : checked;
    }

    private static boolean ignoresCase(JsonDeserializer<?> standard) {
      BeanDeserializerBase bean = MissingPrimitives.beanOf(standard);
      return bean != null && bean.isCaseInsensitive();
    }

    private String fieldNamed(String name) {
      SettableBeanProperty property =
          ignoresCase(_delegatee)
              ? requireNonNull(MissingPrimitives.beanOf(_delegatee)).findProperty(name)
              : null;
      return property == null ? fieldsByAlias.getOrDefault(name, name) : property.getName();
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!Wrapped.isAtObject(parser)) {
        return super.deserialize(parser, context);
      }
      TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
      Set<Integer> overruled = overruledIn(object, context);
      if (overruled.isEmpty()) {
        return super.deserialize(object.asParserOnFirstToken(), context);
      }
      TokenBuffer rest = context.bufferForInputBuffering(parser);
      try (JsonParser fields = object.asParserOnFirstToken()) {
        rest.writeStartObject();
        for (int i = 0; fields.nextFieldName() != null; i++) {
          if (overruled.contains(i)) {
            fields.nextToken();
            fields.skipChildren();
          } else {
            rest.copyCurrentStructure(fields);
          }
        }
        rest.writeEndObject();
      }
      return super.deserialize(rest.asParserOnFirstToken(), context);
    }

    /** The positions of the fields that give way to one with another of their names. */
    private Set<Integer> overruledIn(TokenBuffer object, DeserializationContext context)
        throws IOException {
      record Holder(int position, String name, @Nullable List<String> tokens) {}
      Map<String, Holder> holders = new HashMap<>();
      Set<Integer> overruled = new HashSet<>();
      try (JsonParser fields = object.asParserOnFirstToken()) {
        for (int i = 0; fields.nextFieldName() != null; i++) {
          Holder next = new Holder(i, fields.currentName(), nextValue(fields));
          String field = fieldNamed(next.name);
          Holder first = holders.putIfAbsent(field, next);
          if (first == null || first.name.equals(next.name)) {
            continue;
          } else if (source != JsonSource.RECORD) {
            throw new JsonParseException(context.getParser(), "Duplicate field");
          } else if (first.tokens != null
              && next.tokens != null
              && !first.tokens.equals(next.tokens)) {
            context.reportInputMismatch(
                this,
                "%s and %s name one field and differ, and either may be the newer. Read the record as a Map, and put it back with one of them",
                first.name,
                next.name);
          }
          overruled.add(first.tokens == null ? first.position : i);
          holders.put(field, first.tokens == null ? next : first);
        }
      }
      return overruled;
    }

    /** The tokens of the value that follows a name, or null for null. */
    private static @Nullable List<String> nextValue(JsonParser fields) throws IOException {
      List<String> tokens = new ArrayList<>();
      int depth = 0;
      do {
        JsonToken next = fields.nextToken();
        depth += next.isStructStart() ? 1 : next.isStructEnd() ? -1 : 0;
        tokens.add(next + fields.getText());
      } while (depth > 0);
      return fields.hasToken(JsonToken.VALUE_NULL) ? null : tokens;
    }
  }
}
