package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.base.Digests;
import dev.semel.server.fixtures.Jars;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ArchivedJarsTest extends ProcessTest {
  public static final class Idle implements Application {
    @Override
    public String name() {
      return "idle";
    }

    @Override
    public void register(Registry registry, Settings settings) {}
  }

  @Test
  void aJarThatIsDeployedDuringAnOutageIsArchivedOnceTheArchiveIsComplete() throws Exception {
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    cluster.configure(SMALL + "\nbackup = { url = 'archive', key = '${file:backup.key}' }", 1);
    String name = cluster.startAll().map().cluster();
    eventually(() -> Run.on(cluster, "backup", "status").succeeded());
    Files.move(folder.resolve("archive"), folder.resolve("away"));
    Run.on(cluster, "backup", "detach").succeeded();
    Path jar = Jars.of(folder, Idle.class);
    Run.on(cluster, "deploy", jar.toString()).succeeded();

    Files.move(folder.resolve("away"), folder.resolve("archive"));
    Run.on(cluster, "backup", "attach").succeeded();
    eventually(() -> Run.on(cluster, "backup", "status").succeeded());

    byte[] content = Files.readAllBytes(jar);
    String sha256 = HexFormat.of().formatHex(Digests.sha256().digest(content));
    assertThat(cluster.file().backup().open().history(name).findJar(sha256)).isEqualTo(content);
  }
}
