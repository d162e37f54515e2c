package dev.semel.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.terminal.Columns;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One command's requests to groups' primaries. It picks a node to forward them, and tells the
 * answered from the refused and from those that may have been applied.
 */
final class GroupRequests implements AutoCloseable {

  private static final String MAYBE = "; it may have been applied all the same";
  private static final Set<Integer> REFUSALS = Set.of(400, 404, 409, 413);

  private static final int LARGEST_PAGE = 1000;

  /** Long enough for a view change on a busy cluster. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  record Request(String method, String target, byte[] body) {
    static Request get(String target) {
      return new Request("GET", target, new byte[0]);
    }

    static Request post(String target) {
      return new Request("POST", target, new byte[0]);
    }

    boolean changes() {
      return !method.equals("GET");
    }
  }

  /** A node has answered that the request is wrong and changed nothing. */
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

  /** A node has answered that it cannot do this yet. */
  static final class NotReady extends IOException {
    private static final long serialVersionUID = 1;

    NotReady(String detail) {
      super(detail);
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

    String describeFailures(String where) {
      return GroupRequests.describeFailures(where, failures);
    }

    int exitCode() {
      return failures.isEmpty() ? 0 : 1;
    }
  }

  private final ClusterAdmin admin;
  private final ClusterStatus clusterStatus;
  private final NodeEntry forwarder;
  private final Repeater repeater = new Repeater(PATIENCE);

  GroupRequests(ClusterFile file) throws IOException {
    admin = new ClusterAdmin(file);
    try {
      clusterStatus = admin.clusterStatus();
      forwarder = admin.addressOf(chooseForwarder(clusterStatus), clusterStatus.map());
    } catch (IOException | RuntimeException e) {
      admin.close();
      throw e;
    }
  }

  static String escape(String text) {
    return RouteRequest.encode(text);
  }

  /** A line for each different reason, since only some failures may have been applied. */
  static <K> String describeFailures(String where, Map<K, String> failures) {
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

  /**
   * The current status, or the first one if it cannot be read, since that failure must not hide
   * what a change has done.
   */
  ClusterStatus latestStatus() {
    try {
      return admin.clusterStatus();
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
   * Sends one request, which is applied at most once.
   *
   * @throws Refused if the cluster says that the request is wrong
   */
  JsonNode ask(Request request) throws IOException {
    return read(send(request), request);
  }

  /**
   * Reads up to so many items of a route whose pages name their {@code next}.
   *
   * @param target ends where a parameter may follow
   */
  List<JsonNode> pages(String target, String field, int limit) throws IOException {
    List<JsonNode> items = new ArrayList<>();
    for (String after = ""; items.size() < limit; ) {
      int size = Math.min(limit - items.size(), LARGEST_PAGE);
      JsonNode page = ask(Request.get(target + "limit=" + size + after));
      page.path(field).forEach(items::add);
      if (!page.has("next")) {
        break;
      }
      after = "&after=" + escape(page.path("next").asText());
    }
    return items;
  }

  /** Sends one request for each key, all at once. Each is applied at most once. */
  <K extends Comparable<K>> Round<K> askEach(Collection<K> keys, Function<K, Request> request) {
    Map<K, CompletableFuture<HttpResponse>> sent = new TreeMap<>();
    keys.forEach(key -> sent.put(key, send(request.apply(key))));
    Round<K> round = new Round<K>(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    for (var each : sent.entrySet()) {
      try {
        round.answers.put(each.getKey(), read(each.getValue(), request.apply(each.getKey())));
      } catch (IOException e) {
        round.failures.put(each.getKey(), OperatorClient.reason(e));
      } catch (Refused e) {
        round.failures.put(each.getKey(), OperatorClient.reason(e));
        round.refusals.put(each.getKey(), e);
      }
    }
    return round;
  }

  @Override
  public void close() {
    admin.close();
  }

  private CompletableFuture<HttpResponse> send(Request request) {
    return repeater.send(
        request.changes(),
        () -> admin.client().send(forwarder, request.method, request.target, request.body));
  }

  static JsonNode read(CompletableFuture<HttpResponse> sent, Request request) throws IOException {
    boolean changes = request.changes();
    HttpResponse response;
    try {
      response = sent.join();
    } catch (CompletionException e) {
      boolean maybe = changes && e.getCause() instanceof HttpFailure cause && cause.maybeSent();
      throw new IOException(OperatorClient.reason(e) + (maybe ? MAYBE : ""), e);
    }
    // Only a node's header shows that a change was not applied. A proxy's error page does not.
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
    String detail = Columns.plain(OperatorClient.detail(response));
    // A missing route must not pass for a missing effect, which some commands leave unreported.
    if (!maybe && REFUSALS.contains(response.status()) && !OperatorClient.lacksRoute(response)) {
      throw new Refused(response.status(), detail);
    }
    if (!maybe && document.path("code").asText().equals(Problem.NOT_READY.code())) {
      throw new NotReady(detail);
    }
    throw new IOException(detail + (maybe ? MAYBE : ""));
  }

  /**
   * Among the serving nodes of the latest release, which have every route, the one that leads the
   * most groups.
   */
  private static int chooseForwarder(ClusterStatus status) throws IOException {
    return status.map().nodes().stream()
        .map(NodeEntry::id)
        .filter(status::isServing)
        .max(
            Comparator.<Integer>comparingInt(
                    id -> requireNonNull(status.answers().get(id)).condition().featureLevel())
                .thenComparingLong(status::ledBy))
        .orElseThrow(() -> new IOException("no node is serving"));
  }
}
