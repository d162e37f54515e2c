package dev.semel.server.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.blocks.FlushRecord;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatWasNeverFinishedIsDamagedOnlyBesideALog(boolean hasCatalog) throws Exception {
    Path store = Files.createDirectories(backup.resolve("current/store"));
    if (hasCatalog) {
      StoreFolder.open(store, BlockStore.Settings.DEFAULT).close();
      Files.delete(store.resolve("blocks").resolve(FlushRecord.NAME));
    }

    try (DataFolder folder = DataFolder.openExisting(backup)) {
      assertThat(Inspection.of(folder).damage()).isEmpty();
      Files.createDirectory(folder.log());
      assertThat(Inspection.of(folder).damage()).singleElement().asString().contains("is missing");
    }
  }
}
