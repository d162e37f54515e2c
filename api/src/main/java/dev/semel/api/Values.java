package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an application's values across JVMs and jars. JSON will not do for that, since it gives
 * a set an order, and has only what a record's accessors show. Digests are stored, so a value's
 * must never change.
 */
final class Values {
  private static final int DIGEST_BYTES = 12;

  private Values() {}

  /** It ignores the order of sets, maps and fields, and fields that are null. */
  static String digest(Transaction tx, @Nullable Object value) {
    String text = describe(tx, value);
    ByteBuffer chars = ByteBuffer.allocate(text.length() * Character.BYTES);
    chars.asCharBuffer().put(text); // UTF-8 would lose half of a surrogate pair.
    return digest(chars.array());
  }

  static String digest(byte[] bytes) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(bytes);
      return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(hash, DIGEST_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  /** Whether a value is this very list, or is a record that holds it at any depth. */
  @SuppressWarnings("ReferenceEquality") // An equal list may have its order by chance.
  static boolean holds(Object value, List<?> list) {
    return value == list
        || (value instanceof Record
            && fieldsOf(value).values().stream().anyMatch(it -> holds(it, list)));
  }

  private static String describe(Transaction tx, @Nullable Object value) {
    if (value == null) {
      return "";
    } else if (value instanceof Record) {
      // Only its name tells one kind of a sealed interface from another with the same fields.
      Class<?> type = value.getClass();
      return (type.getInterfaces().length == 0 ? "" : type.getSimpleName())
          + describe(tx, fieldsOf(value));
    } else if (value instanceof Map<?, ?> map) {
      return describe(tx, map.entrySet());
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return describe(tx, Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Collection<?> all) {
      Stream<String> parts = all.stream().map(it -> describe(tx, it));
      return (all instanceof Set ? parts.sorted() : parts)
          .collect(Collectors.joining(",", "[", "]"));
    } else if (value instanceof Object[] array) {
      return describe(tx, Arrays.asList(array));
    } else if (value instanceof Optional<?> optional) {
      return describe(tx, optional.orElse(null));
    }
    String text = textOf(tx, value);
    return text.length() + ":" + text;
  }

  private static String textOf(Transaction tx, Object leaf) {
    if (leaf instanceof Enum<?> constant) {
      return constant.name();
    } else if (leaf instanceof byte[] bytes) {
      return digest(bytes);
    }
    return leaf instanceof String || leaf instanceof Number || leaf instanceof TemporalAccessor
        ? leaf.toString()
        : new String(tx.toJson(leaf), UTF_8);
  }

  /** Those that are not null. */
  private static Map<String, Object> fieldsOf(Object record) {
    Map<String, Object> fields = new TreeMap<>();
    for (Field field : record.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        try {
          Optional.ofNullable(field.get(record)).ifPresent(it -> fields.put(field.getName(), it));
        } catch (IllegalAccessException e) {
          throw new AssertionError("the field has been made accessible", e);
        }
      }
    }
    return fields;
  }
}
