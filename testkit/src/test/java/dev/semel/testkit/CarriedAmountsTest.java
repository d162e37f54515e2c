package dev.semel.testkit;

import static dev.semel.testkit.Courier.assertArrives;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.testkit.Courier.Way;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An amount that is spelt as text never arrives as another amount. */
class CarriedAmountsTest {
  public record Money(@JsonValue long cents) {
    public Money(String euros) {
      this(Long.parseLong(euros) * 100);
    }
  }

  record Vouchers(Map<Money, Integer> counts) {}

  @Test
  void anInputThatItsSpellingWouldChangeFailsTheSender() {
    record Quoted(@JsonFormat(shape = JsonFormat.Shape.STRING) Money amount) {}
    assertThat(Courier.carry(Way.MESSAGE, new Quoted(new Money(25)), Quoted.class)).isEmpty();
  }

  @Test
  void aKeyWithTwoMeaningsFailsTheReaderOfAReply() {
    Object counts = Map.of("counts", Map.of(new Money(25), 1));
    assertThatThrownBy(() -> Courier.carry(Way.REPLY, counts, Vouchers.class))
        .hasMessageContaining("could mean 25 or 2500");
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMER", "MESSAGE", "REPLY"})
  void anAmountInTextWithTwoMeaningsFailsItsReader(Way way) {
    record Quoted(@JsonFormat(shape = JsonFormat.Shape.STRING) List<Money> amounts) {}
    record Unquoted(List<Money> amounts) {}
    Object texts = Map.of("amounts", List.of("25"));
    assertThatThrownBy(() -> Courier.carry(way, texts, Quoted.class))
        .hasMessageContaining("could mean 25 or 2500");
    assertThat(Courier.carry(way, texts, Unquoted.class))
        .contains(new Unquoted(List.of(new Money(2500))));
    assertThat(Courier.carry(way, new Vouchers(Map.of(new Money(25), 1)), Map.class))
        .contains(Map.of("counts", Map.of("25", 1)));
  }

  public record Euros(@JsonValue long cents) {
    @JsonKey
    String euros() {
      return Long.toString(cents / 100);
    }

    @JsonCreator
    static Euros of(String euros) {
      return new Euros(Long.parseLong(euros) * 100);
    }
  }

  @Test
  void aKeyMayHaveASpellingOfItsOwn() {
    record Counts(Map<Euros, Integer> of) {}
    assertArrives(Way.REPLY, new Counts(Map.of(new Euros(2500), 1)));
  }
}
