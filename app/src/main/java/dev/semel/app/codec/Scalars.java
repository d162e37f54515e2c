package dev.semel.app.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.util.ClassUtil;
import dev.semel.app.json.NarrowTypes;
import dev.semel.app.json.NumberBounds;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.Verbatim;
import dev.semel.app.stack.HandlerStack;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Base64;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Codecs for the values that hold no others. */
final class Scalars {
  /** Jackson reads no longer number in an input or an answer, and computing with one is slow. */
  private static final int MOST_DIGITS = StreamReadConstraints.DEFAULT_MAX_NUM_LEN;

  /** Comparing with more of an enum's constants costs more than finding one by its text. */
  private static final int MOST_TRIED_CONSTANTS = 8;

  /** The types that are written as text, in the form that Jackson gives them. */
  private static final Map<Class<?>, Function<Object, String>> TEXTS = texts();

  private static final Map<Class<?>, ValueCodec> CODECS = codecs();

  private Scalars() {}

  static @Nullable ValueCodec of(Class<?> type) {
    return CODECS.get(boxed(type));
  }

  static @Nullable Function<Object, String> textOf(Class<?> type) {
    return TEXTS.get(type);
  }

  /** An enum has few values, so each is read back once, whatever annotations shape it. */
  @SuppressWarnings("EnumOrdinal") // It only indexes the constants.
  static ValueCodec ofEnum(Class<?> type, ObjectMapper mapper) {
    Object[] constants = type.getEnumConstants();
    byte[][] texts =
        Stream.of(constants)
            .map(it -> readBack(it, type, mapper, "Give each constant a text of its own"))
            .toArray(byte[][]::new);
    Token[] tokens = Stream.of(texts).map(Token::new).toArray(Token[]::new);
    ValueCodec writer = (value, out) -> out.constant(tokens[((Enum<?>) value).ordinal()]);
    if (Stream.of(texts).anyMatch(text -> text[0] != '"')) {
      return writer;
    }
    Map<String, Object> byText = new HashMap<>();
    for (int i = 0; i < texts.length; i++) {
      byText.put(new JsonInput(texts[i], 0, true).text(), constants[i]);
    }
    return new ValueCodec.WithReader(
        writer,
        in -> {
          for (int i = 0; i < Math.min(tokens.length, MOST_TRIED_CONSTANTS); i++) {
            if (in.takes(tokens[i])) {
              return constants[i];
            }
          }
          Object constant = byText.get(in.text());
          JsonInput.require(constant != null);
          return requireNonNull(constant);
        });
  }

  /** Whether a format keeps a value depends on the value, so each one under it is read back. */
  static ValueCodec formatted(Class<?> declared, JsonFormat annotation) {
    Class<?> type = boxed(declared);
    JsonFormat.Value format = JsonFormat.Value.from(annotation);
    ObjectMapper mapper = StoredJson.newMapper();
    mapper.configOverride(type).setFormat(format);
    mapper.configure(SerializationFeature.WRITE_DATES_WITH_ZONE_ID, !format.hasPattern());
    String cure = "Remove its @JsonFormat, or round the value to what that keeps";
    return (value, out) -> {
      out.checkRegion(value);
      out.raw(readBack(value, type, mapper, cure));
    };
  }

  static String digitsOf(Object number) {
    String text = number.toString();
    if (text.length() > MOST_DIGITS
        || (number instanceof BigDecimal decimal && !NumberBounds.fits(decimal))) {
      throw new NotStorable(
          "has a number whose length or exponent is out of range", "Keep both within 1000");
    }
    return text;
  }

  private static byte[] readBack(Object value, Class<?> type, ObjectMapper mapper, String cure) {
    HandlerStack.requireRoom();
    try {
      byte[] json = mapper.writeValueAsBytes(value);
      Object copy = mapper.readValue(json, type);
      if (!Objects.deepEquals(value, copy)) {
        throw new NotStorable("has " + value + ", which would read back as " + copy, cure);
      }
      return json;
    } catch (IOException e) {
      throw new NotStorable("has " + value + ", which could not be read back", cure);
    }
  }

  private static Class<?> boxed(Class<?> type) {
    return type.isPrimitive() ? ClassUtil.wrapperType(type) : type;
  }

