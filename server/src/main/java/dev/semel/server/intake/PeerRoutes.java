package dev.semel.server.intake;

import dev.semel.host.port.Loop;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.api.Access;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import dev.semel.server.webhooks.EventFilter;
import dev.semel.server.webhooks.WebhookSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether another node would take an event that no route of this one takes, as happens
 * while nodes restart with a new cluster file. It lives on the webhooks' loop.
 */
public final class PeerRoutes {
  public static final String PATH = "/v1/event-filters";

  /** A node that begins to hang delays ignored events by up to this. */
  public static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Events that arrive within this time after one round of questions share the next. */
  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  /** It also asks with no event, so that it knows the routes of a node that goes down. */
  private static final long REFRESH_NANOS = Duration.ofSeconds(2).toNanos();

  /** A node's answer: the filters of each webhook. */
  public record Filters(Map<String, List<EventFilter>> webhooks) {}

  private final int self;
  private final Supplier<@Nullable ClusterMap> map;
  private final Function<NodeEntry, CompletableFuture<HttpResponse>> ask;
  private final Loop loop;
  private final Absences absences;

  /** What each node last said. It is null for one of level 11, which cannot say. */
  private final Map<Integer, @Nullable Filters> heard = new TreeMap<>();

  /** Each is told the nodes that answered a round which began after it was added. */
  private List<Consumer<Set<Integer>>> waiting = new ArrayList<>();

  /** The nodes that have an open question. */
  private final Set<Integer> asked = new HashSet<>();

  /**
   * The nodes that neither answered their last question nor refused it. No round waits for them,
   * since waiting events take the port's memory from those that have a route.
   */
  private final Set<Integer> hanging = new HashSet<>();

  private boolean isAsking;

  /** {@code ask} sends a node a GET of {@link #PATH}. */
  public PeerRoutes(
      int self,
      Supplier<@Nullable ClusterMap> map,
      Function<NodeEntry, CompletableFuture<HttpResponse>> ask,
      Loop loop,
      Absences absences) {
    this.self = self;
    this.map = map;
    this.ask = ask;
    this.loop = loop;
    this.absences = absences;
  }

  /** Adds the route by which other nodes learn this one's filters. */
  public static void publish(List<WebhookSettings> own, Router router) {
    Map<String, List<EventFilter>> filters = new HashMap<>();
    own.forEach(webhook -> filters.put(webhook.name(), webhook.filters()));
    byte[] json = StatusJson.write(new Filters(filters));
    router.add("GET", PATH, Access.NODE, (_, out) -> out.respond(HttpResponse.json(200, json)));
  }

  /** From any thread. */
  public void start() {
    loop.execute(() -> afterRound(_ -> loop.schedule(REFRESH_NANOS, this::start)));
  }

  /** Gives null if the event may be dropped, or else why not. */
  void whyKeep(String webhook, HttpRequest event, Consumer<@Nullable String> then) {
    afterRound(answered -> then.accept(whyKeep(webhook, event, answered)));
  }

  /** Whether another node is known to have this webhook. It asks nobody. */
  boolean isElsewhere(String webhook) {
    return heard.values().stream().anyMatch(it -> it != null && it.webhooks.containsKey(webhook));
  }

  private @Nullable String whyKeep(String webhook, HttpRequest event, Set<Integer> answered) {
    for (Map.Entry<Integer, @Nullable Filters> node : heard.entrySet()) {
      Filters filters = node.getValue();
      if (filters == null) {
        return "node %d runs an earlier release, and may have one; finish the upgrade"
            .formatted(node.getKey());
      } else if (EventFilter.anyTakes(filters.webhooks.getOrDefault(webhook, List.of()), event)) {
        return "node %d has one; restart every node with the same cluster file"
            .formatted(node.getKey());
      }
    }
    List<Integer> living = living();
    if (living.isEmpty()) {
      return "this node does not know the others yet, which may have one";
    }
    // A silent node may have restarted with any route since it last answered.
    List<Integer> silent =
        living.stream().filter(node -> !answered.contains(node) && !absences.isGone(node)).toList();
    return silent.isEmpty() ? null : "nodes %s do not answer, and may have one".formatted(silent);
  }

  private void afterRound(Consumer<Set<Integer>> then) {
    waiting.add(then);
    if (!isAsking) {
      beginRound();
    }
  }

  private void beginRound() {
    isAsking = !waiting.isEmpty();
    if (!isAsking) {
      return;
    }
    List<Consumer<Set<Integer>>> served = waiting;
    waiting = new ArrayList<>();
    Set<Integer> answered = new HashSet<>(Set.of(self));
    ClusterMap now = map.get();
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    for (NodeEntry node : now == null ? List.<NodeEntry>of() : now.nodes()) {
      if (node.id() != self && asked.add(node.id())) {
        CompletableFuture<?> end = question(node, answered);
        if (!hanging.remove(node.id())) {
          awaited.add(end);
        }
      }
    }
    var _ =
        CompletableFuture.allOf(awaited.toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> loop.execute(() -> endRound(served, answered)));
  }

  private CompletableFuture<?> question(NodeEntry node, Set<Integer> answered) {
    CompletableFuture<?> end =
        ask.apply(node)
            .whenCompleteAsync((_, _) -> asked.remove(node.id()), loop)
            .thenAccept(answer -> onAnswer(node.id(), answer, answered));
    loop.schedule(
        TIMEOUT.toNanos() / 2,
        () -> {
          if (!end.isDone()) {
            hanging.add(node.id());
          }
        });
    return end;
  }

  private void onAnswer(int node, HttpResponse answer, Set<Integer> answered) {
    hanging.remove(node);
    absences.onAnswer(node);
    if (answer.status() == 200) {
      heard.put(node, StatusJson.read(answer.body(), Filters.class));
      answered.add(node);
    } else if (OperatorClient.lacksRoute(answer)) {
      heard.put(node, null);
      answered.add(node);
    }
  }

  private void endRound(List<Consumer<Set<Integer>>> served, Set<Integer> answered) {
    List<Integer> living = living();
    heard.keySet().removeIf(node -> !answered.contains(node) && !living.contains(node));
    absences.onRound(living, answered);
    loop.schedule(PAUSE_NANOS, this::beginRound);
    served.forEach(each -> each.accept(answered));
  }

  private List<Integer> living() {
    ClusterMap now = map.get();
    return now == null
        ? List.of()
        : now.nodes().stream().map(NodeEntry::id).filter(id -> !now.dead().contains(id)).toList();
  }
}
