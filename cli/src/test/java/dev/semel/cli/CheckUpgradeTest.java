package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.State;
import dev.semel.api.Workflow;
import dev.semel.cli.upgrade.UpgradeReport;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.map.StatusJson;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks a node of level 11, whose recorded answers a server replays, and real nodes. */
@Timeout(300)
class CheckUpgradeTest {
  private static final Path RECORDED = Path.of("src/test/upgrade/level-11");
  private static final String EFFECTS = "/v1/groups/0/effects";
  private static final String SETTINGS =
      """
      settings.shop = { currency = "eur", curency = "usd", api-token = "written-out" }
      destinations.cards = { provider = "adyen", url = "https://cards.invalid" }
      """;

  /** It breaks no rule. */
  public static final class Sound implements Application {
    record Order(long cents) {}

    @Override
    public String name() {
      return "sound";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      String token = settings.text("token", "");
      registry.command("place", Order.class, (_, order) -> token + order.cents());
    }
  }

  /** No deployment refuses it, but some uses of its classes would fail. */
  public static final class Doubtful implements Application {
    record Answer(@JsonFormat(shape = JsonFormat.Shape.NUMBER) List<Instant> created) {}

    record Renamed(@JsonAlias("limit") long creditLimit) {}

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Paid(List<String> coupons) {}

    record Secret(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String card) {}

    @Override
    public String name() {
      return "doubtful";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command(
          "pass",
          Secret.class,
          (tx, secret) -> {
            tx.emit(Effect.send("doubtful", "bob", "pass", secret));
            return 0;
          });
    }
  }

  /** It needs a setting. */
  public static final class Priced implements Application {
    @Override
    public String name() {
      return "priced";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      long fee = Long.parseLong(settings.text("fee", ""));
      registry.query("fee", (_, _) -> fee);
    }
  }

  /** Its one stage fails for a key whose seller is not yet known. */
  public static final class Staged implements Application {
    private static final State ORDER = new State("order", "new");

    @Override
    public String name() {
      return "staged";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      var order = Workflow.declare(registry, ORDER, String.class, Set.of(), "paid", "stuck");
      order.each("paying", List::of, (_, to) -> Effect.send("staged", to, "pay", 1), "unpaid");
      registry.command("place", String.class, order::start);
      registry.command("retry", String.class, (tx, _) -> order.retry(tx));
      registry.command("know", String.class, ORDER::enter);
      registry.command("pay", Long.class, (tx, _) -> ORDER.expect(tx, "known"));
    }
  }

  /** It needs what only a node has. */
  public static final class Failing implements Application {
    @Override
    public String name() {
      return "failing";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      throw new IllegalStateException("no database");
    }
  }

  @TempDir private Path folder;
  private final EventLoopGroup loops = Transport.loops("recorded", 1);
  private final Map<String, String> answers = new ConcurrentHashMap<>();
  private final Set<String> methods = ConcurrentHashMap.newKeySet();
  private volatile byte[] jar;
  private Path config;

