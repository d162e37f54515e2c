package dev.semel.client;

import static dev.semel.client.ScriptedCluster.problem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.client.ScriptedCluster.Node;
import dev.semel.client.routing.Routing;
import dev.semel.http.HttpResponse;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SemelClientTest {
  private static final Call ORDER = command("{}");
  private static final Duration BRIEF = Duration.ofSeconds(1);

  private ScriptedCluster cluster;
  private SemelClient client;

  @BeforeEach
  void start() throws IOException {
    cluster = new ScriptedCluster();
    client = builder(0, 1, 2).build();
    client.send(ORDER).join();
    node(0).calls.clear();
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"result\":\"}\"}", "[1,2]", "\"é\"", "-12.5", "true", "null"})
  void givesTheResultByteForByte(String json) {
    Answer answer = client.send(command(json)).join();

    assertThat(new String(answer.body(), UTF_8)).isEqualTo(json);
    assertThat(answer.op()).isEqualTo(9);
    assertThat(answer.effects()).containsExactly("a", "b");
    assertThat(answer.refusal()).isNull();
  }

  @Test
  void sendsTheBodyAsItWasWhenTheCallerReusesItsArray() throws Exception {
    node(0).silent = true;
    Call call = command("111");
    var answer = client.send(call);
    node(0).calls.take();

    call.body()[0] = '9';
    cluster.primary = 1;

    assertThat(new String(answer.join().body(), UTF_8)).isEqualTo("111");
  }

  @Test
  void followsAHandOverAndThenGoesStraightThere() {
    cluster.primary = 2;

    assertThat(client.send(ORDER).join().view()).isEqualTo(2);
    assertThat(client.send(ORDER).join().view()).isEqualTo(2);
    assertThat(node(0).calls).hasSize(1);
  }

  @Test
  void movesCallsFromASilentNodeOnceAnotherIsNamed() throws Exception {
    node(0).silent = true;
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      answers.add(client.send(ORDER));
    }
    awaitQuestions(node(1), 3);
    assertThat(node(1).calls).isEmpty();

    cluster.primary = 1;

    assertThat(answers).allMatch(answer -> answer.join().view() == 1);
    assertThat(node(1).calls)
        .hasSize(500)
        .allMatch(call -> "once".equals(call.headers().get("idempotency-key")));
  }

  @Test
  void asksANewPrimaryOnlyForWhatIsLeftOfAWait() throws Exception {
    node(0).held = new LinkedBlockingQueue<>();
    var answer = client.send(ORDER.awaitSettled(Duration.ofMillis(100)));
    assertThat(node(0).calls.take().target()).contains("?wait=settled&timeout=");
    // Probes are at least 40 ms apart, so the wait is over.
    awaitQuestions(node(0), 10);

    cluster.primary = 1;

    assertThat(answer.join().view()).isEqualTo(1);
    assertThat(node(1).calls.take().target()).endsWith("?wait=settled&timeout=1ms");
  }

  @Test
  void waitsForASlowNodeThatStillAnswersProbes() throws Exception {
    BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();
    node(0).held = held;
    var answer = client.send(ORDER);
    awaitQuestions(node(0), 10);

    held.take().run();

    assertThat(answer.join().view()).isZero();
    assertThat(node(0).calls).hasSize(1);
  }

  @Test
  void movesReadsAndCommandsFromADeposedPrimaryThatStillAnswersProbes() throws Exception {
    node(0).held = new LinkedBlockingQueue<>();
    node(0).deluded = true;
    var read = client.send(Call.query("app", "key", "read"));
    var order = client.send(ORDER);
    node(0).calls.take();
    node(0).calls.take();

    cluster.primary = 2;

    assertThat(read.join().view()).isEqualTo(2);
    assertThat(order.join().view()).isEqualTo(2);
  }

  @Test
  void aGroupThatRefusesEverythingGetsEachCallTwiceAndThenOneAtATime() throws Exception {
    node(0).script.addAll(Collections.nCopies(100_000, problem(503, "no-majority", "no")));
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      answers.add(client.send(ORDER));
    }
    // The client asks who leads at most once a tick, so the questions count its ticks.
    awaitQuestions(node(1), 15);
    int sent = node(0).calls.size();
    node(0).script.clear();

    assertThat(sent).isLessThan(3000);
    assertThat(answers).allMatch(answer -> answer.join().status() == 200);
  }

  @Test
  void aBusyGroupThatRecoversGetsEveryCallWithItsFirstAnswer() throws Exception {
    IntStream.range(0, 500).mapToObj(i -> client.send(ORDER)).toList().forEach(it -> it.join());
    node(0).deluded = true;
    cluster.primary = -1;
    node(0).calls.clear();
    var answers = IntStream.range(0, 1000).mapToObj(i -> client.send(ORDER)).toList();
    for (int refused = 0; refused < 2010; refused++) {
      node(0).calls.take();
    }
    BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();
    node(0).held = held;
    cluster.primary = 0;

    // The first that is held may still be a refusal, after which the client looks for the primary.
    held.take().run();
    awaitQuestions(node(0), node(0).questions.get() + 2);
    held.take().run();
    // A node that holds calls is probed every fourth tick, so the questions count the ticks.
    awaitQuestions(node(0), node(0).questions.get() + 25);

    assertThat(held).hasSizeGreaterThan(900);
    node(0).held = null;
    while (!answers.stream().allMatch(CompletableFuture::isDone)) {
      Optional.ofNullable(held.poll()).ifPresent(Runnable::run);
    }
    assertThat(answers).allMatch(answer -> answer.join().status() == 200);
  }

  @Test
  void followsTheMapToANodeThatItNeverHeardOf() {
    cluster.place(2, 3, 1, 2);
    cluster.primary = 3;

    assertThat(client.send(ORDER).join().view()).isEqualTo(3);
  }

  @Test
  void followsARestoredClusterWhoseMapIsNoLater() {
    client.send(ORDER).join();
    cluster.place("restored", 1, 3, 1, 2);
    cluster.primary = 3;

    assertThat(client.send(ORDER).join().view()).isEqualTo(3);
  }

  @Test
  void followsItsClustersSuccessorFromAnyOneSeed() {
    try (SemelClient bothSites = builder(0, 1, 2, 3).build()) {
      bothSites.send(ORDER).join();
      cluster.ancestors = List.of("cluster");
      cluster.place("restored", 1, 3);
      cluster.primary = 3;
      List.of(0, 1, 2).forEach(id -> node(id).server.close());

      assertThat(bothSites.send(ORDER).join().view()).isEqualTo(3);
    }
  }

  @Test
  void staysWithItsClusterWhenAStrangerGetsANodesAddressEvenIfThatIsItsOnlySeed() {
    try (SemelClient oneSeed = builder(0).build()) {
      oneSeed.send(ORDER).join();
      estrange(0);
      cluster.primary = 1;

      for (int i = 0; i < 20; i++) {
        assertThat(client.send(ORDER).join().view()).isEqualTo(1);
        assertThat(oneSeed.send(ORDER).join().view()).isEqualTo(1);
      }
    }
  }

  @Test
  void startsThroughDeadAndSilentSeeds() {
    node(1).server.close();
    node(2).silent = true;

    try (SemelClient fresh = builder(1, 2, 0).build()) {
      assertThat(fresh.send(ORDER).join().status()).isEqualTo(200);
    }
  }

  @Test
  void retriesThroughOverloadAndALostMajority() {
    node(0).script.add(problem(429, "overloaded", "no"));
    node(0).script.add(problem(503, "no-majority", "maybe"));

    assertThat(client.send(ORDER).join().status()).isEqualTo(200);
    assertThat(node(0).calls).hasSize(3);
  }

  @Test
  void startsWithTheClusterOfMostSeedsThoughAStrangerAnswersFirst() {
    estrange(3);
    node(2).silent = true;

    try (SemelClient fresh = builder(3, 2, 1).build()) {
      assertThat(fresh.send(ORDER).join().view()).isZero();
    }
  }

  @Test
  void startsWithNeitherOfTwoClustersThatHaveOneSeedEach() {
    estrange(3);

    try (SemelClient fresh = builder(3, 0).build()) {
      assertFails(fresh.send(ORDER.withDeadline(BRIEF)), "unreachable", false);
    }
  }

  @Test
  void startsFromTheOneLiveNodeWhichListsItsOtherSeedsHoweverTheyAreSpelt() {
    node(1).server.close();
    node(2).silent = true;
    List<URI> seeds = Stream.of(1, 2, 0).map(id -> node(id).url.resolve("/")).toList();

    try (SemelClient fresh = SemelClient.builder(seeds).build()) {
      assertThat(fresh.send(ORDER).join().view()).isZero();
    }
  }

  @Test
  void startsFromOneUrlThatNoNodeHas() {
    try (SemelClient fresh = SemelClient.builder(List.of(otherNameOf(1))).build()) {
      assertThat(fresh.send(ORDER).join().view()).isZero();
    }
  }

  @Test
  void startsFromFiveOtherNamesWhileTwoAreDown() {
    node(2).server.close();
    node(3).silent = true;
    List<URI> seeds =
        List.of(otherNameOf(2), otherNameOf(3), otherNameOf(0), otherNameOf(1), node(0).url);

    try (SemelClient fresh = SemelClient.builder(seeds).build()) {
      assertThat(fresh.send(ORDER).join().view()).isZero();
    }
  }

  private URI otherNameOf(int id) {
    return URI.create("http://localhost:" + node(id).url.getPort());
  }

  @Test
  void refusesToStartIfMostOfItsSeedsHaveLeftTheCluster() {
    cluster.place(2, 0);
    node(1).server.close();
    node(2).silent = true;

    try (SemelClient fresh = builder(0, 1, 2).build()) {
      SemelException failure = failure(fresh.send(ORDER.withDeadline(Duration.ofSeconds(3))));
      assertThat(failure).hasMessageContaining("give the client current URLs");
      assertThat(failure.maybeApplied()).isFalse();
    }
  }

  @Test
  void startsWithNoStrangerWhileItsOtherSeedsAreDown() {
    estrange(0);
    List.of(1, 2).forEach(id -> node(id).server.close());

    try (SemelClient fresh = builder(0, 1, 2).build()) {
      assertFails(fresh.send(ORDER), "unreachable", false);
    }
  }

  @Test
  void doubtOutlastsALaterRefusal() {
    node(0).script.add(problem(500, "handler-failed", "no"));
    assertFails(client.send(ORDER), "handler-failed", false);

    node(0).script.add(problem(503, "no-majority", "maybe"));
    node(0).script.add(problem(429, "overloaded", "no"));
    node(0).script.add(problem(500, "handler-failed", "no"));
    assertFails(client.send(ORDER), "handler-failed", true);
  }

  @Test
  void givesTheLastRefusalAtTheDeadline() {
    node(0).script.addAll(Collections.nCopies(1000, problem(429, "overloaded", "no")));

    SemelException failure = failure(client.send(ORDER.withDeadline(BRIEF)));

    assertThat(failure.code()).isEqualTo("overloaded");
    assertThat(node(0).calls.size()).isBetween(2, 10);
  }

  @Test
  void aCommandThatNoNodeGotIsCertainlyNotApplied() {
    cluster.nodes.forEach(node -> node.server.close());

    try (SemelClient fresh = builder(0, 1).build()) {
      assertFails(fresh.send(ORDER.withDeadline(BRIEF)), "unreachable", false);
    }
  }

  @Test
  void onlyACommandIsLeftInDoubtBySilence() {
    node(0).silent = true;
    var query = client.send(Call.query("app", "key", "read").withDeadline(BRIEF));

    assertFails(client.send(ORDER.withDeadline(BRIEF)), "unreachable", true);
    assertFails(query, "unreachable", false);
  }

  @Test
  void aProxysPageIsNoAnswer() {
    node(0).script.add(HttpResponse.text(200, "<html>Sign in</html>"));

    assertFails(client.send(ORDER), "unexpected", true);
  }

  @Test
  void aCallAtOneNodeIsTriedOnceAndMayBeForwarded() {
    node(1).script.add(problem(503, "no-majority", "no"));

    assertFails(client.send(ORDER.at(node(1).url)), "no-majority", false);
    assertThat(node(1).calls).singleElement().matches(it -> !it.headers().contains("semel-direct"));
  }

  @Test
  void boundsItsOpenCallsAndFailsThemOnClose() throws Exception {
    node(0).held = new LinkedBlockingQueue<>();
    SemelClient small = builder(0).maxCallsPerThread(1).build();
    var open = small.send(ORDER);
    node(0).calls.take();

    assertFails(small.send(ORDER), "overloaded", false);
    small.close();
    assertFails(open, "unreachable", true);
  }

  @Test
  void callsAtOneUrlCountAsOpen() throws Exception {
    node(0).held = new LinkedBlockingQueue<>();
    try (SemelClient small = builder(0).maxCallsPerThread(1).build()) {
      var open = small.send(ORDER.at(node(0).url));
      Runnable answer = ((BlockingQueue<Runnable>) node(0).held).take();

      assertFails(small.send(ORDER.at(node(0).url).withDeadline(BRIEF)), "overloaded", false);
      node(0).held = null;
      answer.run();
      open.join();
      assertThat(small.send(ORDER.at(node(0).url)).join().op()).isEqualTo(9);
    }
  }

  @Test
  void closingEndsACallThatWaitsToConnectAgain() throws Exception {
    node(3).server.close();
    Call atADeadNode = ORDER.at(node(3).url);
    CompletableFuture<CompletableFuture<Answer>> waiting = new CompletableFuture<>();

    var unused =
        client
            .send(atADeadNode)
            .whenComplete(
                (answer, failure) -> {
                  waiting.complete(client.send(atADeadNode));
                  client.close();
                });

    assertFails(waiting.get().orTimeout(20, SECONDS), "unreachable", false);
  }

  @Test
  void anErrorInOneCallbackLeavesOtherCallsTheirDeadlines() throws Exception {
    cluster.primary = 3;
    CompletableFuture<Void> thrown = new CompletableFuture<>();
    client.send(
        ORDER.withDeadline(BRIEF),
        new Callback() {
          @Override
          public void onAnswer(Answer answer) {}

          @Override
          public void onFailure(SemelException failure) {
            thrown.complete(null);
            throw new AssertionError("the application's own");
          }
        });
    thrown.get();

    assertFails(
        client.send(ORDER.withDeadline(BRIEF)).orTimeout(20, SECONDS), "unreachable", false);
  }

  @Test
  void aUrlOverTheLimitIsRefusedUnsent() {
    Call call = Call.command("app", "顧".repeat(20_000), "place", "once", new byte[0]);

    assertFails(client.send(call.withDeadline(BRIEF)), "too-large", false);
  }

  @Test
  void aPageOfManyMegabytesIsRead() {
    String json = "{\"group\":0,\"result\":\"" + "a".repeat(10 << 20) + "\"}\n";
    node(0).script.add(HttpResponse.json(200, json.getBytes(UTF_8)));

    assertThat(client.send(ORDER).join().body().length).isGreaterThan(10 << 20);
  }

  @Test
  void aUrlWithoutASchemeIsRefusedAtOnce() {
    assertThatIllegalArgumentException()
        .isThrownBy(SemelClient.builder(List.of(URI.create("localhost:7400")))::build)
        .withMessageContaining("http");
    assertThatIllegalArgumentException().isThrownBy(() -> ORDER.at(URI.create("localhost:7400")));
  }

  private SemelClient.Builder builder(Integer... seeds) {
    return SemelClient.builder(List.of(seeds).stream().map(id -> node(id).url).toList())
        .deadline(Duration.ofSeconds(30));
  }

  private void estrange(int id) {
    List<Routing.Node> alone = List.of(new Routing.Node(id, node(id).url));
    node(id).stranger = new Routing("other", 9, alone, List.of(List.of(id)), List.of());
  }

  private Node node(int id) {
    return cluster.nodes.get(id);
  }

  private static void awaitQuestions(Node node, int count) throws InterruptedException {
    while (node.questions.get() < count) {
      Thread.sleep(5);
    }
  }

  private static Call command(String json) {
    return Call.command("app", "key", "place", "once", json.getBytes(UTF_8));
  }

  private static SemelException failure(CompletableFuture<Answer> answer) {
    Throwable thrown = catchThrowable(answer::join);
    assertThat(thrown).hasCauseInstanceOf(SemelException.class);
    return (SemelException) thrown.getCause();
  }

  private static void assertFails(CompletableFuture<Answer> answer, String code, boolean maybe) {
    SemelException failure = failure(answer);
    assertThat(failure.code()).as(failure.getMessage()).isEqualTo(code);
    assertThat(failure.maybeApplied()).as(failure.getMessage()).isEqualTo(maybe);
  }
}
