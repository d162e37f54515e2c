package dev.semel.testkit;

import static dev.semel.testkit.Courier.assertArrives;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import dev.semel.app.codec.Codecs;
import dev.semel.testkit.Courier.Way;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No handler gets a time whose region or unit had to be guessed. */
class CarriedTimesTest {
  private static final String TEXT = "2027-01-01T00:00:00+01:00";
  private static final ZonedDateTime IN_BERLIN = ZonedDateTime.parse(TEXT + "[Europe/Berlin]");
  private static final Instant JUNE_1972 = Instant.parse("1972-06-01T00:00:00Z");

  record Renewal(ZonedDateTime due) {}

  record Slot(String due) {}

  public record Shown(long seconds) {
    public ZonedDateTime getDue() {
      return IN_BERLIN;
    }
  }

  public static class Bean {
    public ZonedDateTime due = IN_BERLIN;
  }

  public static class KeyedBean {
    public Map<Object, Long> due = Map.of(IN_BERLIN, 1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"RECORD", "TIMER", "MESSAGE"})
  void aTimeKeepsItsRegionInItsOwnClass(Way way) {
    record Moves(Map<ZonedDateTime, ZonedDateTime> to) {}
    assertArrives(way, new Renewal(IN_BERLIN));
    assertArrives(way, IN_BERLIN);
    assertArrives(way, new Moves(Map.of(IN_BERLIN, IN_BERLIN)));
    assertArrives(way, new Shown(1));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aRegionForAnotherClassFailsItsWriter(Way way) {
    record Two(ZonedDateTime due, ZonedDateTime start) {}
    record BothRenamed(@JsonAlias("due") ZonedDateTime until, @JsonAlias("start") String from) {}
    assertThat(Courier.carry(way, new Two(IN_BERLIN, IN_BERLIN), BothRenamed.class)).isEmpty();
    assertThat(Courier.carry(way, Map.of("due", IN_BERLIN), Renewal.class)).isEmpty();
  }

  @Test
  void soItDoesWhereverItStands() {
    record Patterned(@JsonFormat(pattern = "yyyy-MM-dd HH:mm VV") ZonedDateTime due) {}
    for (Object value :
        List.of(
            new Renewal(IN_BERLIN),
            IN_BERLIN,
            List.of(IN_BERLIN),
            Map.of(IN_BERLIN, 1),
            new Patterned(IN_BERLIN),
            new Shown(1),
            new Bean(),
            new KeyedBean())) {
      for (Throwable refusal :
          List.of(
              catchThrowable(() -> Codecs.writeReply(value)),
              catchThrowable(() -> Codecs.writeInput(value, Slot.class)),
              catchThrowable(() -> Codecs.writeInput(value, null)))) {
        assertThat(refusal).hasMessageContaining("Send an OffsetDateTime and a ZoneId");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void anOffsetAZoneAndTextArriveAsTheyAre(Way way) {
    record Parts(OffsetDateTime due, ZoneId zone) {}
    record Texts(String due, String zone) {}
    Parts parts = new Parts(IN_BERLIN.toOffsetDateTime(), IN_BERLIN.getZone());
    assertThat(Courier.carry(way, parts, Texts.class)).contains(new Texts(TEXT, "Europe/Berlin"));
    assertThat(Courier.carry(way, new Renewal(IN_BERLIN.withFixedOffsetZone()), Slot.class))
        .contains(new Slot(TEXT));
    String spelt = TEXT + "[Europe/Berlin]";
    assertThat(Courier.carry(way, Map.of("due", spelt), Slot.class)).contains(new Slot(spelt));
  }

  @Test
  void aProviderAndAClientStillGetTheOffsetAlone() {
    assertThat(Codecs.writeMessage(new Renewal(IN_BERLIN)))
        .asString()
        .isEqualTo("{\"due\":\"" + TEXT + "\"}");
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aNumberIsReadInTheUnitThatItsFormatNames(Way way) {
    record Millis(
        @JsonFormat(shape = Shape.NUMBER_INT, without = Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
            Instant born) {}
    record Seconds(
        @JsonFormat(shape = Shape.NUMBER, with = Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
            Instant born) {}
    assertThat(Courier.carry(way, Map.of("born", JUNE_1972.toEpochMilli()), Millis.class))
        .contains(new Millis(JUNE_1972));
    assertThat(Courier.carry(way, Map.of("born", JUNE_1972.getEpochSecond()), Seconds.class))
        .contains(new Seconds(JUNE_1972));
  }

  @Test
  void anOutcomeTakesNoWholeNumberWhoseFormatNamesNoUnit() {
    record Born(@JsonFormat(shape = Shape.NUMBER_INT) Instant at) {}
    record Lasts(@JsonFormat(shape = Shape.NUMBER_INT) Duration time) {}
    assertThatThrownBy(() -> Courier.carry(Way.REPLY, new Born(JUNE_1972), Born.class))
        .hasMessageContaining("names no unit");
    assertThatThrownBy(() -> Courier.carry(Way.REPLY, Map.of("time", 5000), Lasts.class))
        .hasMessageContaining("names no unit");
    assertArrives(Way.REPLY, new Lasts(Duration.ofMillis(5001)));
    assertArrives(Way.RECORD, new Born(IN_BERLIN.toInstant()));
  }
}
