package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Reads an enum constant by its position only where {@code @JsonFormat} has it written so. The
 * mappers refuse a position everywhere else.
 */
final class EnumPositions extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private final JsonFormat.Shape shape;

  EnumPositions(JsonDeserializer<?> standard, JsonFormat.Shape shape) {
    super(standard);
    this.shape = shape;
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
    return new EnumPositions(standard, shape);
  }

  @Override
  public JsonDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) throws JsonMappingException {
    JsonFormat.Value format = findFormatOverrides(context, property, handledType());
    return new EnumPositions(
        super.createContextual(context, property).getDelegatee(),
        format.hasShape() ? format.getShape() : shape);
  }

  @Override
  public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    if ((shape.isNumeric() || shape == JsonFormat.Shape.ARRAY)
        && parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      Object[] constants = handledType().getEnumConstants();
      int position = parser.getIntValue();
      if (position >= 0 && position < constants.length) {
        return constants[position];
      }
    }
    return super.deserialize(parser, context);
  }
}
