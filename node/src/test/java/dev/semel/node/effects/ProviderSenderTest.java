package dev.semel.node.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.port.Result;
import dev.semel.http.Headers;
import dev.semel.http.HttpHandler;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.ServerOptions;
import dev.semel.node.cluster.Address;
import dev.semel.node.cluster.NodeEntry;
import dev.semel.node.local.FreePorts;
import dev.semel.node.security.Authority;
import dev.semel.node.security.Credentials;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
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
  private static final String KEYED = "kind = 'idempotency-key'\nkey-lifetime = '24h'";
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
    assertThat(List.of("content-type", "cko-idempotency-key", "authorization", "semel-view"))
        .extracting(name -> request.headers().get(name))
        .containsExactly(
            "application/x-www-form-urlencoded",
            "00c0ffee1234-7-2-42",
            "Bearer sk_$1_secret",
            null);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 201, done",
    "'', 402, refused",
    "'', 401, did nothing",
    "'', 429, did nothing",
    "'', 302, in doubt",
    "'', 409, in doubt",
    "'', 500, in doubt",
    "replies.done = [409], 409, done",
    "replies.refused = [403], 403, refused",
    "replies.retry = [503], 503, did nothing",
    "replies.doubt = [404], 404, in doubt",
    "replies.unknown = [500], 500, unknown"
  })
  void aStatusMeansWhatTheSettingsSay(String setting, int status, String meaning)
      throws IOException {
    answerWith(status, Headers.of("location", "/elsewhere"), setting);

    assertThat(meaning(rig.send(""))).isEqualTo(meaning);
    assertThat(rig.requests).as("no retry and no redirect").hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"7, 7000", "0, 0", "-3, 0", "soon, 0", "999999999999999999, 3600000"})
  void retryAfterIsPassedOn(String header, long millis) throws IOException {
    answerWith(429, Headers.of("retry-after", header), "");
    assertThat(rig.send("")).isEqualTo(new Result.Failed("HTTP 429", false, millis));
  }

  @Test
  void retryAfterMayBeADate() throws IOException {
    String date = DateFormatter.format(Date.from(Instant.now().plusSeconds(600)));
    answerWith(503, Headers.of("retry-after", date), "");
    assertThat(((Result.Failed) rig.send("")).retryAfterMillis()).isBetween(500_000L, 600_000L);
  }

  @Test
  void silenceIsDoubtButARefusedConnectionIsNot() throws IOException {
    String silent = rig.serve((request, responder) -> {});
    rig.start("kind = 'at-most-once'", "url = '" + silent + "'", "timeout = '2s'");
    assertThat(meaning(rig.send(""))).isEqualTo("in doubt");

    rig.start("kind = 'at-most-once'", "url = 'http://127.0.0.1:" + FreePorts.next() + "'");
    assertThat(meaning(rig.send(""))).isEqualTo("did nothing");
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
    assertThat(rig.destinations.reachable()).containsExactly("service");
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
    assertThat(rig.send("")).as("no client certificate").isInstanceOf(Result.Failed.class);
    assertThat(rig.requests).isEmpty();

    rig.start(base, trust, identity);
    assertThat(meaning(rig.send(""))).isEqualTo("done");
  }

  private void answerWith(int status, Headers headers, String setting) throws IOException {
    HttpResponse response = new HttpResponse(status, headers, new byte[0]);
    rig.start(KEYED, "url = '" + rig.serve((request, out) -> out.respond(response)) + "'", setting);
  }

  private static String meaning(Result.OfSend result) {
    return switch (result) {
      case Result.Accepted accepted -> accepted.answer().succeeded() ? "done" : "refused";
      case Result.Failed failed -> failed.maybeTaken() ? "in doubt" : "did nothing";
      case Result.Response _ -> "unknown";
      default -> result.toString();
    };
  }
}
