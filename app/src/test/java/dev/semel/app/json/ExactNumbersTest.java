package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.app.codec.Codecs;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExactNumbersTest {
  enum State {
    PAID,
    DECLINED
  }

  enum Code {
    OK;

    @JsonValue
    int code() {
      return 200;
    }
  }

  record Fields(
      @Nullable Long cents,
      @Nullable Integer count,
      @Nullable Byte small,
      @Nullable BigInteger big,
      @Nullable Double ratio,
      @Nullable Float rough,
      long @Nullable [] array,
      @Nullable List<Long> list,
      double @Nullable [] ratios,
      float @Nullable [] roughs,
      @Nullable BigDecimal euros,
      @Nullable Number number,
      @Nullable Object any,
      @Nullable Map<String, Object> free,
      @Nullable Map<BigDecimal, String> byPrice,
      @Nullable Map<Double, String> byRatio,
      @Nullable Instant at,
      @Nullable OffsetDateTime offset,
      @Nullable Duration length,
      @Nullable LocalDate day,
      @Nullable LocalDateTime local,
      @Nullable State state,
      @Nullable Code code,
      @JsonFormat(pattern = "yyyyMMdd") @Nullable LocalDate compact,
      @JsonFormat(
              shape = JsonFormat.Shape.NUMBER,
              with = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          @Nullable Duration seconds,
      @JsonFormat(without = JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          @Nullable Instant millis) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cents  | 19.99               | must be a whole number
      cents  | "19.99"             | must be a whole number
      cents  | 1e30                | must be a whole number
      cents  | 1e-999999999        | must be a whole number
      count  | 3000000000.0        | must be a whole number
      small  | 200                 | is out of range
      big    | 0.5                 | must be a whole number
      ratio  | 1e400               | is out of range
      rough  | 1e40                | is out of range
      array  | [1.5]               | must be a whole number
      list   | [1.5]               | must be a whole number
      at     | 1799224906104       | ISO 8601
      at     | "1799224906104"     | ISO 8601
      offset | 1799224906104       | ISO 8601
      ratio  | 1e-400              | is out of range
      seconds| 1e19                | is out of range
      seconds| 1e-10               | is out of range
      millis | 1e18                | is out of range
      length | 5000                | ISO 8601
      day    | 20270106            | ISO 8601
      state  | 1                   | must be one of
      """)
  void aNumberThatWouldChangeDoesNotBind(String field, String value, String message) {
    assertThatThrownBy(() -> readBothWays(json(field, value), Fields.class))
        .isInstanceOf(UncheckedIOException.class);
    assertRefusedAsInput(field, value, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cents | 1999.00    | 1999                 | must be a whole number
      count | 2e3        | 2000                 | must be a whole number
      big   | 7.0        | 7                    | must be a whole number
      cents | "1999"     | 1999                 | must be a whole number
      ratio | "NaN"      | NaN                  | must be a number
      at    | 1799224906 | 2027-01-06T08:41:46Z | ISO 8601
      """)
  void aProviderMayWriteWhatHasOneMeaningButAClientMayNot(
      String field, String value, String bound, String message) {
    assertThat(valueOf(field, readBothWays(json(field, value), Fields.class))).isEqualTo(bound);
    assertRefusedAsInput(field, value, message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cents   | 9007199254740993           | 9007199254740993
      euros   | 1999e-2                    | 19.99
      euros   | 1e-1000                    | 1E-1000
      any     | [1, "1e9999", 0.10, null]  | [1, 1e9999, 0.10, null]
      ratio   | 0e-5                       | 0.0
      ratio   | 4.9e-324                   | 4.9E-324
      ratios  | [0.5, 2]                   | [0.5, 2.0]
      roughs  | [0.5, 2]                   | [0.5, 2.0]
      byPrice | {"19.99": "tea"}           | {19.99=tea}
      seconds | 0.25                       | 0.250000000
      small   | -128                       | -128
      ratio   | 0.1                        | 0.1
      at      | "2027-01-06T08:41:46.104Z" | 2027-01-06T08:41:46.104Z
      day     | "2027-01-06"               | 2027-01-06
      local   | "2027-01-06T08:41:46"      | 2027-01-06T08:41:46
      state   | "DECLINED"                 | DECLINED
      compact | "20270106"                 | 20270106
      seconds | 90                         | 90.000000000
      millis  | 1799224906104              | 2027-01-06T08:41:46.104Z
      """)
  void exactValuesAndDeclaredFormatsBind(String field, String value, String bound) {
    assertThat(valueOf(field, readBothWays(json(field, value), Fields.class))).isEqualTo(bound);
    assertThat(valueOf(field, ValueJson.readInput(json(field, value), Fields.class)))
        .isEqualTo(bound);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cents   | %s
      big     | %s
      big     | "%s"
      ratio   | %s
      ratio   | "%s"
      rough   | %s
      rough   | "%s"
      ratios  | [1, %s]
      ratios  | ["%s"]
      roughs  | [%s]
      euros   | %s
      euros   | " %s"
      number  | %s
      number  | "%s"
      any     | %s
      any     | [{"a": %s}]
      free    | {"a": [%s]}
      byPrice | {"%s": ""}
      byRatio | {"%s": ""}
      at      | %s
      at      | "%s"
      seconds | %s
      millis  | %s
      """)
  void noTypeOrSpellingCarriesAHugeExponent(String field, String template) {
    for (String number :
        List.of("1e99999999", "-1E+1001", "1e-99999999", "0.1e-1000", "1e99999999999")) {
      String value = template.formatted(number);
      assertThatThrownBy(() -> readBothWays(json(field, value), Fields.class), value)
          .isInstanceOf(UncheckedIOException.class);
      assertRefusedAsInput(field, value, "");
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {BigDecimal.class, Number.class, Object.class})
  void aWholeDocumentIsBoundedAndSoIsZero(Class<?> type) {
    byte[] zero = "0e-99999999".getBytes(UTF_8);
    assertThatThrownBy(() -> readBothWays(zero, type)).hasMessageContaining("out of range");
    assertThatThrownBy(() -> ValueJson.readInput(zero, type))
        .hasMessage("the body is out of range");
  }

  @Test
  void aNumberIsBoundedAfterBufferingAndIgnoredInAnUnknownField() {
    record Amount(BigDecimal euros) {}
    record Flat(@JsonUnwrapped Amount amount) {}
    assertThatThrownBy(() -> readBothWays(json("euros", "1e-99999999"), Flat.class))
        .hasMessageContaining("out of range");
    assertThat(readBothWays(json("other", "1e-99999999"), Amount.class).euros()).isNull();
  }

  @Test
  void aDecimalThatCouldNotBeReadBackIsNotWritten() {
    record Amount(BigDecimal euros, @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal text) {}
    BigDecimal price = new BigDecimal("4.50");
    assertThat(Codecs.write(new Amount(price, price)))
        .asString(UTF_8)
        .isEqualTo("{\"euros\":4.50,\"text\":\"4.50\"} ");
    assertThatThrownBy(() -> Codecs.write(new Amount(new BigDecimal("1e1001"), price)))
        .hasMessageContaining("out of range");
  }

  @Test
  void aStoredEnumMayHaveItsOwnNumber() {
    assertThat(readBothWays(json("code", "200"), Fields.class).code()).isEqualTo(Code.OK);
  }

  @Test
  void aClientsZoneOrTimeOfDayIsNotDropped() {
    assertRefusedAsInput("local", "\"2027-01-06T23:00:00Z\"", "ISO 8601");
    assertRefusedAsInput("day", "\"2027-01-06T23:00:00Z\"", "ISO 8601");
  }

  @Test
  void primitivesAndWholeDocumentsFollowTheSameRules() {
    record Amount(long cents) {}
    assertThat(readBothWays(json("cents", "20.0"), Amount.class).cents()).isEqualTo(20);
    assertThatThrownBy(() -> readBothWays(json("cents", "19.99"), Amount.class))
        .hasMessageContaining("19.99 is not a whole number");
    assertThatThrownBy(() -> readBothWays("1 299".getBytes(UTF_8), Long.class))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> readBothWays("19.99".getBytes(UTF_8), Long.class))
        .hasMessageContaining("19.99 is not a whole number");
  }

  record Guessed(
      @Nullable Boolean paid,
      boolean @Nullable [] flags,
      @Nullable Character grade,
      @Nullable Calendar due,
      @Nullable GregorianCalendar gregorian,
      @Nullable Timestamp stamp) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      paid      | 2
      paid      | -1
      paid      | 4294967296
      flags     | [1,2]
      grade     | 65
      due       | 1799224906
      due       | "1799224906"
      gregorian | 1799224906
      stamp     | 1799224906
      """)
  void aNumberIsNotGuessedToBeSomethingElseButAStoredOneStillOpens(String field, String value) {
    byte[] json = json(field, value);
    assertThatThrownBy(() -> ValueJson.readAnswer(json, Guessed.class))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> ValueJson.readInput(json, Guessed.class))
        .isInstanceOf(MalformedInput.class)
        .hasMessageStartingWith(field);
    assertThat(StoredJson.read(json, Guessed.class).value()).extracting(field).isNotNull();
  }

  @Test
  void aProviderMayWriteABooleanAsZeroOrOneAndACalendarAsItsFormatSays() {
    record Answer(
        boolean paid,
        boolean[] flags,
        char grade,
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) Calendar due,
        @JsonFormat(pattern = "yyyyMMdd u") Calendar day) {}
    String rest = ",\"grade\":\"A\",\"due\":1799224906104,\"day\":\"20270106 3\"";
    assertThat(
            ValueJson.write(readBothWays(json("paid", "1,\"flags\":[0,1]" + rest), Answer.class)))
        .isEqualTo(json("paid", "true,\"flags\":[false,true]" + rest));
    for (String field : List.of("paid", "grade")) {
      assertThatThrownBy(() -> ValueJson.readAnswer(json(field, "2"), Answer.class))
          .isInstanceOf(UncheckedIOException.class)
          .message()
          .doesNotContain("is missing");
    }
  }

  @Test
  void anInputsByteDoesNotWrapInAnArray() {
    record Counts(byte[] all) {}
    assertThatThrownBy(() -> ValueJson.readInput(json("all", "[1,200]"), Counts.class))
        .hasMessage("all[1] is out of range");
    assertThatThrownBy(() -> ValueJson.readInput(json("all", "[null]"), Counts.class))
        .isInstanceOf(MalformedInput.class);
    for (String same : List.of("[1,-56]", "\"Acg=\"")) {
      assertThat(ValueJson.readInput(json("all", same), Counts.class).all())
          .containsExactly(1, -56);
    }
    assertThat(readBothWays(json("all", "[1,200]"), Counts.class).all()).containsExactly(1, -56);
  }

  private static void assertRefusedAsInput(String field, String value, String message) {
    assertThatThrownBy(() -> ValueJson.readInput(json(field, value), Fields.class))
        .isInstanceOf(MalformedInput.class)
        .hasMessageStartingWith(field)
        .hasMessageContaining(message);
  }

  @Test
  void aFloatIsRoundedOnceWhereverItStands() {
    record Renamed(@JsonAlias("old") float rate, float[] all, Map<Float, Long> byRate) {}
    record Rate(float rate) {}
    record Flat(@JsonUnwrapped Rate part) {}
    // The nearest double is half-way between this float and the next.
    float rate = 7.038531E-26f;
    byte[] json = Codecs.writeReply(new Renamed(rate, new float[] {rate}, Map.of(rate, 1L)));

    assertThat(ValueJson.write(readBothWays(json, Renamed.class))).isEqualTo(json);
    assertThat(ValueJson.write(ValueJson.readInput(json, Renamed.class))).isEqualTo(json);
    assertThat(readBothWays(json, Flat.class).part.rate).isEqualTo(rate);
  }

  private static byte[] json(String field, String value) {
    return ("{\"" + field + "\":" + value + "}").getBytes(UTF_8);
  }

  /** An outcome's body and a stored record must give the same value, or fail in the same words. */
  private static <T> T readBothWays(byte[] json, Class<T> type) {
    T answer;
    try {
      answer = ValueJson.readAnswer(json, type);
    } catch (UncheckedIOException failure) {
      Throwable stored = catchThrowable(() -> StoredJson.read(json, type));
      // An AssertionError would pass for the failure that the caller expects.
      throw stored instanceof UncheckedIOException
              && stored.getMessage().equals(failure.getMessage())
          ? failure
          : new IllegalStateException("a stored record is read otherwise", stored);
    }
    assertThat(ValueJson.write(StoredJson.read(json, type).value()))
        .isEqualTo(ValueJson.write(answer));
    return answer;
  }

  private static String valueOf(String field, Fields fields) {
    return String.valueOf(readBothWays(ValueJson.write(fields), Map.class).get(field));
  }
}
