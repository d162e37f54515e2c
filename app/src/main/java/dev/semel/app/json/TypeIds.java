package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Obeys a class's {@code @JsonTypeInfo} wherever its object stands. Jackson looks only at the
 * declared type, which erasure has made {@code Object} in a list, a map or a generic record.
 */
final class TypeIds extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    return description.getClassAnnotations().has(JsonTypeInfo.class)
        ? new Typed(description.getType(), standard, null)
        : standard;
  }

  @Override
  public JsonSerializer<?> modifyEnumSerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription description,
      JsonSerializer<?> standard) {
    return modifySerializer(config, description, standard);
  }

  private static final class Typed extends JsonSerializer<Object>
      implements ContextualSerializer, ResolvableSerializer {
    private final JavaType type;
    private final JsonSerializer<Object> standard;
    private final @Nullable TypeSerializer ownIds;

    @SuppressWarnings("unchecked") // It is given only objects of its type.
    Typed(JavaType type, JsonSerializer<?> standard, @Nullable TypeSerializer ownIds) {
      this.type = type;
      this.standard = (JsonSerializer<Object>) standard;
      this.ownIds = ownIds;
    }

    @Override
    public void resolve(SerializerProvider provider) throws JsonMappingException {
      if (standard instanceof ResolvableSerializer resolvable) {
        resolvable.resolve(provider);
      }
    }

    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty property) throws JsonMappingException {
      JsonSerializer<?> bound = provider.handleSecondaryContextualization(standard, property);
      boolean fieldDecides = property != null && property.getAnnotation(JsonTypeInfo.class) != null;
      return fieldDecides ? bound : new Typed(type, bound, provider.findTypeSerializer(type));
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      if (ownIds == null) {
        standard.serialize(value, out, provider);
      } else {
        standard.serializeWithType(value, out, provider, ownIds);
      }
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator out, SerializerProvider provider, TypeSerializer declaredIds)
        throws IOException {
      standard.serializeWithType(value, out, provider, declaredIds);
    }

    @Override
    public JsonSerializer<Object> unwrappingSerializer(NameTransformer names) {
      return standard.unwrappingSerializer(names);
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, Object value) {
      return standard.isEmpty(provider, value);
    }

    @Override
    public boolean usesObjectId() {
      return standard.usesObjectId();
    }
  }
}
