package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A {@code @JsonValue} number is written as text in a map's key and under the shape {@code STRING}.
 * If its class reads that text as another number, as one that takes euros for cents does, nobody
 * can tell which a handler meant, and the binding fails.
 */
final class QuotedAmounts extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  static final String CURE = "Declare a number or a String there";

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    AnnotatedMember written = description.findJsonValueAccessor();
    if (written == null) {
      return standard;
    }
    Wrapped.Rule rule =
        (inner, parser, context) -> {
          String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText() : "";
          return checked(inner.deserialize(parser, context), text, written, context);
        };
    return Wrapped.byFormat(
        standard, format -> format.getShape() == JsonFormat.Shape.STRING ? rule : null);
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    BeanDescription description = config.introspect(type);
    AnnotatedMember written = description.findJsonValueAccessor();
    return written == null || description.findJsonKeyAccessor() != null
        ? standard
        : Wrapped.keys(standard, (key, text, context) -> checked(key, text, written, context));
  }

  private static @Nullable Object checked(
      @Nullable Object value, String text, AnnotatedMember written, DeserializationContext context)
      throws IOException {
    written.fixAccess(true);
    if (value != null
        && ExactNumbers.JSON_NUMBER.matcher(text).matches()
        && written.getValue(value) instanceof Number read
        && !(ExactNumbers.WHOLE.contains(read.getClass()) && text.contains("."))
        && !NarrowTypes.hasAllDigits(read, text)) {
      context.reportInputMismatch(
          value.getClass(),
          "\"%s\" could mean %s or %s, since %s reads it as another number than it writes. " + CURE,
          text,
          text,
          read,
          value.getClass().getName());
    }
    return value;
  }
}
