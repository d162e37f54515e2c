package dev.semel.testkit;

import static dev.semel.testkit.Courier.assertArrives;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.semel.testkit.Courier.Way;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A time keeps its zone ID between handlers, unless it is read as text. */
class CarriedTimesTest {
  record Renewal(ZonedDateTime due) {}

  private static final ZonedDateTime IN_BERLIN =
      ZonedDateTime.parse("2027-01-01T00:00+01:00[Europe/Berlin]");

  @ParameterizedTest
  @EnumSource(Way.class)
  void aTimeKeepsItsZone(Way way) {
    assertArrives(way, new Renewal(IN_BERLIN));
  }

  record Slot(String due) {}

  @Test
  void onlyACommandThatReadsATimeGetsItsZoneId() {
    assertThat(Courier.carry(Way.MESSAGE, Map.of("due", IN_BERLIN), Slot.class))
        .contains(new Slot("2027-01-01T00:00:00+01:00"));
    assertThat(Courier.carry(Way.MESSAGE, Map.of("due", IN_BERLIN), Renewal.class))
        .contains(new Renewal(IN_BERLIN));
    String text = "2027-01-01T00:00:00+01:00[Europe/Berlin]";
    assertThat(Courier.carry(Way.MESSAGE, Map.of("due", text), Slot.class))
        .contains(new Slot(text));
  }

  @Test
  void aReplysTimeThatIsReadAsTextHasNoZoneId() {
    assertThat(Courier.carry(Way.REPLY, new Renewal(IN_BERLIN), Slot.class))
        .contains(new Slot("2027-01-01T00:00:00+01:00"));
    assertThat((byte[]) Courier.carry(Way.REPLY, IN_BERLIN, byte[].class).orElseThrow())
        .asString()
        .isEqualTo("\"2027-01-01T00:00:00+01:00\"");
    String text = "2027-01-01T00:00:00+01:00[Europe/Berlin]";
    assertThat(Courier.carry(Way.REPLY, Map.of("due", text), Slot.class)).contains(new Slot(text));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void oneTimeMayBeReadAsATimeAndAsText(Way way) {
    record Two(ZonedDateTime due, ZonedDateTime start) {}
    record Mixed(String start, ZonedDateTime due) {}
    record TextRenamed(ZonedDateTime due, @JsonAlias("start") String from) {}
    record TimeRenamed(@JsonAlias("due") ZonedDateTime until, String start) {}
    String text = "2027-01-01T00:00:00+01:00";
    for (Object read :
        List.of(
            new Mixed(text, IN_BERLIN),
            new TextRenamed(IN_BERLIN, text),
            new TimeRenamed(IN_BERLIN, text))) {
      assertThat(Courier.carry(way, new Two(IN_BERLIN, IN_BERLIN), read.getClass())).contains(read);
    }
    assertArrives(way, new Mixed(text + "[Europe/Berlin]", IN_BERLIN));
  }

  @Test
  @ExpectedToFail("Known issue: zone-leaks-into-text-beside-its-time")
  void soItMayIfBothFieldsAreRenamed() {
    record Two(ZonedDateTime due, ZonedDateTime start) {}
    record BothRenamed(@JsonAlias("due") ZonedDateTime until, @JsonAlias("start") String from) {}
    for (Way way : List.of(Way.TIMER, Way.MESSAGE, Way.REPLY)) {
      assertThat(Courier.carry(way, new Two(IN_BERLIN, IN_BERLIN), BothRenamed.class))
          .contains(new BothRenamed(IN_BERLIN, "2027-01-01T00:00:00+01:00"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTextKeepsItsZoneIdBesideAnEqualTime(Way way) {
    record Mixed(String start, ZonedDateTime due) {}
    String text = "2027-01-01T00:00:00+01:00";
    Mixed spelt = new Mixed(text + "[Europe/Berlin]", IN_BERLIN);
    record Texts(String start, String due) {}
    assertThat(Courier.carry(way, spelt, Texts.class)).contains(new Texts(spelt.start, text));
  }

  @Test
  @ExpectedToFail("Known issue: zone-leaks-into-text-beside-its-time")
  void soItMayAsAMapsKeyAndItsValue() {
    record Moves(Map<ZonedDateTime, ZonedDateTime> to) {}
    record ToText(Map<ZonedDateTime, String> to) {}
    record FromText(Map<String, ZonedDateTime> to) {}
    String text = "2027-01-01T00:00:00+01:00";
    Moves moves = new Moves(Map.of(IN_BERLIN, IN_BERLIN));
    for (Way way : List.of(Way.TIMER, Way.MESSAGE, Way.REPLY)) {
      for (Object read :
          List.of(new ToText(Map.of(IN_BERLIN, text)), new FromText(Map.of(text, IN_BERLIN)))) {
        assertThat(Courier.carry(way, moves, read.getClass())).contains(read);
      }
    }
  }

  public record Parsed(String due) {
    public ZonedDateTime getDueTime() {
      return ZonedDateTime.parse(due);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTextHasNoZoneIdThoughAGetterParsesIt(Way way) {
    assertThat(Courier.carry(way, new Renewal(IN_BERLIN), Parsed.class))
        .contains(new Parsed("2027-01-01T00:00:00+01:00"));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTextHasNoZoneIdThoughAConstructorComparesEqualTimes(Way way) {
    record Three(ZonedDateTime start, ZonedDateTime end, ZonedDateTime due) {}
    record Booking(ZonedDateTime start, ZonedDateTime end, String due) {
      Booking {
        if (!start.getZone().equals(end.getZone())) {
          throw new IllegalArgumentException("two zones");
        }
      }
    }
    assertThat(Courier.carry(way, new Three(IN_BERLIN, IN_BERLIN, IN_BERLIN), Booking.class))
        .contains(new Booking(IN_BERLIN, IN_BERLIN, "2027-01-01T00:00:00+01:00"));
  }

  public record Shown(ZonedDateTime due) {
    public String getDueText() {
      return due.format(DateTimeFormatter.ISO_ZONED_DATE_TIME);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aTimeKeepsItsZoneThoughAGetterShowsItAsText(Way way) {
    record Sent(ZonedDateTime due) {}
    assertThat(Courier.carry(way, new Sent(IN_BERLIN), Shown.class)).contains(new Shown(IN_BERLIN));
  }
}
