package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.Deployment.Jar;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarFilesTest {
  private static final int MIB = 1 << 20;

  @TempDir Path folder;
  private long freeBytes;

  @Test
  void aJarThatWouldTakeTheLowerHalfOfTheReserveIsRefusedAndLeavesNoPart() throws IOException {
    freeBytes = 512 * MIB;
    assertThat(write(200, 0)).isFalse();

    freeBytes = 400 * MIB;
    assertThatThrownBy(() -> write(200, 1)).hasMessageContaining("too little room");
    assertThat(folder.resolve("jars")).isEmptyDirectory();
  }

  @Test
  void aSmallJarStillFitsSinceItMayBeTheOneThatMakesRoom() throws IOException {
    freeBytes = 100 * MIB;
    assertThat(write(2, 0)).isFalse();
    assertThat(folder.resolve("jars")).isNotEmptyDirectory();
  }

  private boolean write(int jarMib, int offset) throws IOException {
    return new JarFiles(folder, () -> freeBytes)
        .write(new Jar("a.jar", "0".repeat(64), (long) jarMib * MIB), offset, new byte[1]);
  }
}
