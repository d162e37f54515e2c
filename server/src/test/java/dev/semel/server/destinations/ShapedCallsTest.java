package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.tracing.Tracing;
import dev.semel.server.tracing.TracingSettings;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls with their own method and headers, a signature or a token, over real sockets. */
class ShapedCallsTest {
  private static final String ONCE = "kind = 'at-most-once'\nreplies.done = [200]";

  @AutoClose private final Rig rig;
  private final Path folder;
  private final AtomicInteger issued = new AtomicInteger();
  private volatile boolean issuerIsUp = true;
  private volatile int lifeSeconds = 3600;
  private volatile String revoked = "";

  ShapedCallsTest(@TempDir Path folder) {
    this.folder = folder;
    rig = new Rig(folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void aCallHasItsOwnMethodAndHeadersAndIsSigned(String http) throws Exception {
    rig.start(
        ONCE,
        service(),
        "http = '" + http + "'",
        "allow = { methods = 'delete', headers = ['If-Match'] }",
        "sign = { scheme = 'standard-webhooks', secret = 'whsec_a2V5' }");
    assertThat(send(new Shape("DELETE", Map.of("if-match", "7")))).hasToString("HTTP 200");

    HttpRequest call = rig.requests.getFirst();
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec("key".getBytes(UTF_8), "HmacSHA256"));
    byte[] expected =
        mac.doFinal(("k." + call.headers().get("webhook-timestamp") + ".{}").getBytes(UTF_8));
    assertThat(call.method()).isEqualTo("DELETE");
    assertThat(call.headers().get("webhook-timestamp")).isEqualTo("1234");
    assertThat(call.headers().get("if-match")).isEqualTo("7");
    assertThat(call.headers().get("webhook-id")).isEqualTo("k");
    assertThat(call.headers().get("webhook-signature"))
        .isEqualTo("v1," + Base64.getEncoder().encodeToString(expected));

    assertNotTaken(send(new Shape("", Map.of("shop", "a"))), "allow.headers");
    assertThat(rig.requests).hasSize(1);
  }

  @Test
  void aRefusedTokenIsNoVerdictThoughARuleMatchesAndIsReplaced() throws IOException {
    startWithTokens("replies.refused = [{ status = [400, 401], field = 'error' }]");
    HttpRequest asked = rig.requests.getFirst();
    assertThat(asked.headers().get("authorization"))
        .isEqualTo(
            "Basic " + Base64.getEncoder().encodeToString("shop:sk_%241_secret".getBytes(UTF_8)));
    assertThat(asked.body()).asString(UTF_8).isEqualTo("grant_type=client_credentials&scope=a+b");

    revoked = "Bearer t1";
    assertNotTaken(rig.send("/act"), "refused the OAuth token");
    await().until(() -> rig.send("/act") instanceof Result.Response);
    assertThat(rig.requests)
        .filteredOn(it -> it.target().equals("/act"))
        .extracting(it -> it.headers().get("authorization"))
        .containsExactly("Bearer t1", "Bearer t1", "Bearer t2");
  }

  @Test
  void aRefusedTokenIsNoSuccessAndNoProofThatNothingWasDone() throws IOException {
    startWithTokens("replies.duplicate = [{ status = [401, 409], field = 'error' }]");
    revoked = "Bearer t1";
    assertThat(((Result.Failed) rig.send("/act")).maybeTaken()).isTrue();
  }

  @Test
  void oneForbiddenCallStopsNoOthersThoughNoNewTokenComes() throws IOException {
    startWithTokens("replies.retry = [401]");
    issuerIsUp = false;
    assertThat(rig.send("/forbidden")).hasToString("HTTP 401");
    await().untilAsserted(() -> assertThat(rig.send("/act")).hasToString("HTTP 200"));
  }

  /** Each token but the first is refused during its pause. */
  @Test
  void noAtMostOnceCallFollowsOneThatItsTokenHasLeftUnknown() throws IOException {
    startWithTokens("replies.unknown = [401]");
    for (int i = 1; i <= 5; i++) {
      revoked = "Bearer t" + i;
      assertThat(rig.send("/act")).hasToString("HTTP 401");
      Result next = await().until(() -> rig.send("/act"), Result.Response.class::isInstance);
      assertThat(next).hasToString("HTTP 200");
    }
  }

  @Test
  void norDoesACallWhoseKeyTheProviderIgnores() throws IOException {
    startWithTokens("provider = 'paypal'", "replies.doubt = [{ status = 401, field = 'error' }]");
    issuerIsUp = false;
    revoked = "Bearer t1";
    assertThat(rig.send("/act")).hasToString("HTTP 401");

    assertNotTaken(rig.send("/act"), "token");
    assertThat(rig.send("/v2/checkout/orders")).hasToString("HTTP 401");
  }

  @Test
  void tokensThatHaveWorkedDoNotLengthenTheNextOnesPause() throws IOException {
    startWithTokens("replies.unknown = [401]");
    for (int i = 1; i <= 14; i++) {
      if (i <= 10) {
        await().untilAsserted(() -> assertThat(rig.send("/act")).hasToString("HTTP 200"));
      }
      revoked = "Bearer t" + i;
      await()
          .atMost(Duration.ofSeconds(20))
          .untilAsserted(() -> assertThat(rig.send("/act")).hasToString("HTTP 401"));
    }
  }

  @Test
  void anIssuerIsNotAskedAgainWithinItsRetryAfter() throws IOException {
    List<Long> askedNanos = new CopyOnWriteArrayList<>();
    String issuer =
        rig.serve(
            (_, out) -> {
              askedNanos.add(System.nanoTime());
              HttpResponse limited = json(429, "{}");
              limited.headers().add("retry-after", "2");
              out.respond(askedNanos.size() == 1 ? limited : json(200, "{'access_token': 't'}"));
            });
    rig.start(
        ONCE,
        service(),
        "oauth = { token-url = '" + issuer + "/token', client-id = 'shop', client-secret = 's' }");
    rig.watch();

    await().until(() -> rig.send("/act") instanceof Result.Response);

    assertThat(Duration.ofNanos(askedNanos.get(1) - askedNanos.get(0)))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
  }

  @Test
  void aTokenThatReplacesARefusedOneStaysInUseForItsPause() {
    long hour = 3_600_000;
    var token =
        new AccessTokens.Token(
            AsciiString.of("t"), System.nanoTime(), System.currentTimeMillis(), 4 * hour, hour);
    token.onRefused(false);
    assertThat(token.isRefused()).isFalse();
  }

  @Test
  void tracingLeavesACallsOwnTraceparentAlone() throws IOException {
    String own = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-00";
    rig.start(ONCE, service(), "allow.headers = ['traceparent']");
    var table =
        new SettingsTable(
            new TomlMapper()
                .readTree(
                    "endpoint = '%s'".formatted(rig.serve((_, out) -> out.respond(json(200, ""))))),
            Path.of(""));
    rig.destinations.traceWith(new Tracing(TracingSettings.read(table), 1, secret -> secret));
    var intent =
        new Intent("", "", "", new byte[0], "", null, new Shape("", Map.of("traceparent", own)));
    var row = new EffectRow(1, new AppKey("a", "k", new byte[0]), intent, EffectProgress.PLAIN);
    byte[] commands = own.replace('a', 'c').getBytes(UTF_8);

    send(row.withFields(row.fields().with(EffectField.TRACE, commands)).shapeAsSent());

    assertThat(rig.requests.getFirst().headers().get("traceparent")).isEqualTo(own);
  }

  @ParameterizedTest
  @CsvSource({"1.1, true", "1.1, false", "2, true", "2, false"})
  void aStoppedCallIsNotWrittenAndSpoilsNoOther(String http, boolean fenced) throws IOException {
    rig.start(
        fenced ? "kind = 'fenced'" : "provider = 'stripe'", service(), "http = '" + http + "'");
    CallStop stop = sequence -> sequence == 2;
    Map<Long, Result> results = new ConcurrentHashMap<>();
    rig.<Boolean>call(
        (sender, done) -> {
          for (long i = 1; i <= 3; i++) {
            EffectCall call =
                fenced
                    ? new EffectCall.Fenced(i, "/" + i, new byte[0], null, null, 0, 0, stop)
                    : new EffectCall.ThirdParty(
                        i, "/" + i, new byte[0], null, "k", () -> false, stop, () -> 0);
            sender.send(rig.channel(7, 1, "store"), call, results::put);
          }
          done.accept(true);
        });
    await().until(() -> results.size() == 3);

    assertThat(results).containsEntry(2L, CallStop.STOPPED);
    assertThat(rig.requests).extracting(HttpRequest::target).containsExactlyInAnyOrder("/1", "/3");
  }

  @Test
  void aWaitUntilADateIsMeasuredOnTheServicesClock() {
    Headers headers =
        Headers.of(
            "date",
            "Mon, 01 Jan 2001 00:00:00 GMT",
            "retry-after",
            "Mon, 01 Jan 2001 00:00:30 GMT");
    assertThat(CallFailures.retryAfterMillis(new HttpResponse(429, headers, new byte[0], false)))
        .isEqualTo(30_000);
  }

  @Test
  void aCompressedTokenIsRead() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(json(200, "{'access_token': 'packed'}").body());
    }
    var answer =
        new HttpResponse(200, Headers.of("content-encoding", "gzip"), packed.toByteArray(), false);
    String issuer = rig.serve((_, out) -> out.respond(answer));
    rig.start(
        ONCE,
        service(),
        "oauth = { token-url = '%s', client-id = 'a', client-secret = 'b' }".formatted(issuer));
    rig.watch();
    await().untilAsserted(() -> assertThat(rig.send("/act")).hasToString("HTTP 200"));
  }

  @Test
  void noCallIsSentWithATokenThatHasExpired() throws IOException {
    lifeSeconds = 1;
    startWithTokens("");
    issuerIsUp = false;
    await().untilAsserted(() -> assertNotTaken(rig.send("/act"), "gives no token: HTTP 503"));
    assertNotTaken(rig.send("/late"), "token");
    assertThat(rig.requests).extracting(HttpRequest::target).doesNotContain("/late");

    issuerIsUp = true;
    await().until(() -> rig.send("/act") instanceof Result.Response);
  }

  @Test
  @Timeout(60)
  void aTokenThatAgedWhileTheMachineWasSuspendedIsRenewedAtOnce() throws InterruptedException {
    long hour = 3_600_000;
    var token =
        new AccessTokens.Token(
            AsciiString.of("t"), System.nanoTime(), System.currentTimeMillis() - hour, hour, 0);
    token.awaitRenewal();
    assertThat(token.isSpent()).isTrue();
  }

  /** Some issuers give the same token until it expires, with the whole seconds that it has left. */
  @Test
  void aTokenWithNoLifeLeftIsNotUsed() throws IOException {
    lifeSeconds = 1;
    startWithTokens("");
    lifeSeconds = 0;
    await().untilAsserted(() -> assertNotTaken(rig.send("/act"), "has expired"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      allow.headers = ['Authorization'] | no secret
      allow.headers = ['host'] | Semel sets
      allow.methods = ['TRACE'] | may list
      sign = { scheme = 'svix', secret = '${env:API_KEY}' } | must be Base64
      sign = { scheme = 'hmac', secret = 'a', header = 'sig', content = '{timestamp}{body}' } | timestamp-header is missing
      oauth = { token-url = 'http://localhost', client-id = 1, client-secret = '${env:NONE}' } | NONE is not set
      """)
  void aBadSettingIsNamed(String setting, String words) {
    assertThatThrownBy(() -> Rig.configure(folder, ONCE + "\nurl = 'http://localhost'\n" + setting))
        .hasMessageContaining(words)
        .hasMessageNotContaining("sk_");
  }

  private void startWithTokens(String rule) throws IOException {
    startWithTokens(ONCE, rule);
  }

  private void startWithTokens(String kind, String rule) throws IOException {
    String issuer =
        rig.serve(
            (_, out) ->
                out.respond(
                    json(
                        issuerIsUp ? 200 : 503,
                        "{'access_token': 't%d', 'expires_in': %d}"
                            .formatted(issued.incrementAndGet(), lifeSeconds))));
    rig.start(
        kind,
        service(),
        rule,
        "oauth = { token-url = '%s/token', client-id = 'shop', client-secret = '${env:API_KEY}', scope = ['a', 'b'] }"
            .formatted(issuer));
    assertNotTaken(rig.send("/act"), "waits for a new OAuth token");
    rig.watch();
    await().until(() -> rig.send("/act") instanceof Result.Response);
  }

  private String service() throws IOException {
    return "url = '%s'"
        .formatted(
            rig.serve(
                (call, out) ->
                    out.respond(
                        revoked.equals(call.headers().get("authorization"))
                                || call.target().equals("/forbidden")
                            ? json(401, "{'error': 'expired'}")
                            : json(200, "{}"))));
  }

  private Result.OfSend send(Shape shape) {
    return rig.send(
        rig.channel(7, 1, ""),
        new EffectCall.ThirdParty(
            1,
            "/act",
            "{}".getBytes(UTF_8),
            shape,
            "k",
            () -> false,
            CallStop.NEVER,
            () -> 1_234_000));
  }

  private static HttpResponse json(int status, String text) {
    return HttpResponse.json(status, text.replace('\'', '"').getBytes(UTF_8));
  }

  private static void assertNotTaken(Result.OfSend result, String words) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Failed.class,
            failed -> {
              assertThat(failed.maybeTaken()).isFalse();
              assertThat(failed.why()).contains(words);
            });
  }
}
