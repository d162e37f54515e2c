package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.NodeApplications;
import dev.semel.app.json.ValueJson;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.JarSettings;
import dev.semel.server.apps.Applications;
import dev.semel.server.apps.outbox.OutboxApplication;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.fixtures.Spinner;
import dev.semel.server.settings.BadSetting;
import dev.semel.testkit.Sandbox;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeJarsTest {
  /** Quotes a setting in a refusal, or in another error. */
  public static final class Quoter implements Application {
    @Override
    public String name() {
      return "quoter";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      var _ = settings.number("pin", 0);
      throw new IllegalStateException("cannot reach " + settings.text("url", ""));
    }
  }

  @TempDir private Path folder;

  private final Applications loader = new Applications(_ -> {});
  private NodeApplications applications;

  @AfterEach
  void close() {
    loader.close();
  }

  @Test
  void aBadJarOrSettingStopsOnlyANodeOfAClusterThatIsNotFounded() throws IOException {
    Files.writeString(folder.resolve("text.jar"), "no jar");
    new JarOutputStream(Files.newOutputStream(folder.resolve("empty.jar")), new Manifest()).close();
    byte[] damaged = Files.readAllBytes(Jars.of(folder, Spinner.class));
    damaged[damaged.length / 3] ^= 1;
    Files.write(folder.resolve("damaged.jar"), damaged);
    Map.of(
            "['absent.jar']", "absent.jar is not a file",
            "['text.jar']", "text.jar cannot be loaded",
            "['damaged.jar']", "damaged.jar cannot be loaded",
            "['empty.jar']", "has no META-INF/services/dev.semel.api.Application",
            "['Spinner.jar', 'Spinner.jar']", "two applications are named spinner",
            "[]\nsettings.outbux.a = 'b'", "settings.outbux names no application",
            "['Spinner.jar']\nsettings.spinner.greting = 'hi'",
                "greting is not a setting of spinner")
        .forEach(
            (file, why) -> {
              assertThatThrownBy(() -> start(file, true, false))
                  .isInstanceOf(BadSetting.class)
                  .hasMessageContaining(why);
              assertStartsWithout(file, true, true, why);
              assertStartsWithout(file, false, false, why);
            });
  }

  @Test
  void aSettingOfAFirstJarStopsNoRestartAndThatJarThenLoads() throws IOException {
    Path file = Jars.of(folder, Spinner.class);
    NodeJars jars = start("[]\nsettings.spinner.greeting = 'hi'");
    assertThat(jars.warnings()).singleElement().asString().contains("names no application");

    Jar jar = JarFiles.describe(file);
    new JarFiles(folder).copy(file, jar);
    assertThat(LoadedJars.of(jars, List.of(jar), jars.listedSettings()).apps())
        .containsKeys("spinner", "outbox");
    applications.onCommitted(Deployment.NONE.next(List.of(jar), jars.listedSettings()));
    assertThat(jars.warnings()).isEmpty();
    assertThat(applications.withoutJars()).containsKey("outbox");
  }

  @Test
  @ExpectedToFail("Known issue: refused-jars-hide-a-dropped-handler")
  void aNodeThatRunsNoJarsStillNamesWhatTheNextOnesLack() throws IOException {
    Jars.of(folder, Spinner.class);
    NodeJars jars = start("['Spinner.jar']\nsettings.spinner.greting = 'hi'");
    var keeper = new DeploymentKeeper(applications, jars, null, null, null, null, null);

    assertThat(keeper.check(List.of(), JarSettings.NONE).dropped()).isNotEmpty();
  }

  @Test
  void aFirstStartWithAnArchiveRefusesALiteralSecret() throws IOException {
    Jars.of(folder, Spinner.class);
    String file = "['Spinner.jar']\nsettings.spinner.greeting = 'sk_live_0123456789'";
    assertThat(start(file, true, false).warnings()).isEmpty();
    String backup = "\nbackup = { url = 'archive', key = '" + "k".repeat(32) + "' }";
    assertThatThrownBy(() -> start(file + backup, true, false))
        .hasMessageContaining("settings.spinner.greeting looks like a secret");
  }

  @Test
  void aJarsErrorQuotesNoSecretThatTheNodeHasFilledIn() throws IOException {
    Jars.of(folder, Quoter.class);
    Files.writeString(folder.resolve("secret"), "hunter2\n");
    for (String name : List.of("pin", "url")) {
      String file = "['Quoter.jar']\nsettings.quoter." + name + " = 'ada:${file:secret}'";
      assertThat(start(file, false, false).warnings())
          .singleElement()
          .asString()
          .contains("ada:${file:secret}")
          .doesNotContain("hunter2");
    }
  }

  @Test
  void aNodeDoesNotLoadAJarThatReplacedTheDeployedOneInItsFile() throws IOException {
    Path listed = Jars.of(folder, Spinner.class);
    NodeJars jars = start("['Spinner.jar']");
    Deployment first = applications.installed().deployment();
    jars.keep(first);
    Files.writeString(listed, "the next version, half copied");

    jars = start("['Spinner.jar']");
    assertThat(jars.warnings()).singleElement().asString().contains("semel deploy");
    assertThat(applications.newest()).isEqualTo(first);
    assertThat(jars.load(first.jars(), JarSettings.NONE)).containsKey("spinner");
  }

  @Test
  void aDamagedCopyIsDeletedSoThatItIsFetchedAgain() throws IOException {
    Jars.of(folder, Spinner.class);
    NodeJars jars = start("['Spinner.jar']");
    Jar jar = applications.installed().deployment().jars().getFirst();
    Files.writeString(new JarFiles(folder).pathOf(jar.sha256()), "rot");
    assertThatThrownBy(() -> jars.load(List.of(jar), JarSettings.NONE))
        .hasMessageContaining("damaged");
    assertThat(jars.has(jar.sha256())).isFalse();
    assertThatThrownBy(() -> jars.write(jar, 0, new byte[(int) jar.bytes()]))
        .hasMessageContaining("another SHA-256");
    assertThat(jars.has(jar.sha256())).isFalse();
  }

  @Test
  void onlyTheJarsOfTheLastTwoDeploymentsAndNewOnesStay() throws IOException {
    JarFiles files = new JarFiles(folder);
    List<Jar> all = new ArrayList<>();
    Deployment last = Deployment.NONE;
    for (String name : List.of("a", "b", "c", "new")) {
      Path file = Files.writeString(folder.resolve(name), name);
      all.add(JarFiles.describe(file));
      files.copy(file, all.getLast());
      if (!name.equals("new")) {
        last = last.next(List.of(all.getLast()), JarSettings.NONE);
        Files.setLastModifiedTime(files.pathOf(all.getLast().sha256()), FileTime.fromMillis(0));
      }
    }
    files.keep(last);
    assertThat(files.all())
        .containsExactlyInAnyOrderElementsOf(
            all.stream().skip(1).map(it -> files.pathOf(it.sha256())).toList());
  }

  /** It binds its own classes in every way, inside the JDK's too. */
  public static final class Echo implements Application {
    record Line(String item, Size size) {}

    enum Size {
      SMALL
    }

    @Override
    public String name() {
      return "echo";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      System.getProperties().put("echo.loader", Echo.class.getClassLoader());
      registry.command(
          "echo",
          Line.class,
          Set.of(),
          (tx, line) -> {
            tx.put("lines", List.of(line));
            tx.put("sizes", Map.of(line.size(), line));
            return Map.of("lines", tx.get("lines", Line[].class).orElseThrow());
          });
    }
  }

  @Test
  void theClassesOfAReplacedJarAreUnloaded() throws IOException {
    WeakReference<ClassLoader> classes = runEcho();
    ValueJson.forgetApplicationClasses();
    for (int collections = 0; collections < 10 && !classes.refersTo(null); collections++) {
      System.gc();
    }
    assertThat(classes.get()).isNull();
  }

  /** Says when its enum is initialised, which only a codec or a run does. */
  public static final class Lazy implements Application {
    enum Volume {
      SMALL;

      static {
        System.setProperty("lazy.thread", Thread.currentThread().getName());
      }
    }

    enum Broken {
      ONE;

      static final int NEVER = Integer.parseInt("no number");
    }

    record Cup(Volume size) {}

    record Shard(Broken broken) {}

    @Override
    public String name() {
      return "lazy";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.query("shard", (_, _) -> new Shard(Broken.ONE));
      registry.query("cup", (_, _) -> new Cup(Volume.SMALL));
    }
  }

  @Test
  void aNodeBuildsCodecsOnceItHasStartedAndThenForEachJarBeforeItRuns() throws Exception {
    Path jar = Jars.of(folder, Lazy.class);
    NodeJars jars = start("['Lazy.jar']");
    loader.preloader().await(Duration.ofMinutes(1));
    assertThat(System.getProperty("lazy.thread")).isNull();

    loader.preloader().begin();
    loader.preloader().await(Duration.ofMinutes(1));
    assertThat(System.clearProperty("lazy.thread")).isEqualTo("jar-preloader");

    assertThat(jars.load(List.of(JarFiles.describe(jar)), JarSettings.NONE)).containsKey("lazy");
    assertThat(System.clearProperty("lazy.thread")).isEqualTo("jar-preloader");
  }

  /** Its enum's initialiser opens the first gate, and waits for the second. */
  public static final class Gated implements Application {
    enum Depth {
      SMALL;

      static {
        ((CompletableFuture<?>) System.getProperties().remove("gated.began")).complete(null);
        var _ = ((CompletableFuture<?>) System.getProperties().get("gated.ends")).join();
      }
    }

    record Bowl(Depth size) {}

    @Override
    public String name() {
      return "gated";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.query("bowl", (_, _) -> new Bowl(Depth.SMALL));
    }
  }

  @Test
  @ExpectedToFail("Known issue: hung-enum-stalls-a-loop")
  void aRunIsLeftBehindSoonIfItAwaitsAnInitialiserThatHangsInThePreloader() throws IOException {
    CompletableFuture<Void> began = new CompletableFuture<>();
    CompletableFuture<Void> ends = new CompletableFuture<>();
    System.getProperties().putAll(Map.of("gated.began", began, "gated.ends", ends));
    CompletableFuture<Thread> leftBehind = new CompletableFuture<>();
    try (Applications own = new Applications(leftBehind::complete)) {
      List<Application> gated = own.load("gated", Jars.of(folder, Gated.class));
      Sandbox semel = new Sandbox(gated.getFirst());
      own.preloader().add(gated);
      own.preloader().begin();
      began.join();

      var _ = CompletableFuture.supplyAsync(() -> semel.query("key", "bowl"));

      assertThat(leftBehind).succeedsWithin(Duration.ofSeconds(4));
    } finally {
      ends.complete(null);
      System.getProperties().remove("gated.ends");
    }
  }

  private WeakReference<ClassLoader> runEcho() throws IOException {
    Application echo = loader.load("echo", Jars.of(folder, Echo.class)).getFirst();
    Sandbox semel = new Sandbox(echo);
    assertThat(semel.command("key", "echo", "{\"item\":\"tea\",\"size\":\"SMALL\"}").json())
        .contains("tea");
    return new WeakReference<>((ClassLoader) System.getProperties().remove("echo.loader"));
  }

  /** The outbox must not run either, since the refused table may have been meant for it. */
  private void assertStartsWithout(String file, boolean isBlank, boolean isFounded, String why) {
    NodeJars jars = assertDoesNotThrow(() -> start(file, isBlank, isFounded));
    assertThat(jars.warnings()).singleElement().asString().contains(why, "semel deploy");
    assertThat(applications.isBehind()).isTrue();
    assertThat(applications.installed().runs(Deployment.NONE)).isFalse();
    assertThat(applications.withoutJars()).isEmpty();
  }

  private NodeJars start(String listed) throws IOException {
    return start(listed, false, false);
  }

  private NodeJars start(String listed, boolean isBlank, boolean isAPeerFounded)
      throws IOException {
    Path config = folder.resolve("cluster.toml");
    Files.writeString(
        config,
        "applications = "
            + listed
            + "\n[[nodes]]\nid = 1\nhttp = '127.0.0.1:1'\npeer = '127.0.0.1:2'");
    applications = new NodeApplications(List.of(new OutboxApplication()), Map.of(), Set.of());
    NodeJars jars = new NodeJars(folder, loader, applications, config, _ -> {});
    jars.start(ClusterFile.read(config), isBlank, () -> isAPeerFounded);
    return jars;
  }
}
