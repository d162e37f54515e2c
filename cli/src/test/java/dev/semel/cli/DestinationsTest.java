package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.client.Call;
import dev.semel.client.Keys;
import dev.semel.client.SemelClient;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.http.FencedHttp;
import dev.semel.server.Ports;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.FreePorts;
import dev.semel.server.fixtures.FencedService;
import dev.semel.server.map.StatusJson;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator sees and can do when a destination or one of its effects is in trouble. */
class DestinationsTest extends ProcessTest {
  private static final String SETTINGS =
      """
      groups = 2
      loops = 1
      settings.outbox.destinations = "sms, shop"
      destinations.sms = { kind = "at-most-once", provider = "http-status", url = "THIRD_PARTY" }
      destinations.shop = { kind = "fenced", url = "RECEIVER", headers.authorization = "Bearer TOKEN" }
      settings.refunds.broken = 1
      """;

  private final EventLoopGroup loops = Transport.loops("services", 1);

  /** The paths of the calls on which either service acted. */
  private final List<String> actions = new CopyOnWriteArrayList<>();

  private volatile int smsStatus = 200;
  private volatile boolean shopIsDown;
  private volatile boolean shopIsOutdated;
  private volatile FencedService shop;
  private SemelClient client;

  @BeforeEach
  void start() throws Exception {
    shop = openShop("real");
    String settings =
        SETTINGS
            .replace(
                "THIRD_PARTY",
                url(HttpServer.start(loops, anyPort(), new ServerOptions(), this::sms)))
            .replace(
                "RECEIVER",
                url(HttpServer.start(loops, anyPort(), new ServerOptions(), this::shop)))
            .replace("TOKEN", FencedService.TOKEN);
    cluster.configure(settings, 1).startAll();
    client = SemelClient.builder(cluster.urls()).threads(1).deadline(LocalCluster.PATIENCE).build();
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loops.shutdownGracefully();
    shop.close();
  }

  @Test
  void afterARenamingOnlyTheOpenEffectsWaitUntilGivenUpOrTheNameIsBack() throws Exception {
    semel("destinations", "pause", "sms").succeeded();
    String givenUp = emit("sms", "given-up");
    emit("sms", "kept");
    restartWith("sms", "texts");
    semel("destinations", "resume", "sms");

    emit("texts", "new");
    awaitOutcome("new", "succeeded");
    eventually(() -> assertThat(status()).containsPattern("sms +2 effects wait"));
    assertThat(metrics()).contains("semel_destination_effects_undeclared{destination=\"sms\"} 2.0");
    assertThat(semel("effects", "list", "--stuck", "--destination=sms").succeeded().out())
        .contains(givenUp, "declares no destination");
    // Until the restart is released, a lost history may have sent it.
    semel("effects", "resolve", givenUp, "--refused").exitedWith(2);
    // Such a call may also be running, for the destination's timeout.
    eventually(
        () -> semel("effects", "resolve", givenUp, "--refused", "--expect=waiting").succeeded());
    awaitOutcome("given-up", "refused");
    assertThat(actions).containsExactly("/new");

    restartWith("texts", "sms");
    eventually(
        () ->
            assertThat(semel("status").exitedWith(3).out())
                .contains("held in groups", "restarted"));
    semel("destinations", "release").exitedWith(2);
    semel("destinations", "release", "texs").exitedWith(2);
    assertThat(semel("destinations", "release", "--all").succeeded().out())
        .contains("2 of 2 groups");
    awaitOutcome("kept", "succeeded");
    assertThat(actions).containsExactly("/new", "/kept");
  }

