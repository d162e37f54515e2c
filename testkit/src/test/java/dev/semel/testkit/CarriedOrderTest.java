package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The order of the fields that a record carries tells which of two names is the newer. */
class CarriedOrderTest {
  @Test
  void aRunPutsCarriedFieldsBackInTheirStoredOrder() {
    record Both(long limit, List<Integer> marks, @Nullable Both inner, long creditLimit) {}
    record Newer(
        @JsonAlias("limit") long creditLimit, List<Integer> marks, @Nullable Newer inner) {}
    record Sorting(@Nullable Sorting inner, @JsonAnySetter Map<String, Object> others) {
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Sorting {
        others = new TreeMap<>(others);
      }
    }
    Both stored = new Both(1, List.of(7), new Both(3, List.of(), null, 4), 2);
    assertThat(Courier.rewrite(stored, Sorting.class, Newer.class))
        .isEqualTo(new Newer(1, List.of(7), new Newer(3, List.of(), null)));
  }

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
}
