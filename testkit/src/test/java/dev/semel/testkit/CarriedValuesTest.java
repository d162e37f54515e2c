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
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
    public ZonedDateTime due;
    public Map<String, Object> more;
  }

  static class Secretive {
    public long cents;
    String card;
  }

  private static final ZonedDateTime IN_BERLIN =
      ZonedDateTime.parse("2027-01-01T00:00+01:00[Europe/Berlin]");

  @ParameterizedTest
  @EnumSource(Way.class)
  void zerosAndCarriedFieldsArrive(Way way) {
    assertArrives(way, new Charge(0, false, List.of(), null));
    assertArrives(way, new Invoice(1000, Map.of("taxCents", 190)));
    assertArrives(way, new Invoice(1000, Map.of("others", Map.of("taxCents", 190))));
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

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void aClassThatPutRefusesIsReadBack(Way way) {
    Bean bean = new Bean();
    bean.lines = List.of();
    bean.due = IN_BERLIN;
    bean.more = Map.of("rate", "0.5");
    assertThat(Courier.carry(way, bean, Bean.class).orElseThrow())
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
    Secretive secretive = new Secretive();
    secretive.card = "4242";
    assertThat(Courier.carry(way, secretive, Secretive.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void theReaderMayHaveAnotherClass(Way way) {
    record Moment(Instant due) {}
    record OnlyWritten(Means means) {}
    assertThat(Courier.carry(way, new Renewal(IN_BERLIN), Moment.class))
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
  void anEmptyFieldThatIsToBeLeftOutStrandsNoMessage() {
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Paid(String order, List<String> coupons) {}
    record Ship(String order) {}
    assertThat(Courier.carry(Way.MESSAGE, new Paid("o", List.of()), Ship.class))
        .contains(new Ship("o"));
  }

  @Test
  void aBooleanThatIsWrittenAsANumberFailsTheSender() {
    record Flag(@JsonFormat(shape = JsonFormat.Shape.NUMBER) boolean on) {}
    assertThat(Courier.carry(Way.MESSAGE, new Flag(true), Flag.class)).isEmpty();
  }

  @Test
  void aTimeKeepsItsZoneBesideItsOwnText() {
    record Booking(ZonedDateTime due, Map<String, Object> details) {}
    var got =
        Courier.carry(Way.REPLY, new Booking(IN_BERLIN, Map.of("first", IN_BERLIN)), Booking.class);
    assertThat(((Booking) got.orElseThrow()).due.getZone()).isEqualTo(IN_BERLIN.getZone());
  }

  @Test
  void anInputThatWouldLoseItsComparatorFailsTheSender() {
    record Bids(SortedSet<Integer> best) {}
    var bids = new TreeSet<>(List.of(1, 2));
    assertArrives(Way.MESSAGE, new Bids(bids));
    assertThat(Courier.carry(Way.MESSAGE, new Bids(bids.reversed()), Bids.class)).isEmpty();
  }

  @Test
  void theNaturalOrderIsNoComparatorToLose() {
    record Bids(SortedSet<Integer> best) {}
    var bids = new TreeSet<Integer>(Comparator.naturalOrder());
    Collections.addAll(bids, 2, 1);
    assertArrives(Way.TIMER, new Bids(bids));
  }

  @Test
  void aClientMayGiveNullForANullableArray() {
    record Files(Map<String, byte @Nullable []> files) {}
    assertThat(ValueJson.readInput("{\"files\":{\"a\":null}}".getBytes(UTF_8), Files.class).files)
        .containsKey("a");
  }

  static class Reversal extends BeanInputsTest.Transfer {}

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatWouldLoseItsSubtypeFailsTheSender(Way way) {
    assertThat(Courier.carry(way, new Reversal(), BeanInputsTest.Transfer.class)).isEmpty();
    assertThat(Courier.carry(way, new Card("tok"), Means.class)).isEmpty();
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

  record Payout(Means means) {}

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anInputThatItsOwnCommandCannotReadFailsTheSender(Way way) {
    assertThat(Courier.carry(way, new Payout(new Card("tok")), Payout.class)).isEmpty();
    assertThat(Courier.carry(way, new Renewal(null), Renewal.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE"})
  void anUnknownOrAMissingFieldWaitsForTheNextJar(Way way) {
    assertThatThrownBy(() -> Courier.carry(way, Map.of("due", IN_BERLIN, "tax", 1), Renewal.class))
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
