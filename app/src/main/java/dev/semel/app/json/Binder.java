package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Binds values under one mapper's rules, with a copy of that mapper for each class. A mapper holds
 * a lock while it runs an enum's initialiser, so one that hangs would block all who share it.
 */
final class Binder {
  private final ClassValue<ObjectReader> readers;
  private final ClassValue<ObjectWriter> writers;

  Binder(ObjectMapper rules) {
    readers =
        new ClassValue<>() {
          @Override
          protected ObjectReader computeValue(Class<?> type) {
            ObjectReader reader = rules.copy().readerFor(type);
            // Text such as "1 299" must not be read as its first number.
            return type.isPrimitive() || Number.class.isAssignableFrom(type)
                ? reader.with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                : reader;
          }
        };
    writers =
        new ClassValue<>() {
          @Override
          protected ObjectWriter computeValue(Class<?> type) {
            // A writer for the type would write an array's elements as their declared class.
            return rules.copy().writer();
          }
        };
  }

  ObjectReader reader(Class<?> type) {
    return readers.get(type);
  }

  byte[] write(@Nullable Object value) throws IOException {
    return writers.get(value == null ? Object.class : value.getClass()).writeValueAsBytes(value);
  }

  /** Writes through a generator that watches what is written. */
  byte[] write(Object value, UnaryOperator<JsonGenerator> watched) throws IOException {
    ObjectWriter writer = writers.get(value.getClass());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = watched.apply(writer.createGenerator(bytes))) {
      writer.writeValue(out, value);
    }
    return bytes.toByteArray();
  }
}
