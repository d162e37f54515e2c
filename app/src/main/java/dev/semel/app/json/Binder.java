package dev.semel.app.json;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Binds values under one mapper's rules, with a copy of that mapper for each class. A mapper holds
 * a lock while it runs an enum's initialiser, so one that hangs would block all who share it.
 */
final class Binder {
  final JsonSource source;
  private final ObjectMapper rules;

  /** Their writers outlive a jar, and keep the class of each element that they have written. */
  private final Set<Class<?>> jdkTypesWritten = ConcurrentHashMap.newKeySet();

  private final ClassValue<ObjectReader> readers =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          ObjectReader reader = newMapper().readerFor(type);
          // Text such as "1 299" must not be read as its first number.
          return type.isPrimitive() || Number.class.isAssignableFrom(type)
              ? reader.with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              : reader;
        }
      };

  private final ClassValue<ObjectWriter> writers =
      new ClassValue<>() {
        @Override
        protected ObjectWriter computeValue(Class<?> type) {
          if (type.getClassLoader() == null) {
            jdkTypesWritten.add(type);
          }
          // A writer for the type would write an array's elements as their declared class.
          return newMapper().writer();
        }
      };

  Binder(JsonSource source, ObjectMapper rules) {
    this.source = source;
    this.rules = rules;
  }

  void forgetElementClasses() {
    jdkTypesWritten.forEach(writers::remove);
  }

  ObjectMapper newMapper() {
    return rules.copy();
  }

  ObjectReader reader(Class<?> type) {
    return readers.get(type);
  }

  /** Reads a document within the limits of {@code syntax}. */
  <T> T read(byte[] json, Class<T> type, JsonSource syntax) throws IOException {
    return syntax.bind(json, reader(type).withHandler(new UndeclaredFields(source)));
  }

  byte[] write(@Nullable Object value) throws IOException {
    return writers.get(value == null ? Object.class : value.getClass()).writeValueAsBytes(value);
  }
}
