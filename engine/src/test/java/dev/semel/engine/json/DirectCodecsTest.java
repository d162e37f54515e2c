package dev.semel.engine.json;

import static dev.semel.engine.json.ValueJson.DIRECT_LENIENT;
import static dev.semel.engine.json.ValueJson.DIRECT_STRICT;
import static dev.semel.engine.json.ValueJson.LENIENT;
import static dev.semel.engine.json.ValueJson.STRICT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.engine.json.direct.DirectCodecs;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whenever the direct codecs give a result, Jackson must give the same. */
class DirectCodecsTest {
  enum Colour {
    RED,
    @JsonProperty("sky \"blue\"")
    BLUE
  }

  enum State {
    SOLD_OUT,
    FREE {};

    @JsonValue
    String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  sealed interface Marker {}

  record Empty() implements Marker {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Line(String sku, int count, @Nullable Long cents, @Nullable Empty empty) {
    Line {
      if (count == 7) {
        throw new IllegalArgumentException("not seven");
      }
    }
  }

  record Basket(
      @JsonProperty("basket_id") String id,
      long total,
      boolean paid,
      @Nullable Boolean gift,
      @Nullable String note,
      State state,
      List<Line> lines,
      @Nullable Set<Colour> colours,
      List<List<Integer>> grid,
      Set<String> tags) {}

  record Wrapped(@JsonUnwrapped Line line, String card, @JsonUnwrapped Basket basket) {}

