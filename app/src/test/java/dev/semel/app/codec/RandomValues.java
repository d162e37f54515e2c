package dev.semel.app.codec;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes values of any storable type, with many nulls, empty collections and extremes. */
final class RandomValues {
  private static final List<String> PIECES =
      List.of(
          "tea",
          "a",
          " ",
          "\"",
          "\\",
          "/",
          "\n",
          "\0",
          "\u007f",
          "é",
          "€",
          "\ud83c\udf75",
          "null",
          "1");
  private static final List<ZoneId> ZONES =
      ZoneId.getAvailableZoneIds().stream().sorted().map(ZoneId::of).toList();

  private final Random random;

  RandomValues(Random random) {
    this.random = random;
  }

  Object of(Type type, int depth) throws ReflectiveOperationException {
    Class<?> raw = (Class<?>) (type instanceof ParameterizedType it ? it.getRawType() : type);
    int size = depth > 3 ? 0 : random.nextInt(4);
    if (raw.isEnum()) {
      return oneOf((Object[]) raw.getEnumConstants());
    } else if (raw.isSealed() && raw.isInterface()) {
      return of((Type) oneOf((Object[]) raw.getPermittedSubclasses()), depth);
    } else if (raw.isRecord()) {
      return record(raw, depth);
    } else if (raw.isArray()) {
      Object array = Array.newInstance(raw.componentType(), size);
      for (int i = 0; i < size; i++) {
        Array.set(array, i, orNull(raw.componentType(), depth));
      }
      return array;
    } else if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int i = 0; i < size; i++) {
        map.put(
            raw == Map.class ? of(arguments[0], depth) : i,
            orNull(arguments[arguments.length - 1], depth));
      }
      return raw == Map.class
          ? map
          : raw == Set.class ? new LinkedHashSet<>(map.values()) : new ArrayList<>(map.values());
    }
    return scalar(raw.getSimpleName().toLowerCase(Locale.ROOT));
  }

  private Object record(Class<?> type, int depth) throws ReflectiveOperationException {
    List<Object> arguments = new ArrayList<>();
    for (RecordComponent it : type.getRecordComponents()) {
      boolean hasNoName =
          Stream.of(JsonUnwrapped.class, JsonValue.class)
              .anyMatch(it.getAccessor()::isAnnotationPresent);
      arguments.add(
          hasNoName ? of(it.getGenericType(), depth + 1) : orNull(it.getGenericType(), depth));
    }
    return type.getDeclaredConstructors()[0].newInstance(arguments.toArray());
  }

  private @Nullable Object orNull(Type type, int depth) throws ReflectiveOperationException {
    boolean isPrimitive = type instanceof Class<?> raw && raw.isPrimitive();
    return !isPrimitive && random.nextInt(12) == 0 ? null : of(type, depth + 1);
  }

  private Object scalar(String type) {
    long whole = (long) oneOf(Long.MIN_VALUE, Long.MAX_VALUE, 0L, spread(), spread(), spread());
    LocalDateTime time = time();
    ZoneOffset offset = ZoneOffset.ofTotalSeconds(random.nextInt(-18, 19) * (int) oneOf(1, 3600));
    ZoneId zone = (ZoneId) oneOf(offset, ZONES.get(random.nextInt(ZONES.size())));
    return switch (type) {
      case "string" -> text();
      case "boolean" -> random.nextBoolean();
      case "byte" -> (byte) whole;
      case "short" -> (short) whole;
      case "int", "integer" -> (int) whole;
      case "long" -> whole;
      case "char", "character" -> (char) oneOf(' ', '"', '\0', 'é', 'a');
      case "float" ->
          oneOf(-0f, Float.NaN, Float.NEGATIVE_INFINITY, Float.intBitsToFloat((int) whole));
      case "double" ->
          oneOf(-0d, Double.POSITIVE_INFINITY, whole / 100d, Double.longBitsToDouble(whole));
      case "biginteger" -> BigInteger.valueOf(whole).pow(random.nextInt(4));
      case "bigdecimal" -> BigDecimal.valueOf(whole, random.nextInt(-40, 40));
      case "uuid" -> new UUID(whole, spread());
      case "uri" -> URI.create((String) oneOf("", "/a%20b?é#c"));
      case "currency" -> Currency.getInstance("EUR");
      case "instant" -> time.toInstant(ZoneOffset.UTC);
      case "localdate" -> time.toLocalDate();
      case "localtime" -> time.toLocalTime();
      case "localdatetime" -> time;
      case "offsettime" -> time.toLocalTime().atOffset(offset);
      case "offsetdatetime" -> time.atOffset(offset);
      case "zoneddatetime" -> time.atZone(zone);
      case "year" -> Year.from(time);
      case "yearmonth" -> YearMonth.from(time);
      case "monthday" -> MonthDay.from(time);
      case "duration" -> Duration.ofSeconds(spread(), random.nextInt(1_000) * 1_000L);
      case "period" -> Period.of((int) whole, (int) spread(), (int) spread());
      case "zoneid" -> zone;
      case "zoneoffset" -> offset;
      default -> throw new AssertionError(type);
    };
  }

  private LocalDateTime time() {
    int nanos = (int) oneOf(0, 120_000_000, random.nextInt(1_000_000_000));
    long seconds = (long) oneOf(spread() >> 9, random.nextInt() * 60L, (long) random.nextInt());
    return LocalDateTime.ofEpochSecond(seconds, nanos, ZoneOffset.UTC);
  }

  private String text() {
    return random
        .ints(random.nextInt(4), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }

  private long spread() {
    return random.nextLong() >> random.nextInt(64);
  }

  private Object oneOf(Object... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
