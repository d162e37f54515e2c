package dev.semel.server.admin;

import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.ClientLoop.Connection;
import dev.semel.client.routing.NettyLoop;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapCodec;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls nodes, for the command line and for a node that fetches the map or reports its stuck runs.
 * It has a method for each of the {@link AdminRoutes}, and {@link #send} for the rest of the
 * operator's API. Thread-safe.
 */
public final class OperatorClient {
  private static final long READ_MILLIS = 3_000;
  private static final long CHANGE_MILLIS = 30_000;

  private final ClientLoop loop;
  private final @Nullable Credentials credentials;
  private final Supplier<@Nullable String> token;
  private final Map<Address, Connection> clients = new ConcurrentHashMap<>();

  private record ProblemDocument(@Nullable String detail) {}

  /** {@code token} is asked at each call, since a node's may be replaced while it runs. */
  public OperatorClient(
      EventLoop loop, @Nullable Credentials credentials, Supplier<@Nullable String> token)
      throws IOException {
    ClientOptions options = new ClientOptions().maxBodyBytes(Integer.MAX_VALUE);
    this.loop = new NettyLoop(loop, options);
    this.credentials = credentials;
    this.token = token;
    if (credentials != null) {
      options.tls(credentials.trust());
    }
  }

  /** For a cluster without security. */
  public OperatorClient(ClientLoop loop) {
    this.loop = loop;
    this.credentials = null;
    this.token = () -> null;
  }

  /** Where a node's HTTP server is. */
  public static URI origin(NodeEntry node, @Nullable Credentials credentials) {
    return URI.create((credentials == null ? "http://" : "https://") + node.http());
  }

  /** The reason that one of these futures failed. */
  public static String reason(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause == null || cause.getMessage() == null ? failure.toString() : cause.getMessage();
  }

  public CompletableFuture<NodeStatus> status(NodeEntry node) {
    return call(node, HttpRequest.get(AdminRoutes.STATUS, jsonHeaders()), READ_MILLIS)
        .thenApply(response -> StatusJson.read(response.body(), NodeStatus.class));
  }

  /** The node's map, if it has one with a version above {@code version}. */
  public CompletableFuture<Optional<ClusterMap>> mapAfter(NodeEntry node, long version) {
    return call(
            node,
            HttpRequest.get(AdminRoutes.MAP + "?after=" + version, jsonHeaders()),
            READ_MILLIS)
        .thenApply(
            response ->
                response.status() == 204
                    ? Optional.empty()
                    : Optional.of(StatusJson.read(response.body(), ClusterMap.class)));
  }

  /**
   * Gives a first map to a blank node, or proposes a later one to the primary of the map's group.
   */
  public CompletableFuture<?> propose(NodeEntry node, ClusterMap map) {
    return call(
        node,
        HttpRequest.post(AdminRoutes.MAP, jsonHeaders(), MapCodec.encode(map)),
        CHANGE_MILLIS);
  }

  /** Gives a node a committed map. */
  CompletableFuture<?> refresh(NodeEntry node, ClusterMap map) {
    return call(
        node,
        HttpRequest.post(AdminRoutes.REFRESH, jsonHeaders(), MapCodec.encode(map)),
        READ_MILLIS);
  }

  /** Posts JSON to a route that answers at once, and completes with the body of a success. */
  public CompletableFuture<byte[]> post(NodeEntry node, String target, byte[] json) {
    return call(node, HttpRequest.post(target, jsonHeaders(), json), READ_MILLIS)
        .thenApply(HttpResponse::body);
  }

  /** Asks a route that may take a while, and completes with the body of a success. */
  public CompletableFuture<byte[]> ask(NodeEntry node, String method, String target, byte[] body) {
    HttpRequest request = new HttpRequest(method, target, authorization(), body);
    return call(node, request, method.equals("GET") ? READ_MILLIS : CHANGE_MILLIS)
        .thenApply(HttpResponse::body);
  }

  /** Sends a request once, and completes with the response whatever its status. */
  public CompletableFuture<HttpResponse> send(
      NodeEntry node, String method, String target, byte[] body) {
    return exchange(node, new HttpRequest(method, target, authorization(), body), CHANGE_MILLIS);
  }

  /** The same for a read, within a time limit. */
  public CompletableFuture<HttpResponse> get(NodeEntry node, String target, Duration timeout) {
    return exchange(node, HttpRequest.get(target, authorization()), timeout.toMillis());
  }

  /** Closes every connection. A later call makes a new one. */
  public void closeConnections() {
    for (Address address : List.copyOf(clients.keySet())) {
      Optional.ofNullable(clients.remove(address)).ifPresent(Connection::close);
    }
  }

  private Headers authorization() {
    String shown = token.get();
    return shown == null ? new Headers() : Headers.of("authorization", "Bearer " + shown);
  }

  private Headers jsonHeaders() {
    Headers headers = Headers.of("content-type", "application/json");
    headers.addAll(authorization());
    return headers;
  }

  private CompletableFuture<HttpResponse> call(NodeEntry node, HttpRequest request, long millis) {
    return exchange(node, request, millis).thenApply(OperatorClient::succeeded);
  }

  private CompletableFuture<HttpResponse> exchange(
      NodeEntry node, HttpRequest request, long millis) {
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    try {
      clients
          .computeIfAbsent(
              node.http(), _ -> loop.connect(origin(node, credentials), ClientLoop.ANY_SERVER_LOOP))
          .send(request, millis, HttpClient.completing(response));
    } catch (RuntimeException e) {
      // Connecting reads the authority's file, which may be in the middle of being replaced.
      response.completeExceptionally(e);
    }
    return response;
  }

  private static HttpResponse succeeded(HttpResponse response) {
    if (response.status() / 100 == 2) {
      return response;
    }
    throw new CompletionException(
        new IOException("HTTP " + response.status() + ": " + detail(response)));
  }

  /** Why a node did not do what it was asked. */
  public static String detail(HttpResponse refusal) {
    return lacksRoute(refusal)
        ? "the node does not know this request, so it may run an earlier release; upgrade every node"
        : statedDetail(refusal);
  }

  /** Every release says this of a route that it lacks, and has no code that tells it apart. */
  public static boolean lacksRoute(HttpResponse refusal) {
    return refusal.status() == 404 && statedDetail(refusal).startsWith("no such path");
  }

  private static String statedDetail(HttpResponse refusal) {
    return "application/problem+json".equals(refusal.headers().get("content-type"))
        ? String.valueOf(StatusJson.read(refusal.body(), ProblemDocument.class).detail())
        : "the answer with status " + refusal.status() + " is not a Semel node's";
  }
}