  @BeforeEach
  void replay() throws IOException {
    Map<String, String> files =
        Map.of(
            "/v1/status",
            "status",
            "/v1/cluster",
            "map",
            "/v1/deployment",
            "deployment",
            EFFECTS,
            "effects");
    for (var file : files.entrySet()) {
      answers.put(file.getKey(), Files.readString(RECORDED.resolve(file.getValue() + ".json")));
    }
    jar = Files.readAllBytes(RECORDED.resolve("shop.jar"));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer node =
        HttpServer.start(
            loops, anyPort, new ServerOptions(), (request, out) -> out.respond(answer(request)));
    config =
        Files.writeString(
            folder.resolve("recorded.toml"),
            SETTINGS
                + "nodes = [{ id = 1, http = '127.0.0.1:%d', peer = '127.0.0.1:1' }]"
                    .formatted(node.address().getPort()));
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void oneRunNamesEverythingWithItsCureAndChangesNothing() {
    UpgradeReport report = check();

    assertOneEach(
        report.mend(),
        "node 1 runs a build below feature level 12",
        "-0-1-2 to cards has the chosen key refund-ada-1",
        "shop.jar: the class com.acme.shop.Shop uses Effect.withIdempotencyKey",
        "order of shop: com.acme.shop.Shop$Order.bean has the type com.acme.shop.Shop$Bean. Use a",
        "Order.at has the type java.util.Date. Use a type of java.time",
        "Order.born is a time whose @JsonFormat names no unit. Add with =",
        "bean of shop: its input has the type com.acme.shop.Shop$Bean",
        "settings.shop.curency is not a setting of shop",
        "settings.shop.api-token looks like a secret");
    assertOneEach(
        report.review(),
        "Shop$Line is stored without its getters' fields [total]",
        "an outcome cannot be read as com.acme.shop.Shop$Order",
        "Shop$Renewal] use ZonedDateTime",
        "destinations.cards: A capture");
    assertThat(report.mend()).anyMatch(it -> it.endsWith("and then drop the key"));
    assertThat(report.unchecked()).isEmpty();
    assertThat(report.beyondReach()).anyMatch(it -> it.contains("1 open calls have a UUID"));
    assertThat(report.toString()).doesNotContain("written-out");
    assertThat(methods).containsOnly("GET");
  }

  @Test
  void itNamesForkedGroupsAndNodesThatMustAllStop() {
    answers.compute("/v1/status", (_, it) -> it.replace("ATTACHED", "FORKED"));

    assertThat(check().mend())
        .anyMatch(it -> it.startsWith("node 1 leads 1 forked groups"))
        .anyMatch(it -> it.contains("below feature level 12") && it.contains("stop all nodes"));
  }

  @Test
  void itReadsEveryPageOfCallsAndSparesThoseThatNothingChanges() {
    List<String> calls = new ArrayList<>();
    IntStream.range(3, 1000).forEach(it -> calls.add(call(it, UUID.randomUUID(), "waiting")));
    calls.add(call(1000, "c-0-1-1000", "waiting"));
    answers.put("/v1/effects/c-0-1-1000", "{\"effects\":[" + calls.getLast() + "]}");
    calls.add(call(1001, UUID.randomUUID(), "unknown"));
    calls.add(call(1002, "answered", "outcome-pending"));
    answers.put(EFFECTS, calls.stream().collect(Collectors.joining(",", "{\"effects\":[", "]}")));
    answers.put("c-0-1-1002", "{\"effects\":[" + call(1003, "late", "in-doubt") + "]}");

    assertThat(check().mend())
        .filteredOn(it -> it.contains("chosen key"))
        .singleElement()
        .asString()
        .contains("c-0-1-1003");
  }

  @Test
  void itDoesNotTrustTheKeyThatAListMakesUpForACallOnDisk() {
    String listed = call(7, "c-0-1-7-00000000000000ab", "waiting");
    answers.put(EFFECTS, "{\"effects\":[" + call(6, "c-0-1-6", "waiting") + "," + listed + "]}");
    answers.put("/v1/effects/c-0-1-7", "{\"effects\":[" + call(7, "refund-1", "waiting") + "]}");
    UpgradeReport report = check();

    assertThat(report.mend()).anyMatch(it -> it.contains("c-0-1-7") && it.contains("refund-1"));
    assertThat(report.unchecked()).singleElement().asString().contains("c-0-1-6");
  }

  @Test
  void itNamesAnUnknownCallThatCouldNoLongerBeRepeated() {
    answers.put(EFFECTS, "{\"effects\":[" + call(7, "lost", "unknown") + "]}");

    assertThat(check().mend()).anyMatch(it -> it.contains("c-0-1-7") && it.contains("repeat"));
  }

  @Test
  void itNamesAWebhookRouteThatChoosesAKeyWithACureThatTheOldNodesTake() throws IOException {
    String webhook =
        """
        webhooks.courier.scheme = "stripe"
        webhooks.courier.secret = "${env:PATH}"
        webhooks.courier.app = "outbox"
        webhooks.courier.key = "{order}"
        webhooks.courier.input = '{"effects": [{"destination": "cards"}]}'
        webhooks.courier.fill = { "effects.0.idempotencyKey" = "order" }
        """;
    Files.writeString(config, webhook + Files.readString(config));

    assertThat(check().mend())
        .singleElement()
        .asString()
        .contains("webhooks.courier", "effects.0.idempotencyKey")
        .endsWith("and then drop the key");
  }

  @Test
  void itSaysWhatItCouldNotCheck() throws IOException {
    answers.remove(EFFECTS);
    jar = new byte[0];
    assertOneEach(check().unchecked(), "the open calls of group 0", "no node gave shop.jar");

    answers.clear();
    assertOneEach(
        check(Jars.of(folder, Failing.class).toString()).unchecked(),
        "the nodes' versions, the groups, the open calls",
        "the inputs of failing, which did not start here",
        "the settings, since");

    Files.writeString(config, "unknown = 1\n" + Files.readString(config));
    assertOneEach(check().mend(), "unknown");
    assertOneEach(check().unchecked(), "all else");
  }

  @Test
  void aSecretThatAJarsErrorQuotesIsShownAsItsReference() throws IOException {
    answers.clear();
    Files.writeString(config.resolveSibling("fee"), "sesame");
    Files.writeString(config, "settings.priced.fee = '${file:fee}'\n" + Files.readString(config));

    assertThat(check(Jars.of(folder, Priced.class).toString()).unchecked())
        .anyMatch(it -> it.contains("did not start here") && it.contains("${file:fee}"))
        .noneMatch(it -> it.contains("sesame"));
  }

  @Test
  void realNodesPassOnlyOnceAllIsCheckedAndReviewed() throws Exception {
    Path sound = Jars.of(folder, Sound.class);
    Path doubtful = Jars.of(folder, Doubtful.class);
    Path secret = Files.writeString(folder.resolve("token"), "sesame");
    try (LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      String settings = "groups = 2\nloops = 1\nsettings.sound.token = '${file:token}'\n";
      cluster.configure(settings + "applications = ['Sound.jar']", 3).startAll();
      cluster.await(it -> it.healthy() && it.runsJars());
      config = cluster.config();
      assertThat(Run.on(cluster, "check-upgrade").succeeded().out())
          .contains("This command cannot check:")
          .endsWith("Nothing was found that needs mending.\n");
      assertOneEach(check(sound.toString(), doubtful.toString()).unchecked(), "are not these");

      Run.on(cluster, "deploy", sound.toString(), doubtful.toString()).succeeded();
      Path old = RECORDED.resolve("shop.jar");
      assertThat(Run.on(cluster, "deploy", sound.toString(), old.toString()).err())
          .contains("uses Effect.withIdempotencyKey");
      Files.delete(secret);
      assertOneEach(
          check().review(),
          "Doubtful$Answer, because its created is a time",
          "Doubtful$Renamed has @JsonAlias",
          "Doubtful$Paid omits empty fields",
          "Doubtful$Secret fails its sender");
      Run.on(cluster, "check-upgrade", "--reviewed").succeeded();

      cluster.node(3).kill();
      cluster.await(ClusterStatus::serving);
      assertOneEach(check("--reviewed").unchecked(), "node 3, which gave no answer");
    }
  }

  @Test
  void jarsAreTriedWithTheirDeployedSettingsAndNotTheFiles() throws Exception {
    Path jar = Jars.of(folder, Priced.class);
    try (LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      String fee = "settings.priced.fee = '30'\n";
      cluster.configure("groups = 1\nloops = 1\n" + fee + "applications = ['Priced.jar']", 1);
      cluster.startAll();
      cluster.await(it -> it.healthy() && it.runsJars());
      String stale = Files.readString(cluster.config()).replace(fee, "settings.gone.a = 1\n");
      config = Files.writeString(cluster.config().resolveSibling("stale.toml"), stale);

      Run.of("check-upgrade", "-c=" + config).succeeded();
      Run.of("check-upgrade", "-c=" + config, jar.toString()).succeeded();
    }
  }

  @Test
  void itNamesTheKeysWhoseWorkflowHasAFailedStage() throws Exception {
    var _ = Jars.of(folder, Staged.class);
    try (LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      cluster.configure("groups = 2\nloops = 1\napplications = ['Staged.jar']", 1).startAll();
      cluster.await(it -> it.healthy() && it.runsJars());
      config = cluster.config();
      try (SemelClient client =
          SemelClient.builder(cluster.urls()).deadline(LocalCluster.PATIENCE).build()) {
        for (String step :
            List.of("a place ann", "b place bob", "c place bob", "ann know known", "a retry -")) {
          String[] words = step.split(" ", -1);
          Call call =
              Call.command("staged", words[0], words[1], words[1], StatusJson.write(words[2]));
          await()
              .atMost(LocalCluster.PATIENCE)
              .until(
                  () ->
                      client.send(call.awaitSettled(Duration.ofSeconds(5))).join().status() == 200);
        }
      }

      assertThat(check().review())
          .singleElement()
          .asString()
          .contains("in staged, the order's stage paying has failed on 2 keys")
          .endsWith("[b, c]");
    }
  }

  /** Runs the command, which must fail. */
  private UpgradeReport check(String... more) {
    List<String> arguments = new ArrayList<>(List.of("check-upgrade", "--json", "-c=" + config));
    arguments.addAll(List.of(more));
    Run run = Run.of(arguments.toArray(String[]::new)).exitedWith(1);
    return StatusJson.read(run.out().getBytes(UTF_8), UpgradeReport.class);
  }

  private static void assertOneEach(List<String> findings, String... parts) {
    for (String part : parts) {
      assertThat(findings).as(part).anyMatch(it -> it.contains(part));
    }
    assertThat(findings).hasSize(parts.length);
  }

  private static String call(int sequence, Object key, String state) {
    return "{'id':'c-0-1-%d','destination':'cards','idempotencyKey':'%s','state':'%s'}"
        .formatted(sequence, key, state)
        .replace('\'', '"');
  }

  private HttpResponse answer(HttpRequest request) {
    methods.add(request.method());
    String target = request.target();
    if (target.startsWith("/v1/jars/")) {
      int offset = Integer.parseInt(target.replaceFirst(".*offset=", ""));
      return new HttpResponse(200, new Headers(), Arrays.copyOfRange(jar, offset, jar.length));
    }
    boolean isLaterPage = target.contains("&after=");
    String json = answers.get(isLaterPage ? target.replaceFirst(".*=", "") : request.path());
    return HttpResponse.json(
        json == null ? 500 : 200, (json == null ? "{}" : json).getBytes(UTF_8));
  }
}
