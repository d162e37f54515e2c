package dev.semel.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ResponseHandler;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Node 2 leads, and answers nothing while a query's handler runs. Node 3 answers nothing. */
class SlowQueryTest extends ClockedNode {
  private static final HttpRequest QUERY = HttpRequest.get("/v1/apps/app/key/sum", new Headers());
  private static final long NEVER = 60_000;

  private long runMillis = 880;

  /** Until when this node's replica names node 2, which may outlast its heartbeats. */
  private long namedMillis = NEVER;

  /** Until when node 2's heartbeats are fresh. */
  private long heardMillis = NEVER;

  private boolean pointsToNode3;

  /** When node 2 hands the group over to node 3, which then answers. */
  private long handOverMillis = NEVER;

  @Test
  void itsAnswerIsAwaitedWhileItsHeartbeatsArrive() {
    assertThat(statusBy(1000)).isEqualTo(200);
  }

  @Test
  void butItIsRefusedWithinASecondOnceTheyStopThoughTheReplicaStillNamesIt() {
    runMillis = NEVER;
    heardMillis = 550;
    assertThat(statusBy(950)).isEqualTo(503);
  }

  @Test
  void orIfThisNodeHearsNoMajorityBesideIt() {
    map =
        ClusterMap.found(
            List.of(node(1), node(2), node(3), node(4), node(5)),
            1,
            Map.of(1, "01", 2, "02", 3, "03", 4, "04", 5, "05"));
    runMillis = NEVER;
    assertThat(statusBy(950)).isEqualTo(503);
  }

  @Test
  void andInTheEndThoughTheyGoOn() {
    runMillis = NEVER;
    assertThat(statusBy(3050)).isEqualTo(503);
  }

  @Test
  void aHandOverEndsTheWaitThoughTheyGoOn() {
    runMillis = NEVER;
    handOverMillis = 1_000;
    assertThat(statusBy(1_100)).isEqualTo(200);
  }

  @Test
  void aRequestThatComesDuringTheRunWaitsToo() {
    runMillis = 990;
    handle(QUERY, 200);
    handle(QUERY, 1000);
    assertThat(responses).extracting(HttpResponse::status).containsExactly(200, 200);
  }

  @Test
  void aNodeThatIsCutOffStillRefusesWithinASecond() {
    runMillis = NEVER;
    namedMillis = 300;
    heardMillis = 300;
    assertThat(statusBy(750)).isEqualTo(503);
  }

  @Test
  void soDoesOneThatWasSentOnToANodeThatItDoesNotHear() {
    runMillis = 0;
    pointsToNode3 = true;
    assertThat(statusBy(750)).isEqualTo(503);
  }

  @Test
  void aNodeWithNoReplicaOfTheGroupAwaitsItToo() {
    namedMillis = 1;
    assertThat(statusBy(1000)).isEqualTo(200);
  }

  @Test
  void aRunOfNearlyASecondIsAwaitedToo() {
    runMillis = 990;
    assertThat(statusBy(1000)).isEqualTo(200);
  }

  private int statusBy(int millis) {
    handle(QUERY, millis);
    assertThat(responses).hasSize(1);
    return responses.getFirst().status();
  }

  @Override
  void onSent(int node, HttpRequest request, ResponseHandler handler) {
    if (node != 2 && nanos() >= MILLISECONDS.toNanos(handOverMillis)) {
      schedule(0, () -> handler.onResponse(HttpResponse.text(200, "").with("semel-primary", "3")));
      return;
    } else if (node >= 3) {
      return;
    }
    HttpResponse response =
        HttpResponse.text(pointsToNode3 && request.target().equals(QUERY.target()) ? 421 : 200, "")
            .with("semel-primary", pointsToNode3 ? "3" : "2");
    long waitNanos = node == 2 ? Math.max(0, MILLISECONDS.toNanos(runMillis) - nanos()) : 0;
    schedule(waitNanos, () -> handler.onResponse(response));
  }

  @Override
  public int primary(int group) {
    return nanos() < MILLISECONDS.toNanos(namedMillis) ? 2 : GroupReply.NotPrimary.UNKNOWN;
  }

  @Override
  public boolean hears(int node) {
    return node == 2 && nanos() < MILLISECONDS.toNanos(heardMillis);
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    throw new AssertionError("node 1 does not lead");
  }
}
