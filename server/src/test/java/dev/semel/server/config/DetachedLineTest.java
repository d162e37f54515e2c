package dev.semel.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetachedLineTest {
  private static final String LINE = "detached = \"3fa85f64c1d2-9b1c07e2a4d35f60\"\n";
  private static final String FILE =
      """
      nodes = [{ id = 1, http = "127.0.0.1:7001", peer = "127.0.0.1:7101" }]
      [settings.shop]
      limit = 3
      """;

  @TempDir Path folder;

  @Test
  void aLineThatIsAppendedToAnApplicationsSettingsIsRefused() throws IOException {
    assertThatThrownBy(() -> read(FILE + LINE)).hasMessageContaining("top of the file");
    assertThat(read(LINE + FILE).detached()).startsWith("3fa85f64c1d2");
  }

  @Test
  void anApplicationMayHaveASettingOfThatName() throws IOException {
    assertThat(read(FILE + "detached = \"garage\"").writtenSettings().of("shop"))
        .containsEntry("detached", "garage");
  }

  private ClusterFile read(String text) throws IOException {
    return ClusterFile.read(Files.writeString(folder.resolve("cluster.toml"), text));
  }
}
