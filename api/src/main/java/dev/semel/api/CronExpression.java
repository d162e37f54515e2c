package dev.semel.api;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cron expression as five sets of numbers, which match wall times. The TypeScript package has its
 * twin, and {@code cron-times.txt} holds both to the same cases.
 */
final class CronExpression {
  private record Field(String name, int least, int most, List<String> names) {}

  private static final Field MINUTE = new Field("minute", 0, 59, List.of());
  private static final Field HOUR = new Field("hour", 0, 23, List.of());
  private static final Field DAY = new Field("day", 1, 31, List.of());
  private static final Field MONTH =
      new Field(
          "month", 1, 12, List.of("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC".split(" ")));

  /** Sunday is both 0 and 7. */
  private static final Field WEEKDAY =
      new Field("weekday", 0, 7, List.of("SUN MON TUE WED THU FRI SAT".split(" ")));

  private static final String VALUE = "(\\d{1,2}|[A-Z]{3})";
  private static final Pattern ITEM =
      Pattern.compile(VALUE + "|(?:\\*|" + VALUE + "-" + VALUE + ")(?:/(\\d{1,2}))?");

  /** The rarest date, 29 February, can be eight years away. */
  private static final int LONGEST_GAP_DAYS = 8 * 366;

  private final String text;
  private final BitSet minutes;
  private final BitSet hours;
  private final BitSet days;
  private final BitSet months;
  private final BitSet weekdays;
  final boolean isHourly;

  /** A mistake that an earlier release took. A stored series that has one goes on. */
  private @Nullable String flaw;

  /** Throws a {@link Refusal} that says what is wrong with the text. */
  CronExpression(String text) {
    this.text = text;
    String[] fields = text.strip().split(" +", -1);
    if (fields.length != 5) {
      throw invalid("it needs five fields: minute, hour, day, month and weekday");
    }
    minutes = parse(fields[0], MINUTE);
    hours = parse(fields[1], HOUR);
    days = parse(fields[2], DAY);
    months = parse(fields[3], MONTH);
    weekdays = parse(fields[4], WEEKDAY);
    weekdays.set(7, weekdays.get(0) || weekdays.get(7));
    if (!fields[2].equals("*") && !fields[4].equals("*")) {
      throw invalid("programs differ on a day together with a weekday, so make one of them *");
    }
    isHourly = fields[1].equals("*");
  }

  /** Refuses what only a stored series may have. */
  void checkAsNew() {
    if (flaw != null) {
      throw invalid(flaw);
    }
  }

  /** The first matching wall time after this one. */
  LocalDateTime after(LocalDateTime wall) {
    LocalDateTime from = wall.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
    for (int ahead = 0; ahead <= LONGEST_GAP_DAYS; ahead++) {
      LocalDate date = from.toLocalDate().plusDays(ahead);
      if (months.get(date.getMonthValue())
          && days.get(date.getDayOfMonth())
          && weekdays.get(date.getDayOfWeek().getValue())) {
        for (int at = ahead == 0 ? from.getHour() * 60 + from.getMinute() : 0; at < 24 * 60; at++) {
          if (hours.get(at / 60) && minutes.get(at % 60)) {
            return date.atTime(at / 60, at % 60);
          }
        }
      }
    }
    throw invalid("no date matches it");
  }

  private BitSet parse(String list, Field field) {
    BitSet set = new BitSet();
    for (String item : list.split(",", 60)) {
      Matcher parts = ITEM.matcher(item.toUpperCase(Locale.ROOT));
      if (!parts.matches()) {
        throw invalid(list + " is none of *, 5, MON, 1-5, */15 or a list of such");
      }
      String from = parts.group(1) != null ? parts.group(1) : parts.group(2);
      String to = parts.group(3);
      int first = from == null ? field.least : valueOf(from, 0, field);
      int last =
          from == null ? field.most : to == null || to.equals(from) ? first : valueOf(to, 7, field);
      if (field.equals(WEEKDAY) && first > last) {
        first %= 7;
        last = last == 0 && first > 0 ? 7 : last;
      }
      int step = parts.group(4) == null ? 1 : Integer.parseInt(parts.group(4));
      if (first > last || step == 0) {
        throw invalid(item + " names no " + field.name);
      } else if (step > field.most - field.least + 1) {
        flaw = "the step of " + item + " is longer than the range of the " + field.name;
      }
      for (int value = first; value <= last; value += step) {
        set.set(value);
      }
    }
    return set;
  }

  private int valueOf(String word, int sunday, Field field) {
    String mistake = word + " is no " + field.name;
    int named = field.names.indexOf(word);
    int value =
        Character.isDigit(word.charAt(0))
            ? Integer.parseInt(word)
            : named < 0 ? -1 : field.least + named;
    if (word.equals("SUN")) {
      value = sunday;
      flaw = named < 0 ? mistake : flaw;
    }
    if (value < field.least || value > field.most) {
      throw invalid(mistake);
    }
    return value;
  }

  private Refusal invalid(String why) {
    return Refusal.invalid("the schedule '" + text + "' is not valid: " + why);
  }
}
