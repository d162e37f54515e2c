package dev.semel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.Exchange;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.ServerOptions;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that are written from parts of arrays, and read where they lie. */
class InPlaceTest extends Loopback {
  private static final AsciiString ID = AsciiString.cached("id");
  private static final AsciiString PREFIX = AsciiString.cached("call-");
  private static final int ROUNDS = 60;

  private static final HttpHandler MIRROR =
      (request, out) -> {
        byte[] id = ("<" + request.headers().get(ID) + ">").getBytes(US_ASCII);
        String text = request.target() + " " + new String(request.body(), US_ASCII);
        out.respond(HttpResponse.text(200, text), ID, new LentText().pointAt(id, 1, id.length - 2));
      };

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneObjectMakesEachRequestFromWithinTheLastOnesResult(boolean http2) throws Exception {
    Repeating exchange =
        new Repeating(client(serve(new ServerOptions(), MIRROR), new ClientOptions().http2(http2)));

    exchange.next();

    assertThat(exchange.ended.get())
        .isEqualTo(
            IntStream.range(0, ROUNDS).mapToObj(it -> "/to/" + it + " " + bodyOf(it)).toList());
    assertThat(exchange.inPlace).isEqualTo(http2 ? ROUNDS / 3 : 0);
  }

  @Test
  void headersThatAreKeptDoNotChangeWithLaterMessages() throws Exception {
    List<HttpRequest> requests = new CopyOnWriteArrayList<>();
    HttpHandler keeping =
        (request, out) -> {
          requests.add(request);
          MIRROR.handle(request, out);
        };
    HttpClient client = client(serve(new ServerOptions(), keeping), new ClientOptions());
    List<HttpResponse> responses = new ArrayList<>();

    for (int round = 0; round < ROUNDS; round++) {
      byte[] body = bodyOf(round).getBytes(US_ASCII);
      responses.add(
          client.send(HttpRequest.post("/", Headers.of(ID, "call-" + round), body), WAIT).get());
    }

    for (int round = 0; round < ROUNDS; round++) {
      assertThat(requests.get(round).headers().get(ID)).isEqualTo("call-" + round);
      assertThat(requests.get(round).body()).asString(US_ASCII).isEqualTo(bodyOf(round));
      assertThat(responses.get(round).headers().get(ID)).isEqualTo("call-" + round);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"call-7", "call-070", "call-170", "call-7 0", "cell-70", "70", ""})
  void aNumberedValueHasOneSpelling(String other) {
    for (String text : List.of("call-70", other)) {
      LentText lent = new LentText().pointAt(("<" + text).getBytes(US_ASCII), 1, text.length());
      for (CharSequence value : List.of(text, lent)) {
        assertThat(Headers.of(ID, value).isNumbered(ID, PREFIX, 70)).isEqualTo(!text.equals(other));
      }
    }
  }

  /** Every third body takes several frames. */
  private static String bodyOf(int round) {
    return Integer.toString(round).repeat(round % 3 == 0 ? 20_000 : round % 4);
  }

  private static final class Repeating extends Exchange {
    final CompletableFuture<List<String>> ended = new CompletableFuture<>();
    private final List<String> answers = new ArrayList<>();
    private final HttpClient client;
    int inPlace;

    Repeating(HttpClient client) {
      this.client = client;
    }

    void next() {
      int round = answers.size();
      if (round == ROUNDS) {
        ended.complete(answers);
        return;
      }
      String tail = Integer.toString(round);
      byte[] bytes = ("<" + tail + bodyOf(round) + ">").getBytes(US_ASCII);
      begin("POST", "/to/", WAIT, round % 2 == 0);
      targetTail(bytes, 1, tail.length());
      if (!bodyOf(round).isEmpty()) {
        body(bytes, 1 + tail.length(), bodyOf(round).length());
      }
      client.send(this);
    }

    @Override
    protected void writeFields(FieldWriter out) {
      out.number(ID, PREFIX, answers.size());
    }

    @Override
    protected boolean onWhole(int status, Headers fields, byte[] bytes, int offset, int length) {
      if (answers.size() % 3 == 1) {
        return false;
      }
      inPlace++;
      onAnswer(fields, new String(bytes, offset, length, US_ASCII));
      return true;
    }

    @Override
    public void onResponse(HttpResponse response) {
      onAnswer(response.headers(), response.bodyText());
    }

    private void onAnswer(Headers fields, String text) {
      answers.add(fields.isNumbered(ID, PREFIX, answers.size()) ? text : "another call's answer");
      next();
    }

    @Override
    public void onFailure(HttpFailure failure) {
      ended.completeExceptionally(failure);
    }
  }
}
