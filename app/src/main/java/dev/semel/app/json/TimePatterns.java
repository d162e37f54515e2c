package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a time that its format has rounded from one that it has moved, as {@code yy} can. */
final class TimePatterns {
  private record Letters(String any, ChronoUnit unit) {}

  private static final List<Letters> FINEST_FIRST =
      List.of(
          new Letters("sSnNA", ChronoUnit.SECONDS),
          new Letters("m", ChronoUnit.MINUTES),
          new Letters("HhKk", ChronoUnit.HOURS),
          new Letters("dDEecFg", ChronoUnit.DAYS),
          new Letters("wW", ChronoUnit.WEEKS),
          new Letters("ML", ChronoUnit.MONTHS));

  private TimePatterns() {}

  /** Whether two values of one class differ by less than the finest unit that the pattern has. */
  static boolean onlyRounds(JsonFormat.Value format, Object value, Object copy) {
    ZoneId zone = format.hasTimeZone() ? format.getTimeZone().toZoneId() : ZoneOffset.UTC;
    if (inZone(value, zone) instanceof Temporal time
        && inZone(copy, zone) instanceof Temporal read) {
      ChronoUnit unit = finestUnit(format.getPattern());
      return time.isSupported(unit) && unit.between(read, time) == 0;
    }
    return true;
  }

  /**
   * Whether the copy is in another zone, which the format did not ask for. A number has no zone,
   * and Jackson reads none into a {@code Calendar}. A pattern may keep only the offset, but a short
   * name such as MST may not read back as a region with other summer times.
   */
  static boolean dropsZone(JsonFormat.Value format, Object value, Object copy) {
    ZoneId zone = zoneOf(copy);
    boolean isNumber = format.getShape().isNumeric() || format.getShape() == JsonFormat.Shape.ARRAY;
    return zone != null
        && (isNumber || value instanceof Calendar || changesSummerTimes(format, value, copy))
        && !zone.equals(zoneOf(value))
        && !(format.hasTimeZone() && zone.equals(format.getTimeZone().toZoneId().normalized()));
  }

  private static boolean changesSummerTimes(JsonFormat.Value format, Object value, Object copy) {
    if (value instanceof ZonedDateTime time
        && copy instanceof ZonedDateTime read
        && !(read.getZone() instanceof ZoneOffset)) {
      var own = summerTimesOf(time.getZone());
      boolean asksForOthers =
          format.hasTimeZone() && !summerTimesOf(format.getTimeZone().toZoneId()).equals(own);
      return !asksForOthers && !summerTimesOf(read.getZone()).equals(own);
    }
    return false;
  }

  private static List<?> summerTimesOf(ZoneId zone) {
    return zone.getRules().getTransitionRules();
  }

  private static @Nullable ZoneId zoneOf(Object value) {
    return switch (value) {
      case ZonedDateTime time -> time.getZone().normalized();
      case OffsetDateTime time -> time.getOffset();
      case Calendar calendar -> calendar.getTimeZone().toZoneId().normalized();
      default -> null;
    };
  }

  private static ChronoUnit finestUnit(String pattern) {
    String unquoted = pattern.replaceAll("'[^']*'", "");
    return FINEST_FIRST.stream()
        .filter(letters -> letters.any.chars().anyMatch(it -> unquoted.indexOf(it) >= 0))
        .map(Letters::unit)
        .findFirst()
        .orElse(ChronoUnit.YEARS);
  }

  /** The length of a day or a month depends on the zone. */
  @SuppressWarnings("JavaUtilDate") // The subclasses in java.sql refuse toInstant.
  private static Object inZone(Object value, ZoneId zone) {
    return switch (value) {
      case Date date -> Instant.ofEpochMilli(date.getTime()).atZone(zone);
      case Calendar calendar -> calendar.toInstant().atZone(zone);
      case Instant instant -> instant.atZone(zone);
      default -> value;
    };
  }
}