  private static final String CHARACTERS = "ab ?/\"\\\n\t\b\f\r\0\u001f\u007f\u0080é€\uFFFD😀";
  private static final List<String> PIECES =
      List.of(
          ("null true false 0 -0 01 - 7 1.0 1e2 2147483648 -9223372036854775808 9999999999999999999"
                  + " { } [ ] , : \" \\ \\u00e9 \\ud83d \\u+123 \\x \"\" {} [] \n \f \0 \u00c0\u0080"
                  + " \u00ed\u00a0\u0080 \u00e9 \u00ef\u00bb\u00bf /* \"RED\" \"note\":null,"
                  + " \"paid\":true, \"n\\u006fte\":\"x\", \"x\":[1.5,{\"y\":null},\"\\n\",false],"
                  + " \"x\":1., \"x\":nullx, \"count\":null, \"total\":null,")
              .split(" "));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void writesTheSameBytes() throws IOException {
    for (int i = 0; i < 20_000; i++) {
      for (Object value :
          List.of(basket(), new Wrapped(line(), text(), basket()), text(), number())) {
        assertThat(DIRECT_LENIENT.tryWrite(value)).isEqualTo(LENIENT.writeValueAsBytes(value));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsTheSameValueFromSoundAndDamagedText(boolean strict) throws IOException {
    DirectCodecs direct = strict ? DIRECT_STRICT : DIRECT_LENIENT;
    ObjectMapper jackson = strict ? STRICT : LENIENT;
    int damagedButRead = 0;
    for (int i = 0; i < 200_000; i++) {
      Object value = i % 10 == 0 ? text() : i % 10 == 1 ? number() : i % 2 == 0 ? line() : basket();
      byte[] sound =
          i % 7 == 0
              ? LENIENT.writerWithDefaultPrettyPrinter().writeValueAsBytes(value)
              : LENIENT.writeValueAsBytes(value);
      byte[] json = i % 4 == 0 ? sound : damaged(sound);
      Object read = direct.tryRead(json, value.getClass());
      if (read != null) {
        Object expected = jackson.readValue(json, value.getClass());
        assertThat(read).as(() -> new String(json, UTF_8)).isEqualTo(expected);
        // The text shows the order of a set as well.
        assertThat(read).hasToString(expected.toString());
        damagedButRead += i % 4 == 0 ? 0 : 1;
      }
    }
    assertThat(damagedButRead).isGreaterThan(3_000);
  }

  @Test
  void usualTextIsNotLeftToJackson() throws IOException {
    byte[] input =
        """
        { "total": -12, "basket_id": "é\\n\\u20ac", "paid": true, "state": "free", "note": null,
          "lines": [{"sku": "", "count": 1, "empty": {}}], "grid": [[], [1]], "tags": ["a"] }
        """
            .getBytes(UTF_8);
    Basket direct = DIRECT_STRICT.tryRead(input, Basket.class);
    Basket expected = STRICT.readValue(input, Basket.class);
    assertThat(direct).isEqualTo(expected);
    assertThat(direct.lines()).hasSameClassAs(expected.lines());
    assertThat(direct.tags()).hasSameClassAs(expected.tags());

    byte[] answer = "{\"fee\":{\"a\":[0.5,null]},\"sku\":\"tea\"}".getBytes(UTF_8);
    assertThat(DIRECT_LENIENT.tryRead(answer, Line.class))
        .isEqualTo(new Line("tea", 0, null, null));
  }

  record Getter(int a) {
    public int getB() {
      return 2;
    }
  }

  record SecondGetter(int a) {
    public int getA() {
      return 2;
    }
  }

  record Ignoring(int a, @JsonIgnore int b) {}

  record Aliased(@JsonAlias("b") int a) {}

  record Required(@JsonProperty(required = true) String a) {}

  record Prefixed(@JsonUnwrapped(prefix = "p") Line line) {}

  record Created(int a) {
    @JsonCreator
    static Created of(@JsonProperty("a") int a) {
      return new Created(a + 1);
    }
  }

  record Valued(int a) {
    @JsonValue
    int twice() {
      return 2 * a;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Sparse(String a) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  interface Typed {}

  record Subtype(int a) implements Typed {}

  record Counting(int a) implements Iterable<Integer> {
    @Override
    public Iterator<Integer> iterator() {
      return List.of(a).iterator();
    }
  }

  record Tree(List<Tree> children) {}

  record Box<T>(T content) {}

  record Timed(Instant at) {}

  record Mapped(Map<String, String> values) {}

  enum Numbered {
    ONE;

    @JsonValue
    int number() {
      return 1;
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Getter.class,
        SecondGetter.class,
        Ignoring.class,
        Aliased.class,
        Required.class,
        Prefixed.class,
        Created.class,
        Valued.class,
        Sparse.class,
        Subtype.class,
        Counting.class,
        Tree.class,
        Box.class,
        Timed.class,
        Mapped.class,
        Numbered.class,
        Object.class
      })
  void aTypeThatJacksonTreatsInItsOwnWayIsLeftToIt(Class<?> type) {
    assertThat(DIRECT_STRICT.covers(type)).isFalse();
    assertThat(DIRECT_LENIENT.covers(type)).isFalse();
  }

  private byte[] damaged(byte[] json) {
    StringBuilder text = new StringBuilder(new String(json, ISO_8859_1));
    for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
      int at = random.nextInt(text.length() + 1);
      int afterMark = text.indexOf(random.nextBoolean() ? "," : ":", at) + 1;
      at = random.nextBoolean() ? at : afterMark;
      int nextComma = text.indexOf(",", at);
      int end = random.nextBoolean() ? at : Math.max(at, nextComma + random.nextInt(2));
      text.replace(
          at, end, random.nextInt(4) == 0 ? "" : PIECES.get(random.nextInt(PIECES.size())));
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private Basket basket() {
    return new Basket(
        text(),
        number(),
        random.nextBoolean(),
        maybe(random::nextBoolean),
        maybe(this::text),
        State.values()[random.nextInt(2)],
        some(this::line),
        maybe(() -> new LinkedHashSet<>(some(() -> Colour.values()[random.nextInt(2)]))),
        some(() -> some(random::nextInt)),
        new LinkedHashSet<>(some(this::text)));
  }

  private Line line() {
    return new Line(text(), 2 * (int) number(), maybe(this::number), maybe(Empty::new));
  }

  private long number() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private String text() {
    StringBuilder text = new StringBuilder();
    for (int length = random.nextInt(20); length > 0; length--) {
      text.append(
          random.nextInt(10) == 0
              ? CHARACTERS.charAt(random.nextInt(CHARACTERS.length()))
              : (char) random.nextInt('#', 'Z'));
    }
    return text.toString();
  }

  private <T> T maybe(Supplier<T> value) {
    return random.nextBoolean() ? value.get() : null;
  }

  private <T> List<T> some(Supplier<T> value) {
    return new ArrayList<>(Stream.generate(value).limit(random.nextInt(3)).toList());
  }
}
