package dev.semel.testkit;

import static dev.semel.testkit.Courier.assertArrives;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.semel.app.json.ValueJson;
import dev.semel.testkit.Courier.Way;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What one handler passes to another arrives equal, or fails the run that wrote it. */
class CarriedValuesTest {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Charge(
      @JsonProperty(defaultValue = "30") long fee,
      @JsonProperty(defaultValue = "true") boolean capture,
      List<String> countries,
      @Nullable String note) {}

  record Invoice(long cents, @JsonAnySetter Map<String, Object> others) {}

  record Renewal(ZonedDateTime due) {}

  record Refund(long cents, @Nullable String note, double rate) {
    public boolean isPartial() {
      return cents < 900;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Result {}

  record Debited(long cents) implements Result {}

  record Lacking(long cents) implements Result {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class Bean {
    public List<String> lines;
    public OffsetDateTime due;
    public Map<String, Object> more;
  }

  private static final ZonedDateTime IN_BERLIN =
      ZonedDateTime.parse("2027-01-01T00:00+01:00[Europe/Berlin]");

  @ParameterizedTest
  @EnumSource(Way.class)
  void zerosAndCarriedFieldsArrive(Way way) {
    assertArrives(way, new Charge(0, false, List.of(), null));
    assertArrives(way, new Invoice(1000, Map.of("taxCents", 190)));
    Invoice clashing = new Invoice(1000, Map.of("others", Map.of("taxCents", 190)));
    assertThat(Courier.carry(way, clashing, Invoice.class))
        .isEqualTo(Optional.of(clashing).filter(_ -> way == Way.RECORD || way == Way.REPLY));
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aClassReadsWhatItIsWrittenAs(Way way) {
    assertArrives(way, new Refund(500, null, Double.NaN));
    assertThat(Courier.carry(way, new Lacking(5), Result.class)).contains(new Lacking(5));
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aValueMayBeAsDeepAsAnEvent(Way way) {
    Object tree = 1;
    for (int i = 0; i < 100; i++) {
      tree = Map.of("child", tree);
    }
    assertThat(Courier.carry(way, tree, Object.class)).contains(tree);
  }

  @Test
  void aReplyMayBeOfAClassThatPutRefuses() {
    Bean bean = new Bean();
    bean.lines = List.of();
    bean.due = IN_BERLIN.toOffsetDateTime();
    bean.more = Map.of("rate", "0.5");
    assertThat(Courier.carry(Way.REPLY, bean, Bean.class).orElseThrow())
        .usingRecursiveComparison()
        .isEqualTo(bean);
  }

  @ParameterizedTest
  @EnumSource(names = {"MESSAGE", "REPLY"})
  void aReaderWithAnotherClassGetsWhatTheAccessorsGive(Way way) {
    record Masked(String card) {
      @Override
      public String card() {
        return "**" + card.substring(2);
      }
    }
    assertThat(Courier.carry(way, new Masked("4042"), Map.class))
        .contains(Map.of("card", new Masked("4042").card()));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatWouldLoseAFieldFailsTheSender(Way way) {
    record Secretive(
        @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) @Nullable String card) {}
    assertThat(Courier.carry(way, new Secretive("4242"), Secretive.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void theReaderMayHaveAnotherClass(Way way) {
    record Moment(Instant due) {}
    record OnlyWritten(Means means) {}
    assertThat(Courier.carry(way, new Renewal(IN_BERLIN.withFixedOffsetZone()), Moment.class))
        .contains(new Moment(IN_BERLIN.toInstant()));
    assertThat(Courier.carry(way, new OnlyWritten(new Card("tok")), Map.class))
        .contains(Map.of("means", Map.of("token", "tok")));
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatIsForwardedToAnotherClassHoldsWhatItsAccessorsGive(Way way) {
    record Payment(String card) {
      @Override
      public String card() {
        return "**" + card.substring(2);
      }
    }
    record Receipt(String card) {}
    assertArrives(way, new Payment("4042"));
    assertThat(Courier.carry(way, new Payment("4042"), Receipt.class))
        .contains(new Receipt(new Payment("4042").card()));
  }

  @Test
  void anAccessorMayGiveWhatARequiredFieldLacks() {
    record Remind(List<String> tags) {
      @Override
      public List<String> tags() {
        return tags == null ? List.of() : tags;
      }
    }
    assertThat(Courier.carry(Way.TIMER, new Remind(null), Remind.class))
        .contains(new Remind(new Remind(null).tags()));
  }

  @Test
  void noZeroIsLeftOutToSuitAnotherClass() {
    record Narrower(@JsonProperty(defaultValue = "30") long fee) {}
    Charge free = new Charge(0, false, List.of(), null);
    assertThatThrownBy(() -> Courier.carry(Way.MESSAGE, free, Narrower.class))
        .hasMessage("capture is not a known field");
  }

  @Test
  void aBooleanThatIsWrittenAsANumberFailsTheSender() {
    record Flag(@JsonFormat(shape = JsonFormat.Shape.NUMBER) boolean on) {}
    assertThat(Courier.carry(Way.MESSAGE, new Flag(true), Flag.class)).isEmpty();
  }

  @Test
  void anInputThatWouldLoseItsComparatorFailsTheSender() {
    record Bids(SortedSet<Integer> best) {}
    var bids = new TreeSet<>(List.of(1, 2));
    assertArrives(Way.MESSAGE, new Bids(bids));
    assertThat(Courier.carry(Way.MESSAGE, new Bids(bids.reversed()), Bids.class)).isEmpty();
  }

  @Test
  void aClientMayGiveNullForANullableArray() {
    record Files(Map<String, byte @Nullable []> files) {}
    assertThat(ValueJson.readInput("{\"files\":{\"a\":null}}".getBytes(UTF_8), Files.class).files)
        .containsKey("a");
  }

  @Test
  void anEventOrAMessageMayHoldANullAtTheDepthThatAllowsIt() {
    record Lines(
        List<Map<String, Object>> free,
        Map<String, List<@Nullable String>> marked,
        @Nullable String[] array) {}
    byte[] json =
        "{\"free\":[{\"a\":null}],\"marked\":{\"a\":[null]},\"array\":[null]}".getBytes(UTF_8);
    Lines event = ValueJson.readEvent(json, Lines.class);
    assertThat(Courier.carry(Way.MESSAGE, event, Lines.class).orElseThrow())
        .usingRecursiveComparison()
        .isEqualTo(event);
  }

  sealed interface Means {}

  record Card(String token) implements Means {}

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatItsOwnCommandCannotReadFailsTheSender(Way way) {
    assertThat(Courier.carry(way, new Renewal(null), Renewal.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anUnknownOrAMissingFieldWaitsForTheNextJar(Way way) {
    assertThatThrownBy(
            () -> Courier.carry(way, Map.of("due", Instant.EPOCH, "tax", 1), Renewal.class))
        .hasMessage("tax is not a known field");
    assertThatThrownBy(() -> Courier.carry(way, Map.of(), Renewal.class))
        .hasMessage("due is required");
    assertThatThrownBy(
            () -> Courier.carry(way, Collections.singletonMap("due", null), Renewal.class))
        .hasMessage("due must not be null");
  }

  @Test
  void theKitReadsNoAmountThatNobodyWrote() {
    record Debt(long owedCents) {}
    assertThatThrownBy(() -> new Reply(Sandbox.toJson(Map.of("dueCents", 2500))).as(Debt.class))
        .hasMessageContaining("owedCents is missing");
  }
}
