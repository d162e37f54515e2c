package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Refuses an input that gives one field under two of its names, as it does any repeated field. */
final class Aliases extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Map<String, String> fields = new HashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      AnnotatedMember member = property.getPrimaryMember();
      JsonAlias aliases = member == null ? null : member.getAnnotation(JsonAlias.class);
      for (String alias : aliases == null ? new String[0] : aliases.value()) {
        fields.put(alias, property.getName());
      }
    }
    return fields.isEmpty() ? standard : new Checked(standard, fields);
  }

  private static final class Checked extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final transient Map<String, String> fieldsByAlias;

    Checked(JsonDeserializer<?> standard, Map<String, String> fieldsByAlias) {
      super(standard);
      this.fieldsByAlias = fieldsByAlias;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Checked(standard, fieldsByAlias);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.hasToken(JsonToken.START_OBJECT) && !parser.hasToken(JsonToken.FIELD_NAME)) {
        return super.deserialize(parser, context);
      }
      TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
      Set<String> seen = new HashSet<>();
      try (JsonParser fields = object.asParserOnFirstToken()) {
        for (String name; (name = fields.nextFieldName()) != null; fields.skipChildren()) {
          if (!seen.add(fieldsByAlias.getOrDefault(name, name))) {
            throw new JsonParseException(parser, "Duplicate field " + name);
          }
          fields.nextToken();
        }
      }
      return super.deserialize(object.asParserOnFirstToken(), context);
    }
  }
}
