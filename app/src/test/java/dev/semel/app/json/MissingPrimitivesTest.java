package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No handler gets a 0 or a false that nobody wrote. In the JSON, ' stands for a quotation mark. */
class MissingPrimitivesTest {
  record Wallet(long cents) {}

  record Flat(@JsonUnwrapped Wallet wallet) {}

  record Later(
      @JsonProperty(defaultValue = "30") int days,
      @JsonProperty(defaultValue = "true") boolean open) {}

  static class Bean {
    @JsonAlias("pence")
    public long cents;

    public int limit = 10;

    @JsonProperty(defaultValue = "3")
    public int tries;
  }

  static class Holder {
    @JsonUnwrapped(prefix = "b_")
    public Bean bean;
  }

  @ParameterizedTest
  @EnumSource(JsonSource.class)
  void aPrimitiveThatIsMissingOrNullFails(JsonSource source) {
    for (Class<?> type : List.of(Wallet.class, Flat.class, Bean.class, Holder.class)) {
      for (String json : List.of("{}", "{'cents':null}")) {
        assertThatThrownBy(() -> read(source, json, type), "%s as %s", json, type)
            .isInstanceOf(
                source.requiresFields() ? MalformedInput.class : UncheckedIOException.class)
            .hasMessageContaining("cents");
      }
    }
    for (Class<?> type : List.of(long[].class, double[].class, boolean[].class)) {
      assertThatThrownBy(() -> read(source, "[null]", type), "%s", type)
          .isInstanceOfAny(MalformedInput.class, UncheckedIOException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(JsonSource.class)
  void aDeclaredDefaultStandsInForAMissingValueAlone(JsonSource source) {
    assertThat(read(source, "{}", Later.class)).isEqualTo(new Later(30, true));
    assertThat(read(source, "{'days':0,'open':false}", Later.class)).isEqualTo(new Later(0, false));
    assertThat(read(source, "{'pence':0}", Bean.class))
        .extracting("cents", "limit", "tries")
        .containsExactly(0L, 10, 3);
    assertThat(read(source, "{'b_cents':0}", Holder.class).bean.cents).isZero();
  }

  static class Outer {
    public Part inner;
    @JsonMerge public Bean merged = new Bean();

    @SuppressWarnings("ClassCanBeStatic") // Jackson binds an inner class in its own way.
    public class Part {
      public long cents;
      public Wallet savings;
    }
  }

  @ParameterizedTest
  @EnumSource(JsonSource.class)
  void anInnerOrAMergedObjectIsHeldToTheSameRule(JsonSource source) {
    for (String field : List.of("inner", "merged")) {
      assertThatThrownBy(() -> read(source, "{'" + field + "':{}}", Outer.class), "%s", field)
          .hasMessageContaining("cents");
    }
    String json = "{'inner':{'cents':5,'savings':{'cents':6}},'merged':{'cents':7}}";
    assertThat(read(source, json, Outer.class))
        .extracting("inner.cents", "inner.savings.cents", "merged.cents")
        .containsExactly(5L, 6L, 7L);
  }

  @Test
  void aDefaultThatDoesNotFitItsFieldFailsEveryRead() {
    record Wrong(@JsonProperty(defaultValue = "1.5") long cents) {}
    assertThatThrownBy(() -> read(JsonSource.RECORD, "{'cents':1}", Wrong.class))
        .hasMessageContaining("Wrong.cents is not a long: 1.5");
  }

  @Test
  void aZeroThatItsClassLeftOutStillReads() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(long cents) {}
    record Cached(@JsonIgnore long hits) {}
    assertThat(read(JsonSource.RECORD, "{}", Sparse.class).cents()).isZero();
    assertThat(read(JsonSource.RECORD, "{}", Cached.class).hits()).isZero();
  }

  private static <T> T read(JsonSource source, String text, Class<T> type) {
    byte[] json = text.replace('\'', '"').getBytes(UTF_8);
    return switch (source) {
      case INPUT -> ValueJson.readInput(json, type);
      case ANSWER -> ValueJson.readAnswer(json, type);
      case EVENT -> ValueJson.readEvent(json, type);
      case CARRIED -> ValueJson.readCarried(json, type);
      case REPLY -> ValueJson.readReply(json, type);
      case RECORD -> StoredJson.read(json, type).value();
    };
  }
}
