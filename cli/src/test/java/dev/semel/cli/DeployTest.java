package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.fixtures.Jars;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces the jars of real nodes. */
@Timeout(300)
class DeployTest {
  private static final int GROUPS = 4;
  private static final String BACKUP = "\nbackup = { url = 'archive', key = '${file:backup.key}' }";

  /** Its jar's resource {@code version} says how it behaves. */
  public static final class Versioned implements Application {
    @Override
    public String name() {
      return "versioned";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      String version;
      try (InputStream in = Versioned.class.getResourceAsStream("/version")) {
        version = new String(in.readAllBytes(), UTF_8);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (version.equals("broken")) {
        throw new IllegalStateException("no database");
      } else if (!version.equals("smaller")) {
        registry.outcome("charged", (_, _) -> {});
      }
      String reply = version.equals("set") ? settings.text("greeting", "") : version;
      registry.command("which", byte[].class, Set.of(), (_, _) -> reply);
    }
  }

  @TempDir private Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    Files.move(jar("first"), folder.resolve("app.jar"));
    Files.createDirectory(folder.resolve("archive"));
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
    cluster
        .configure("groups = " + GROUPS + "\nloops = 1\napplications = ['app.jar']" + BACKUP, 3)
        .startAll();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void everyGroupSwitchesWithNoRestartAndOnlyToAJarThatLoads() throws Exception {
    assertEveryGroupRuns("first");
    Path text = Files.writeString(folder.resolve("text.jar"), "no jar");
    assertRefused(text, "text.jar cannot be loaded");
    assertRefused(jar("broken"), "no database");
    assertRefused(jar("smaller"), "lack the outcome handler charged of versioned");
    assertEveryGroupRuns("first");

    deploy(jar("second")).succeeded();
    assertEveryGroupRuns("second");
    assertThat(deploy(folder.resolve("second.jar")).succeeded().out()).contains("deployment 3");
    assertThat(Run.on(cluster, "status").out()).contains("deployment 3: second.jar");
    deploy("--rollback").succeeded();
    assertEveryGroupRuns("first");
    deploy("--rollback").succeeded();
    assertEveryGroupRuns("first");
    Run.on(cluster, "deploy", "--drop", folder.resolve("smaller.jar").toString()).succeeded();
    assertEveryGroupRuns("smaller");

    String file = Files.readString(cluster.config()) + "\n[settings.versioned]\ngreeting = 'hi'\n";
    Files.writeString(cluster.config(), file + "greting = 'ho'\n");
    assertRefused(jar("set"), "settings.versioned.greting is not a setting");
    Files.writeString(cluster.config(), file);
    deploy(folder.resolve("set.jar")).succeeded();
    assertEveryGroupRuns("hi");

    Files.writeString(folder.resolve("word"), "sesame\n");
    Files.writeString(cluster.config(), file.replace("'hi'", "'${file:word}, ${name}'"));
    cluster.node(3).pause();
    cluster.await(ClusterStatus::serving);
    deploy(folder.resolve("set.jar")).succeeded();
    cluster.node(3).resume();
    cluster.await(ClusterStatus::ready);
    assertThat(cluster.node(1).stop()).isZero();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertEveryGroupRuns("sesame, ${name}"));
  }

  @Test
  void aNodeThatWasDownOrLostItsDiskFetchesTheJarAndIgnoresItsOwn() throws Exception {
    cluster.node(3).kill();
    cluster.await(ClusterStatus::serving);
    deploy(jar("second")).succeeded();
    Files.move(jar("stray"), folder.resolve("app.jar"), StandardCopyOption.REPLACE_EXISTING);
    cluster.start(3);
    cluster.await(ClusterStatus::ready);

    cluster.node(2).kill();
    Folders.delete(cluster.data(2));
    cluster.start(2);
    cluster.await(ClusterStatus::ready);
    assertThat(cluster.node(1).stop()).isZero();

    assertEveryGroupRuns("second");
    assertThat(Run.on(cluster, "status").out()).contains("which only `semel deploy` rolls out");
  }

  @Test
  void aRestoreBringsTheDeployedJarBack() throws Exception {
    deploy(jar("second")).succeeded();
    // An operator's change is answered once it is archived, and so is the switch before it.
    Run.on(cluster, "backup", "attach").succeeded();
    for (int node = 1; node <= 3; node++) {
      cluster.node(node).kill();
      Folders.delete(cluster.data(node));
    }
    Files.delete(folder.resolve("app.jar"));
    for (int node = 1; node <= 3; node++) {
      Run.on(cluster, "restore", "--take-over", "--id=" + node, "--data=" + cluster.data(node))
          .succeeded();
      cluster.start(node);
    }
    cluster.await(ClusterStatus::ready);
    assertEveryGroupRuns("second");
    deploy("--rollback").succeeded();
    assertEveryGroupRuns("first");
  }

  private Run deploy(Object argument) {
    return Run.on(cluster, "deploy", argument.toString());
  }

  private void assertRefused(Path jar, String why) {
    Run run = deploy(jar);
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains("nothing was deployed", why);
  }

  private void assertEveryGroupRuns(String version) throws IOException {
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).deadline(LocalCluster.PATIENCE).build()) {
      for (int key = 0; key < 8 * GROUPS; key++) {
        Call call =
            Call.command(
                "versioned", "k" + key, "which", UUID.randomUUID().toString(), new byte[0]);
        assertThat(client.send(call).join().body()).asString(UTF_8).isEqualTo('"' + version + '"');
      }
    }
  }

  /** It is large enough to travel in several parts. */
  private Path jar(String version) throws IOException {
    Path jar = Files.move(Jars.of(folder, Versioned.class), folder.resolve(version + ".jar"));
    byte[] ballast = new byte[600_000];
    new Random(1).nextBytes(ballast);
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Files.writeString(files.getPath("version"), version);
      Files.write(files.getPath("ballast"), ballast);
    }
    return jar;
  }
}
