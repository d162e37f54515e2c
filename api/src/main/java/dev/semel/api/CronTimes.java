package dev.semel.api;

import static java.time.ZoneOffset.UTC;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The times of a cron expression in a zone. The library only matches wall times. Libraries differ
 * on what a change of daylight time does to those, so that rule is here, and in the TypeScript
 * package.
 */
final class CronTimes {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

  private static final String VALUE = "(\\d{1,2}|[A-Za-z]{3})";
  private static final String ITEM =
      "(" + VALUE + "|(\\*|" + VALUE + "-" + VALUE + ")(/\\d{1,2})?)";
  private static final Pattern FIELD = Pattern.compile(ITEM + "(," + ITEM + "){0,59}");
  private static final Duration DAY = Duration.ofDays(1);

  private final String text;
  private final ExecutionTime wallTimes;
  private final ZoneId zone;
  private final boolean isHourly;

  /** Throws a {@link Refusal} that says what is wrong with the expression. */
  CronTimes(String text, ZoneId zone) {
    this.text = text;
    this.zone = zone;
    String[] fields = text.strip().split(" +", -1);
    if (fields.length != 5) {
      throw invalid("it needs five fields: minute, hour, day, month and weekday");
    }
    for (String field : fields) {
      if (!FIELD.matcher(field).matches()) {
        throw invalid(field + " is none of *, 5, MON, 1-5, */15 or a list of such");
      }
    }
    if (!fields[2].equals("*") && !fields[4].equals("*")) {
      throw invalid("programs differ on a day together with a weekday, so make one of them *");
    }
    // Sunday is both 0 and 7, and libraries differ on which its name means.
    String numbered =
        String.join(" ", fields).toUpperCase(Locale.ROOT).replace("-SUN", "-7").replace("SUN", "0");
    try {
      wallTimes = ExecutionTime.forCron(PARSER.parse(numbered));
    } catch (IllegalArgumentException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
    isHourly = fields[1].equals("*");
  }

  /**
   * The first time after this one. A wall time that is skipped counts by the offset from before the
   * change. One that comes twice counts only the first time, unless every hour matches.
   */
  Instant after(Instant time) {
    long early = offsetAt(time.minus(DAY));
    long late = offsetAt(time.plus(DAY));
    Instant best = Instant.MAX;
    LocalDateTime wall = LocalDateTime.ofInstant(time.plusSeconds(Math.min(early, late)), UTC);
    while (true) {
      wall =
          wallTimes
              .nextExecution(wall.withNano(0).atZone(UTC))
              .orElseThrow(() -> invalid("no date matches it"))
              .toLocalDateTime();
      Instant asUtc = wall.toInstant(UTC);
      long most = Math.max(offsetAt(asUtc.minus(DAY)), offsetAt(asUtc.plus(DAY)));
      if (asUtc.minusSeconds(most).isAfter(best)) {
        return best;
      }
      ZonedDateTime first = wall.atZone(zone);
      Instant own =
          (isHourly && !first.toInstant().isAfter(time) ? first.withLaterOffsetAtOverlap() : first)
              .toInstant();
      best = own.isAfter(time) && own.isBefore(best) ? own : best;
    }
  }

  private long offsetAt(Instant time) {
    return zone.getRules().getOffset(time).getTotalSeconds();
  }

  private Refusal invalid(String why) {
    return Refusal.invalid("the schedule '" + text + "' is not valid: " + why);
  }
}
