package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import java.io.IOException;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/**
 * Refuses to write a time with a region for a handler whose class is another, or is not known. One
 * that reads the time as text could not parse the region, and one that reads it as a time needs it.
 */
public final class Regions extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  Regions() {}

  /** Throws an {@link IllegalArgumentException} if the value is a time with a region. */
  public static void refuse(Object value) {
    if (value instanceof ZonedDateTime time && !(time.getZone() instanceof ZoneOffset)) {
      throw new IllegalArgumentException(
          "the time %s has a region, so it can go only to a command that takes the class which is sent, and into no message's reply. Send an OffsetDateTime and a ZoneId"
              .formatted(time));
    }
  }

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    return description.getBeanClass() == ZonedDateTime.class
        ? new StdDelegatingSerializer(
            new CheckOnly(Regions::refuse), description.getType(), standard)
        : standard;
  }

  @Override
  @SuppressWarnings("unchecked") // It is given only the keys that the standard one would be.
  public JsonSerializer<?> modifyKeySerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription description,
      JsonSerializer<?> standard) {
    return !type.hasRawClass(ZonedDateTime.class)
        ? standard
        : new JsonSerializer<Object>() {
          @Override
          public void serialize(Object key, JsonGenerator out, SerializerProvider context)
              throws IOException {
            refuse(key);
            ((JsonSerializer<Object>) standard).serialize(key, out, context);
          }
        };
  }
}