  @Test
  void aChangeOfKindShowsAsTwoRowsAndCountsEachGroupOnce() throws Exception {
    semel("destinations", "pause", "sms").succeeded();
    emit("sms", "old");
    restartWith("\"at-most-once\"", "\"idempotency-key\", key-lifetime = \"24h\"");
    semel("destinations", "pause", "sms").succeeded();

    eventually(
        () ->
            assertThat(metrics())
                .contains("semel_destination_paused_groups{destination=\"sms\"} 2.0"));
    assertThat(status())
        .containsPattern("sms +at-most-once +1 ")
        .containsPattern("sms +idempotency-key +0 ")
        .contains("declare no at-most-once destination");
  }

  @Test
  void aFencedEffectThatIsGivenUpIsNeverSentAndRaisesNoAlarm() throws Exception {
    emit("shop", "before");
    awaitOutcome("before", "succeeded");
    shopIsDown = true;
    String id = emit("shop", "given-up");
    semel("destinations", "pause", "shop").succeeded();

    assertThat(semel("effects", "resolve", id, "--refused", "--expect=unknown").exitedWith(2).err())
        .contains("Nothing was changed");
    eventually(
        () -> {
          String state = json("effects", "show", id).get("state").asText();
          semel("effects", "resolve", id, "--refused", "--expect=" + state).succeeded();
        });
    awaitOutcome("given-up", "refused");

    shopIsDown = false;
    semel("destinations", "resume", "shop").succeeded();
    cluster.start(1);
    emit("shop", "after");
    awaitOutcome("after", "succeeded");
    assertThat(actions).containsExactly("/before", "/after");
    assertThat(status()).doesNotContain("halted");
    assertThat(cluster.node(1).output()).contains("an operator resolved as refused effect " + id);
  }

  @Test
  void anAlarmOutlastsResumeAndYieldsOnlyToItsOwnText() throws Exception {
    // A group notices another store only when it calls, so each needs effects of its own.
    String otherKey =
        IntStream.range(0, 100)
            .mapToObj(i -> "k" + i)
            .filter(key -> Keys.groupOf(key, 2) != Keys.groupOf("ada", 2))
            .findFirst()
            .orElseThrow();
    String otherEffect = "{'effects': [{'destination': 'shop', 'path': '/other'}]}";
    emit("shop", "before");
    command("outbox", otherKey, "transact", otherEffect);
    eventually(() -> assertThat(json("effects", "list").get("effects")).isEmpty());
    FencedService lost = shop;
    shop = openShop("empty");
    lost.close();
    String id = emit("shop", "held");
    command("outbox", otherKey, "transact", otherEffect);
    eventually(
        () -> assertThat(status()).contains("halted in groups [0, 1]: the receiver's store"));

    assertThat(semel("destinations", "resume", "shop").succeeded().out())
        .contains("An alarm still stops", "the receiver's store", "clear-alarm");
    assertThat(semel("destinations", "clear-alarm", "shop", "--alarm=other").exitedWith(2).out())
        .contains("Cleared no alarm", "the receiver's store");
    assertThat(json("effects", "show", id).get("state").asText())
        .isIn("waiting", "backing-off", "in-doubt");
    assertThat(actions).containsExactlyInAnyOrder("/before", "/other");

    JsonNode result = json("destinations", "clear-alarm", "shop", "--alarm=the receiver's store");
    assertThat(result.get("cleared")).hasSize(2);
    awaitOutcome("held", "succeeded");
    awaitLog(1, "an operator cleared the alarm of shop: the receiver's store");
  }

  @Test
  void refusalsThatNoHandlerHearsAreCountedListedAndDiscarded() throws Exception {
    smsStatus = 422;
    String unnamed = "{'effects': [{'destination': 'sms', 'path': '/unheard'}]}";
    List<String> ids =
        IntStream.range(0, 4)
            .mapToObj(i -> command("outbox", "k" + i, "transact", unnamed))
            .toList();
    eventually(
        () ->
            assertThat(metrics())
                .contains("semel_destination_effects_refused{destination=\"sms\"} 4.0")
                .contains("semel_events_total{event=\"unhandled_refusal\"} 4.0"));
    assertThat(status()).containsPattern("sms +at-most-once +0 +0 +4 ");
    smsStatus = 500;
    String unknown = emit("sms", "unknown");
    awaitState(unknown, "unknown");

    assertThat(
            semel("effects", "discard", ids.get(0), "--expect=outcome-pending").exitedWith(2).err())
        .contains("semel effects discard " + ids.get(0) + " --expect refused");
    semel("effects", "discard", ids.get(0), "--expect=refused").succeeded();
    assertThat(json("destinations", "discard-refusals", "sms").findValuesAsText("id"))
        .containsExactlyInAnyOrderElementsOf(ids.subList(1, 4));
    assertThat(json("effects", "list").findValuesAsText("id")).containsExactly(unknown);
  }

