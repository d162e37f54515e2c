package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients that poll at one instant, and always in the same order, as after a restore. */
class FullQueueTest {
  private static final int PLACES = Limits.DEFAULT.waitingRequests();

  private final TestGroup group = new TestGroup(1).newView();

  @Test
  void readsThatTakeEveryPlaceDoNotShutOutARetry() {
    assertOneGetsPast(FullQueueTest::query, command(-1));
  }

  @Test
  void norDoCommandsShutOutARead() {
    assertOneGetsPast(FullQueueTest::command, query(-1));
  }

  private void assertOneGetsPast(IntFunction<GroupRequest> many, GroupRequest one) {
    List<CompletableFuture<GroupReply>> crowd =
        IntStream.rangeClosed(0, PLACES).mapToObj(many).map(group::submit).toList();
    assertThat(crowd.getLast().getNow(null))
        .as("the queue is full")
        .isInstanceOfSatisfying(
            GroupReply.Failure.class,
            it -> assertThat(it.problem()).isEqualTo(GroupReply.Problem.OVERLOADED));

    assertThat(group.ask(one)).isInstanceOf(GroupReply.Done.class);
  }

  private static GroupRequest query(int key) {
    return new GroupRequest.Query("shop", "key " + key, "get", Map.of("name", "order"));
  }

  private static GroupRequest command(int key) {
    byte[] body = ("\"" + key + "\"").getBytes(UTF_8);
    return new GroupRequest.Command("shop", "key " + key, "order", "once", body, 0);
  }
}
