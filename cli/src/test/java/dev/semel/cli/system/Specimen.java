package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.result;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.Semel;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.server.Ports;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.data.DataFolder;
import dev.semel.server.fixtures.FencedService;
import dev.semel.server.map.ClusterMap;
import dev.semel.storage.Folders;
import dev.semel.storage.rocks.StoreFolder;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster and its receiver, whose files hold one of everything: permanent records, outcomes and
 * idempotency records with a lifetime, and effects of each kind that are closed, unanswered,
 * unsent, unknown or have a pending outcome. It has each of them twice, once in the store and once
 * only in the log. The specimen of release 1.0.0 has one node and no unanswered calls to third
 * parties, which {@link UpgradeTest} covers for that release.
 *
 * <p>Released specimens are checked against {@link #checkEverything}, so what it expects of them
 * must not change.
 */
final class Specimen implements AutoCloseable {
  /** How many nodes a new specimen has. */
  static final int NODES = 3;

  private static final String RECEIVER_FOLDER = "receiver";

  /** A line for each unanswered call to the card provider, with its idempotency key. */
  private static final String CARD_CALLS = "card-calls.txt";

  /** The keys of the two sets of effects. */
  private static final List<String> KEYS = List.of("in the store", "ログの中");

  /** Enough text for each group of an earlier release to have trained a dictionary. */
  private static final int PAGES = 120;

  /**
   * An idempotency key holds only where it was first sent, so the card provider cannot move to a
   * free port. Tests that run at the same time take turns at this one.
   */
  private static final InetSocketAddress CARDS = new InetSocketAddress("127.0.0.2", 9753);

  private static final String SETTINGS =
      """
      groups = 2
      loops = 1
      settings.outbox.destinations = "shop, sms, cards"
      destinations.shop = { kind = "fenced", url = "URL", timeout = "10m", headers.authorization = "Bearer TOKEN" }
      destinations.sms = { kind = "at-most-once", provider = "http-status", url = "URL", timeout = "10m" }
      destinations.cards = { kind = "idempotency-key", provider = "http-status", url = "http://127.0.0.2:9753", key-lifetime = "36500d", timeout = "10m" }
      """;

  private static final String ORDER =
      """
      {'put': {'order': {'item': 'thé', 'total': 4.50}}, 'effects': [
        {'name': 'closed', 'destination': 'shop', 'path': '/closed', 'text': 'KEY'},
        {'name': 'unanswered', 'destination': 'shop', 'path': '/unanswered', 'text': 'KEY',
         'then': [{'name': 'sequel', 'destination': 'shop', 'path': '/sequel', 'text': 'KEY'}]},
        {'name': 'unsent', 'destination': 'shop', 'path': '/unsent', 'text': 'KEY'}]}
      """;
  private static final String PAYMENT =
      """
      {'effects': [{'name': 'card', 'destination': 'cards', 'path': '/card', 'text': 'KEY'},
        {'name': 'receipt', 'destination': 'sms', 'path': '/receipt', 'text': 'KEY'}]}
      """;
  private static final String NOTICE =
      "{'effects': [{'name': 'unknown', 'destination': 'sms', 'path': '/sms', 'text': 'KEY'}]}";

  final LocalCluster cluster;

  private final List<String> actions = new CopyOnWriteArrayList<>();
  private final Set<String> cardCalls = ConcurrentHashMap.newKeySet();
  private final Path folder;
  private final List<Integer> nodes;
  private final EventLoopGroup loops = Transport.loops("service", 1);
  private final FencedService service;
  private final HttpServer server;
  private final HttpServer cards;
  private final SemelClient client;
  private volatile boolean obstructing;

  /** Opens the receiver's files in this folder, or makes them. No node is started yet. */
  Specimen(Path folder, int nodeCount) throws IOException {
    this.folder = folder;
    nodes = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    service = new FencedService(folder.resolve(RECEIVER_FOLDER), this::act);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = HttpServer.start(loops, anyPort, new ServerOptions(), this::serve);
    cards =
        await()
            .pollDelay(Duration.ZERO)
            .atMost(LocalCluster.PATIENCE)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> HttpServer.start(loops, CARDS, new ServerOptions(), this::serve), _ -> true);
    String url = "http://127.0.0.1:" + server.address().getPort();
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
    cluster.configure(
        SETTINGS.replace("URL", url).replace("TOKEN", FencedService.TOKEN), nodeCount);
    client = Requests.client(cluster.urls());
  }

  /** Founds the cluster, fills it, and kills the nodes. */
  void write() throws Exception {
    obstructing = true;
    Files.writeString(cluster.config(), "\n[settings.refunds]\nbroken = 1\n", APPEND);
    cluster.startAll();
    cluster.await(
        status ->
            status.answers().values().stream()
                .noneMatch(node -> node.archive().groups().containsKey(State.ATTACHING)));
    for (int page = 0; page < PAGES; page++) {
      send(transact("page " + page, "write", "{'put': {'text': '" + text(page) + "'}}"));
    }
    List<Answer> commands = openEffects(KEYS.getFirst());
    for (int id : nodes) {
      Path store = cluster.data(id).resolve("current/store");
      for (Answer command : commands) {
        await()
            .atMost(LocalCluster.PATIENCE)
            .until(
                () -> StoreFolder.checkpointsIn(store).get(command.group()),
                checkpoint -> checkpoint != null && checkpoint.op() >= command.op());
      }
    }
    openEffects(KEYS.getLast());
    cluster.close();
    Files.write(folder.resolve(CARD_CALLS), cardCalls);
  }

  /** Starts the nodes on files that were written at other addresses. */
  void reopen() throws Exception {
    for (int id : nodes) {
      readdress(cluster, id);
      cluster.start(id);
    }
  }

  /** Starts the nodes on what {@link #write} left, and checks that all of it is there. */
  void checkEverything() throws Exception {
    reopen();
    checkPages();
    for (String key : KEYS) {
      Answer repeat = send(transact(key, "order", ORDER).awaitSettled(Duration.ofSeconds(60)));
      assertThat(repeat.status()).isEqualTo(200);
      assertThat(result(repeat).path("version").asInt()).as("the first answer").isEqualTo(1);
      JsonNode order = query(key, "record", "order");
      assertThat(order.path("version").asInt()).isEqualTo(2);
      assertThat(order.at("/value/item").asText()).isEqualTo("thé");
      for (String effect : List.of("closed", "unanswered", "sequel", "unsent")) {
        assertThat(query(key, "outcome", effect).path("text").asText())
            .isEqualTo("/" + effect + " " + key);
      }
      assertThat(query(key, "outcome", "unknown").path("state").asText()).isEqualTo("pending");
      await().atMost(LocalCluster.PATIENCE).until(() -> !story(key).equals("asked"));
      assertThat(story(key)).as("handled once").isEqualTo("asked; why; /refund " + key);
    }
    if (Files.exists(folder.resolve(CARD_CALLS))) {
      checkThirdParties();
    }
    assertThat(actions)
        .containsExactlyInAnyOrderElementsOf(
            KEYS.stream().flatMap(key -> Stream.of("/unsent " + key, "/sequel " + key)).toList());
    for (int id : nodes) {
      assertThat(cluster.node(id).output()).doesNotContain("new disk identity");
    }
  }

  /** Gives the cluster an archive in its folder. Call it before any node starts. */
  Specimen withArchive() throws IOException {
    Files.writeString(
        cluster.config(),
        "\n[backup]\nurl = 'archive'\nkey = 'a key of at least thirty-two characters'\n",
        APPEND);
    return this;
  }

  /** Does what an operator must once the archive has been moved. */
  void attachCopy() {
    checkPages();
    run("backup", "detach");
    run("backup", "attach");
    await().atMost(LocalCluster.PATIENCE).untilAsserted(() -> run("backup", "status"));
  }

  /** Goes on from an import of what {@link #write} left. */
  void checkImported() throws Exception {
    run("backup", "import", folder.toString(), "--scratch", folder.toString());
    restore();
    checkRestored();
  }

  /** Replaces every node's files by a take-over from the archive, and waits until they serve. */
  void restore() throws Exception {
    for (int id : nodes) {
      Folders.delete(cluster.data(id));
      run("restore", "--take-over", "--id", "" + id, "--data", cluster.data(id).toString());
      cluster.start(id);
    }
    checkPages();
  }

  /**
   * Releases a restore of what {@link #write} left. Follow-ons and third parties' effects then wait
   * for an operator, since an import or a copy of an archive counts as incomplete.
   */
  void checkRestored() throws Exception {
    checkPages();
    assertThat(actions).isEmpty();

    run("destinations", "release", "--all", "--addresses-checked", "--retries-over");
    for (String key : KEYS) {
      assertThat(result(send(transact(key, "order", ORDER))).path("version").asInt())
          .as("the first answer")
          .isEqualTo(1);
      for (String effect : List.of("closed", "unanswered", "unsent")) {
        await()
            .atMost(LocalCluster.PATIENCE)
            .until(
                () -> query(key, "outcome", effect).path("text").asText(),
                ("/" + effect + " " + key)::equals);
      }
    }
    assertThat(actions)
        .containsExactlyInAnyOrderElementsOf(KEYS.stream().map(key -> "/unsent " + key).toList());
    if (Files.exists(folder.resolve(CARD_CALLS))) {
      assertThat(cardCalls).isSubsetOf(Files.readAllLines(folder.resolve(CARD_CALLS)));
    }
  }

  private void checkPages() {
    for (int page = 0; page < PAGES; page++) {
      assertThat(query("page " + page, "record", "text").path("value").asText())
          .isEqualTo(text(page));
    }
  }

  private void run(String... words) {
    run(cluster, words);
  }

  static void run(LocalCluster cluster, String... words) {
    Stream<String> config = Stream.of("--config", cluster.config().toString());
    assertThat(
            Semel.execute(
                Ports.REAL, Stream.concat(Stream.of(words), config).toArray(String[]::new)))
        .isZero();
  }

  @Override
  public void close() throws IOException {
    client.close();
    cluster.close();
    server.close();
    cards.close();
    service.close();
    loops.shutdownGracefully();
  }

  /** An unanswered card is tried again under its first key, and an unanswered message is not. */
  private void checkThirdParties() throws IOException {
    for (String key : KEYS) {
      await()
          .atMost(LocalCluster.PATIENCE)
          .until(() -> query(payer(key), "outcome", "card").has("status"));
      assertThat(query(payer(key), "outcome", "receipt").path("state").asText())
          .isEqualTo("pending");
    }
    assertThat(cardCalls)
        .hasSameSizeAs(KEYS)
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(folder.resolve(CARD_CALLS)));
  }

  /** The stored map names the ports that the nodes had when it was written. */
  static void readdress(LocalCluster cluster, int id) throws Exception {
    try (DataFolder data = DataFolder.openExisting(cluster.data(id))) {
      ClusterMap map = data.readMap().orElseThrow().map();
      data.writeMap(
          id,
          new ClusterMap(
              map.format(),
              map.cluster(),
              map.version(),
              cluster.file().nodes(),
              map.placement(),
              map.founders()));
    }
  }

  private List<Answer> openEffects(String key) throws Exception {
    Answer payment = send(transact(payer(key), "payment", PAYMENT));
    send(transact(key, "order", ORDER));
    send(Call.command("refunds", key, "refund", "refund", "{}".getBytes(UTF_8)));
    long pending = KEYS.indexOf(key) + 1L;
    cluster.await(clusterStatus -> pendingOutcomes(clusterStatus) == pending);
    Answer last = send(transact(key, "notice", NOTICE));
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(
            () ->
                actions.containsAll(
                        List.of("/unanswered " + key, "/sms " + key, "/receipt " + payer(key)))
                    && cardCalls.size() == pending
                    && query(key, "outcome", "closed").has("status"));
    return List.of(payment, last);
  }

  private void serve(HttpRequest request, Responder responder) {
    if (request.path().equals("/sms")) {
      actions.add(describe(request));
      responder.respond(HttpResponse.text(500, ""));
    } else if (request.path().equals("/receipt")) {
      actions.add(describe(request));
    } else if (request.path().equals("/card")) {
      cardCalls.add(describe(request) + " " + request.headers().get("idempotency-key"));
      if (!obstructing) {
        responder.respond(HttpResponse.text(200, ""));
      }
    } else if (obstructing && request.path().equals("/unanswered")) {
      // It is noted only once the receiver has it on disk.
      service.serve(request, _ -> actions.add(describe(request)));
    } else if (!(obstructing && request.path().equals("/unsent"))) {
      service.serve(request, responder::respond);
    }
  }

  private Outcome act(HttpRequest request) {
    if (!obstructing) {
      actions.add(describe(request));
    }
    return Outcome.of(200, describe(request));
  }

  private static String payer(String key) {
    return "payer of " + key;
  }

  private static String describe(HttpRequest request) {
    return request.path() + " " + new String(request.body(), UTF_8);
  }

  private static long pendingOutcomes(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream()
        .flatMap(status -> status.groups().stream())
        .mapToLong(group -> group.report() == null ? 0 : group.report().pendingOutcomes())
        .sum();
  }

  private String story(String key) {
    return result(send(Call.query("refunds", key, "story"))).asText();
  }

  private JsonNode query(String key, String query, String name) {
    return result(send(Call.query("outbox", key, query, "name", name)));
  }

  private Answer send(Call call) {
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(LocalCluster.PATIENCE)
        .ignoreException(CompletionException.class)
        .until(() -> client.send(call).join(), _ -> true);
  }

  private static Call transact(String key, String idempotencyKey, String json) {
    byte[] body = json.replace("KEY", key).replace('\'', '"').getBytes(UTF_8);
    return Call.command("outbox", key, "transact", idempotencyKey, body);
  }

  private static String text(int page) {
    return IntStream.range(0, 200)
        .mapToObj(line -> "page " + page + " has line " + line + ".")
        .collect(joining(" "));
  }
}