  @Test
  void aPendingOutcomeIsDiscardedWithTheWarningThatItActed() throws Exception {
    String id = command("refunds", "ada", "refund", "{}");
    awaitState(id, "outcome-pending");

    assertThat(semel("effects", "resolve", id, "--refused").exitedWith(2).err())
        .contains("semel effects discard " + id + " --expect outcome-pending");
    eventually(
        () ->
            assertThat(
                    semel("effects", "discard", id, "--expect=outcome-pending").succeeded().out())
                .contains("MAY HAVE ACTED"));
    assertThat(json("effects", "list").get("effects")).isEmpty();
    assertThat(query(Call.query("refunds", "ada", "story")).asText()).isEqualTo("asked");
  }

  @Test
  void anOpenBreakerShowsWithItsReason() throws Exception {
    smsStatus = 502;
    for (int i = 0; i < 10; i++) {
      emit("sms", "lost-" + i);
    }
    eventually(() -> assertThat(status()).containsPattern("sms +the breaker is open: .*502"));
    assertThat(metrics()).contains("semel_destination_breaker_open{destination=\"sms\"} 1.0");
  }

  @Test
  void aRefusalIsForgottenOnlyOnceItHasBeenPrinted() throws Exception {
    smsStatus = 422;
    String id = command("outbox", "ada", "transact", "{'effects': [{'destination': 'sms'}]}");
    awaitState(id, "refused");
    PrintWriter broken = new PrintWriter(Writer.nullWriter());
    broken.close();

    int exitCode =
        Semel.commandLine(Ports.REAL)
            .setOut(broken)
            .setErr(broken)
            .execute("destinations", "discard-refusals", "sms", "--config=" + cluster.config());

    assertThat(semel("destinations", "discard-refusals", "sms").succeeded().out())
        .contains(id, "Discarded 1 refusals");
    assertThat(exitCode).isEqualTo(1);
    assertThat(json("destinations", "discard-refusals", "sms").get("discarded")).isEmpty();
  }

  @Test
  void everyRefusalIsKeptAndDiscardedPageByPage() throws Exception {
    smsStatus = 422;
    String effects = String.join(",", Collections.nCopies(50, "{'destination': 'sms'}"));
    for (int i = 0; i < 22; i++) {
      command("outbox", "ada", "transact", "{'effects': [" + effects + "]}");
    }
    eventually(() -> assertThat(status()).containsPattern("sms +at-most-once +0 +0 +1100 "));

    assertThat(json("destinations", "discard-refusals", "sms").get("discarded")).hasSize(1100);
    assertThat(json("effects", "list").get("effects")).isEmpty();
  }

  @Test
  void anOutdatedReceiverGetsNothingUntilItIsUpgradedAndStatusSaysWhy() throws Exception {
    assertThat(status()).doesNotContain("lacks");
    shopIsOutdated = true;
    cluster.start(1);

    emit("shop", "it");
    eventually(() -> assertThat(status()).containsPattern("shop +its receiver lacks leases"));
    assertThat(metrics()).contains("semel_destination_outdated_receiver{destination=\"shop\"} 1.0");
    assertThat(actions).isEmpty();

    shopIsOutdated = false;
    awaitOutcome("it", "succeeded");
  }

