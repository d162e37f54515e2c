package dev.semel.app.json;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.math.BigDecimal;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Date;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A time, for which a bare number does not say what it counts. */
public final class Times implements Wrapped.Rule {
  /** Continues a sentence that begins with a field for which {@link #lacksUnit} holds. */
  public static final String UNIT_FAULT =
      "is a time whose @JsonFormat names no unit. Add with = READ_DATE_TIMESTAMPS_AS_NANOSECONDS for seconds, or without = READ_DATE_TIMESTAMPS_AS_NANOSECONDS for milliseconds";

  private static final Set<Class<?>> INSTANTS =
      Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class);
  private static final Set<Class<?>> OTHER_TIMES =
      Set.of(Duration.class, LocalDate.class, LocalDateTime.class, Date.class);
  private static final Pattern MIDNIGHT = Pattern.compile("T00:00[0:.]*Z?$");
  private static final Pattern NUMERAL = Pattern.compile("\\s*[-+]?[0-9]+(\\.[0-9]*)?\\s*");

  /** As seconds this is the year 5138, and as milliseconds 1973. */
  private static final double MOST_EPOCH_SECONDS = 1e11;

  private final Class<?> type;
  private final JsonSource source;
  private final JsonFormat.Value format;

  Times(Class<?> type, JsonSource source, JsonFormat.Value format) {
    this.type = type;
    this.source = source;
    this.format = format;
  }

  /** Whether the format has a number read as this type, and does not say what that counts. */
  public static boolean lacksUnit(Class<?> type, JsonFormat.Value format) {
    // A duration's pattern is its unit.
    return (INSTANTS.contains(type) || (type == Duration.class && !format.hasPattern()))
        && format.getFeature(Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) == null
        && asksForNumbers(format);
  }

  private static boolean asksForNumbers(JsonFormat.Value format) {
    return format.getShape().isNumeric()
        || format.getShape() == JsonFormat.Shape.ARRAY
        || format.getFeature(Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS) != null
        || format.getFeature(Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS) != null;
  }

  static boolean isTime(Class<?> type, JsonSource source) {
    // A record may hold an input that an earlier release took, and must read as it did then.
    return INSTANTS.contains(type)
        || OTHER_TIMES.contains(type)
        || (source != JsonSource.RECORD
            && (type == LocalTime.class || isDateOrCalendar(type))
            && ApplicationTypes.of(type).isEmpty());
  }

  private static boolean isDateOrCalendar(Class<?> type) {
    return Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
  }

  @Override
  public @Nullable Object read(
      JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
      throws IOException {
    boolean numeric =
        parser.currentToken().isNumeric()
            || (parser.hasToken(JsonToken.VALUE_STRING)
                && NUMERAL.matcher(parser.getText()).matches());
    if (numeric && !formatSaysWhatItCounts(parser) && !isEpochSeconds(parser)) {
      return context.reportInputMismatch(
          inner,
          "the number %s could mean more than one %s; bind it as a number, or use @JsonFormat",
          parser.getText(),
          type.getSimpleName());
    }
    if (numeric && source != JsonSource.RECORD && countsUnknownUnit(parser)) {
      return context.reportInputMismatch(inner, "the number %s %s", parser.getText(), UNIT_FAULT);
    }
    if (source != JsonSource.RECORD
        && !format.hasPattern()
        && saysMoreThanItsType(parser.getText().strip())) {
      return context.reportInputMismatch(inner, "a zone, a date or a time of day would be dropped");
    }
    try {
      if (numeric && !fits(parser)) {
        throw NumberBounds.outOfRange(parser, type);
      }
      if (numeric && isStoredMillis(parser)) {
        return inner.deserialize(asSeconds(parser, context), context);
      }
      String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText().strip() : null;
      Object time =
          inner.deserialize(text == null ? parser : withoutZoneId(text, parser, context), context);
      // A record may hold an input that an earlier release took, and must read as it did then.
      if (source != JsonSource.RECORD && text != null && namesNoDay(text, context)) {
        return context.reportInputMismatch(inner, "the month of %s has no such day", text);
      }
      return time;
    } catch (DateTimeException | ArithmeticException | NumberFormatException beyondItsType) {
      throw NumberBounds.outOfRange(parser, type);
    }
  }

  /** A later jar may declare as a plain instant what its timer or message has with a zone. */
  private JsonParser withoutZoneId(String text, JsonParser parser, DeserializationContext context)
      throws IOException {
    if (!source.isOwn()
        || source == JsonSource.RECORD
        || type == ZonedDateTime.class
        || format.hasPattern()
        || text.indexOf('[') < 0) {
      return parser;
    }
    TokenBuffer instant = context.bufferForInputBuffering(parser);
    instant.writeString(text.substring(0, text.indexOf('[')));
    return instant.asParserOnFirstToken();
  }

  /** Whether the application's own {@code @JsonFormat} says what this number means. */
  private boolean formatSaysWhatItCounts(JsonParser parser) {
    // A duration's pattern is its unit. Any other pattern is for text, whose digits count nothing.
    boolean patternApplies = type == Duration.class || parser.hasToken(JsonToken.VALUE_STRING);
    return (format.hasPattern() && patternApplies) || asksForNumbers(format);
  }

  /** Jackson writes a whole number as milliseconds, and reads it as seconds. */
  private boolean countsUnknownUnit(JsonParser parser) throws IOException {
    return lacksUnit(type, format)
        && !(format.hasPattern() && parser.hasToken(JsonToken.VALUE_STRING))
        && !parser.getText().contains(".");
  }

  /** Only a record gets here with no unit, and {@code put} has checked that it reads back so. */
  private boolean isStoredMillis(JsonParser parser) throws IOException {
    return INSTANTS.contains(type)
        && countsUnknownUnit(parser)
        && Math.abs(parser.getValueAsDouble()) >= MOST_EPOCH_SECONDS;
  }

  private static JsonParser asSeconds(JsonParser millis, DeserializationContext context)
      throws IOException {
    TokenBuffer seconds = context.bufferForInputBuffering(millis);
    seconds.writeNumber(new BigDecimal(millis.getText().strip()).movePointLeft(3));
    return seconds.asParserOnFirstToken();
  }

  /**
   * Under a pattern, the JDK moves 31 February to the month's last day. Its strict style is of no
   * use, because that refuses every pattern with {@code yyyy}.
   */
  private boolean namesNoDay(String text, DeserializationContext context) {
    if (!format.hasPattern() || type == Duration.class || isDateOrCalendar(type)) {
      return false;
    }
    DateTimeFormatter formatter =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(format.getPattern())
            .toFormatter(format.hasLocale() ? format.getLocale() : context.getLocale());
    TemporalAccessor written = formatter.parseUnresolved(text, new ParsePosition(0));
    if (written == null
        || !written.isSupported(DAY_OF_MONTH)
        || !written.isSupported(MONTH_OF_YEAR)) {
      return false;
    }
    ChronoField year = written.isSupported(YEAR) ? YEAR : YEAR_OF_ERA;
    boolean mayBeLeap = !written.isSupported(year) || Year.isLeap(written.getLong(year));
    return written.getLong(DAY_OF_MONTH)
        > Month.of((int) written.getLong(MONTH_OF_YEAR)).length(mayBeLeap);
  }

  private boolean fits(JsonParser parser) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      // Under a pattern, digits are not a count.
      String digits = parser.getText().strip();
      parser.streamReadConstraints().validateFPLength(digits.length());
      return format.hasPattern() || NumberBounds.fitsTime(new BigDecimal(digits));
    }
    return NumberBounds.fitsTime(parser.getDecimalValue());
  }

  private boolean isEpochSeconds(JsonParser parser) throws IOException {
    return source.converts()
        && INSTANTS.contains(type)
        && Math.abs(parser.getValueAsDouble()) < MOST_EPOCH_SECONDS;
  }

  private boolean saysMoreThanItsType(String text) {
    if (type == LocalDate.class) {
      // Some providers write each day as its midnight.
      return text.contains("T") && (source == JsonSource.INPUT || !MIDNIGHT.matcher(text).find());
    }
    return (type == LocalTime.class && text.contains("T"))
        || (type == LocalDateTime.class && text.contains("Z") && !source.isPickedFrom());
  }
}
