package dev.semel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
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
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
      } else if (version.startsWith("/") && Files.exists(Path.of(version))) {
        throw new IllegalArgumentException("this release refuses it; build it anew");
      } else if (!version.equals("smaller")) {
        registry.outcome("charged", (_, _) -> {});
      }
      String reply =
          switch (version) {
            case "set" -> settings.text("greeting", "default");
            case "both" -> settings.text("welcome", settings.text("greeting", "default"));
            case "renamed" -> settings.text("welcome", "default");
            default -> version;
          };
      registry.command(
          "later",
          byte[].class,
          Set.of(),
          (tx, _) -> {
            tx.schedule("timer", Duration.ofSeconds(3), "note", "fired");
            return reply;
          });
      registry.command(
          "note",
          String.class,
          Set.of(),
          (tx, text) -> {
            tx.put("note", text + " under " + reply);
            return text;
          });
      registry.query("noted", (records, _) -> records.get("note", String.class).orElse(""));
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
  }

  @Test
  void onlyADeploymentChangesSettingsAndARollbackBringsThemBack() throws Exception {
    String file = Files.readString(cluster.config()) + "\n[settings.versioned]\n";
    assertRefused(with(jar("set"), "greting = 'ho'"), "greting is not a setting of versioned");
    assertRefused(with(folder.resolve("set.jar"), "greeting = 'sk_live_0123456789'"), "secret");
    with(folder.resolve("set.jar"), "greeting = 'hi'").succeeded();
    assertEveryGroupRuns("hi");

    Files.writeString(cluster.config(), file + "greting = 'ho'\n");
    for (int node = 1; node <= 3; node++) {
      cluster.node(node).kill();
      if (node == 2) {
        Folders.delete(cluster.data(node));
      }
      cluster.start(node);
      cluster.await(ClusterStatus::ready);
    }
    assertEveryGroupRuns("hi");
    assertThat(Run.on(cluster, "status").out()).contains("settings.versioned.greting");
    assertRefused(jar("both"), "a node's cluster file differs from the deployed settings");

    Files.writeString(cluster.config(), file);
    deploy(folder.resolve("both.jar")).succeeded();
    assertEveryGroupRuns("hi");
    assertRefused(
        jar("renamed"), "greeting is not a setting of versioned, which has no value for welcome");
    with(folder.resolve("renamed.jar"), "welcome = 'hello'").succeeded();
    assertEveryGroupRuns("hello");
    deploy("--rollback").succeeded();
    assertEveryGroupRuns("hi");

    Path shown = folder.resolve("shown.toml");
    Files.writeString(shown, deploy("--show-settings").succeeded().out().replace("hi", "hey"));
    assertThat(deploy("--settings=" + shown).succeeded().out()).contains("both.jar");
    assertEveryGroupRuns("hey");
    deploy("--rollback").succeeded();
    assertEveryGroupRuns("hi");
  }

  @Test
  void aNodeThatWasPausedGetsTheSettingsAndFillsInTheirSecretsItself() throws Exception {
    Files.writeString(folder.resolve("word"), "sesame\n");
    with(jar("set"), "greeting = 'hi'").succeeded();
    cluster.node(3).pause();
    cluster.await(ClusterStatus::serving);
    with(folder.resolve("set.jar"), "greeting = '${file:word}, ${name}'").succeeded();
    cluster.node(3).resume();
    cluster.await(ClusterStatus::ready);
    assertThat(cluster.node(1).stop()).isZero();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertEveryGroupRuns("sesame, ${name}"));
    assertThat(Files.readString(cluster.data(1).resolve("jars/deployment"), ISO_8859_1))
        .contains("${file:word}")
        .doesNotContain("sesame");
    assertThat(deploy("--show-settings").out()).contains("${file:word}").doesNotContain("sesame");
  }

  @Test
  void nodesThatRefuseTheirJarReplicateLoseNothingAndTakeADeployment() throws Exception {
    Path refusal = folder.resolve("refusal");
    deploy(jar("old", refusal.toString())).succeeded();
    Files.copy(
        folder.resolve("old.jar"), folder.resolve("app.jar"), StandardCopyOption.REPLACE_EXISTING);
    Files.createFile(refusal);
    for (int node = 1; node <= 2; node++) {
      restart(node);
      int refusing = node;
      cluster.await(it -> it.groups().stream().allMatch(g -> g.primary() > refusing));
      assertEveryGroupRuns(refusal.toString());
    }
    assertThat(send("POST", "later").statusCode()).isEqualTo(200);
    restart(3);

    Run status = Run.on(cluster, "status");
    assertThat(status.exitCode()).isEqualTo(3);
    assertThat(status.out()).contains("this release refuses it; build it anew", "semel deploy");
    assertThat(cluster.node(3).output()).contains("this release refuses it; build it anew");
    await()
        .during(Duration.ofSeconds(4))
        .untilAsserted(
            () -> {
              HttpResponse<String> answer = send("POST", "which");
              assertThat(answer.statusCode()).isEqualTo(429);
              assertThat(answer.body()).contains("has yet to load deployment 2", "try again");
            });

    deploy(jar("mended")).succeeded();
    assertEveryGroupRuns("mended");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(send("GET", "noted").body()).contains("fired under"));
    cluster.await(ClusterStatus::ready);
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
  void namingNoJarNeverBringsAReplacedOneBackAndAFirstSettingCanBeAppended() throws Exception {
    deploy(jar("set")).succeeded();

    assertThat(Run.on(cluster, "deploy").err()).contains("were replaced by [set.jar");
    Path bare = cluster.config().resolveSibling("bare.toml");
    Files.writeString(
        bare, Files.readString(cluster.config()).replace("applications = ['app.jar']", ""));
    Run.of("deploy", "--config=" + bare).succeeded();
    assertEveryGroupRuns("default");

    Path shown = folder.resolve("shown.toml");
    Files.writeString(
        shown, deploy("--show-settings").succeeded().out() + "settings.versioned.greeting = 'hi'");
    deploy("--settings=" + shown).succeeded();
    assertEveryGroupRuns("hi");
  }

  @Test
  void aRestoreBringsTheDeployedJarAndItsSettingsBack() throws Exception {
    with(jar("set"), "greeting = 'hi'").succeeded();
    with(jar("renamed"), "welcome = 'hello'").succeeded();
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
    assertEveryGroupRuns("hello");
    deploy("--rollback").succeeded();
    assertEveryGroupRuns("hi");
  }

  private void restart(int node) throws Exception {
    assertThat(cluster.node(node).stop()).isZero();
    cluster.start(node);
    cluster.await(ClusterStatus::healthy);
  }

  private HttpResponse<String> send(String method, String handler) throws Exception {
    URI uri = cluster.urls().getFirst().resolve("/v1/apps/versioned/key/" + handler);
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(
          HttpRequest.newBuilder(uri)
              .header("Idempotency-Key", UUID.randomUUID().toString())
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private Run with(Path jar, String settings) throws IOException {
    Path file = folder.resolve("settings.toml");
    Files.writeString(file, "[settings.versioned]\n" + settings);
    return Run.on(cluster, "deploy", "--settings=" + file, jar.toString());
  }

  private Run deploy(Object argument) {
    return Run.on(cluster, "deploy", argument.toString());
  }

  private void assertRefused(Path jar, String why) {
    assertRefused(deploy(jar), why);
  }

  private static void assertRefused(Run run, String why) {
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

  private Path jar(String version) throws IOException {
    return jar(version, version);
  }

  /** It is large enough to travel in several parts. */
  private Path jar(String name, String version) throws IOException {
    Path jar = Files.move(Jars.of(folder, Versioned.class), folder.resolve(name + ".jar"));
    byte[] ballast = new byte[600_000];
    new Random(1).nextBytes(ballast);
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Files.writeString(files.getPath("version"), version);
      Files.write(files.getPath("ballast"), ballast);
    }
    return jar;
  }
}
