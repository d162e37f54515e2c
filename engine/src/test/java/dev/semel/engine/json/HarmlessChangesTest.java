package dev.semel.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.List;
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

  private static String write(Object value) {
    return new String(ValueJson.writeRecord(value), UTF_8);
  }
}
