package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.app.codec.Codecs;
import dev.semel.testkit.Courier.Way;
import java.nio.file.Path;
import java.util.List;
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
        assertThat(Courier.carry(way, value, value.getClass())).contains(value);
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

  private static void assertReadAs(Object written, Object expected) {
    var read = Codecs.read(Codecs.write(written), expected.getClass());
    assertThat((Object) read.value()).isEqualTo(expected);
    assertThat(read.lacks()).isNull();
  }
}
