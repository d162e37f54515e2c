package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.Range;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.receiver.Outcome;
import dev.semel.server.fixtures.FencedService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sender against the receiver library, and against servers that only pretend to be one. */
class FencedSenderTest {
  private static final String FENCED = "kind = 'fenced'";
  private static final String TOKEN =
      "headers.authorization = 'Bearer " + FencedService.TOKEN + "'";
  private static final int MORE_THAN_THE_CONNECTIONS = 2000;

  @TempDir Path folder;
  private final AtomicInteger actions = new AtomicInteger();
  private Rig rig;
  private FencedService service;
  private String url;
  private DestinationChannel channel;

  @BeforeEach
  void start() throws IOException {
    rig = new Rig(folder);
    service =
        new FencedService(
            folder.resolve("journal"),
            request ->
                Outcome.of(
                    request.path().endsWith("/decline") ? 402 : 201,
                    "action " + actions.incrementAndGet()));
    url = "url = '" + rig.serve(service) + "/base/'";
    rig.start(FENCED, url, TOKEN);
    channel = rig.channel(7, 3, service.store());
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
    service.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void aRepeatGetsTheFirstAnswer(String http) throws IOException {
    rig.start(FENCED, url, TOKEN, "http = '" + http + "'");

    Result.Accepted first = (Result.Accepted) rig.send(channel, 1, "/charge", "{}");
    Result.Accepted repeat = (Result.Accepted) rig.send(channel, 1, "/charge", "{}");

    assertThat(describe(first.answer())).isEqualTo("true 201 action 1");
    assertThat(describe(repeat.answer())).isEqualTo("true 201 action 1");
    assertThat(List.of(first.duplicate(), repeat.duplicate())).containsExactly(false, true);
    assertThat(rig.requests.getFirst().target()).isEqualTo("/base/charge");
    assertThat(rig.requests.getFirst().headers().get("semel-effect"))
        .isEqualTo("00c0ffee1234-7-2-1");
  }

  @Test
  void aDeclineIsAnOutcome() {
    Result.Accepted result = (Result.Accepted) rig.send(channel, 1, "/decline", "{}");
    assertThat(describe(result.answer())).isEqualTo("false 402 action 1");
  }

  @Test
  void aFenceShutsOutTheOldView() {
    rig.send(channel, 1, "/charge", "{}");

    assertFenced(fence(rig.channel(7, 4, "")), 1);

    assertThat(rig.send(channel, 2, "/charge", "{}")).isEqualTo(new Result.StaleView(4));
    assertThat(fence(channel)).isEqualTo(new Result.StaleView(4));
    assertThat(actions).hasValue(1);
  }

  /** Fences 40 groups under view 2 in one turn. Group 7 has a later view, which must show. */
  private List<String> fenceManyGroups() {
    rig.requests.clear();
    Map<Integer, Result.OfFence> replies =
        rig.call(
            (sender, then) -> {
              Map<Integer, Result.OfFence> got = new HashMap<>();
              for (int i = 0; i < 40; i++) {
                int group = i;
                sender.fence(
                    rig.channel(group, 2, ""),
                    null,
                    reply -> {
                      got.put(group, reply);
                      if (got.size() == 40) {
                        then.accept(got);
                      }
                    });
              }
            });
    assertThat(replies.remove(7)).isEqualTo(new Result.StaleView(3));
    replies.values().forEach(reply -> assertFenced(reply, 0));
    return rig.requests.stream().map(HttpRequest::path).toList();
  }

  @Test
  void theControlCallsOfOneTurnShareARequestOnceTheReceiverHasOfferedThat() {
    rig.send(channel, 1, "/charge", "{}");

    assertThat(fenceManyGroups()).hasSize(40).containsOnly("/base/semel/v1/fence");
    assertThat(fenceManyGroups()).containsExactly("/base/semel/v1/batch");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 404, 503})
  void callsGoSinglyIfAProxyAnswersTheirBatch(int status) throws IOException {
    String proxy =
        rig.serve(
            (request, responder) -> {
              if (request.path().endsWith("/batch")) {
                responder.respond(HttpResponse.text(status, "[]"));
              } else {
                service.handle(request, responder);
              }
            });
    rig.start(FENCED, "url = '" + proxy + "'", TOKEN);
    fence(rig.channel(7, 3, ""));

    assertThat(fenceManyGroups()).hasSize(41).startsWith("/semel/v1/batch");
    assertThat(fenceManyGroups()).hasSize(40);
  }

