package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs of calls over HTTP/2, whose plain successes are read where they lie. */
class CallRunsTest {
  private static final String KEYED =
      "kind = 'idempotency-key'\nkey-lifetime = '24h'\nprovider = 'http-status'";
  private static final byte[] JSON = "{}".getBytes(UTF_8);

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

  private void serve(String settings, Function<HttpRequest, HttpResponse> service)
      throws IOException {
    String url = rig.serve((request, out) -> out.respond(service.apply(request)));
    rig.start(settings, "http = '2'", "url = '" + url + "'");
  }

  /** Sends sequences 11 to 13, with their numbers as paths, bodies and keys. */
  private List<Result.OfSend> sendRun(EffectCall first) {
    CallRun run = new CallRun(11, 1);
    for (int i = 11; i <= 13; i++) {
      Shape shape = i == 13 ? new Shape("", Map.of(Shape.TRACEPARENT, "trace")) : null;
      String key = first instanceof EffectCall.ThirdParty ? "key-" + i : null;
      run.add("/" + i, ("body-" + i).getBytes(UTF_8), shape, key);
    }
    Map<Long, Result.OfSend> results = new TreeMap<>();
    return rig.call(
        (sender, then) ->
            sender.sendRun(
                rig.channel(7, 1, "store"),
                first,
                run,
                (sequence, result) -> {
                  results.put(sequence, result);
                  if (results.size() == 3) {
                    then.accept(List.copyOf(results.values()));
                  }
                }));
  }

  private static EffectCall keyed(Deadline deadline, CallStop stop) {
    return new EffectCall.ThirdParty(11, "/11", JSON, null, "key-11", deadline, stop, () -> 0);
  }

  @Test
  void eachCallHasItsOwnPathBodyKeyAndHeaders() throws IOException {
    serve(KEYED, _ -> new HttpResponse(200, new Headers(), JSON));

    assertThat(sendRun(keyed(() -> false, CallStop.NEVER)))
        .allMatch(it -> it instanceof Result.Response reply && reply.status() == 200);
    assertThat(rig.requests)
        .extracting(
            it ->
                String.join(
                    " ",
                    it.target(),
                    new String(it.body(), UTF_8),
                    it.headers().get("idempotency-key"),
                    it.headers().get(Shape.TRACEPARENT)))
        .containsExactly(
            "/11 body-11 key-11 null", "/12 body-12 key-12 null", "/13 body-13 key-13 trace");
  }

  @Test
  void theStopIsAskedAboutEachCall() throws IOException {
    serve(KEYED, _ -> new HttpResponse(200, new Headers(), JSON));

    assertThat(sendRun(keyed(() -> false, sequence -> sequence == 12)).get(1))
        .isEqualTo(CallStop.STOPPED);
    assertThat(rig.requests).extracting(HttpRequest::target).containsExactly("/11", "/13");
  }

  @Test
  void theDeadlineHoldsForEveryCall() throws IOException {
    serve(KEYED, _ -> new HttpResponse(200, new Headers(), JSON));

    assertThat(sendRun(keyed(() -> true, CallStop.NEVER)))
        .allMatch(it -> it instanceof Result.Failed failed && !failed.maybeTaken());
    assertThat(rig.requests).isEmpty();
  }

  @Test
  void aSuccessKeepsItsHeadersIfTheyCanMakeItAPage() throws IOException {
    Headers html = Headers.of("content-type", "text/html");
    serve(KEYED, _ -> new HttpResponse(200, html, "<p>Wait</p>".getBytes(UTF_8)));

    Result.Response reply = (Result.Response) sendRun(keyed(() -> false, CallStop.NEVER)).get(0);
    assertThat(reply.headers().apply("content-type")).isEqualTo("text/html");
  }

  @Test
  void aReceiversAnswerCountsOnlyIfItEchoesItsOwnCallAndIsUnpacked() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(JSON);
    }
    serve(
        "kind = 'fenced'",
        request -> {
          String id = request.headers().get("semel-effect");
          Headers fields =
              Headers.of("semel-result", "accepted", "semel-effect", id.replace("-2-12", "-2-11"));
          return id.endsWith("-11")
              ? new HttpResponse(201, fields.add("content-encoding", "gzip"), packed.toByteArray())
              : new HttpResponse(201, fields, JSON);
        });

    List<Result.OfSend> results = sendRun(new EffectCall.Fenced(11, "/11", JSON, null, 9));
    assertThat(((Result.Accepted) results.get(0)).body()).isEqualTo(JSON);
    assertThat(results.get(1)).isInstanceOf(Result.Failed.class);
    assertThat(((Result.Accepted) results.get(2)).answer().status()).isEqualTo(201);
    assertThat(rig.requests).allMatch(it -> "9".equals(it.headers().get("semel-acknowledged")));
  }
}
