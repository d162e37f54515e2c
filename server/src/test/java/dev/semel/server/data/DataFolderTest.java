package dev.semel.server.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataFolderTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"0755, 0700", "0777, 0700", "0750, 0750", "1777, 1777"})
  void aFolderThatIsOpenToAllBecomesPrivate(String before, String after) throws Exception {
    Files.setAttribute(root, "unix:mode", Integer.parseInt(before, 8));

    try (DataFolder folder = DataFolder.open(root)) {
      folder.bindTo("cluster");
    }

    assertThat(mode(root)).endsWith(after);
    assertThat(mode(root.resolve("current"))).endsWith("0");
  }

  private static String mode(Path folder) throws Exception {
    return Integer.toOctalString((int) Files.getAttribute(folder, "unix:mode"));
  }
}