  @Test
  void aFenceDoesNotQueueBehindUnansweredEffects() throws IOException {
    String busy =
        rig.serve(
            (request, responder) -> {
              if (!request.path().equals("/unanswered")) {
                service.handle(request, responder);
              }
            });
    rig.start(FENCED, "url = '" + busy + "'", TOKEN, "http = '1.1'", "timeout = '60s'");
    DestinationChannel old = rig.channel(7, 3, service.store());

    Result.OfFence reply =
        rig.call(
            (sender, then) -> {
              for (int sequence = 1; sequence <= MORE_THAN_THE_CONNECTIONS; sequence++) {
                sender.send(
                    old,
                    new EffectCall.Fenced(sequence, "/unanswered", new byte[0], null, 0),
                    (_, _) -> {});
              }
              sender.fence(rig.channel(7, 4, ""), null, then);
            });

    assertFenced(reply, 0);
  }

  @Test
  void takenIsPagedAndShowsWhatIsInProgress() {
    rig.send(channel, 1, "/charge", "{}");
    rig.send(channel, 2, "/slow", "{}");
    rig.send(channel, 4, "/decline", "{}");

    Result.Page first = (Result.Page) taken(0, 9, 2);
    Result.Page second = (Result.Page) taken(2, 9, 2);

    assertThat(first.effects())
        .extracting(it -> it.sequence() + " " + describe(it.answer()))
        .containsExactly("1 true 201 action 1", "2 in progress");
    assertThat(second.effects())
        .extracting(it -> it.sequence() + " " + describe(it.answer()))
        .containsExactly("4 false 402 action 2");
    assertThat(List.of(first.more(), second.more())).containsExactly(true, false);
    assertThat(rig.send(channel, 2, "/slow", "{}")).isEqualTo(new Result.InProgress());
  }

  @Test
  void aClosedEffectIsReportedAsClosed() {
    rig.send(channel, 1, "/charge", "{}");

    Result.OfFence reply =
        rig.call((it, then) -> it.closed(channel, List.of(new Range(1, 1)), 0, then));

    assertFenced(reply, 1);
    assertThat(rig.send(channel, 1, "/charge", "{}")).isEqualTo(new Result.Closed());
  }

  @Test
  void anotherBodyOrAnotherStoreIsAnAlarm() {
    rig.send(channel, 1, "/charge", "{}");

    assertThat(rig.send(channel, 1, "/charge", "[]")).isInstanceOf(Result.Alarm.class);
    assertThat(rig.send(rig.channel(7, 3, "other"), 2, "", "{}")).isInstanceOf(Result.Alarm.class);
    assertThat(actions).hasValue(1);
  }

