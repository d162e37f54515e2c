package dev.semel.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.base.ByteReader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
  /** A folder opens as a file does, and then every read of it fails. */
  @Test
  void aFileThatCannotBeReadIsDamageAndIsNamed(@TempDir Path folder) throws Exception {
    Path file = Files.createDirectory(folder.resolve("cluster-map"));

    assertThatThrownBy(() -> ChecksummedFile.read(file, 1, ByteReader::text))
        .isInstanceOf(DamagedDisk.class)
        .hasMessageContaining(file + " cannot be read");
  }
}
