package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.semel.app.codec.Codecs;
import java.io.UncheckedIOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An annotation is obeyed or refused, and never lets a value change. */
class AnnotationsTest {
  enum Plain {
    APPROVED,
    DECLINED,
    @JsonEnumDefaultValue
    UNKNOWN
  }

  enum LowerCase {
    APPROVED;

    @JsonValue
    String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @JsonFormat(shape = Shape.NUMBER)
  enum Numbered {
    FIRST,
    SECOND
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Fields(
      @Nullable DayOfWeek plain,
      @Nullable LowerCase lower,
      @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
          @Nullable Plain open,
      @Nullable Month month,
      @Nullable Numbered numbered,
      @JsonFormat(shape = Shape.NUMBER) @Nullable List<Plain> positions,
      @JsonFormat(pattern = "dd/MM/yyyy") @Nullable LocalDate day,
      @JsonFormat(pattern = "d MMM uuuu HH:mm", locale = "en") @Nullable LocalDateTime local,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "UTC") @Nullable Instant at,
      @JsonFormat(
              shape = Shape.NUMBER_INT,
              without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          @Nullable Instant millis,
      @Nullable Date date,
      @JsonFormat(shape = Shape.STRING) @Nullable BigDecimal amount,
      @JsonFormat(shape = Shape.STRING) @Nullable List<Long> ids) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      plain    | "0"
      lower    | 0
      lower    | "0"
      open     | 0
      month    | "1"
      numbered | 2
      day      | "31/02/2027"
      day      | "29/02/2027"
      day      | 20270106
      local    | "31 Apr 2027 10:00"
      at       | "2027-02-30 10:00"
      at       | 1799224906104
      date     | "2027-02-30"
      amount   | "1e9999"
      amount   | "19.99 EUR"
      ids      | ["1.5"]
      """)
  void aValueThatWouldChangeDoesNotBind(String field, String value) {
    assertThatThrownBy(() -> ValueJson.readAnswer(json(field, value), Fields.class))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> ValueJson.readInput(json(field, value), Fields.class))
        .isInstanceOf(MalformedInput.class)
        .hasMessageStartingWith(field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      lower     | "approved"
      numbered  | 1
      positions | [1,0]
      day       | "29/02/2028"
      local     | "30 Apr 2027 10:00"
      at        | "2027-02-28 10:00"
      millis    | 1799224906104
      date      | "2027-02-28T00:00:00.000+00:00"
      amount    | "19.90"
      ids       | ["9007199254740993"]
      """)
  void whatAFormatWritesBindsEverywhere(String field, String value) {
    byte[] json = json(field, value);
    assertThat(ValueJson.write(ValueJson.readInput(json, Fields.class))).isEqualTo(json);
    assertThat(ValueJson.write(ValueJson.readAnswer(json, Fields.class))).isEqualTo(json);
    assertThat(ValueJson.write(StoredJson.read(json, Fields.class).value())).isEqualTo(json);
  }

  @Test
  void emptyTextIsNeitherZeroNorFalse() {
    record Payment(
        @JsonProperty(defaultValue = "0") long cents,
        @JsonProperty(defaultValue = "false") boolean paid,
        Long tip) {}
    for (String field : List.of("cents", "paid")) {
      for (String blank : List.of("\"\"", "\" \"")) {
        assertThatThrownBy(() -> StoredJson.read(json(field, blank), Payment.class))
            .isInstanceOf(UncheckedIOException.class);
      }
    }
    assertThat(ValueJson.readAnswer(json("tip", "\"\""), Payment.class).tip()).isNull();
  }

  @Test
  void anInputNeedNotHaveAnIgnoredComponentAndCannotSetIt() {
    @JsonIgnoreProperties("role")
    record Order(String item, @JsonIgnore long price, @JsonIgnore String note, String role) {}
    for (String rest : List.of("", ",\"price\":1,\"role\":\"admin\"")) {
      assertThat(ValueJson.readInput(json("item", "\"tea\"" + rest), Order.class))
          .isEqualTo(new Order("tea", 0, null, null));
    }
  }

