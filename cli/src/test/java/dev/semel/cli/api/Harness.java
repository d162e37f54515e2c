package dev.semel.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.Semel;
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
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/**
 * Three node processes with TLS and tokens, and one outside service, {@code sms}, which is called
 * at most once. It takes {@code /ok}, puts off {@code /busy}, and leaves anything else unknown,
 * with an error that echoes its credential.
 */
public final class Harness implements AutoCloseable {
  public static final int GROUPS = 4;

  public final LocalCluster cluster;
  public final Credentials credentials;

  /** The paths of the calls that the service got. */
  public final List<String> calls = new CopyOnWriteArrayList<>();

  /** Those of the calls that had one. */
  public final List<String> traceparents = new CopyOnWriteArrayList<>();

  /** All that the nodes have sent to their collector of spans. */
  public final List<String> exportedHex = new CopyOnWriteArrayList<>();

  private final EventLoopGroup loops = Transport.loops("harness", 1);
  private final Map<String, HttpClient> clients = new HashMap<>();

  public Harness(Path folder) throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer sms = HttpServer.start(loops, anyPort, new ServerOptions(), this::serve);
    String tracing =
        "tracing = { endpoint = 'http://127.0.0.1:%s', sample = 0 }\n"
            .formatted(sms.address().getPort());
    String settings =
        """
        groups = %d
        loops = 1
        security.directory = "certs"
        settings.outbox.destinations = "sms"
        webhooks.sms = { scheme = "token", secret = "a secret", id = "{id}", app = "outbox", key = "{order}", input = '{"expectedVersion":1}', fill."put.attempt" = "attempt" }
        destinations.sms = { kind = "at-most-once", provider = "http-status", url = "http://127.0.0.1:%d", timeout = "3s", headers.authorization = "Bearer sk_harness_4711" }
        """
            .formatted(GROUPS, sms.address().getPort());
    cluster =
        new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)
            .configure(tracing + settings, 0);
    for (int id = 1; id <= 3; id++) {
      cluster.declare(id, "");
      cluster.declareWebhookPort();
    }
    credentials = cluster.file().credentials();
    Authority.complete(credentials, cluster.file().nodes());
    try {
      cluster.startAll();
    } catch (Exception e) {
      close();
      throw e;
    }
  }

  private void serve(HttpRequest request, Responder responder) {
    if (request.path().equals("/v1/traces")) {
      exportedHex.add(HexFormat.of().formatHex(request.body()));
      responder.respond(HttpResponse.of(200, "application/x-protobuf", new byte[0]));
      return;
    } else if (request.method().equals("POST")) {
      Optional.ofNullable(request.headers().get("traceparent")).ifPresent(traceparents::add);
      calls.add(request.path());
    }
    int status = Map.of("/ok", 200, "/busy", 429).getOrDefault(request.path(), 500);
    String body =
        status == 500
            ? "{\"error\":\"<b>no</b> luck with " + request.headers().get("authorization") + "\"}"
            : "{}";
    responder.respond(HttpResponse.json(status, body.getBytes(UTF_8)));
  }

  public URI url(int node) throws IOException {
    return cluster.urls().get(node - 1);
  }

  public SemelClient.Builder client() throws IOException {
    return SemelClient.builder(cluster.urls())
        .tls(credentials.clientTls())
        .token(credentials.clientToken());
  }

  /** For the JDK's own client. */
  public SSLContext trust() throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    builder.trustManager(credentials.clientTls().authority().toFile());
    return ((JdkSslContext) builder.build()).context();
  }

  /** Sends a request as it is, and holds the response against the OpenAPI file. */
  public HttpResponse send(int node, boolean http2, HttpRequest request) throws IOException {
    URI url = url(node);
    ClientOptions options = new ClientOptions().http2(http2).tls(credentials.clientTls());
    HttpResponse response =
        clients
            .computeIfAbsent(url + " " + http2, _ -> new HttpClient(loops.next(), url, options))
            .send(request, 60_000)
            .join();
    OpenApi.check(request, response);
    return response;
  }

  /** Sends a request to a node's port for webhooks. */
  public CompletableFuture<HttpResponse> deliver(int node, HttpRequest request) throws IOException {
    String name = "webhooks " + node;
    if (!clients.containsKey(name)) {
      URI url = URI.create("http://" + cluster.file().webhooks().addresses().get(node));
      clients.put(name, new HttpClient(loops.next(), url, new ClientOptions().http2(true)));
    }
    return clients.get(name).send(request, 60_000);
  }

  public Headers asClient() throws IOException {
    return Headers.of("authorization", "Bearer " + credentials.clientToken());
  }

  public Headers asOperator() throws IOException {
    return Headers.of("authorization", "Bearer " + credentials.operatorToken());
  }

  public HttpResponse get(int node, String target) throws IOException {
    return send(node, true, HttpRequest.get(target, asOperator()));
  }

  /** A command with a fresh idempotency key. Single quotes in its JSON stand for double ones. */
  public HttpRequest command(String target, String json) throws IOException {
    Headers headers = asClient().add("idempotency-key", UUID.randomUUID().toString());
    return HttpRequest.post(target, headers, json.replace('\'', '"').getBytes(UTF_8));
  }

  /** Emits one effect through the built-in application, and returns its ID. */
  public String emit(String escapedKey, String name, String path) throws IOException {
    String json =
        "{'effects':[{'name':'%s','destination':'sms','path':'%s'}]}".formatted(name, path);
    HttpRequest request = command("/v1/apps/outbox/" + escapedKey + "/transact", json);
    HttpResponse response = send(1, true, request);
    assertThat(response.status()).as(response.bodyText()).isEqualTo(200);
    return json(response).required("effects").required(0).asText();
  }

  public int primaryOf(String key) throws Exception {
    int group = Keys.groupOf(key, GROUPS);
    return cluster
        .await(clusterStatus -> clusterStatus.groups().get(group).primary() != null)
        .groups()
        .get(group)
        .primary();
  }

  public int backupOf(String key) throws Exception {
    return primaryOf(key) % 3 + 1;
  }

  public static JsonNode json(HttpResponse response) {
    return json(response.body());
  }

  static JsonNode json(byte[] body) {
    return StatusJson.read(body, JsonNode.class);
  }

  @Override
  public void close() {
    cluster.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
