package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.ValueJson;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the codecs against Jackson, on random values. */
class CodecFuzzTest {
  enum Size {
    SMALL,
    @JsonProperty("x-large é")
    LARGE {}
  }

  record Sku(@JsonValue String text) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Line(
      String item,
      int count,
      @Nullable Size size,
      @JsonAlias("pence") long cents,
      @Nullable Boolean gift) {}

  record Basket(
      @JsonUnwrapped Line first, List<Line> lines, @Nullable Set<Size> sizes, boolean paid) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Box.class, name = "box"),
    @JsonSubTypes.Type(Empty.class)
  })
  sealed interface Parcel {}

  record Box(@JsonProperty("n\"ame") Sku name, List<Parcel> parts, Map<String, Line> byName)
      implements Parcel {}

  record Empty() implements Parcel {}

  record Numbers(
      byte a, short b, Integer c, Long d, float e, double f, BigInteger g, BigDecimal h, char i) {}

  record Texts(
      UUID a, URI b, Currency c, Character d, Duration e, Period f, ZoneId g, ZoneOffset h) {}

  record Times(
      Instant a, LocalDate b, LocalTime c, LocalDateTime d, OffsetDateTime e, MonthDay f) {}

  /** Jackson writes some of these in a form that it does not read, and a reply has no region. */
  record RareTimes(ZonedDateTime a, Year b, YearMonth c, OffsetTime d) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Series(byte[] a, char[] b, long[] c, double[] d, boolean[] e, Line[] f) {}

  record Keys(
      Map<Size, Long> a,
      Map<Long, Long> b,
      Map<Double, Long> c,
      Map<Float, Long> d,
      Map<BigDecimal, Long> e,
      Map<Character, Long> f,
      Map<Boolean, Long> g,
      Map<UUID, Long> h,
      Map<Byte, Long> i,
      Map<URI, Long> j) {}

  record TimeKeys(
      Map<Instant, Long> a,
      Map<LocalDate, Long> b,
      Map<LocalTime, Long> c,
      Map<LocalDateTime, Long> d,
      Map<OffsetDateTime, Long> e,
      Map<ZonedDateTime, Long> f,
      Map<Year, Long> g,
      Map<YearMonth, Long> h,
      Map<MonthDay, Long> i,
      Map<Duration, Long> j,
      Map<Period, Long> k,
      Map<ZoneId, Long> l,
      Map<OffsetTime, Long> m) {}

  private static final int VALUES = 3_000;

  private final Random random = new Random(1);
  private final RandomValues values = new RandomValues(random);

  @ParameterizedTest
  @ValueSource(
      classes = {
        Basket.class,
        Parcel.class,
        Numbers.class,
        Texts.class,
        Times.class,
        RareTimes.class,
        Keys.class,
        TimeKeys.class
      })
  void jacksonReadsEachValueBackWhole(Class<?> type) throws ReflectiveOperationException {
    for (int i = 0; i < VALUES; i++) {
      Object value = values.of(type, 0);
      assertHoldsAllAs(StoredJson.read(Codecs.write(value), type), value);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Basket.class,
        Parcel.class,
        Numbers.class,
        Texts.class,
        Times.class,
        Series.class,
        Keys.class
      })
  void jacksonWritesTheSameJson(Class<?> type) throws ReflectiveOperationException {
    for (int i = 0; i < VALUES; i++) {
      Object value = values.of(type, 0);
      assertThat(new String(Codecs.write(value), UTF_8).stripTrailing())
          .isEqualTo(new String(ValueJson.write(value), UTF_8));
    }
  }

  private static void assertHoldsAllAs(StoredJson.Bound<?> read, Object value) {
    assertThat(read).isEqualTo(new StoredJson.Bound<>(value, null, Set.of(), read.notes()));
  }

  record Invoice(
      UUID id,
      Instant at,
      LocalDate day,
      LocalTime from,
      LocalDateTime local,
      OffsetDateTime offset,
      Duration length,
      Currency currency,
      BigDecimal total,
      double rate,
      @Nullable Sku sku,
      Map<String, List<Integer>> counts) {}

  record Nested(long before, @JsonUnwrapped Basket basket, @Nullable String after) {}

  @ParameterizedTest
  @ValueSource(
      classes = {
        Line.class,
        Nested.class,
        Parcel.class,
        Invoice.class,
        long.class,
        Double.class,
        BigDecimal.class,
        String.class,
        Instant.class,
        OffsetDateTime.class,
        LocalDateTime.class,
        Duration.class,
        UUID.class
      })
  void whatIsReadDirectlyIsWhatJacksonReads(Class<?> type) throws ReflectiveOperationException {
    int direct = 0;
    for (int i = 0; i < 4 * VALUES; i++) {
      byte[] json = Codecs.write(values.of(type, 1));
      for (int edits = random.nextInt(3); edits > 0; edits--) {
        json = damaged(json);
      }
      Object record = Codecs.readIfOrdinary(json, type, true);
      Object input = Codecs.readIfOrdinary(json, type, false);
      try {
        if (record != null) {
          direct++;
          assertHoldsAllAs(StoredJson.read(json, type), record);
        }
        if (input != null) {
          assertThat((Object) ValueJson.readInput(json, type)).isEqualTo(input);
        }
      } catch (RuntimeException e) {
        throw new AssertionError("only Jackson refuses " + new String(json, UTF_8), e);
      }
    }
    assertThat(direct).isGreaterThan(VALUES / 8);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Nested.class,
        Parcel.class,
        Invoice.class,
        RareTimes.class,
        Sparse.class,
        Masked.class
      })
  void aMessageIsWhatJacksonWrites(Class<?> type) throws ReflectiveOperationException {
    for (int i = 0; i < VALUES; i++) {
      Object value = values.of(type, 0);
      assertThat(new String(Codecs.writeMessage(value), UTF_8))
          .isEqualTo(new String(ValueJson.write(value), UTF_8));
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Sparse(String note) {}

  record Masked(@JsonProperty("z") long cents, String card) {
    @Override
    public String card() {
      return "****";
    }
  }

  /** Replaces a few bytes with a token, a random byte, or a piece of the same document. */
  private byte[] damaged(byte[] json) {
    String[] tokens = {
      "", " ", "\n", ",", "-", "0", ".0", "e2", "null", "\"", "\\", "}", "Z", "z", "+", "60"
    };
    int from = random.nextInt(json.length + 1);
    int piece = random.nextInt(json.length + 1);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(json, 0, from);
    switch (random.nextInt(4)) {
      case 0 -> out.write(random.nextInt());
      case 1 -> out.write(json, piece, Math.min(json.length - piece, random.nextInt(24)));
      default -> out.writeBytes(tokens[random.nextInt(tokens.length)].getBytes(UTF_8));
    }
    int to = Math.min(json.length, from + random.nextInt(random.nextBoolean() ? 2 : 16));
    out.write(json, to, json.length - to);
    return out.toByteArray();
  }
}
