package dev.semel.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A value is stored although its copy has other fields, if no reader of it could tell. */
class HarmlessChangesTest {
  record Member(List<String> coupons, int limit) {
    @Override
    public List<String> coupons() {
      return coupons == null ? List.of() : coupons;
    }

    @Override
    public int limit() {
      return limit == 0 ? 10 : limit;
    }
  }

  static class Profile {
    private String card;

    public String getCard() {
      return card == null ? "none" : card.replaceAll("[0-9]", "*");
    }
  }

  @Test
  void aGetterMayGiveADefaultForAFieldThatIsUnset() {
    assertThat(write(new Member(null, 0))).isEqualTo("{\"coupons\":[],\"limit\":10}");
    assertThat(write(new Profile())).isEqualTo("{\"card\":\"none\"}");
  }

  @Test
  void butItMayNotHideAValue() {
    Profile profile = new Profile();
    profile.card = "4242";
    assertThatThrownBy(() -> write(profile)).hasMessageContaining("would read back as another");
  }

  @Test
  void anObjectFieldMayHoldALargeWholeDecimal() {
    record Free(Object value) {}
    assertThat(write(new Free(new BigDecimal("100000000000000000000"))))
        .isEqualTo("{\"value\":100000000000000000000}");
  }

  @Test
  void aListMayHoldAMapsEntries() {
    assertThat(write(List.of(new AbstractMap.SimpleEntry<>("a", 1)))).isEqualTo("[{\"a\":1}]");
  }

  /** It has no {@code equals}, and its getter is called whenever it is written or compared. */
  static class Line {
    static int reads;

    private String note;
    public int count;

    public String getNote() {
      reads++;
      return note == null ? "none" : note;
    }

    static Line of(int count) {
      Line line = new Line();
      line.count = count;
      return line;
    }
  }

  @Test
  void aCopyInAnotherOrderIsComparedInLinearTime() {
    record Shelf(HashMap<String, Line> byName, HashSet<Line> all) {}
    int lines = 2_000;
    Shelf shelf = new Shelf(new HashMap<>(1 << 16), new HashSet<>());
    for (int i = 0; i < lines; i++) {
      shelf.byName.put(UUID.nameUUIDFromBytes(("" + i).getBytes(UTF_8)).toString(), Line.of(i));
      shelf.all.add(Line.of(i));
    }
    Line.reads = 0;
    write(shelf);
    assertThat(Line.reads).isLessThan(20 * lines);
  }

  @Test
  void aBareMapsKeysMayComeBackAsTextButNoTwoAsTheSame() {
    assertThat(write(Map.of(42L, 1))).isEqualTo("{\"42\":1}");
    for (Object value : List.of(Map.of(42L, 1, "42", 2), List.of(Map.of(1, 1, 1L, 2)))) {
      assertThatThrownBy(() -> write(value)).hasMessageContaining("same name");
    }
  }

  private static String write(Object value) {
    return new String(ValueJson.writeRecord(value), UTF_8);
  }
}
