package dev.semel.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** The test plays the thread that writes the lines. */
class AuditTrailTest implements Responder {
  private static final Caller ANN = Caller.named("ann-of-this-test", List.of());

  private final Logger logger = (Logger) LoggerFactory.getLogger("audit");
  private final ListAppender<ILoggingEvent> written = new ListAppender<>();
  private final EmbeddedChannel timers = new EmbeddedChannel();
  private final Queue<Runnable> writer = new ArrayDeque<>();
  private final List<Integer> statuses = new ArrayList<>();
  private long nanos;
  private final AuditTrail trail =
      new AuditTrail(Tokens.NONE, new AuditLog(writer::add, () -> nanos));

  @BeforeEach
  void listen() {
    timers.freezeTime();
    written.start();
    logger.addAppender(written);
  }

  @AfterEach
  void stop() {
    logger.detachAppender(written);
  }

  @Test
  void anAnswerLeavesOnlyAfterItsLine() {
    answer(ANN, "/a\177", 200, 0);
    assertThat(statuses).isEmpty();

    writeAll();

    assertThat(statuses).containsExactly(200);
    assertThat(lines()).singleElement().asString().contains("/a\\u007F", "\"status\":200");
  }

  @Test
  void aTokensFloodIsRefusedBeforeItActsAndLeavesRoomForOthers() {
    String target = "/" + "a".repeat(30_000);
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1000; i++) {
                answer(Caller.OF_FEED, target, 200, 0);
              }
            })
        .isInstanceOf(Problem.Raised.class);
    assertThat((long) writer.size() * target.length()).isLessThan(AuditLog.MOST_WAITING_BYTES);
    writer.clear();

    answer(ANN, "/change", 200, 0);
    writeAll();

    assertThat(statuses).containsExactly(200);
  }

  @Test
  void aStalledLogRefusesNewRequestsAndLargeAnswersUntilItMoves() {
    Responder earlier = open(ANN, "/large");
    answer(ANN, "/first", 200, 0);
    nanos += AuditLog.STALL_NANOS;

    assertThatThrownBy(() -> open(ANN, "/second")).isInstanceOf(Problem.Raised.class);
    earlier.respond(HttpResponse.json(200, new byte[1 << 20]));
    writeAll();
    answer(ANN, "/third", 200, 1 << 20);
    writeAll();

    assertThat(statuses).containsExactly(200, 429, 200);
  }

  @Test
  void refusalsAreCutShortAndSummedUp() {
    for (int i = 0; i < 1000; i++) {
      answer(ANN, "/" + "a".repeat(30_000), 403, 0);
    }
    timers.advanceTimeBy(1, SECONDS);
    timers.runPendingTasks();
    writeAll();

    assertThat(statuses).hasSize(1000).containsOnly(403);
    assertThat(lines()).hasSize(101).allMatch(it -> it.length() < 3000);
    assertThat(lines().getLast()).endsWith("\"status\":403,\"more\":900}");
  }

  private Responder open(Caller caller, String target) {
    RouteRequest request =
        new RouteRequest(HttpRequest.get(target, new Headers()), List.of(), caller);
    return trail.open(Access.SHOW, request, null, null, this);
  }

  private void answer(Caller caller, String target, int status, int bytes) {
    open(caller, target).respond(HttpResponse.json(status, new byte[bytes]));
  }

  private void writeAll() {
    while (!writer.isEmpty()) {
      writer.remove().run();
    }
  }

  private List<String> lines() {
    synchronized (written) {
      return written.list.stream()
          .map(ILoggingEvent::getFormattedMessage)
          .filter(it -> it.contains(ANN.name()))
          .toList();
    }
  }

  @Override
  public void respond(HttpResponse response) {
    statuses.add(response.status());
  }

  @Override
  public EventLoop loop() {
    return timers.eventLoop();
  }
}
