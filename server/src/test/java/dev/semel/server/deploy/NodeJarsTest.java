package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.NodeApplications;
import dev.semel.app.json.ValueJson;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.server.apps.Applications;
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
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeJarsTest {
  @TempDir private Path folder;

  private final Applications loader = new Applications(_ -> {});
  private NodeApplications applications;

  @AfterEach
  void close() {
    loader.close();
  }

  @Test
  void aBadJarOrSettingStopsANodeOfAClusterWithNoDeployment() throws IOException {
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
            (file, why) ->
                assertThatThrownBy(() -> start(file, false))
                    .isInstanceOf(BadSetting.class)
                    .hasMessageContaining(why));
  }

  @Test
  @ExpectedToFail("Known issue: first-jars-setting-stops-a-restart")
  void aSettingOfAFirstJarStopsNoRestart() throws IOException {
    NodeJars jars = start("[]\nsettings.spinner.greeting = 'hi'", false);
    assertThat(jars.warnings()).singleElement().asString().contains("names no application");
  }

  @Test
  void aNewNodeStartsThoughItsSettingsAreForTheJarThatItsPeersRun() throws IOException {
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']\nsettings.spinner.later = 'yes'", true);
    assertThat(applications.installed().apps()).isEmpty();
  }

  @Test
  void aNodeDoesNotLoadAJarThatReplacedTheDeployedOneInItsFile() throws IOException {
    Path listed = Jars.of(folder, Spinner.class);
    NodeJars jars = start("['Spinner.jar']", false);
    Deployment first = applications.installed().deployment();
    jars.keep(first);
    Files.writeString(listed, "the next version, half copied");

    jars = start("['Spinner.jar']", false);
    assertThat(jars.warnings()).singleElement().asString().contains("semel deploy");
    assertThat(applications.newest()).isEqualTo(first);
    assertThat(jars.load(first.jars(), false)).containsKey("spinner");
  }

  @Test
  void aNodeOfAFoundedClusterStartsWithASettingOfTheNextJar() throws IOException {
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']", false).keep(applications.installed().deployment());
    NodeJars jars = start("['Spinner.jar']\nsettings.spinner.later = 'yes'", false);
    assertThat(jars.warnings()).singleElement().asString().contains("later is not a setting");
    assertThatThrownBy(() -> start("['Spinner.jar']\nsettings.spinner.Greet_ing = 'hi'", false))
        .hasMessageContaining("Greet_ing");
  }

  @Test
  void soItDoesIfThatSettingIsSpeltMuchLikeAnUnsetOne() throws IOException {
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']", false).keep(applications.installed().deployment());
    assertThat(start("['Spinner.jar']\nsettings.spinner.greeting2 = 'hi'", false).warnings())
        .hasSize(1);
  }

  @Test
  void anUpgradedNodeStartsWithAnOldNameAndAsksThePreviousJarForItAtADeployment()
      throws IOException {
    List<Jar> later = List.of(JarFiles.describe(Jars.of(folder, Lazy.class)));
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']", false).keep(applications.installed().deployment().next(later));
    NodeJars jars = start("['Lazy.jar']\nsettings.spinner.greeting = 'hi'", false);
    assertThat(jars.load(later, true)).containsKey("lazy");
    assertThat(jars.warnings()).isEmpty();
    assertThat(new JarFiles(folder).settingNames()).containsExactly("spinner.greeting");
  }

  @Test
  void anEmptyDiskTakesAPeersWordForAnOldName() throws IOException {
    List<Jar> running = List.of(JarFiles.describe(Jars.of(folder, Spinner.class)));
    NodeJars jars = start("['Spinner.jar']\nsettings.spinner.fee = '30'", true);
    assertThat(jars.load(running, false)).containsKey("spinner");
    assertThatThrownBy(() -> jars.load(running, true)).hasMessageContaining("fee");
    jars.addSettingNames(List.of("spinner.fee"));
    assertThat(jars.load(running, true)).containsKey("spinner");
    assertThat(jars.settingNames()).containsExactly("spinner.fee");
  }

  @Test
  void aJarMayAddAnOptionalSettingBesideAnOldName() throws IOException {
    assertThat(loadAfterAnotherJar("fee")).containsKey("spinner");
  }

  @Test
  @ExpectedToFail("Known issue: rollback-after-an-upgrade-takes-a-default")
  void aRollbackIsRefusedThoughTheNodeNeverSawItsSettingsOldName() {
    assertThatThrownBy(() -> loadAfterAnotherJar("welcome"))
        .hasMessageContaining("greeting is missing");
  }

  /** The node knows only this name, which is set. The new jar reads another, which is not. */
  private Map<String, ?> loadAfterAnotherJar(String known) throws IOException {
    Jar next = JarFiles.describe(Jars.of(folder, Spinner.class));
    Jar other = JarFiles.describe(Files.writeString(folder.resolve("other.jar"), "other"));
    start("['Spinner.jar']", false)
        .keep(applications.installed().deployment().next(List.of(other)));
    new JarFiles(folder).keepSettingNames(List.of("spinner." + known));
    return start("[]\nsettings.spinner." + known + " = 'hi'", false).load(List.of(next), true);
  }

  @Test
  void aMisspeltSettingStopsANodeAfterADeploymentToo() throws IOException {
    Jar earlier = JarFiles.describe(Files.writeString(folder.resolve("earlier.jar"), "earlier"));
    Jar running = JarFiles.describe(Jars.of(folder, Spinner.class));
    start("['Spinner.jar']\nsettings.spinner.greeting = 'hi'", false)
        .keep(Deployment.NONE.next(List.of(earlier)).next(List.of(running)));
    assertThatThrownBy(() -> start("['Spinner.jar']\nsettings.spinner.greting = 'hi'", false))
        .hasMessageContaining("greting");
    NodeJars withOtherJars = start("[]\nsettings.spiner.greeting = 'hi'", false);
    assertThatThrownBy(() -> withOtherJars.load(List.of(running), false))
        .hasMessageContaining("settings.spinner.greeting is missing");
  }

  @Test
  @ExpectedToFail("Known issue: restart-takes-a-new-misspelt-setting")
  void soDoesOneThatIsSetForTheFirstTime() throws IOException {
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']", false).keep(applications.installed().deployment());
    assertThatThrownBy(() -> start("['Spinner.jar']\nsettings.spinner.greting = 'hi'", false))
        .hasMessageContaining("greting");
  }

  @Test
  void aNodeThatMissedADeploymentStartsWithItsSettings() throws IOException {
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']\nsettings.spinner.greeting = 'hi'", false)
        .keep(applications.installed().deployment());
    start("['Spinner.jar']\nsettings.spinner.welcome = 'hi'", true);
    assertThat(applications.installed().apps()).isEmpty();
  }

  @Test
  void aSilentPeerMayKnowALaterDeploymentOnceTheNodeIsFounded() throws IOException {
    Jars.of(folder, Spinner.class);
    String renamed = "['Spinner.jar']\nsettings.spinner.welcome = 'hi'";
    assertThatThrownBy(() -> start(renamed, true, List.of(Optional.empty())))
        .hasMessageContaining("welcome");
    assertThatThrownBy(() -> start(renamed, List.of(Optional.of(0L), Optional.empty())))
        .hasMessageContaining("welcome");
    // A founded node may have stopped before it heard that the first jars were deployed.
    start(renamed, List.of(Optional.empty()));
    assertThat(applications.installed().apps()).isEmpty();
    start("['Spinner.jar']\nsettings.spinner.greeting = 'hi'", false)
        .keep(applications.installed().deployment());
    assertThatThrownBy(() -> start(renamed, List.of(Optional.of(1L))))
        .hasMessageContaining("welcome");
    start(renamed, List.of(Optional.of(1L), Optional.empty()));
    assertThat(applications.installed().apps()).isEmpty();
  }

  @Test
  void aNodeThatStartsWithoutItsJarsWarnsUntilItKnowsOfADeployment() throws IOException {
    Jar jar = JarFiles.describe(Jars.of(folder, Spinner.class));
    NodeJars jars =
        start("['Spinner.jar']\nsettings.spinner.welcome = 'hi'", List.of(Optional.empty()));
    assertThat(jars.warnings()).singleElement().asString().contains("welcome");
    applications.onCommitted(applications.newest().next(List.of(jar)));
    assertThat(jars.warnings()).isEmpty();
  }

  @Test
  void aSettingMayBeRemovedBesideANameThatIsKeptForARollback() throws IOException {
    Jar running = JarFiles.describe(Jars.of(folder, Spinner.class));
    start("['Spinner.jar']", false).keep(applications.installed().deployment());
    for (String listed : List.of("['Spinner.jar']", "[]")) {
      new JarFiles(folder).keepSettingNames(List.of("spinner.greeting", "spinner.fee"));
      NodeJars jars = start(listed + "\nsettings.spinner.fee = '30'", false);
      assertThat(jars.load(List.of(running), true)).containsKey("spinner");
    }
  }

  @Test
  void aRollbackIsRefusedIfItsSettingHasBeenRenamed() throws IOException {
    Jar earlier = JarFiles.describe(Jars.of(folder, Spinner.class));
    Jar later = JarFiles.describe(Files.writeString(folder.resolve("later.jar"), "later"));
    start("['Spinner.jar']", false)
        .keep(applications.installed().deployment().next(List.of(later)));
    new JarFiles(folder).keepSettingNames(List.of("spinner.greeting", "spinner.welcome"));
    NodeJars jars = start("[]\nsettings.spinner.welcome = 'hi'", false);
    assertThatThrownBy(() -> jars.load(List.of(earlier), true))
        .hasMessageContaining("greeting is missing");
  }

  @Test
  void jarsThatARestoreWentBackToTakeNoDefaultBesideAnUnreadSettingUntilTheyHaveLoaded()
      throws IOException {
    Jars.of(folder, Spinner.class);
    start("['Spinner.jar']", false).keep(applications.installed().deployment());
    new JarFiles(folder).doubtDefaults();
    String renamed = "['Spinner.jar']\nsettings.spinner.welcome = 'hi'";
    assertThatThrownBy(() -> start(renamed, false)).hasMessageContaining("greeting is missing");

    assertThat(start("['Spinner.jar']", false).warnings()).isEmpty();
    assertThat(start(renamed, false).warnings()).hasSize(1);
  }

  @Test
  void aSettingMayBeRemovedOrOutliveItsJar() throws IOException {
    Jars.of(folder, Spinner.class);
    String set = "['Spinner.jar']\nsettings.spinner.greeting = 'hi'";
    start(set, false).keep(applications.installed().deployment());
    assertThat(start("['Spinner.jar']", false).warnings()).isEmpty();
    assertThat(start("['Spinner.jar']\nsettings.spinner.later = 'yes'", false).warnings())
        .hasSize(1);

    start(set, false);
    NodeJars rolledBack = start("[]\nsettings.spinner.greeting = 'hi'", false);
    assertThat(rolledBack.load(List.of(), true)).isEmpty();
  }

  @Test
  void aDamagedCopyIsDeletedSoThatItIsFetchedAgain() throws IOException {
    Jars.of(folder, Spinner.class);
    NodeJars jars = start("['Spinner.jar']", false);
    Jar jar = applications.installed().deployment().jars().getFirst();
    Files.writeString(new JarFiles(folder).pathOf(jar.sha256()), "rot");
    assertThatThrownBy(() -> jars.load(List.of(jar), false)).hasMessageContaining("damaged");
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
        last = last.next(List.of(all.getLast()));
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
  void onlyABusyNodeBuildsCodecsAheadAndThenForEachJarBeforeItRuns() throws Exception {
    Path jar = Jars.of(folder, Lazy.class);
    NodeJars jars = start("['Lazy.jar']", false);
    loader.preloader().await(Duration.ofMinutes(1));
    assertThat(System.getProperty("lazy.thread")).isNull();

    loader.preloader().want(false);
    loader.preloader().await(Duration.ofMinutes(1));
    assertThat(System.clearProperty("lazy.thread")).isEqualTo("jar-preloader");

    assertThat(jars.load(List.of(JarFiles.describe(jar)), true)).containsKey("lazy");
    assertThat(System.clearProperty("lazy.thread")).isEqualTo("jar-preloader");
  }

  private WeakReference<ClassLoader> runEcho() throws IOException {
    Application echo = loader.load("echo", Jars.of(folder, Echo.class)).getFirst();
    Sandbox semel = new Sandbox(echo);
    assertThat(semel.command("key", "echo", "{\"item\":\"tea\",\"size\":\"SMALL\"}").json())
        .contains("tea");
    return new WeakReference<>((ClassLoader) System.getProperties().remove("echo.loader"));
  }

  private NodeJars start(String listed, boolean peersHaveJars) throws IOException {
    return start(listed, List.of(Optional.of(peersHaveJars ? 2L : 0L)));
  }

  private NodeJars start(String listed, List<Optional<Long>> peers) throws IOException {
    return start(listed, false, peers);
  }

  private NodeJars start(String listed, boolean isBlank, List<Optional<Long>> peers)
      throws IOException {
    Path config = folder.resolve("cluster.toml");
    Files.writeString(
        config,
        "applications = "
            + listed
            + "\n[[nodes]]\nid = 1\nhttp = '127.0.0.1:1'\npeer = '127.0.0.1:2'");
    applications = new NodeApplications(List.of(), Map.of(), Set.of());
    NodeJars jars =
        new NodeJars(folder, loader, applications, () -> ClusterFile.settingsIn(config), _ -> {});
    jars.start(ClusterFile.read(config), isBlank, () -> peers);
    return jars;
  }
}
