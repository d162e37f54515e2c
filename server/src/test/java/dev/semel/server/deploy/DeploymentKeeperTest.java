package dev.semel.server.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.JarSettings;
import dev.semel.host.port.Loop;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapKeeper;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.apps.Applications;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.storage.ChecksummedFile;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which settings a node gives its jars at a start. It hears no other node. */
class DeploymentKeeperTest {
  public static final class Billing implements Application {
    @Override
    public String name() {
      return "billing";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      var _ = settings.number("fee", 0);
      var _ = settings.text("api-key", "");
    }
  }

  /** Runs what is due at once, and nothing later. */
  private static final class Idle implements Loop, MapKeeper.Owner {
    Consumer<Runnable> executor = Runnable::run;

    @Override
    public void execute(Runnable task) {
      executor.accept(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public void store(ClusterMap map) {}

    @Override
    public void follow(ClusterMap map) {}

    @Override
    public void submitOwn(int group, GroupRequest request, Consumer<GroupReply> then) {}
  }

  @TempDir private Path folder;

  private final Applications loader = new Applications(_ -> {});
  private final EventLoopGroup loops = Transport.loops("calls", 1);
  private final Idle idle = new Idle();
  private NodeApplications applications;
  private List<Jar> jars;
  private NodeJars store;
  private MapKeeper maps;
  private FileAgreement agreement;

  @BeforeEach
  void storeJar() throws IOException {
    Path file = Jars.of(folder, Billing.class);
    jars = List.of(JarFiles.describe(file));
    new JarFiles(folder).copy(file, jars.getFirst());
  }

  @AfterEach
  void close() {
    loader.close();
    var _ = loops.shutdownGracefully();
  }

  @Test
  void aRestartTakesTheLoggedSettingsAndSaysThatTheFileDiffers() throws IOException {
    keep(fee("30"));
    for (String file : List.of("fee = 40", "fees = 30", "fee = '${env:SEMEL_NEVER_SET}'")) {
      assertThat(start(file).warnings())
          .singleElement()
          .asString()
          .contains("settings.billing.fee", "semel deploy --settings");
      assertThat(fee()).isEqualTo(30);
    }
    assertThat(start("fee = 30").warnings()).isEmpty();
    assertThat(start("").warnings()).isEmpty();
    assertThat(fee()).isEqualTo(30);
  }

  @Test
  void onlySoManyRequestsWaitForABusyKeeper() throws IOException {
    Router router = new Router(Tokens.NONE);
    new DeploymentRoutes(start(""), store, maps).addTo(router);
    List<Runnable> waiting = new ArrayList<>();
    idle.executor = waiting::add;
    List<Integer> statuses = new ArrayList<>();
    Responder out =
        new Responder() {
          @Override
          public void respond(HttpResponse response) {
            statuses.add(response.status());
          }

          @Override
          public EventLoop loop() {
            return loops.next();
          }
        };
    HttpRequest download = HttpRequest.get(DeploymentCalls.JARS + "0".repeat(64), new Headers());

    for (int round = 0; round < 2; round++) {
      for (int i = 0; i <= DeploymentRoutes.MOST_WAITING; i++) {
        router.handle(download, out);
      }
      assertThat(statuses).containsExactly(429);
      waiting.forEach(Runnable::run);
      assertThat(statuses).filteredOn(it -> it == 404).hasSize(DeploymentRoutes.MOST_WAITING);
      waiting.clear();
      statuses.clear();
    }
  }

  @Test
  void aNodeThatLacksASecretRunsNoJarAndSaysWhy() throws IOException {
    keep(fee("${file:fee}"));
    assertRunsNoJar(start("fee = 30"), "settings.billing.fee is not valid");
    Files.writeString(folder.resolve("fee"), "7");
    start("");
    assertThat(fee()).isEqualTo(7);
  }

  @Test
  void anUpgradedNodeRunsWithoutItsLeftoverNames() throws IOException {
    keep(null);
    DeploymentKeeper keeper = start("fee = 30\ntoll = 5\n[settings.gone]\nfee = 1");
    assertThat(fee()).isEqualTo(30);
    assertThat(keeper.known().given()).isEqualTo(fee("30"));
    assertThat(keeper.warnings())
        .singleElement()
        .asString()
        .contains("settings.billing.toll, settings.gone.fee");
    assertThatThrownBy(() -> keeper.check(jars, null))
        .hasMessageContaining("toll is not a setting");
  }

  @Test
  void aNameThatIsMisspeltInTheUpgradeIsNoLeftover() throws IOException {
    keep(null);
    Files.write(
        folder.resolve("jars/settings"),
        ChecksummedFile.wrap(1, out -> out.list(List.of("billing.fee"), (it, to) -> to.text(it))));

    assertRunsNoJar(start("fees = 30"), "fees is not a setting");
    start("fee = 30\ntoll = 5");
    assertThat(fee()).isEqualTo(30);
  }

  @Test
  void anUpgradeLogsNoLiteralSecret() throws IOException {
    keep(null);
    DeploymentKeeper keeper = start("api-key = 'sk_live_0123456789'");
    assertThat(standingAfterAgreeingAlone()).isEqualTo(Standing.SETTINGS_LISTED);
    assertThat(agreement.warning()).contains("settings.billing.api-key looks like a secret");
    assertThat(keeper.newest().hasSettings()).isFalse();
    assertThat(applications.isBehind()).isFalse();

    Files.writeString(folder.resolve("key"), "sk_live_0123456789");
    start("api-key = '${file:key}'");
    assertThat(standingAfterAgreeingAlone()).isEqualTo(Standing.SETTINGS_AGREED);
  }

  @Test
  void aRestoredNodeRefusesThemUntilSettingsAreLogged() throws IOException {
    Deployment restored = Deployment.NONE.next(jars, null);
    new JarFiles(folder).keepRestored(restored);
    assertRunsNoJar(start("commission = 30"), "which has no value for api-key, fee");
    start("fee = 30");
    assertThat(fee()).isEqualTo(30);
    assertRunsNoJar(start("commission = 30"), "which has no value for api-key, fee");

    keep(fee("30"));
    start("commission = 30");
    assertThat(fee()).isEqualTo(30);
  }

  @Test
  void soDoesANodeThatHasNotRunThoseJarsAndHearsNoPeerThatDoes() throws IOException {
    DeploymentKeeper keeper = start("commission = 30");
    applications.onCommitted(Deployment.NONE.next(jars, null));
    keeper.loadStored();
    assertRunsNoJar(keeper, "which has no value for api-key, fee");
  }

  @Test
  void aProposalWithoutSettingsIsRefusedOnceTheyAreLogged() throws IOException {
    keep(fee("30"));
    DeploymentKeeper keeper = start("fee = 30");
    var nodes = ClusterFile.read(folder.resolve("cluster.toml")).nodes();
    ClusterMap map = ClusterMap.found(nodes, 1, Map.of(1, "1"));
    assertThatThrownBy(() -> keeper.propose(keeper.newest().next(jars, null), map, _ -> {}))
        .hasMessageContaining("from this release");
  }

  @Test
  void onlyNodesAndOperatorsAreShownSettings() throws IOException {
    keep(fee("31415926535"));
    DeploymentCalls.Known known = start("").known();
    assertThat(List.of(true, false))
        .filteredOn(
            it -> new String(StatusJson.write(known.shown(it)), UTF_8).contains("31415926535"))
        .containsExactly(true);
  }

  private void assertRunsNoJar(DeploymentKeeper keeper, String why) {
    assertThat(applications.isBehind()).isTrue();
    assertThat(applications.installed().apps()).isEmpty();
    assertThat(keeper.warnings()).singleElement().asString().contains(why, "semel deploy");
  }

  private Standing standingAfterAgreeingAlone() throws IOException {
    var nodes = ClusterFile.read(folder.resolve("cluster.toml")).nodes();
    maps.start(ClusterMap.found(nodes, 1, Map.of(1, "1")));
    for (int i = 0; i < 100; i++) {
      agreement.tick();
    }
    return applications.installed().standing();
  }

  private long fee() {
    assertThat(applications.isBehind()).isFalse();
    return Objects.requireNonNull(applications.installed().apps().get("billing"))
        .settings()
        .number("fee", 0);
  }

  private static JarSettings fee(String value) {
    return new JarSettings(Map.of("billing", Map.of("fee", value)));
  }

  private void keep(@Nullable JarSettings settings) throws IOException {
    new JarFiles(folder).keep(Deployment.NONE.next(jars, settings));
  }

  private DeploymentKeeper start(String settings) throws IOException {
    Path config =
        Files.writeString(
            folder.resolve("cluster.toml"),
            "[[nodes]]\nid = 1\nhttp = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n[settings.billing]\n"
                + settings);
    ClusterFile file = ClusterFile.read(config);
    applications = new NodeApplications(List.of(), Map.of(), Set.of());
    store = new NodeJars(folder, loader, applications, config, _ -> {});
    store.start(file, false, () -> false);
    Random random = new Random(1);
    OperatorClient calls = new OperatorClient(loops.next(), null, () -> null);
    maps = new MapKeeper(file.node(1), file.nodes(), calls, idle, random, idle);
    agreement = new FileAgreement(applications, maps, calls, idle, _ -> {});
    var keeper =
        new DeploymentKeeper(applications, store, maps, calls, idle::submitOwn, idle, random);
    keeper.loadStored();
    return keeper;
  }
}
