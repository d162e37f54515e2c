package dev.semel.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.Loop;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.server.api.Problem;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 of five has no route for refunds. */
class PeerRoutesTest {
  private static final String DROPPED = "dropped";
  private static final Duration HEAL_AFTER = Duration.ofMinutes(10);
  private static final HttpResponse WITHOUT = routesFor("paid");
  private static final HttpResponse WITH = routesFor("refund");
  private static final HttpResponse OF_LEVEL_11 = Problem.NOT_FOUND.response("no such path", false);

  /** A node that is absent here is silent. */
  private final Map<Integer, HttpResponse> answers = new HashMap<>();

  /** The next answers of the nodes that refuse no connection, and are slow. */
  private final Map<Integer, CompletableFuture<HttpResponse>> hanging = new HashMap<>();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<String> verdicts = new ArrayList<>();
  private ClusterMap map;
  private int questions;
  private long nanos;
  private final PeerRoutes peers =
      new PeerRoutes(
          1,
          () -> map,
          this::ask,
          new QueueLoop(),
          new Absences(HEAL_AFTER.toMillis(), () -> nanos));

  @BeforeEach
  void found() {
    map = clusterOf(5);
    map.nodes().forEach(node -> answers.put(node.id(), WITHOUT));
  }

  private static ClusterMap clusterOf(int size) {
    List<NodeEntry> nodes = new ArrayList<>();
    Map<Integer, String> disks = new HashMap<>();
    for (int id = 1; id <= size; id++) {
      nodes.add(
          new NodeEntry(
              id, new Address("n" + id, 1), new Address("n" + id, 2), "", NodeEntry.State.ACTIVE));
      disks.put(id, "0" + id);
    }
    return ClusterMap.found(nodes, 1, disks);
  }

  @Test
  void onlyAnEventThatAnotherNodeWouldTakeIsKept() {
    assertThat(verdictOn("refund")).isEqualTo(DROPPED);
    answers.put(4, WITH);

    assertThat(verdictOn("refund")).contains("node 4 has one");
    assertThat(verdictOn("other")).isEqualTo(DROPPED);
    assertThat(verdictOn("\\ud800")).isNotEqualTo(DROPPED);
  }

  @Test
  void aNodeOfLevel11MayHaveAnyRouteUntilItIsUpgraded() {
    answers.put(3, OF_LEVEL_11);
    assertThat(verdictOn("other")).contains("node 3 runs an earlier release");
    answers.put(3, WITHOUT);
    assertThat(verdictOn("other")).isEqualTo(DROPPED);
  }

  @Test
  void aSilentNodeMayHaveRestartedWithAnyRoute() {
    assertThat(verdictOn("refund")).isEqualTo(DROPPED);
    answers.remove(5);
    assertThat(verdictOn("refund")).contains("nodes [5] do not answer");
    answers.put(5, WITH);
    assertThat(verdictOn("refund")).contains("node 5 has one");
  }

  /** Five nodes cannot heal, so the map never calls it dead. */
  @Test
  void aNodeThatIsSilentForHealAfterKeepsOnlyTheEventsOfItsKnownRoutes() {
    answers.put(5, WITH);
    var _ = verdictOn("other");
    answers.remove(5);
    var _ = verdictOn("other");
    nanos += HEAL_AFTER.toNanos() - 1;
    assertThat(verdictOn("other")).contains("nodes [5] do not answer");
    nanos++;
    assertThat(verdictOn("other")).isEqualTo(DROPPED);
    assertThat(verdictOn("refund")).contains("node 5 has one");

    answers.put(5, WITHOUT);
    var _ = verdictOn("other");
    answers.remove(5);
    assertThat(verdictOn("other")).contains("nodes [5] do not answer");
  }

  @Test
  void silenceCountsOnlyWhileMostNodesAnswer() {
    answers.keySet().removeAll(List.of(3, 4, 5));
    var _ = verdictOn("other");
    nanos += HEAL_AFTER.toNanos();
    assertThat(verdictOn("other")).contains("nodes [3, 4, 5] do not answer");
    answers.put(3, WITHOUT);
    assertThat(verdictOn("other")).contains("nodes [4, 5] do not answer");
  }

  @Test
  void aNodeWithNoMapDropsNothing() {
    map = null;
    assertThat(verdictOn("refund")).contains("does not know the others");
  }

  @Test
  void aSilentNodesRoutesCountUntilItIsRemoved() {
    answers.put(5, WITH);
    var _ = verdictOn("other");
    answers.remove(5);
    assertThat(verdictOn("refund")).contains("node 5 has one");

    map = clusterOf(4);
    assertThat(verdictOn("refund")).isEqualTo(DROPPED);
  }

  @Test
  void eventsShareARoundButNoneThatBeganBeforeThem() {
    offer("refund");
    answers.put(2, WITH);
    for (int i = 0; i < 100; i++) {
      offer("refund");
    }
    runTasks();

    assertThat(verdicts.subList(1, 101)).allMatch(it -> it.contains("node 2 has one"));
    assertThat(questions).isEqualTo(2 * 4);
  }

  @Test
  void aNodeThatHangsDelaysOneRoundAndIsHeardWhenItReturns() {
    answers.remove(5);
    hanging.put(5, new CompletableFuture<>());
    offer("refund");
    runTasks();
    assertThat(verdicts).isEmpty();
    hanging.put(5, new CompletableFuture<>()).completeExceptionally(new IOException("late"));
    runTasks();
    assertThat(verdicts).hasSize(1);

    questions = 0;
    offer("refund");
    runTasks();
    offer("refund");
    runTasks();
    assertThat(verdicts).hasSize(3).allMatch(it -> it.contains("nodes [5] do not answer"));
    assertThat(questions).as("node 5 has one open question").isEqualTo(2 * 3 + 1);

    hanging.put(5, new CompletableFuture<>()).complete(WITHOUT);
    runTasks();
    verdicts.clear();
    offer("refund");
    runTasks();
    assertThat(verdicts).as("it is awaited again").isEmpty();
    hanging.get(5).complete(WITH);
    runTasks();
    assertThat(verdicts.getFirst()).contains("node 5 has one");
  }

  private String verdictOn(String type) {
    verdicts.clear();
    offer(type);
    runTasks();
    return verdicts.getFirst();
  }

  private void offer(String type) {
    byte[] body = ("{\"type\":\"" + type + "\"}").getBytes(UTF_8);
    peers.whyKeep(
        "cards",
        HttpRequest.post("/", new Headers(), body),
        why -> verdicts.add(Objects.requireNonNullElse(why, DROPPED)));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private CompletableFuture<HttpResponse> ask(NodeEntry node) {
    questions++;
    return answers.containsKey(node.id())
        ? CompletableFuture.completedFuture(answers.get(node.id()))
        : hanging.getOrDefault(
            node.id(), CompletableFuture.failedFuture(new IOException("no answer")));
  }

  private static HttpResponse routesFor(String type) {
    String json =
        "{\"webhooks\":{\"cards\":[{\"field\":\"type\",\"values\":[\"%s\"]}]}}".formatted(type);
    return HttpResponse.json(200, json.getBytes(UTF_8));
  }

  private final class QueueLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(task);
    }
  }
}
