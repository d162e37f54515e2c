package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.Vault;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive of a node that has a deployed jar, and one whose deployment was refused. */
class RunningJarsTest {
  private final MemoryStore store = new MemoryStore();
  private final ArchivedHistory history =
      new Archive(new Vault(store, new ArchiveKey("k".repeat(32)))).history("0000000000aa");
  private Deployment deployed;

  @TempDir Path folder;

  @BeforeEach
  void archive() throws IOException {
    JarFiles files = new JarFiles(folder);
    for (String name : List.of("refused", "deployed")) {
      Path file = Files.writeString(folder.resolve(name + ".jar"), name);
      Jar jar = JarFiles.describe(file);
      files.copy(file, jar);
      deployed = Deployment.NONE.next(List.of(jar), null);
    }
    files.keep(deployed);
    var _ = new RunningJars(files, List.of()).putInto(history);
  }

  @Test
  void onlyTheDeployedJarIsOwedToIt() throws IOException {
    assertThat(store.objects()).hasSize(1);
    assertThat(lackingAfterARestore()).isEmpty();
  }

  @Test
  void aDamagedJarIsReportedAsLacking() throws IOException {
    store.objects().firstEntry().getValue()[20] ^= 1;

    assertThat(lackingAfterARestore()).isEqualTo(deployed.jars());
  }

  @Test
  void aJarThatWouldFillTheHeapIsNotReadForTheArchive() throws IOException {
    JarFiles files = new JarFiles(folder);
    Jar large = new Jar("large.jar", "0".repeat(64), Runtime.getRuntime().maxMemory() / 4);
    try (RandomAccessFile sparse =
        new RandomAccessFile(files.pathOf(large.sha256()).toFile(), "rw")) {
      sparse.setLength(large.bytes());
    }

    assertThatThrownBy(() -> new RunningJars(files, List.of()).put(List.of(large), history))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("needs a heap");
  }

  private List<Jar> lackingAfterARestore() throws IOException {
    return new JarFiles(folder.resolve("restored")).restore(deployed, history);
  }
}
