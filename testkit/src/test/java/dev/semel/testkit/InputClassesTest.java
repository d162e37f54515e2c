package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which classes a command may take. */
class InputClassesTest {
  @SuppressWarnings("NullAway.Init")
  static final class OnlyGot {
    private String id;

    public String getId() {
      return id;
    }
  }

  static final class Made {
    final String paymentId;

    @JsonCreator
    Made(@JsonProperty("payment_id") String paymentId) {
      this.paymentId = paymentId;
    }
  }

  static final class Basket {
    public List<String> items = List.of();
  }

  @Test
  void aBeanIsRefusedWithEveryOtherFault() {
    record Two(Made made, Optional<String> note) {}
    assertThat(faultsOf(OnlyGot.class, Made.class, Basket.class, Two.class))
        .hasSize(5)
        .allMatch(it -> it.endsWith("take a byte[] and bind it with your own mapper"))
        .first()
        .asString()
        .startsWith("the command take0 of shop: its input has the type " + OnlyGot.class.getName());
  }

  record Page<T>(List<T> items) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Cheque.class))
  interface Means {}

  static final class Cheque implements Means {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Unlisted.class)
  interface Open {}

  static final class Unlisted implements Open {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Anything {}

  sealed interface Unnamed {}

  record OfUnnamed() implements Unnamed {}

  @Test
  void soItIsWhereverItHides() {
    record Nested(Map<String, List<Basket[]>> byName) {}
    record Generic(Page<Basket> page) {}
    record Flat(@JsonUnwrapped Basket basket) {}
    record Keyed(Map<Made, Long> counts) {}
    record Dated(Date at) {}
    record Listed(
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME) @JsonSubTypes(@JsonSubTypes.Type(Basket.class))
            List<Object> things) {}
    for (Class<?> input :
        List.of(
            Nested.class,
            Generic.class,
            Flat.class,
            Keyed.class,
            Dated.class,
            Listed.class,
            Means.class,
            Open.class,
            Anything.class,
            Unnamed.class,
            Basket[].class)) {
      assertThat(faultsOf(input)).as("%s", input).hasSize(1);
    }
  }

  record Renaming(String paymentId, long cents) {
    @JsonCreator
    static Renaming of(@JsonProperty("payment_id") String id) {
      return new Renaming(id, 0);
    }
  }

  record Constructing(String paymentId, long cents) {
    @JsonCreator
    Constructing(@JsonProperty("payment_id") String id) {
      this(id, 0);
    }
  }

  record Delegating(List<String> items) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Delegating of(Basket basket) {
      return new Delegating(basket.items);
    }
  }

  @Test
  void aRecordThatIsReadAsABeanIsRefused() {
    assertThat(faultsOf(Renaming.class, Constructing.class, Delegating.class))
        .hasSize(3)
        .allMatch(it -> it.contains("has a creator that is not its canonical constructor"));
  }

  @Test
  void aNumericTimeMustNameItsUnit() {
    record Born(@JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant at) {}
    record Waits(@JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) List<Duration> times) {}
    assertThat(faultsOf(Born.class, Waits.class))
        .hasSize(2)
        .allMatch(it -> it.contains("names no unit. Add with = READ_DATE_TIMESTAMPS"));
  }

  enum Status {
    PAID,
    @JsonEnumDefaultValue
    OTHER
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type",
      visible = true,
      defaultImpl = AnyEvent.class)
  sealed interface Event {}

  record AnyEvent(
      String type,
      Status status,
      @JsonUnwrapped(prefix = "card_") Page<String> card,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) LocalDate day,
      @JsonIgnore @Nullable Basket cache,
      @Nullable AnyEvent previous)
      implements Event {}

  @Test
  void aProvidersEventNeedsOnlyTheShapeOfARecord() {
    Sandbox semel = new Sandbox(taking(Event.class, byte[].class, Map.class, long.class));
    String event = "{'type':'x','status':'LOST','card_items':[%s],'day':1}".replace('\'', '"');
    assertThat(semel.event("ada", "take0", "1", event.formatted("")).as(String.class))
        .contains("OTHER", "1970-01-02");
    assertThatThrownBy(() -> semel.event("ada", "take0", "2", event.formatted("null")))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("must not be null");
  }

  @Test
  void anInputThatIsAnArrayTakesNoNullElement() {
    record Tags(@JsonValue List<String> all) {}
    Sandbox semel = new Sandbox(taking(String[].class, Object[].class, Tags.class));
    assertThatThrownBy(() -> semel.command("ada", "take2", "[null]")).isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> semel.command("ada", "take0", "[null]")).isInstanceOf(Refusal.class);
    assertThat(semel.command("ada", "take1", "[null]").as(String.class)).isNotEmpty();
  }

  private static List<String> faultsOf(Class<?>... inputs) {
    List<String> faults = Handlers.toInspect(taking(inputs), Settings.NONE, Set.of()).inputFaults();
    assertThatThrownBy(() -> new Sandbox(taking(inputs)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage(String.join("; ", faults));
    return faults;
  }

  private static Application taking(Class<?>... inputs) {
    return new Application() {
      @Override
      public String name() {
        return "shop";
      }

      @Override
      public void register(Registry registry, Settings settings) {
        for (int i = 0; i < inputs.length; i++) {
          registry.command("take" + i, inputs[i], (_, input) -> input.toString());
        }
      }
    };
  }
}
