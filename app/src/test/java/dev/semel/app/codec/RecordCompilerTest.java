package dev.semel.app.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases in which generated code could differ from a loop, and that no fuzzed type has. */
class RecordCompilerTest {
  record Box<T>(T value) {}

  record Count(Box<Long> box) {}

  record Label(Box<String> box) {}

  record Doubling(int small, long large) {
    Doubling {
      small *= 2;
      large *= 2;
    }
  }

  @Test
  void aGenericRecordIsCompiledForEachOfItsTypes() {
    for (Object value : new Object[] {new Count(new Box<>(1L)), new Label(new Box<>("a"))}) {
      Object copy = Codecs.readIfOrdinary(Codecs.write(value), value.getClass(), true);

      assertThat(copy).isEqualTo(value);
    }
  }

  @Test
  void aConstructorMayChangeNoUnboxedNumber() {
    assertThatThrownBy(() -> Codecs.write(new Doubling(1, 0))).hasMessageContaining(".small");
    assertThatThrownBy(() -> Codecs.write(new Doubling(0, 1L << 32)))
        .hasMessageContaining(".large");
  }

  @ParameterizedTest
  @CsvSource({"int, 0", "int, 64", "int, 65", "long, 126", "Long, 253"})
  void aRecordOfAnyWidthReadsBack(String kind, int width, @TempDir Path folder) throws Exception {
    String components =
        IntStream.range(0, width).mapToObj(i -> kind + " f" + i).collect(joining(","));
    Path source =
        Files.writeString(folder.resolve("Wide.java"), "record Wide(" + components + ") {}");
    ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString());
    byte[] json =
        IntStream.range(0, width)
            .mapToObj(i -> "\"f" + i + "\":" + i)
            .collect(joining(",", "{", "}"))
            .getBytes(UTF_8);

    try (URLClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
      Class<?> type = loader.loadClass("Wide");

      assertThat(Codecs.write(Codecs.read(json, type).value()))
          .startsWith(json)
          .hasSize(json.length + 1);
      assertThat(Codecs.readIfOrdinary(json, type, true) != null).isEqualTo(width <= Long.SIZE);
    }
  }
}
