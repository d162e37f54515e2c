package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterTest {
  @ParameterizedTest
  @CsvSource({
    "200, /records, 127.0.0.1:7001",
    "200, /records, [::ffff:127.0.0.1]:7001",
    "200, /records, localhost",
    "200, /records, upstream",
    "200, /records, Semel.Example.:7001",
    "200, /health, other.example",
    "403, /records, other.example:7001",
    "403, /records, 127.0.0.1.other.example",
    "403, /records, localhost.other.example"
  })
  void aNodeWithoutTokensAnswersOnlyUnderItsOwnNames(int status, String path, String host) {
    Router router = new Router(Tokens.NONE, List.of("semel.example"));
    Router.Handler ok = (_, to) -> to.respond(new HttpResponse(200, new Headers(), new byte[0]));
    router.add("GET", "/records", Access.CLIENT, ok);
    router.add("GET", "/health", Access.OPEN, ok);
    List<HttpResponse> responses = new ArrayList<>();

    router.handle(
        HttpRequest.get(path, Headers.of("host", host)),
        new Responder() {
          @Override
          public void respond(HttpResponse response) {
            responses.add(response);
          }

          @Override
          public EventLoop loop() {
            throw new UnsupportedOperationException();
          }
        });

    assertThat(responses).extracting(HttpResponse::status).containsExactly(status);
  }
}