  @Test
  void anApplicationsOwnRulesForMissingAndUnknownValuesHold() {
    record Order(
        @JsonSetter(nulls = Nulls.AS_EMPTY) @Nullable List<String> items,
        @JsonProperty(required = true) @Nullable String note) {}
    assertThat(ValueJson.readInput(json("items", "null,\"note\":null"), Order.class).items())
        .isEmpty();
    assertThatThrownBy(() -> ValueJson.readInput(json("items", "[]"), Order.class))
        .hasMessage("note is required");
    assertThat(ValueJson.readAnswer("\"LATER\"".getBytes(UTF_8), Plain.class))
        .isEqualTo(Plain.UNKNOWN);
  }

  @Test
  void anInputsElementsMayBeNullIfTheirTypeSaysSo() {
    record Marks(List<@Nullable Long> all, @Nullable List<@Nullable List<Long>> byTerm) {}
    assertThat(ValueJson.readInput(json("all", "[1,null]"), Marks.class).all())
        .containsExactly(1L, null);
    assertThatThrownBy(
            () -> ValueJson.readInput(json("all", "[],\"byTerm\":[[null]]"), Marks.class))
        .hasMessage("byTerm[0][0] must not be null");
  }

  record Gift(String item, @Nullable String note) {
    @JsonCreator
    static Gift of(@JsonProperty("note") @Nullable String note, @JsonProperty("item") String item) {
      return new Gift(item, note);
    }
  }

  @Test
  void aCreatorMayTakeAnInputsComponentsInAnotherOrder() {
    assertThatThrownBy(() -> ValueJson.readInput(json("note", "\"a\""), Gift.class))
        .hasMessage("item is required");
    assertThat(ValueJson.readInput(json("item", "\"tea\""), Gift.class).note()).isNull();
  }

  @Test
  void aStoredConstantThatAJarLacksIsNotTakenForTheDefaultOne() {
    assertThatThrownBy(() -> StoredJson.read("\"LATER\"".getBytes(UTF_8), Plain.class))
        .hasMessageContaining("LATER");
  }

  @Test
  void anInputMayHaveAReadOnlyPrimitive() {
    record Order(String item, @JsonProperty(access = JsonProperty.Access.READ_ONLY) long fee) {}
    record Renamed(
        String item,
        @JsonProperty(value = "tax", access = JsonProperty.Access.READ_ONLY) long fee,
        @JsonProperty(access = JsonProperty.Access.READ_ONLY) String note) {}
    for (String rest : List.of("", ",\"fee\":5")) {
      assertThat(ValueJson.readInput(json("item", "\"tea\"" + rest), Order.class))
          .isEqualTo(new Order("tea", 0));
      String renamed = "\"tea\",\"note\":\"x\"" + rest.replace("fee", "tax");
      assertThat(ValueJson.readInput(json("item", renamed), Renamed.class))
          .isEqualTo(new Renamed("tea", 0, null));
    }
  }

  @Test
  void anInputMayHaveAPrimitiveThatIsIgnoredByName() {
    @JsonIgnoreProperties("fee")
    record Order(String item, long fee) {}
    for (String rest : List.of("", ",\"fee\":5")) {
      assertThat(ValueJson.readInput(json("item", "\"tea\"" + rest), Order.class).fee()).isZero();
    }
  }

  @Test
  void anInputMayGiveAFieldUnderOnlyOneOfItsNames() {
    record Order(@JsonAlias("amount") BigDecimal cents, List<String> items) {}
    assertThat(ValueJson.readInput(json("amount", "1.50,\"items\":[\"a\"]"), Order.class))
        .isEqualTo(new Order(new BigDecimal("1.50"), List.of("a")));
    for (String rest : List.of("1,\"amount\":2,\"items\":[]", "1,\"items\":[],\"amount\":2")) {
      assertThatThrownBy(() -> ValueJson.readInput(json("cents", rest), Order.class))
          .isInstanceOf(MalformedInput.class)
          .hasMessageContaining("the same field twice");
    }
  }

  static class Tip {
    public long cents;
    @JsonAnySetter public Map<String, Object> rest = new HashMap<>();
  }

