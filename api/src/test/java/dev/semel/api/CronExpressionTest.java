package dev.semel.api;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The previous release gave expressions to this library, and stored series hold what it took. */
class CronExpressionTest {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final List<String> VALUES =
      List.of("0", "1", "5", "6", "7", "12", "23", "31", "59", "SUN", "MON", "SAT", "FEB", "DEC");
  private static final List<String> STEPS =
      List.of("", "/1", "/2", "/7", "/8", "/12", "/24", "/31", "/60");
  private static final LocalDateTime START = LocalDateTime.of(2027, 12, 30, 23, 58, 30);
  private static final int TIMES = 8;

  @Test
  void whatTheLibraryTakesHasTheSameTimes() {
    List<String> items = new ArrayList<>(VALUES);
    for (String step : STEPS) {
      items.add("*" + step);
      VALUES.forEach(from -> VALUES.forEach(to -> items.add(from + "-" + to + step)));
    }
    items.removeIf(it -> it.startsWith("SUN-SUN"));
    List<String> differences = new ArrayList<>();
    int compared = 0;
    for (String item : items) {
      for (int field = 0; field < 5; field++) {
        String[] fields = {"0", "0", "*", "*", "*"};
        fields[field] = item;
        String text = String.join(" ", fields);
        Optional<List<LocalDateTime>> expected = timesByLibrary(text);
        if (expected.isPresent()) {
          compared++;
          String found = timesOf(text);
          if (!found.equals(expected.get().toString())) {
            differences.add(text + " gives " + found + " for " + expected.get());
          }
        }
      }
    }
    assertThat(differences).isEmpty();
    assertThat(compared).isGreaterThan(1000);
  }

  private static String timesOf(String text) {
    try {
      CronExpression expression = new CronExpression(text);
      List<LocalDateTime> times = new ArrayList<>();
      for (LocalDateTime time = START; times.size() < TIMES; times.add(time)) {
        time = expression.after(time);
      }
      return times.toString();
    } catch (Refusal refusal) {
      return refusal.toString();
    }
  }

  private static Optional<List<LocalDateTime>> timesByLibrary(String text) {
    try {
      ExecutionTime library =
          ExecutionTime.forCron(PARSER.parse(text.replace("-SUN", "-7").replace("SUN", "0")));
      List<LocalDateTime> times = new ArrayList<>();
      for (ZonedDateTime time = START.atZone(UTC); times.size() < TIMES; ) {
        time = library.nextExecution(time).orElseThrow(IllegalArgumentException::new);
        times.add(time.toLocalDateTime());
      }
      return Optional.of(times);
    } catch (IllegalArgumentException refused) {
      return Optional.empty();
    }
  }
}
