package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import dev.semel.testkit.Courier.Way;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sends values of random classes along every path. {@code -Dseed=N} tries other classes. */
class GeneratedClassesTest {
  private static List<Object[]> cases;

  @BeforeAll
  static void generate(@TempDir Path folder) throws Exception {
    cases = RandomClasses.generate(Long.getLong("seed", 1), 60, folder);
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void aValueArrivesEqual(Way way) {
    for (Object[] values : cases) {
      for (Object value : List.of(values[0], values[2])) {
        boolean isRefused = way == Way.REPLY && value.toString().contains("[Europe/Berlin]");
        assertThat(Courier.carry(way, value, value.getClass()))
            .isEqualTo(Optional.of(value).filter(_ -> !isRefused));
      }
    }
  }

  @Test
  void eachJarReadsWhatTheOtherWroteLast() {
    for (Object[] values : cases) {
      for (int older = 1; older < values.length; older += 2) {
        assertReadAs(values[older], values[older + 1]);
        assertReadAs(values[older + 1], values[older]);
      }
    }
  }

  record Carrier(@JsonAnySetter Map<String, Object> others) {}

  @Test
  void soItDoesAfterARewriteByAClassThatKnowsNoField() {
    for (Object[] values : cases) {
      for (Class<?> carrier : List.of(Carrier.class, Map.class)) {
        assertThat(Courier.rewrite(values[4], carrier, values[3].getClass())).isEqualTo(values[3]);
        // An undeclared fraction is held as a BigDecimal, whose zero has no sign.
        assertThat(Courier.rewrite(values[2], carrier, values[1].getClass()))
            .hasToString(values[1].toString().replace("-0.0", "0.0"));
      }
    }
  }

  /** The other jar's rewrite changes nothing for either. */
  private static void assertReadAs(Object written, Object expected) {
    assertThat(Courier.rewrite(written, expected.getClass())).isEqualTo(expected);
    assertThat(Courier.rewrite(written, expected.getClass(), written.getClass()))
        .isEqualTo(written);
  }
}
