package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an application's values across JVMs and jars. JSON will not do for that, since it gives
 * a set an order, and has only what a record's accessors show. Digests are stored, so a value's
 * must never change.
 */
final class Values {
  private static final int DIGEST_BYTES = 12;

  /** A record's fields, in the order of their names. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields =
              Stream.of(type.getDeclaredFields())
                  .filter(it -> !Modifier.isStatic(it.getModifiers()))
                  .sorted(Comparator.comparing(Field::getName))
                  .toList();
          fields.forEach(it -> it.setAccessible(true));
          return fields;
        }
      };

  private Values() {}

  /** It ignores the order of sets, maps and fields, and fields that are null. */
  static String digest(Transaction tx, @Nullable Object value) {
    String text = describe(tx, value, new StringBuilder()).toString();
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
  static boolean holds(@Nullable Object value, List<?> list) {
    return value == list
        || (value instanceof Record && fieldsOf(value).stream().anyMatch(it -> holds(it, list)));
  }

  /** As {@code equals}, but arrays at any depth are equal if their elements are. */
  static boolean areEqual(@Nullable Object one, @Nullable Object other) {
    return Objects.equals(one, other) || Objects.equals(withoutArrays(one), withoutArrays(other));
  }

  private static @Nullable Object withoutArrays(@Nullable Object value) {
    if (value instanceof Record) {
      return Arrays.asList(value.getClass(), withoutArrays(fieldsOf(value)));
    } else if (value instanceof Map<?, ?> map) {
      return withoutArrays(map.entrySet());
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return withoutArrays(Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (value instanceof Collection<?> all) {
      List<@Nullable Object> parts = new ArrayList<>();
      all.forEach(it -> parts.add(withoutArrays(it)));
      return all instanceof Set ? new HashSet<>(parts) : parts;
    } else if (value != null && value.getClass().isArray()) {
      return withoutArrays(
          IntStream.range(0, Array.getLength(value)).mapToObj(at -> Array.get(value, at)).toList());
    }
    return value;
  }

  /** It appends to one text, since a run that stores 32 undos may describe each item as often. */
  private static StringBuilder describe(Transaction tx, @Nullable Object value, StringBuilder out) {
    if (value == null) {
      return out;
    } else if (value instanceof Record) {
      // Only its name tells one kind of a sealed interface from another with the same fields.
      Class<?> type = value.getClass();
      out.append(type.getInterfaces().length == 0 ? "" : type.getSimpleName()).append('{');
      for (Field field : FIELDS.get(type)) {
        Object part = read(field, value);
        if (part != null) {
          describe(tx, part, out.append(field.getName()).append('=')).append(',');
        }
      }
      return out.append('}');
    } else if (value instanceof Map<?, ?> map) {
      return describe(tx, map.entrySet(), out);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return describe(tx, Arrays.asList(entry.getKey(), entry.getValue()), out);
    } else if (value instanceof Set<?> all) {
      Stream<String> parts = all.stream().map(it -> describe(tx, it, new StringBuilder()) + ",");
      return out.append(parts.sorted().collect(Collectors.joining("", "[", "]")));
    } else if (value instanceof Collection<?> all) {
      out.append('[');
      all.forEach(it -> describe(tx, it, out).append(','));
      return out.append(']');
    } else if (value instanceof Object[] array) {
      return describe(tx, Arrays.asList(array), out);
    } else if (value instanceof Optional<?> optional) {
      return describe(tx, optional.orElse(null), out);
    }
    String text = textOf(tx, value);
    return out.append(text.length()).append(':').append(text);
  }

  private static String textOf(Transaction tx, Object leaf) {
    if (leaf instanceof Enum<?> constant) {
      return constant.name();
    } else if (leaf instanceof byte[] bytes) {
      return digest(bytes);
    }
    return leaf instanceof String
            || leaf instanceof Number
            || leaf instanceof Boolean
            || leaf instanceof TemporalAccessor
        ? leaf.toString()
        : new String(tx.toJson(leaf), UTF_8);
  }

  private static List<@Nullable Object> fieldsOf(Object record) {
    List<@Nullable Object> values = new ArrayList<>();
    FIELDS.get(record.getClass()).forEach(it -> values.add(read(it, record)));
    return values;
  }

  private static @Nullable Object read(Field field, Object record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new AssertionError("the field has been made accessible", e);
    }
  }
}
