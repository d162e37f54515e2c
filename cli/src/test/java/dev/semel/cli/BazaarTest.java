package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.semel.cli.testing.Bazaar;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Three nodes with tokens that run {@link Bazaar}, and a provider that often says "later". */
abstract class BazaarTest extends ProcessTest {
  static final String ANSWER = "{\"id\":\"<b>c_1</b>\"}";

  /** By key, the paths of the calls that have acted, in order. */
  final Map<String, List<String>> actions = new ConcurrentHashMap<>();

  private final Set<String> idempotencyKeys = ConcurrentHashMap.newKeySet();
  private final AtomicInteger attempts = new AtomicInteger();
  private String settings;
  private HttpServer bus;
  private SemelClient client;

  /** The lines of the cluster file that bring the application. */
  String application() throws Exception {
    Jars.of(folder, Bazaar.class);
    return "applications = ['%s/Bazaar.jar']".formatted(folder);
  }

  @BeforeEach
  void start() throws Exception {
    bus = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bus.createContext("/", this::answer);
    bus.start();
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    settings =
        """
        groups = 4
        loops = 1
        %1$s
        security.directory = '%3$s/certs'
        backup = { url = '%3$s/archive', key = '${file:%3$s/backup.key}' }
        access.support.may = ['show bazaar']
        access.ann.may = ['show *', 'run bazaar/capture']
        [destinations.bus]
        kind = 'idempotency-key'
        provider = 'http-status'
        key-lifetime = '24h'
        replies.keep-headers = ['Location']
        url = 'http://127.0.0.1:%2$d'
        """
            .formatted(application(), bus.getAddress().getPort(), folder);
    cluster.configure(settings, 3);
    Run.on(cluster, "certs").succeeded();
    startNodes();
  }

  /** Goes on with other nodes, from the state at an earlier time. Timers stay paused. */
  void restoreAt(Instant time) throws Exception {
    stopCluster();
    restore("--at=" + time);
    operate("destinations", "release", "--all");
  }

  void stopCluster() {
    operate("backup", "status");
    client.close();
    cluster.close();
  }

  void restore(String option) throws Exception {
    cluster =
        new LocalCluster(folder.resolve("restored"), Semel.class, JavaProcess.LIGHT_OPTIONS)
            .configure(settings, 3);
    for (int node = 1; node <= 3; node++) {
      String data = "--data=" + cluster.data(node);
      Run.on(cluster, "restore", "--id=" + node, data, "--take-over", option).succeeded();
    }
    startNodes();
  }

  /** Runs a command until it succeeds, as an operator would while primaries move. */
  void operate(String... arguments) {
    eventually(() -> Run.on(cluster, arguments).succeeded());
  }

  private void startNodes() throws Exception {
    cluster.startAll();
    Credentials files = cluster.file().credentials();
    client =
        SemelClient.builder(cluster.urls())
            .tls(files.clientTls())
            .token(files.clientToken())
            .deadline(LocalCluster.PATIENCE)
            .build();
  }

  @AfterEach
  void stop() {
    client.close();
    bus.stop(0);
  }

  CompletableFuture<Answer> run(String key, String command, String input) {
    return client.send(
        Call.command(
            "bazaar", key, command, UUID.randomUUID().toString(), StatusJson.write(input)));
  }

  JsonNode asSupport(String... arguments) {
    String[] all =
        Stream.concat(Stream.of(arguments), Stream.of("--as=support", "--json"))
            .toArray(String[]::new);
    return StatusJson.read(Run.on(cluster, all).succeeded().out().getBytes(UTF_8), JsonNode.class);
  }

  List<String> keysIn(String state) {
    return asSupport("keys", "list", "bazaar", "--state=" + state, "--keys")
        .findValuesAsText("key");
  }

  private void answer(HttpExchange call) throws IOException {
    String key = StatusJson.read(call.getRequestBody().readAllBytes(), String.class);
    boolean acts = attempts.incrementAndGet() % 7 != 0;
    if (acts && idempotencyKeys.add(call.getRequestHeaders().getFirst("idempotency-key"))) {
      actions
          .computeIfAbsent(key, _ -> new CopyOnWriteArrayList<>())
          .add(call.getRequestURI().getPath());
    }
    call.getResponseHeaders().add("location", "paid");
    call.sendResponseHeaders(acts ? 200 : 503, ANSWER.length());
    call.getResponseBody().write(ANSWER.getBytes(UTF_8));
    call.close();
  }
}
