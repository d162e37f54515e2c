package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.ServerOptions;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.Result;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import io.netty.handler.codec.DateFormatter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls to services that know nothing of Semel. */
class ProviderSenderTest {
  private static final String ONCE = "kind = 'at-most-once'\nprovider = 'http-status'";
  private static final String KEYED =
      "kind = 'idempotency-key'\nkey-lifetime = '24h'\nprovider = 'http-status'";
  private static final HttpHandler OK = (request, out) -> out.respond(HttpResponse.text(200, ""));

  @TempDir Path folder;
  private Rig rig;

  @BeforeEach
  void start() {
    rig = new Rig(folder);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void theRequestIsShapedByTheSettings() throws IOException {
    rig.start(
        KEYED,
        "url = '" + rig.serve(OK) + "/v1'",
        "method = 'PUT'",
        "content-type = 'application/x-www-form-urlencoded'",
        "key-header = 'Cko-Idempotency-Key'",
        "headers.Authorization = 'Bearer ${env:API_KEY}'");

    rig.send(rig.channel(7, 1, ""), 42, "/charges?expand=x", "amount=5");

    HttpRequest request = rig.requests.getFirst();
    assertThat(request.method() + " " + request.target()).isEqualTo("PUT /v1/charges?expand=x");
    assertThat(request.body()).asString().isEqualTo("amount=5");
    assertThat(request.headers().getAll("user-agent")).isEqualTo("Semel");
    assertThat(List.of("content-type", "cko-idempotency-key", "authorization", "semel-view"))
        .extracting(name -> request.headers().get(name))
        .containsExactly(
            "application/x-www-form-urlencoded", "key-42", "Bearer sk_$1_secret", null);
  }

  @ParameterizedTest
  @ValueSource(ints = {201, 302, 307, 401, 408, 421, 503})
  void aReplyIsPassedOnAndNeverFollowedOrRepeated(int status) throws IOException {
    Result.Response response = reply(status, Headers.of("location", "/elsewhere"), new byte[0]);

    assertThat(response.status()).isEqualTo(status);
    assertThat(response.headers().apply("location")).isEqualTo("/elsewhere");
    assertThat(rig.requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 7000",
    "0, 0",
    "-3, 0",
    "soon, 0",
    "999999999999999999, 3600000",
    "4.0, 4000",
    "0.25, 250",
    "99999999999999999999999, 3600000",
    "NaN, 0",
    "'Wed, 21 Oct 2015 07:28:00 GMT, Wed, 21 Oct 2015 07:28:00 GMT, Wed, 21 Oct 2015 07:28:00', 0"
  })
  void retryAfterIsPassedOn(String header, long millis) throws IOException {
    assertThat(reply(429, Headers.of("retry-after", header), new byte[0]).retryAfterMillis())
        .isEqualTo(millis);
  }

  @ParameterizedTest
  @CsvSource({
    "no, no, RETRY",
    "yes, yes, REFUSED",
    "no, yes, DOUBT",
    "yes, no, DOUBT",
    "'no, no', no, RETRY",
    "'yes, no', 'yes, no', DOUBT"
  })
  void aRuleReadsEveryValueOfItsHeader(String first, String second, Meaning meaning)
      throws IOException {
    Result.Response response =
        reply(
            422,
            Headers.of("processed", first, "processed", second),
            "{}".getBytes(UTF_8),
            "replies.retry = [{ header = 'processed', is = 'no' }]");

    assertThat(
            rig.destinations
                .declared()
                .getFirst()
                .replies()
                .read("", null, new byte[0], response)
                .meaning())
        .isEqualTo(meaning);
  }

  @Test
  void retryAfterMayBeADate() throws IOException {
    String date = DateFormatter.format(Date.from(Instant.now().plusSeconds(600)));
    assertThat(reply(503, Headers.of("retry-after", date), new byte[0]).retryAfterMillis())
        .isBetween(500_000L, 600_000L);
  }

  @Test
  void aReplyThatCannotBeReadStillEndsItsCallInDoubt() {
    List<Result.OfSend> results = new ArrayList<>();
    Function<HttpResponse, Result.OfSend> failing =
        _ -> {
          throw new IllegalArgumentException("sk_echoed_secret");
        };

    new HttpAttempt<>(100, failing, results::add, results::add)
        .onResponse(HttpResponse.text(429, ""));

    String why = "HTTP 429 could not be read: java.lang.IllegalArgumentException";
    assertThat(results).containsExactly(new Result.Failed(why, true, 0));
  }

  @Test
  void anEncodedBodyIsDecodedOrFlagged() throws IOException {
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(gzip)) {
      out.write("paid".getBytes(UTF_8));
    }

    Result.Response known = reply(201, Headers.of("content-encoding", "gzip"), gzip.toByteArray());
    Result.Response other = reply(201, Headers.of("content-encoding", "br"), gzip.toByteArray());

    assertThat(known.body()).asString(UTF_8).isEqualTo("paid");
    assertThat(other.body()).isEmpty();
    assertThat(List.of(known.truncated(), other.truncated())).containsExactly(false, true);
    assertThat(other.status()).isEqualTo(201);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void aBodyOfAnyLengthGivesItsStatusAndItsStart(String http) throws IOException {
    Result.Response response =
        reply(201, new Headers(), new byte[20 << 20], "http = '" + http + "'");

    assertThat(response.status()).isEqualTo(201);
    assertThat(response.truncated()).isTrue();
    assertThat(response.body().length).isEqualTo(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void aCallThatHasMissedItsDeadlineIsNotSent(String http) throws IOException {
    rig.start(KEYED, "url = '" + rig.serve(OK) + "'", "http = '" + http + "'");
    EffectCall late = new EffectCall.ThirdParty(1, "/late", new byte[0], "key", () -> true);

    assertThat(meaning(rig.send(rig.channel(7, 1, ""), late))).isEqualTo("did nothing");
    assertThat(meaning(rig.send("/timely"))).isEqualTo("HTTP 200");
    assertThat(rig.requests).extracting(HttpRequest::path).containsExactly("/timely");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void aCallIsNotSentBeforeItsDeadlineAllowsItsConnection(String http) throws IOException {
    rig.start(KEYED, "url = '" + rig.serve(OK) + "'", "http = '" + http + "'");
    long beganNanos = System.nanoTime();
    List<Long> asked = new CopyOnWriteArrayList<>();
    Deadline deadline =
        new Deadline() {
          @Override
          public boolean hasPassed() {
            return asked.size() < 2;
          }

          @Override
          public boolean mayUse(long openedNanos, Runnable again) {
            asked.add(openedNanos);
            if (asked.size() == 1) {
              again.run();
            }
            return asked.size() > 1;
          }
        };
    EffectCall call = new EffectCall.ThirdParty(1, "/", new byte[0], "key", deadline);

    assertThat(meaning(rig.send(rig.channel(7, 1, ""), call))).isEqualTo("HTTP 200");
    assertThat(asked).containsOnly(asked.getFirst());
    assertThat(asked.getFirst() - beganNanos).isBetween(0L, System.nanoTime() - beganNanos);
  }

  @Test
  void silenceIsDoubtButARefusedConnectionIsNot() throws IOException {
    String silent = rig.serve((request, responder) -> {});
    rig.start(ONCE, "url = '" + silent + "'", "timeout = '2s'");
    assertThat(meaning(rig.send(""))).isEqualTo("in doubt");

    rig.start(ONCE, "url = 'http://127.0.0.1:" + FreePorts.next() + "'");
    assertThat(meaning(rig.send(""))).isEqualTo("did nothing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  @Timeout(60)
  void aProbeOfANamedPathFollowsTheServiceAndCarriesNoCredentials(String http) throws Exception {
    AtomicInteger status = new AtomicInteger(503);
    String url = rig.serve((request, out) -> out.respond(HttpResponse.text(status.get(), "")));
    rig.start(
        ONCE,
        "url = '" + url + "/v1'",
        "probe-path = '/health'",
        "http = '" + http + "'",
        "headers.authorization = '${env:API_KEY}'");
    rig.reachable = true;
    rig.watch();
    while (rig.reachable) {
      Thread.sleep(10);
    }
    status.set(401);
    while (!rig.reachable) {
      Thread.sleep(10);
    }

    assertThat(rig.requests)
        .noneMatch(request -> request.headers().contains("authorization"))
        .extracting(request -> request.method() + " " + request.path())
        .containsOnly("GET /health");
  }

  @Test
  @Timeout(60)
  void aSecretFileIsFollowedWhileTheNodeRuns() throws IOException, InterruptedException {
    Files.writeString(folder.resolve("token"), "\uFEFFfirst\r\n");
    rig.start(KEYED, "url = '" + rig.serve(OK) + "'", "headers.x-token = '${file:token}'");
    rig.watch();
    rig.send("");

    Files.writeString(folder.resolve("token"), "second\n");
    while (!rig.requests.getLast().headers().get("x-token").equals("second")) {
      Thread.sleep(50);
      rig.send("");
    }

    assertThat(rig.requests.getFirst().headers().get("x-token")).isEqualTo("first");
    assertThat(rig.reachable).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void tlsChecksBothEnds(String http) throws Exception {
    Credentials files = new Credentials(folder);
    Address any = Address.parse("127.0.0.1:1");
    Authority.complete(files, List.of(new NodeEntry(1, any, any, "", NodeEntry.State.ACTIVE)));
    String host = rig.serve(new ServerOptions().tls(files.mutualTls(1)), OK);
    String base = KEYED + "\nhttp = '" + http + "'\nurl = 'https://" + host + "'";
    String trust = "tls.authority = 'ca.pem'";
    String identity = "tls.certificate = 'node-1.pem'\ntls.key = 'node-1-key.pem'";

    rig.start(base, identity);
    assertThat(meaning(rig.send(""))).as("an unknown authority").isEqualTo("did nothing");
    rig.start(base.replace("127.0.0.1", "localhost"), trust, identity);
    assertThat(meaning(rig.send(""))).as("another host's certificate").isEqualTo("did nothing");
    rig.start(base, trust);
    assertThat(meaning(rig.send(""))).as("no client certificate").isEqualTo("did nothing");
    assertThat(rig.requests).isEmpty();

    rig.start(base, trust, identity);
    assertThat(meaning(rig.send(""))).isEqualTo("HTTP 200");
  }

  private Result.Response reply(int status, Headers headers, byte[] body, String... settings)
      throws IOException {
    HttpResponse response = new HttpResponse(status, headers, body);
    String url = "url = '" + rig.serve((request, out) -> out.respond(response)) + "'";
    rig.start(KEYED, url, String.join("\n", settings));
    return (Result.Response) rig.send("");
  }

  private static String meaning(Result.OfSend result) {
    return switch (result) {
      case Result.Failed failed -> failed.maybeTaken() ? "in doubt" : "did nothing";
      default -> result.toString();
    };
  }
}
