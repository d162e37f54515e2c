package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.terminal.Columns;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeCalls;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Puts an operator's requests to groups' primaries, by way of one node that forwards them. */
final class PrimariesClient implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final String MAYBE = "; it may have been applied all the same";
  private static final Set<Integer> REFUSALS = Set.of(400, 404, 409, 413);

  /** The cluster's word that a request is wrong, and changed nothing. */
  static final class Refused extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final int status;

    Refused(int status, String detail) {
      super(detail);
      this.status = status;
    }

    boolean isConflict() {
      return status == 409;
    }
  }

  /**
   * What became of one request for each of several groups or effects.
   *
   * @param failures the reason of each that was not answered, the refused ones included
   */
  record Round<K extends Comparable<K>>(
      Map<K, JsonNode> answers, Map<K, String> failures, Map<K, Refused> refusals) {
    /** A request is wrong as a whole only if none of its parts was, or may have been, served. */
    void throwIfAllRefused() {
      if (answers.isEmpty() && !refusals.isEmpty() && refusals.size() == failures.size()) {
        throw refusals.values().iterator().next();
      }
    }

    /**
     * This round with no failure for what was not found. A destination that is no longer declared
     * is known only to the groups that still have effects for it.
     */
    Round<K> withoutAbsent() {
      Round<K> round = new Round<>(answers, new TreeMap<>(failures), new TreeMap<>(refusals));
      refusals.forEach(
          (key, refusal) -> {
            if (refusal.status == 404) {
              round.failures.remove(key);
              round.refusals.remove(key);
            }
          });
      return round;
    }

    String complaint(String where) {
      return PrimariesClient.complaint(where, failures);
    }

    int exitCode() {
      return failures.isEmpty() ? 0 : 1;
    }
  }

  private final ClusterFile file;
  private final ClusterStatus clusterStatus;
  private final Headers headers = new Headers();
  private final EventLoopGroup loops;
  private final HttpClient node;

  PrimariesClient(ClusterFile file) throws IOException {
    this.file = file;
    this.clusterStatus = clusterStatus(file);
    NodeEntry entry =
        clusterStatus.map().nodes().stream()
            .filter(it -> serves(clusterStatus, it))
            .max(Comparator.comparingLong(it -> clusterStatus.ledBy(it.id())))
            .orElseThrow(() -> new IOException("no node is serving"));
    int id = entry.id();
    // The survey asked the file's address. After a move, the map's may lead to another machine.
    entry = file.nodes().stream().filter(it -> it.id() == id).findFirst().orElse(entry);
    ClientOptions options = new ClientOptions();
    Credentials credentials = file.credentials();
    if (credentials != null) {
      options.tls(credentials.clientTls());
      headers.add("authorization", "Bearer " + credentials.operatorToken());
    }
    loops = Transport.loops("operator", 1);
    node = new HttpClient(loops.next(), NodeCalls.origin(entry, credentials), options);
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** A line for each different reason, since only some failures may have been applied. */
  static <K> String complaint(String where, Map<K, String> failures) {
    Map<String, List<K>> byReason = new TreeMap<>();
    failures.forEach((key, why) -> byReason.computeIfAbsent(why, _ -> new ArrayList<>()).add(key));
    return byReason.entrySet().stream()
        .map(each -> "\nFailed %s %s: %s".formatted(where, each.getValue(), each.getKey()))
        .collect(Collectors.joining());
  }

  /** The cluster as it was when this was made. */
  ClusterStatus clusterStatus() {
    return clusterStatus;
  }

  /** A fresh survey, or else the first: its failure must not hide what a change has done. */
  ClusterStatus surveyAgain() {
    try {
      return clusterStatus(file);
    } catch (IOException e) {
      return clusterStatus;
    }
  }

  /** The chosen groups, each once, or all if none is chosen. */
  List<Integer> groups(List<Integer> chosen) {
    int count = clusterStatus.map().groups();
    if (chosen.stream().anyMatch(group -> group < 0 || group >= count)) {
      throw new IllegalArgumentException("the group must be a number from 0 to " + (count - 1));
    }
    return chosen.isEmpty()
        ? IntStream.range(0, count).boxed().toList()
        : chosen.stream().distinct().toList();
  }

  /**
   * Sends one request, once.
   *
   * @throws Refused if the cluster says that the request is wrong
   */
  JsonNode ask(String method, String target, byte[] body) throws IOException {
    return read(send(method, target, body), !method.equals("GET"));
  }

  /** Sends one request for each key, all at once and each only once. */
  <K extends Comparable<K>> Round<K> askEach(
      Collection<K> keys, String method, Function<K, String> target) {
    Map<K, CompletableFuture<HttpResponse>> sent = new TreeMap<>();
    keys.forEach(key -> sent.put(key, send(method, target.apply(key), new byte[0])));
    Round<K> round = new Round<K>(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    for (var each : sent.entrySet()) {
      try {
        round.answers.put(each.getKey(), read(each.getValue(), !method.equals("GET")));
      } catch (IOException e) {
        round.failures.put(each.getKey(), NodeCalls.reason(e));
      } catch (Refused e) {
        round.failures.put(each.getKey(), NodeCalls.reason(e));
        round.refusals.put(each.getKey(), e);
      }
    }
    return round;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private CompletableFuture<HttpResponse> send(String method, String target, byte[] body) {
    return node.send(new HttpRequest(method, target, headers, body), TIMEOUT_MILLIS);
  }

  private static JsonNode read(CompletableFuture<HttpResponse> sent, boolean changes)
      throws IOException {
    HttpResponse response;
    try {
      response = sent.join();
    } catch (CompletionException e) {
      boolean maybe = changes && e.getCause() instanceof HttpFailure cause && cause.maybeSent();
      throw new IOException(NodeCalls.reason(e) + (maybe ? MAYBE : ""), e);
    }
    // Only a node's own word shows that a change was not applied; a proxy's error page does not.
    boolean maybe = changes && !ApiNames.NO.equals(response.headers().get(ApiNames.APPLIED));
    JsonNode document;
    try {
      document = StatusJson.read(response.body(), JsonNode.class);
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "HTTP " + response.status() + ", not in JSON" + (maybe ? MAYBE : ""), e);
    }
    if (response.status() == 200) {
      return document;
    }
    String detail = Columns.plain(document.path("detail").asText("HTTP " + response.status()));
    if (!maybe && REFUSALS.contains(response.status())) {
      throw new Refused(response.status(), detail);
    }
    throw new IOException(detail + (maybe ? MAYBE : ""));
  }

  private static ClusterStatus clusterStatus(ClusterFile file) throws IOException {
    try (ClusterAdmin operator = new ClusterAdmin(file)) {
      return operator.clusterStatus();
    }
  }

  private static boolean serves(ClusterStatus clusterStatus, NodeEntry node) {
    NodeStatus status = clusterStatus.answers().get(node.id());
    return status != null && status.state() == NodeStatus.State.SERVING;
  }
}
