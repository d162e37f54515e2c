package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** No order of a record's fields decides which of one field's two names holds. */
class TwoNamesTest {
  @Test
  void aRenameOutlastsAClassThatKnowsNeitherNameAndSortsItsFields() {
    record Newer(@JsonAlias("limit") long creditLimit, @JsonAnySetter Map<String, Object> others) {}
    record Sorting(@JsonAnySetter Map<String, Object> others) {
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Sorting {
        others = new TreeMap<>(others);
      }
    }
    record Older(@JsonAnySetter Map<String, Object> others, long limit) {}
    assertThat(
            Courier.rewrite(
                new Newer(5, Map.of("owner", "ada")), Sorting.class, TreeMap.class, Older.class))
        .isEqualTo(new Older(Map.of("owner", "ada"), 5));
  }

  record Limit(@JsonAlias("limit") long creditLimit) {}

  /** It sorts its fields, and drops one that has no part in a rename. */
  record Tidy(@JsonAnySetter Map<String, Object> others) {
    Tidy {
      others = new TreeMap<>(others);
      others.remove("draft");
    }
  }

  record Copying(@JsonAnySetter Map<String, Object> others) {
    Copying {
      others = Map.copyOf(others);
    }
  }

  @Test
  void twoValuesFailTheReadHoweverACarrierHasOrderedThem() {
    String object = "{'limit':1,'draft':0,'creditLimit':2}";
    for (Class<?> carrier : List.of(Tidy.class, Copying.class, TreeMap.class, Map.class)) {
      assertThatThrownBy(() -> Courier.rewrite(json(object), carrier, Limit.class))
          .hasMessageContaining("name one field and differ");
      Class<?> carriers = carrier.isRecord() ? carrier.arrayType() : List.class;
      assertThatThrownBy(() -> Courier.rewrite(json("[" + object + "]"), carriers, Limit[].class))
          .hasMessageContaining("name one field and differ");
      assertThat((Map<?, ?>) Courier.rewrite(json(object), carrier, Map.class))
          .hasSizeBetween(2, 3);
    }
  }

  @Test
  void aCarrierMayCopyFieldsThatClientsGaveInAnyOrder() {
    byte[] stored = json("[{'size':'L','colour':'red'},{'colour':'blue','size':'S'}]");
    assertThat((Copying[]) Courier.rewrite(stored, Copying[].class, Copying[].class))
        .containsExactly(
            new Copying(Map.of("size", "L", "colour", "red")),
            new Copying(Map.of("size", "S", "colour", "blue")));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
