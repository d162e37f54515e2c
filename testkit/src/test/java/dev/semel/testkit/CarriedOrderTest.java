package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("Known issue: sorted-carrier-undoes-an-older-jars-value")
  void aCarrierThatSortsItsMapAndRemovesFromItUndoesNoValue() {
    assertThat(
            Courier.rewrite(json("{'limit':1,'draft':0,'creditLimit':2}"), Tidy.class, Limit.class))
        .isEqualTo(new Limit(1));
  }

  @Test
  @ExpectedToFail("Known issue: sorted-carrier-undoes-an-older-jars-value")
  void eachObjectKeepsItsOwnOrderOfTheSameNames() {
    String stored = "[{'limit':1,'creditLimit':2},{'creditLimit':3,'limit':4}]";
    for (Class<?> carriers : List.of(Tidy[].class, Copying[].class)) {
      assertThat((Limit[]) Courier.rewrite(json(stored), carriers, Limit[].class))
          .containsExactly(new Limit(1), new Limit(3));
    }
  }

  @Test
  @ExpectedToFail("Known issue: sorted-carrier-undoes-an-older-jars-value")
  void aMapThatHasLostANameTakesNoOtherObjectsOrder() {
    String stored = "[{'creditLimit':1,'limit':2,'draft':0},{'limit':3,'creditLimit':4}]";
    assertThat((Limit[]) Courier.rewrite(json(stored), Tidy[].class, Limit[].class))
        .containsExactly(new Limit(1), new Limit(3));
  }

  @Test
  void aCarrierThatSortsItsMapOverDefaultsUndoesNoValue() {
    record Seeded(@JsonAnySetter Map<String, Object> others) {
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      Seeded {
        Map<String, Object> all = new TreeMap<>(Map.of("limit", 10));
        all.putAll(others);
        others = all;
      }
    }
    assertThat(Courier.rewrite(json("{'limit':1,'creditLimit':2}"), Seeded.class, Limit.class))
        .isEqualTo(new Limit(1));
  }

  @Test
  void aCarrierMayCopyFieldsThatClientsGaveInAnyOrder() {
    byte[] stored = json("[{'size':'L','colour':'red'},{'colour':'blue','size':'S'}]");
    assertThat((Copying[]) Courier.rewrite(stored, Copying[].class, Copying[].class))
        .containsExactly(
            new Copying(Map.of("size", "L", "colour", "red")),
            new Copying(Map.of("size", "S", "colour", "blue")));
  }

  @Test
  @ExpectedToFail("Known issue: sorted-carrier-undoes-an-older-jars-value")
  void aPlainMapThatIsSortedUndoesNoValue() {
    assertThat(Courier.rewrite(json("{'limit':1,'creditLimit':2}"), TreeMap.class, Limit.class))
        .isEqualTo(new Limit(1));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