  @Test
  void anEffectIsTakenOnlyWithinItsLeaseOrOneThatAFenceHasRenewed() {
    ReceiverTime then = ((Result.Fenced) fence(channel)).time();
    EffectCall call = new EffectCall.Fenced(1, "/charge", new byte[0], then, 0);

    assertThat(rig.send(channel, call)).isEqualTo(new Result.LeaseExpired());
    assertThat(actions).hasValue(0);

    assertFenced(rig.call((it, done) -> it.fence(channel, then.plusMillis(600_000), done)), 0);
    assertThat(rig.send(channel, call)).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void aReceiverThatLacksWhatItAcceptedIsAnAlarm() {
    rig.send(channel, 2, "/charge", "{}");
    List<Range> both = List.of(new Range(1, 2));

    Result ofCall = rig.send(channel, new EffectCall.Fenced(4, "", new byte[0], null, 3));
    Result.OfFence ofClosed = rig.call((it, then) -> it.closed(channel, both, 0, then));

    assertThat(List.of(ofCall, ofClosed))
        .extracting(result -> ((Result.Alarm) result).why())
        .allMatch(why -> why.contains("has lost effects that it accepted"));
    assertThat(actions).hasValue(1);
    assertFenced(rig.call((it, then) -> it.closed(channel, both, 1, then)), 2);
  }

  @Test
  void aReceiversCountOfReservationsIsRead() throws IOException {
    pretend(controlEcho(), "{\"store\":\"s\",\"highest\":2,\"reservations\":3}");
    assertThat(fence(channel)).isEqualTo(new Result.Fenced("s", 2, 3, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", ".7", "a.", "a.-7", "a b.7", "a.4611686018427387904"})
  void aClockThatCannotBeReadDoesNotSwitchTheLeaseOff(String clock) throws IOException {
    String reply = "{\"store\":\"s\",\"highest\":0}";
    pretend(controlEcho(), reply);
    assertThat(fence(channel)).isEqualTo(new Result.Fenced("s", 0, 0, null));

    pretend(controlEcho().add("semel-clock", clock), reply);
    assertThat(fence(channel)).isInstanceOf(Result.Failed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {ServiceAnswer.MAX_BODY_BYTES + 1, 20 << 20})
  void anOutcomeOfAnySizeIsCutAndFlagged(int bytes) throws IOException {
    String outcome = "x".repeat(bytes);
    pretend(Headers.of("semel-result", "accepted", "semel-effect", "00c0ffee1234-7-2-1"), outcome);
    ServiceAnswer direct = ((Result.Accepted) rig.send(channel, 1, "", "{}")).answer();
    String text = Base64.getEncoder().encodeToString(outcome.getBytes(UTF_8));
    pretend(controlEcho(), "{\"taken\":[[1,200,\"" + text + "\"]],\"through\":9}");
    ServiceAnswer listed = ((Result.Page) taken(0, 9, 9)).effects().getFirst().answer();

    for (ServiceAnswer answer : List.of(direct, listed)) {
      assertThat(describe(answer))
          .isEqualTo("true 200 " + "x".repeat(ServiceAnswer.MAX_BODY_BYTES));
      assertThat(answer.truncated()).isTrue();
    }
  }

  @Test
  void aWrongTokenDecidesNothing() throws IOException {
    rig.start(FENCED, url, "headers.authorization = 'Bearer wrong'");
    assertThat(rig.send(channel, 1, "", "{}")).isEqualTo(Result.Failed.ofStatus(401, 0));
  }

  @Test
  void aReplyThatEchoesAnotherEffectIsNoOutcome() throws IOException {
    pretend(Headers.of("semel-result", "accepted", "semel-effect", "00c0ffee1234-7-2-11"), "");
    assertThat(rig.send(channel, 1, "", "{}")).isInstanceOf(Result.Failed.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{\"through\":9}",
        "{\"taken\":[]}",
        "{\"taken\":[],\"through\":5}",
        "{\"taken\":[[3],[2]],\"through\":9}",
        "{\"taken\":[[10]],\"through\":9}",
        "{\"taken\":[[1,200]],\"through\":9}",
        "{\"taken\":[[1,99,\"\"]],\"through\":9}",
        "{\"taken\":[[1,200,\"*\"]],\"through\":9}"
      })
  void aMalformedPageIsNotBelieved(String page) throws IOException {
    pretend(controlEcho(), page);
    assertThat(taken(0, 9, 9)).isEqualTo(new Result.Failed("a malformed reply to taken", true, 0));
  }

  @Test
  void eachGroupKeepsToOneOfTheUrls() throws IOException {
    String even = rig.serve((request, responder) -> responder.respond(HttpResponse.text(502, "")));
    String odd = rig.serve((request, responder) -> responder.respond(HttpResponse.text(503, "")));
    rig.start(FENCED, "urls = ['" + even + "', '" + odd + "']");

    assertThat(List.of(0, 1, 2, 63))
        .extracting(group -> ((Result.Failed) fence(rig.channel(group, 1, ""))).why())
        .containsExactly("HTTP 502", "HTTP 503", "HTTP 502", "HTTP 503");
  }

  /** The probe alone would take a hundred seconds to make so many requests. */
  @Test
  @Timeout(60)
  void everySenderConnectsForItsFencesOnceTheServiceAnswers() throws InterruptedException {
    rig.addSenders(100);
    rig.watch();
    while (rig.requests.size() <= 100) {
      Thread.sleep(10);
    }
    assertThat(rig.requests).noneMatch(it -> it.headers().contains("semel-view"));
  }

  @Test
  @Timeout(60)
  void reachFollowsTheServiceWithoutAnyEffect() throws InterruptedException {
    rig.watch();
    while (!rig.reachable) {
      Thread.sleep(10);
    }
    rig.servers.getFirst().close();
    while (rig.reachable) {
      Thread.sleep(10);
    }
    assertThat(rig.requests).isNotEmpty().noneMatch(it -> it.headers().contains("semel-view"));
  }

  private void assertFenced(Result.OfFence reply, long highest) {
    Result.Fenced fenced = (Result.Fenced) reply;
    assertThat(fenced.store()).isEqualTo(service.store());
    assertThat(fenced.highestSequence()).isEqualTo(highest);
    assertThat(fenced.time()).isNotNull();
  }

  private static Headers controlEcho() {
    return Headers.of("semel-result", "ok", "semel-source", "00c0ffee1234-7-2");
  }

  private void pretend(Headers headers, String body) throws IOException {
    HttpResponse response = new HttpResponse(200, headers, body.getBytes(UTF_8));
    rig.start(FENCED, "url = '" + rig.serve((request, out) -> out.respond(response)) + "'");
  }

  private Result.OfFence fence(DestinationChannel from) {
    return rig.call((sender, then) -> sender.fence(from, null, then));
  }

  private Result.OfTaken taken(long after, long upTo, int limit) {
    return rig.call((sender, then) -> sender.taken(channel, after, upTo, limit, then));
  }

  private static String describe(ServiceAnswer answer) {
    return answer == null
        ? "in progress"
        : answer.succeeded() + " " + answer.status() + " " + new String(answer.body(), UTF_8);
  }
}
