package dev.semel.server.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InspectionTest {
  @TempDir Path backup;

  @Test
  void aBackupWithoutALockFileGetsNone() throws IOException {
    Files.createDirectory(backup.resolve("current"));

    try (DataFolder folder = DataFolder.openExisting(backup)) {
      assertThat(Inspection.of(folder).damage()).isEmpty();
    }

    assertThat(backup.resolve("lock")).doesNotExist();
  }
}
