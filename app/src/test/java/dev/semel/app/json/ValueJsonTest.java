package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.app.codec.Codecs;
import java.time.Duration;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZonedDateTime;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueJsonTest {
  enum Size {
    SMALL,
    LARGE
  }

  record Item(int count, @Nullable Size size) {
    Item {
      if (count < 0) {
        throw new IllegalArgumentException("count must not be negative");
      }
    }
  }

  record Basket(
      String name, List<Item> items, @Nullable Boolean gift, @Nullable Map<String, Object> extra) {}

  private static Basket read(byte[] json) {
    return ValueJson.readInput(ValueJson.normalize(json), Basket.class);
  }

  @Test
  void bindsTextWithAByteOrderMarkAndLeavesOutNullableFields() {
    assertThat(
            read(
                "\uFEFF{\r\n\"name\":\"Zoë\",\"items\":[{\"count\":1}],\"gift\":null}"
                    .getBytes(UTF_8)))
        .isEqualTo(new Basket("Zoë", List.of(new Item(1, null)), null, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ''                                                  | name is required
      null                                                | the body must not be null
      []                                                  | the body must be an object
      {"name":null,"items":[]}                            | name must not be null
      {"name":7,"items":[]}                               | name must be a string
      {"name":"a","items":"x"}                            | items must be an array
      {"name":"a","items":[null]}                         | items[0] must not be null
      {"name":"a","items":[{}]}                           | items[0].count is required
      {"name":"a","items":[{"count":"1"}]}                | items[0].count must be a whole number
      {"name":"a","items":[{"count":1.5}]}                | items[0].count must be a whole number
      {"name":"a","items":[{"count":99999999999}]}        | items[0].count is out of range
      {"name":"a","items":[{"count":-1}]}                 | items[0]: count must not be negative
      {"name":"a","items":[{"count":1,"size":0}]}         | items[0].size must be one of [SMALL, LARGE]
      {"name":"a","items":[],"gift":1}                    | gift must be true or false
      {"name":"a","items":[],"colour":1}                  | colour is not a known field
      {"name":"a","name":"b","items":[]}                  | the body has the same field twice
      {"name":"a","items":[]} {}                          | the body has more after its JSON value
      {"name":"a",                                        | the body is not valid JSON in UTF-8, at line 1
      """)
  void namesWhatIsWrong(String json, String message) {
    assertThatThrownBy(() -> read(json.getBytes(UTF_8)))
        .isInstanceOf(MalformedInput.class)
        .hasMessageStartingWith(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"tags":"a"}        | tags must be an array
      {"rates":["a"]}     | rates[0] must be an array
      {"stock":"a"}       | stock must be an object
      {"year":1799224906} | year is out of range
      {"from":[25,0]}     | from is out of range
      """)
  void blamesTheInputWhereJacksonBlamesTheClass(String json, String message) {
    record Shelf(
        String @Nullable [] tags,
        @Nullable List<double[]> rates,
        @Nullable EnumMap<Size, Long> stock,
        @Nullable Year year,
        @Nullable LocalTime from) {}
    assertThatThrownBy(() -> ValueJson.readInput(json.getBytes(UTF_8), Shelf.class))
        .isInstanceOf(MalformedInput.class)
        .hasMessage(message);
  }

  @Test
  void butNotForAClassThatCanTakeNoInput() {
    record Shelf(Runnable[] tasks) {}
    assertThatThrownBy(() -> ValueJson.readInput("{\"tasks\":[{}]}".getBytes(UTF_8), Shelf.class))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("cannot be bound to JSON");
  }

  @Test
  void timesAreIsoText() {
    record Slot(OffsetDateTime from, Duration length) {}
    byte[] json = "{\"from\":\"2027-01-05T09:30:00+01:00\",\"length\":\"PT2H\"}".getBytes(UTF_8);
    assertThat(ValueJson.write(ValueJson.readInput(json, Slot.class))).isEqualTo(json);
    assertThat(ValueJson.write(ValueJson.read(json, Slot.class))).isEqualTo(json);
    assertThatThrownBy(() -> ValueJson.readInput("{\"from\":\"noon\"}".getBytes(UTF_8), Slot.class))
        .hasMessage("from must be a date, time or duration in ISO 8601");
  }

  @Test
  void aRecordKeepsATimesRegionAndAReplyIsPlainIso() {
    ZonedDateTime time = ZonedDateTime.parse("2027-01-05T09:30:00+01:00[Europe/Paris]");
    assertThat(ValueJson.read(Codecs.write(time), ZonedDateTime.class).getZone())
        .isEqualTo(time.getZone());
    assertThat(ValueJson.write(time)).asString(UTF_8).isEqualTo("\"2027-01-05T09:30:00+01:00\"");
  }

  @Test
  void anObjectIsWrittenAsEmptyOnlyIfItIs() {
    class Price {
      @SuppressWarnings("unused")
      long cents = 5;
    }
    record Nothing() {}
    assertThatThrownBy(() -> ValueJson.write(List.of(new Price())))
        .hasMessageContaining("Price would lose all its fields");
    assertThatThrownBy(() -> ValueJson.write(new Price()))
        .hasMessageContaining("Price would lose all its fields");
    assertThat(ValueJson.write(List.of(new Nothing(), new Object())))
        .asString(UTF_8)
        .isEqualTo("[{},{}]");
    assertThat(ValueJson.write(new Object())).asString(UTF_8).isEqualTo("{}");
    assertThat(ValueJson.write(null)).asString(UTF_8).isEqualTo("null");
  }

  @Test
  void theNamesOfFieldsAreKeptOnlyForAFewKilobytesOfDocuments() {
    byte[] json = "{\"a name that a client chose\":1}".getBytes(UTF_8);
    List<Supplier<Map<?, ?>>> readers =
        List.of(
            () -> ValueJson.readInput(json, Map.class),
            () -> ValueJson.readAnswer(json, Map.class),
            () -> StoredJson.read(json, Map.class).value());
    for (Supplier<Map<?, ?>> reader : readers) {
      Object name = reader.get().keySet().iterator().next();
      for (int bytes = 0; bytes < JsonSource.BYTES_PER_FACTORY; bytes += json.length) {
        var _ = reader.get();
      }
      assertThat((Object) reader.get().keySet().iterator().next())
          .isEqualTo(name)
          .isNotSameAs(name);
    }
  }

  @Test
  void refusesDeepNestingAndOtherEncodings() {
    String deep = "{\"extra\":{\"a\":" + "[".repeat(100_000);
    assertThatThrownBy(() -> read(deep.getBytes(UTF_8))).hasMessageContaining("32 levels");
    assertThatThrownBy(() -> read("{}".getBytes(UTF_16))).hasMessageContaining("UTF-8");
  }

  @Test
  void damagedInputBindsOrIsMalformed() {
    Random random = new Random(1);
    byte[] valid =
        "{\"name\":\"é\",\"items\":[{\"count\":12,\"size\":\"SMALL\"}],\"extra\":{\"a\":[null,1e3]}}"
            .getBytes(UTF_8);
    assertThat(read(valid).extra()).containsKey("a");
    for (int i = 0; i < 20_000; i++) {
      byte[] damaged = valid.clone();
      damaged[random.nextInt(damaged.length)] =
          random.nextBoolean() ? (byte) random.nextInt() : valid[random.nextInt(valid.length)];
      try {
        assertThat(read(damaged).name()).isNotNull();
      } catch (MalformedInput expected) {
        assertThat(expected.getMessage()).doesNotContain("java.", "jackson", "dev.semel");
      }
    }
  }
}
