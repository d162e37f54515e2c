package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a record's map of other fields and its unwrapped parts, which have no field of their own.
 *
 * <p>Jackson does write that map under its name, unless it has {@code @JsonAnyGetter}. So do
 * clients that share the class, and so did earlier releases for timers and messages. In inputs and
 * messages' replies, an object of that name therefore counts as the map's entries. None of those
 * may have a declared field's name.
 */
final class NamelessParts extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private final transient Function<BeanPropertyDefinition, Collection<String>> aliases;

  NamelessParts(Function<BeanPropertyDefinition, Collection<String>> aliases) {
    this.aliases = aliases;
  }

  static boolean isOne(Annotated member) {
    JsonUnwrapped unwrapped = member.getAnnotation(JsonUnwrapped.class);
    return member.hasAnnotation(JsonAnySetter.class) || (unwrapped != null && unwrapped.enabled());
  }

  /**
   * Jackson would drop a field that has such a part's name, so for reading the part gets one that
   * no JSON can hold.
   */
  static final class Names extends NopAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable PropertyName findNameForDeserialization(Annotated annotated) {
      return annotated instanceof AnnotatedParameter parameter && isOne(parameter)
          ? new PropertyName(Character.MIN_SURROGATE + Integer.toString(parameter.getIndex()))
          : null;
    }
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    if (description.isRecordType()) {
      for (RecordComponent component : description.getBeanClass().getRecordComponents()) {
        if (component.getAccessor().isAnnotationPresent(JsonAnySetter.class)
            && !component.getAccessor().isAnnotationPresent(JsonAnyGetter.class)) {
          Set<String> declared = new HashSet<>();
          for (var property : description.findProperties()) {
            declared.add(property.getName());
            declared.addAll(aliases.apply(property));
          }
          declared.remove(component.getName());
          return new Wrapped(standard, new Flattening(component.getName(), declared));
        }
      }
    }
    return standard;
  }

  private record Flattening(String map, Set<String> declared) implements Wrapped.Rule {
    @Override
    public Object read(JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!Wrapped.isAtObject(parser)) {
        return inner.deserialize(parser, context);
      }
      TokenBuffer flat = context.bufferForInputBuffering(parser);
      flat.writeStartObject();
      copyFields(parser, flat, map, new HashSet<>());
      flat.writeEndObject();
      return inner.deserialize(flat.asParserOnFirstToken(), context);
    }

    private void copyFields(
        JsonParser in, TokenBuffer out, @Nullable String map, Set<String> copied)
        throws IOException {
      String name = in.hasToken(JsonToken.FIELD_NAME) ? in.currentName() : in.nextFieldName();
      for (; name != null; name = in.nextFieldName()) {
        JsonToken value = in.nextToken();
        if (name.equals(map) && value == JsonToken.START_OBJECT) {
          copyFields(in, out, null, copied);
        } else if (!name.equals(map) || value != JsonToken.VALUE_NULL) {
          if (!copied.add(name) || (map == null && declared.contains(name))) {
            throw new JsonParseException(in, "Duplicate field");
          }
          out.writeFieldName(name);
          out.copyCurrentStructure(in);
        }
      }
    }
  }
}
