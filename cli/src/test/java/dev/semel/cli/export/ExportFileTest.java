package dev.semel.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFileTest {
  private static final String FIRST_PAGE =
      "{\"reset\":true,\"group\":0}\n{\"key\":\"zoë\"}\n{\"group\":0,\"cursor\":\"a\"}";
  private static final String SECOND_PAGE = "\n{\"key\":\"bob\"}\n{\"group\":0,\"cursor\":\"b\"}";

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", "\r\r\n"})
  void itKeepsEveryByteUpToItsLastCursor(String lineEnd) throws IOException {
    String whole = (FIRST_PAGE + SECOND_PAGE).replace("\n", lineEnd);

    assertResumes(whole + lineEnd + "{\"key\":\"c", "b", whole);
  }

  @Test
  void itGoesOnFromBeforeAHoleThatAPowerCutHasLeft() throws IOException {
    assertResumes(FIRST_PAGE + "\n" + "\0".repeat(4096) + SECOND_PAGE, "a", FIRST_PAGE);
  }

  private void assertResumes(String saved, String cursor, String kept) throws IOException {
    Path path = Files.writeString(folder.resolve("export"), saved);
    try (FileChannel file = ExportFile.open(path)) {
      assertThat(ExportFile.resume(path, file).byGroup()).isEqualTo(Map.of(0, cursor));
    }
    assertThat(Files.readString(path)).isEqualTo(kept + "\n");
  }
}