  @Test
  void norInTwoCases() {
    @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
    record Order(
        @JsonAlias("amount") long cents,
        @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
            @Nullable Tip tip) {}
    Order order =
        ValueJson.readInput(json("AMOUNT", "1,\"Tip\":{\"Cents\":2,\"a\":3,\"A\":4}"), Order.class);
    assertThat(List.of(order.cents, order.tip.cents)).containsExactly(1L, 2L);
    assertThat(order.tip.rest).containsOnlyKeys("a", "A");
    for (String rest :
        List.of("1,\"CENTS\":2", "1,\"Amount\":2", "1,\"tip\":{\"cents\":1,\"Cents\":2}")) {
      assertThatThrownBy(() -> ValueJson.readInput(json("cents", rest), Order.class))
          .hasMessageContaining("the same field twice");
    }
  }

  @Test
  void aRootNameIsRefusedWhereItWouldApply() {
    @JsonRootName("payment")
    record Payment(long cents) {}
    record Wrapper(Payment payment) {}
    byte[] json = json("payment", "{\"cents\":5}");
    String why = "has @JsonRootName";

    assertThatThrownBy(() -> ValueJson.readAnswer(json, Payment.class)).hasMessageContaining(why);
    assertThatThrownBy(() -> ValueJson.readInput(json, Payment.class)).hasMessageContaining(why);
    assertThatThrownBy(() -> ValueJson.write(new Payment(5))).hasMessageContaining(why);
    assertThat(ValueJson.write(ValueJson.readAnswer(json, Wrapper.class))).isEqualTo(json);
    assertThat(StoredJson.read(Codecs.write(new Payment(5)), Payment.class).value())
        .isEqualTo(new Payment(5));
  }

  @Retention(RetentionPolicy.RUNTIME)
  @JacksonAnnotationsInside
  @JsonNaming(SnakeCaseStrategy.class)
  @interface Snake {}

  @Test
  void anAnnotationThatANodeCouldNotObeyIsRefused() {
    @JsonNaming(SnakeCaseStrategy.class)
    record Named(long amountCents) {}
    @Snake
    record Bundled(long amountCents) {}
    record Custom(@JsonSerialize(using = ToStringSerializer.class) long amountCents) {}
    byte[] json = json("amount_cents", "1");

    for (Object value : List.of(new Named(1), new Bundled(1), new Custom(1))) {
      String why = "has @com.fasterxml.jackson.databind.annotation.Json";
      assertThatThrownBy(() -> ValueJson.write(List.of(value))).hasMessageContaining(why);
      assertThatThrownBy(() -> Codecs.write(value)).hasMessageContaining("because it has @");
      assertThatThrownBy(() -> ValueJson.readAnswer(json, value.getClass()))
          .hasMessageContaining(why);
      assertThatThrownBy(() -> ValueJson.readInput(json, value.getClass()))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining(why);
    }
    assertThat(ValueJson.read(json, Named.class)).as("outside a handler").isEqualTo(new Named(1));
  }

  @Test
  void aTreeIsRefusedButAFieldForOneMayStayNull() {
    record Receipt(@Nullable JsonNode body) {}
    JsonNode tree = JsonNodeFactory.instance.objectNode().put("cents", 1999);
    byte[] json = json("body", "{\"cents\":1999}");
    String why = "belongs to the application's own Jackson";

    for (Object value : List.of(tree, new Receipt(tree), Map.of("a", tree))) {
      assertThatThrownBy(() -> ValueJson.write(value)).hasMessageContaining(why);
      assertThatThrownBy(() -> Codecs.write(value)).hasMessageContaining("cannot be stored");
    }
    assertThatThrownBy(() -> ValueJson.readInput(json, Receipt.class)).hasMessageContaining(why);
    assertThatThrownBy(() -> ValueJson.readAnswer(json, Receipt.class)).hasMessageContaining(why);
    assertThatThrownBy(() -> StoredJson.read(json, JsonNode.class)).hasMessageContaining(why);

    byte[] empty = ValueJson.write(new Receipt(null));
    assertThat(StoredJson.read(empty, Receipt.class).value().body()).isNull();
    assertThat(ValueJson.read(json, Receipt.class).body()).as("outside a handler").isEqualTo(tree);
  }

  private static byte[] json(String field, String value) {
    return ("{\"" + field + "\":" + value + "}").getBytes(UTF_8);
  }
}