  private static Map<Class<?>, Function<Object, String>> texts() {
    Map<Class<?>, Function<Object, String>> all = new HashMap<>();
    Stream.of(
            String.class,
            Character.class,
            UUID.class,
            URI.class,
            Currency.class,
            Instant.class,
            LocalDate.class,
            YearMonth.class,
            MonthDay.class,
            Year.class,
            Duration.class,
            Period.class,
            OffsetTime.class,
            ZoneId.class,
            ZoneOffset.class)
        .forEach(type -> all.put(type, Object::toString));
    Map.of(
            LocalTime.class, DateTimeFormatter.ISO_LOCAL_TIME,
            LocalDateTime.class, DateTimeFormatter.ISO_LOCAL_DATE_TIME,
            OffsetDateTime.class, DateTimeFormatter.ISO_OFFSET_DATE_TIME,
            ZonedDateTime.class, DateTimeFormatter.ISO_ZONED_DATE_TIME)
        .forEach((type, iso) -> all.put(type, time -> iso.format((TemporalAccessor) time)));
    return Map.copyOf(all);
  }

  private static Map<Class<?>, ValueCodec> codecs() {
    Map<Class<?>, ValueCodec> all = new HashMap<>();
    TEXTS.forEach((type, text) -> all.put(type, (it, out) -> out.text(text.apply(it))));
    Map.<Class<?>, Function<String, Object>>of(
            UUID.class, UUID::fromString,
            Currency.class, Currency::getInstance,
            Instant.class, Instant::parse,
            LocalDate.class, LocalDate::parse,
            LocalTime.class, LocalTime::parse,
            LocalDateTime.class, LocalDateTime::parse,
            OffsetDateTime.class, OffsetDateTime::parse,
            Duration.class, Duration::parse)
        .forEach((type, parse) -> addReader(all, type, in -> parsed(in.text(), parse)));
    all.put(
        ZonedDateTime.class,
        (it, out) -> {
          out.checkRegion(it);
          out.text(DateTimeFormatter.ISO_ZONED_DATE_TIME.format((ZonedDateTime) it));
        });
    ValueCodec whole = (it, out) -> out.number(((Number) it).longValue());
    List.of(Byte.class, Short.class, Integer.class, Long.class).forEach(it -> all.put(it, whole));
    all.put(String.class, (it, out) -> out.text((String) it));
    all.put(Boolean.class, (it, out) -> out.ascii(it.toString()));
    all.put(Float.class, Scalars::writeFraction);
    all.put(Double.class, Scalars::writeFraction);
    all.put(BigInteger.class, (it, out) -> out.ascii(digitsOf(it)));
    all.put(BigDecimal.class, (it, out) -> out.ascii(digitsOf(it)));
    all.put(byte[].class, (it, out) -> out.text(Base64.getEncoder().encodeToString((byte[]) it)));
    all.put(char[].class, (it, out) -> out.text(new String((char[]) it)));
    all.put(Verbatim.class, (it, out) -> out.raw(((Verbatim) it).bytes()));

    addReader(all, String.class, JsonInput::text);
    addReader(all, Integer.class, JsonInput::integer);
    addReader(all, Long.class, JsonInput::whole);
    addReader(all, Boolean.class, JsonInput::bool);
    addReader(all, Double.class, in -> exactDouble(in.decimal()));
    addReader(all, BigDecimal.class, in -> new BigDecimal(in.decimal()));
    return Map.copyOf(all);
  }

  private static void addReader(
      Map<Class<?>, ValueCodec> all, Class<?> type, Function<JsonInput, Object> reader) {
    all.put(type, new ValueCodec.WithReader(requireNonNull(all.get(type)), reader));
  }

  /**
   * The JDK also takes "1-2-3-4-5" for a UUID, which Jackson refuses, and drops an instant's
   * offset.
   */
  private static Object parsed(String text, Function<String, Object> parse) {
    Object value = parse.apply(text);
    JsonInput.require(!(value instanceof UUID) || value.toString().equals(text));
    JsonInput.require(!(value instanceof Instant) || text.endsWith("Z"));
    return value;
  }

  private static Double exactDouble(String text) {
    Double value = Double.valueOf(text);
    JsonInput.require(NarrowTypes.hasAllDigits(value, text));
    return value;
  }

  private static void writeFraction(Object number, JsonOutput out) {
    if (Double.isFinite(((Number) number).doubleValue())) {
      out.ascii(number.toString());
    } else {
      out.text(number.toString());
    }
  }
}