  @Test
  void commandsUseTheAddressInTheClusterFileAfterANodeHasMoved() throws Exception {
    restartWith(":" + cluster.urls().getFirst().getPort(), ":" + FreePorts.next());

    assertThat(semel("destinations", "pause", "sms").succeeded().out()).contains("2 of 2");
  }

  /** Its replies all differ, as a real service's do, so that they do not look like a gateway's. */
  private void sms(HttpRequest request, Responder responder) {
    if (request.method().equals("POST") && smsStatus == 200) {
      actions.add(request.path());
    }
    responder.respond(
        HttpResponse.json(smsStatus, StatusJson.write(Map.of("request", UUID.randomUUID()))));
  }

  private void shop(HttpRequest request, Responder responder) {
    if (shopIsDown) {
      responder.respond(HttpResponse.text(503, ""));
    } else if (shopIsOutdated) {
      shop.serve(request, response -> responder.respond(withoutClock(response)));
    } else {
      shop.handle(request, responder);
    }
  }

  private static HttpResponse withoutClock(HttpResponse response) {
    Headers kept = new Headers();
    for (String name :
        List.of(
            "content-type",
            FencedHttp.RESULT,
            FencedHttp.STORE,
            FencedHttp.VIEW,
            FencedHttp.EFFECT,
            FencedHttp.SOURCE)) {
      Optional.ofNullable(response.headers().get(name)).ifPresent(value -> kept.add(name, value));
    }
    return new HttpResponse(response.status(), kept, response.body());
  }

  private FencedService openShop(String store) throws IOException {
    return new FencedService(
        folder.resolve(store),
        request -> {
          actions.add(request.path());
          return Outcome.of(200, "done");
        });
  }

  private void restartWith(String oldSetting, String newSetting) throws Exception {
    Files.writeString(
        cluster.config(), Files.readString(cluster.config()).replace(oldSetting, newSetting));
    cluster.start(1);
    cluster.await(ClusterStatus::healthy);
  }

  /** Emits a named effect, whose path is its name, and returns its ID. */
  private String emit(String destination, String name) {
    String json =
        "{'effects': [{'destination': '%s', 'name': '%s', 'path': '/%s'}]}"
            .formatted(destination, name, name);
    return command("outbox", "ada", "transact", json);
  }

  private String command(String app, String key, String name, String json) {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    Call call = Call.command(app, key, name, UUID.randomUUID().toString(), body);
    return client.send(call).join().effects().getFirst();
  }

  private JsonNode query(Call call) {
    return StatusJson.read(client.send(call).join().body(), JsonNode.class);
  }

  private void awaitOutcome(String name, String state) {
    Call outcome = Call.query("outbox", "ada", "outcome", "name", name);
    eventually(() -> assertThat(query(outcome).get("state").asText()).isEqualTo(state));
  }

  private void awaitState(String id, String state) {
    eventually(
        () -> assertThat(json("effects", "show", id).get("state").asText()).isEqualTo(state));
  }

  private String status() {
    Run run = semel("status");
    boolean needsOperator =
        run.out().contains("Unknown effects: ") || run.out().contains("halted in groups");
    return run.exitedWith(needsOperator ? 3 : 0).out();
  }

  private String metrics() throws IOException {
    HttpClient node = new HttpClient(loops.next(), cluster.urls().getFirst(), new ClientOptions());
    try {
      return node.send(HttpRequest.get("/metrics", new Headers()), 60_000).join().bodyText();
    } finally {
      node.close();
    }
  }

  private Run semel(String... arguments) {
    return Run.on(cluster, arguments);
  }

  private JsonNode json(String... arguments) {
    String[] all = Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new);
    return StatusJson.read(semel(all).succeeded().out().getBytes(UTF_8), JsonNode.class);
  }

  private static InetSocketAddress anyPort() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  private static String url(HttpServer server) {
    return "http://127.0.0.1:" + server.address().getPort();
  }
}
