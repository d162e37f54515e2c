package dev.semel.app.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.Unicode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Gives the keys of maps their names in JSON. */
final class MapKeys {
  private static final ClassValue<Function<Object, String>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Function<Object, String> computeValue(Class<?> type) {
          return vet(type);
        }
      };

  private static final Set<Class<?>> PRIMITIVES =
      Set.of(
          Boolean.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  private MapKeys() {}

  static Function<Object, String> of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  private static Function<Object, String> vet(Class<?> type) {
    Function<Object, String> text = Scalars.textOf(type);
    if (type == YearMonth.class) {
      // Jackson wants a sign before a year of five digits in a key, and none in a value.
      DateTimeFormatter signed = DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT);
      return month -> signed.format((YearMonth) month);
    } else if (text != null) {
      return text.andThen(MapKeys::checked);
    } else if (type == Object.class) {
      return key ->
          of(key instanceof Enum<?> it ? it.getDeclaringClass() : key.getClass()).apply(key);
    } else if (type.isEnum()) {
      Map<Object, String> names = namesOf(type);
      return key -> requireNonNull(names.get(key));
    } else if (type == BigDecimal.class || type == BigInteger.class) {
      return Scalars::digitsOf;
    } else if (PRIMITIVES.contains(type)) {
      return Object::toString;
    }
    throw new NotStorable(
        "has a map with keys of " + type.getName(), "Use strings, numbers, enums or times as keys");
  }

  /** Jackson's parsers refuse such a name, so no client could read it in a reply either. */
  private static String checked(String name) {
    int bytes = Unicode.utf8Length(name);
    if (bytes == Unicode.MALFORMED) {
      throw new NotStorable(
          "has a map's key with half of a surrogate pair", "Cut text between code points");
    } else if (bytes > StreamReadConstraints.DEFAULT_MAX_NAME_LEN) {
      throw new NotStorable("has a map's key of over 50,000 bytes", "Make that text a value");
    }
    return name;
  }

  private static Map<Object, String> namesOf(Class<?> type) {
    ObjectMapper mapper = StoredJson.newMapper();
    JavaType map = mapper.getTypeFactory().constructMapType(HashMap.class, type, Long.class);
    Map<Object, String> names = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      Map<?, ?> written = mapper.convertValue(Map.of(constant, 0), Map.class);
      if (!mapper.<Map<?, ?>>convertValue(written, map).containsKey(constant)) {
        throw new NotStorable(
            "has the key " + constant + ", which would read back as another",
            "Use strings as keys");
      }
      names.put(constant, (String) written.keySet().iterator().next());
    }
    return names;
  }
}
