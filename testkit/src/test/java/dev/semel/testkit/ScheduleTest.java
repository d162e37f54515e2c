package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Schedule;
import dev.semel.api.Schedule.Missed;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleTest implements Application {
  private final List<Instant> runs = new ArrayList<>();
  private Schedule renewal;
  private final Sandbox shop = new Sandbox(this);

  record Start(Missed missed, int hoursAgo) {}

  record Stored(String suffix, String json) {}

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    renewal =
        Schedule.declare(
            this,
            registry,
            "renewal",
            Set.of(),
            (_, due) -> {
              runs.add(due);
              throw Refusal.conflict("the card has expired");
            });
    registry.command(
        "start",
        Start.class,
        (tx, it) -> {
          Instant then = tx.now().minus(Duration.ofHours(it.hoursAgo));
          return renewal.start(at(then, tx), "0 * * * *", ZoneOffset.UTC, it.missed);
        });
    registry.command(
        "change",
        String.class,
        (tx, cron) -> renewal.start(tx, cron, ZoneOffset.UTC, Missed.RUN_ALL));
    registry.command(
        "once",
        String.class,
        (tx, cron) -> renewal.start(tx, cron, ZoneOffset.UTC, Missed.RUN_ONCE));
    registry.command(
        "put",
        Stored.class,
        (tx, it) -> {
          tx.put("~schedule/renewal" + it.suffix, it.json.getBytes(UTF_8));
          return true;
        });
    registry.command(
        "stop",
        byte[].class,
        (tx, _) -> {
          renewal.stop(tx);
          return true;
        });
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/cron-times.txt", delimiter = '|')
  void anExpressionHasItsTimesOrIsRefused(
      String cron, ZoneId zone, Instant start, String expected) {
    if (!Character.isDigit(expected.charAt(0))) {
      assertThatThrownBy(() -> renewal.start(at(start, null), cron, zone, Missed.RUN_ALL))
          .isInstanceOf(Refusal.class)
          .hasMessageContaining(expected);
      return;
    }
    Instant time = start;
    for (String next : expected.split(" ", -1)) {
      time = renewal.start(at(time, null), cron, zone, Missed.RUN_ALL);
      assertThat(time).isEqualTo(next);
    }
  }

  @Test
  void aSeriesOutlivesRefusalsAndEndsAtOnceWhenItIsStopped() {
    Instant first = shop.command("ann", "start", new Start(Missed.RUN_ONCE, 0)).as(Instant.class);
    for (int hour = 0; hour < 3; hour++) {
      shop.advance(Duration.ofHours(1));
      shop.deliverMessages();
    }
    assertThat(runs).containsExactly(first, first.plusSeconds(3600), first.plusSeconds(7200));

    shop.advance(Duration.ofHours(1));
    shop.command("ann", "stop", "{}");
    assertThat(shop.timers()).isEmpty();
    shop.command("ann", "start", new Start(Missed.RUN_ONCE, 0));
    shop.deliverMessages();
    assertThat(runs).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"RUN_ONCE, 1", "RUN_ALL, 5"})
  void missedTimesRunAsTheSeriesSays(Missed missed, int count) {
    shop.advance(
        Duration.between(shop.now(), shop.now().truncatedTo(ChronoUnit.HOURS).plusSeconds(3660)));
    shop.command("ann", "start", new Start(missed, 5));
    shop.advance(Duration.ofSeconds(1));
    shop.deliverMessages();

    assertThat(runs).hasSize(count).doesNotHaveDuplicates();
  }

  @Test
  void aChangeNeverAppliesToTimesThatHavePassed() {
    shop.command("ann", "start", new Start(Missed.RUN_ALL, 5));
    for (String cron : List.of("\"* * * * *\"", "\"0 0 29 2 *\"")) {
      assertThatThrownBy(() -> shop.command("ann", "change", cron)).hasMessageContaining("behind");
    }
    shop.command("ann", "change", "\"0 * * * *\"");
    shop.advance(Duration.ofSeconds(1));
    shop.command("ann", "change", "\"* * * * *\"");
    shop.deliverMessages();

    assertThat(runs).hasSize(5);
  }

  @Test
  void norDoesOneThatWouldRunOnlyTheFirstOfThem() {
    shop.command("ann", "start", new Start(Missed.RUN_ALL, 5));

    assertThatThrownBy(() -> shop.command("ann", "once", "\"0 * * * *\""))
        .hasMessageContaining("behind");
  }

  @Test
  void aTimeThatHasRunIsNotNextAgainAfterClocksGoBack() {
    Instant first = shop.command("ann", "start", new Start(Missed.RUN_ALL, 0)).as(Instant.class);
    shop.advance(Duration.ofHours(1));

    assertThat(shop.command("ann", "start", new Start(Missed.RUN_ALL, 1)).as(Instant.class))
        .isEqualTo(first.plusSeconds(3600));
  }

  /** The series is stored as if its zone had been an hour ahead of UTC when it was started. */
  @Test
  void aWallTimeRunsOnceWhenItsZonesRulesChange() {
    Instant six = shop.command("ann", "change", "\"0 6 * * *\"").as(Instant.class);
    Instant five = six.minusSeconds(3600);
    store("0 6 * * *", five);
    storeAnHourAhead("Z", five);

    shop.advance(Duration.between(shop.now(), six.plusSeconds(3600)));
    shop.deliverMessages();

    assertThat(runs).containsExactly(six);
  }

  /** The previous release changes a series' zone, and leaves its wall times as they are. */
  @Test
  void anotherZonesOffsetMovesNoTime() {
    Instant six = shop.command("ann", "change", "\"0 6 * * *\"").as(Instant.class);
    storeAnHourAhead("Europe/Paris", six);

    shop.advance(Duration.between(shop.now(), six.plusSeconds(3600)));
    shop.deliverMessages();

    assertThat(runs).containsExactly(six);
  }

  @Test
  void aStoredMistakeStillFiresAndCanBeReplaced() {
    Instant midnight = shop.command("ann", "change", "\"0 0 * * *\"").as(Instant.class);
    store("0 SUN * * *", midnight);

    shop.advance(Duration.between(shop.now(), midnight.plus(Duration.ofHours(25))));
    shop.deliverMessages();
    shop.command("ann", "change", "\"0 0 * * SUN\"");

    assertThat(runs).containsExactly(midnight, midnight.plus(Duration.ofDays(1)));
  }

  private void storeAnHourAhead(String zone, Instant next) {
    String walls =
        "{'zone': '%s', 'next': {'time': '%s', 'offsetSeconds': 3600}}".formatted(zone, next);
    shop.command("ann", "put", new Stored("/~wall", walls.replace('\'', '"')));
  }

  private void store(String cron, Instant next) {
    String series =
        "{'cron': '%s', 'zone': 'Z', 'missed': 'RUN_ALL', 'since': '%s', 'next': '%s'}"
            .formatted(cron, Instant.EPOCH, next);
    shop.command("ann", "put", new Stored("", series.replace('\'', '"')));
  }

  /** A transaction at another time. With none to pass on to, it has no records. */
  private static Transaction at(Instant time, Transaction real) {
    return (Transaction)
        Proxy.newProxyInstance(
            Transaction.class.getClassLoader(),
            new Class<?>[] {Transaction.class},
            (_, method, arguments) ->
                method.getName().equals("now")
                    ? time
                    : real == null ? Optional.empty() : method.invoke(real, arguments));
  }
}
