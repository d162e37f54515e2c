package dev.semel.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.ServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** HTTP/1.1 as other programs write it. */
class Http1WireTest extends Loopback {
  private static final String LAST = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

  @Test
  void aSecondAnswerToOneRequestIsNotGivenToTheNext() throws Exception {
    String answer = "HTTP/1.1 %d Any\r\ncontent-length: 0\r\n\r\n";
    try (ServerSocket listener = listen()) {
      ClientOptions options = new ClientOptions().http2(false).maxConnections(1);
      HttpClient client = client(url(listener.getLocalPort()), options);
      var first = client.send(post(new byte[0]), WAIT);
      var next = client.send(post(new byte[0]), WAIT);
      for (String reply :
          List.of(answer.formatted(200) + answer.formatted(402), answer.formatted(201))) {
        try (Socket server = listener.accept()) {
          assertThat(server.getInputStream().read(new byte[1000])).isPositive();
          server.getOutputStream().write(reply.getBytes(US_ASCII));
          assertThat(first.get().status()).isEqualTo(200);
        }
      }
      assertThat(next.get().status()).isEqualTo(201);
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    URI url =
        serve(
            new ServerOptions(),
            (request, responder) ->
                CompletableFuture.runAsync(
                    () -> responder.respond(HttpResponse.text(200, "<" + request.target() + ">"))));
    StringBuilder requests = new StringBuilder();
    String[] answers = new String[100];
    for (int i = 0; i < answers.length; i++) {
      requests.append("GET /").append(i).append(" HTTP/1.1\r\n\r\n");
      answers[i] = "</" + i + ">";
    }

    assertThat(talk(url, requests + LAST)).containsSubsequence(answers).endsWith("</last>");
  }

  @Test
  void aClientThatClosesItsHalfStillGetsItsDatedAnswers() throws Exception {
    URI url =
        serve(
            new ServerOptions(),
            (request, out) ->
                CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)
                    .execute(() -> out.respond(HttpResponse.text(200, request.target()))));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      socket.setSoTimeout((int) WAIT);
      String requests = "GET /one HTTP/1.1\r\n\r\nGET /two HTTP/1.1\r\n\r\nGET /cut HT";
      socket.getOutputStream().write(requests.getBytes(US_ASCII));
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .containsSubsequence("/one", "/two")
          .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
    }
  }

  @Test
  void aWholeUrlAsTheTargetCountsAsItsPathAndQuery() throws Exception {
    URI url =
        serve(
            new ServerOptions(),
            (request, out) -> out.respond(HttpResponse.text(200, "<" + request.target() + ">")));
    String requests =
        """
        GET http://localhost:7400/v1/a%2Fb?c=d HTTP/1.1

        GET HTTPS://localhost?e=/f HTTP/1.1

        GET /g?h=http://localhost/i HTTP/1.1

        """
            .replace("\n", "\r\n");

    assertThat(talk(url, requests + LAST))
        .containsSubsequence("</v1/a%2Fb?c=d>", "</?e=/f>", "</g?h=http://localhost/i>");
  }

  @Test
  void readsChunksAndDeclinesAnUpgrade() throws Exception {
    String request =
        """
        POST / HTTP/1.1
        Connection: Upgrade, HTTP2-Settings
        Upgrade: h2c
        HTTP2-Settings: AAMAAABk
        Transfer-Encoding: chunked

        2
        ab
        3
        cde
        0

        """
            .replace("\n", "\r\n");

    assertThat(talk(serve(new ServerOptions(), ECHO), request + LAST))
        .startsWith("HTTP/1.1 200")
        .contains("\r\n\r\nabcde");
  }

  @Test
  void invitesABodyOnlyIfItFits() throws Exception {
    URI url = serve(new ServerOptions().maxBodyBytes(2), ECHO);
    String head = "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: ";

    assertThat(talk(url, head + "2\r\n\r\nab" + LAST))
        .containsSubsequence("HTTP/1.1 100", "HTTP/1.1 200", "\r\n\r\nab");
    assertThat(talk(url, head + "3\r\n\r\n")).startsWith("HTTP/1.1 413");
  }

  @Test
  void aResponseToHeadHasALengthAndNoBody() throws Exception {
    URI url =
        serve(new ServerOptions(), (request, out) -> out.respond(HttpResponse.text(200, "four")));

    assertThat(talk(url, "HEAD / HTTP/1.0\r\n\r\n")).contains("length: 4").endsWith("\r\n\r\n");
  }

  @Test
  void refusesWhatIsNotHttpAndRunsNothingBehindIt() throws Exception {
    URI url = serve(new ServerOptions(), this::hold);

    assertThat(talk(url, "hello there\r\n\r\n" + LAST)).contains(" 400 ");
    assertThat(talk(url, "GET / HTTP/1.1\r\nContent-Length: x\r\n\r\n" + LAST)).contains(" 400 ");
    assertThat(held).isEmpty();
  }

  @Test
  void theClientSkipsInterimResponsesAndReadsABodyThatEndsWithTheConnection() throws Exception {
    HttpResponse response =
        answeredWith("HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.0 302 Found\r\nLocation: /b\r\n\r\nhi")
            .get();

    assertThat(response.status()).isEqualTo(302);
    assertThat(response.headers().get("location")).isEqualTo("/b");
    assertThat(response.bodyText()).isEqualTo("hi");
  }

  @Test
  void theClientTakesAControlCharacterInAHeaderButNoNul() throws Exception {
    String reply = "HTTP/1.1 200 OK\r\nSet-Cookie: a%sb\r\nContent-Length: 0\r\n\r\n";

    assertThat(answeredWith(reply.formatted("\1")).get().status()).isEqualTo(200);
    assertFails(answeredWith(reply.formatted("\0")), Kind.INVALID, true);
  }

  @Test
  void theClientClosesAConnectionThatHasBytesLeftOver() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions().http2(false));
      var first = client.send(HttpRequest.get("/", new Headers()), WAIT);
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read(new byte[1000])).isPositive();
        socket.getOutputStream().write("HTTP/1.1 204 OK\r\n\r\nnull".getBytes(ISO_8859_1));
        assertThat(first.get().status()).isEqualTo(204);
        client.send(HttpRequest.get("/next", new Headers()), WAIT);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void theClientReadsARefusalThatEndsTheConnectionBeforeTheBodyIsWritten() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions().http2(false));
      CompletableFuture<Void> refused = new CompletableFuture<>();
      // The deadline is asked about just before the write, so the reset is sure to come first.
      CompletableFuture<Void> asked = new CompletableFuture<>();
      var response =
          send(
              client,
              new byte[1_000_000],
              WAIT,
              () -> asked.complete(null) && refused.join() != null);
      try (Socket socket = listener.accept()) {
        asked.get(WAIT, TimeUnit.MILLISECONDS);
        socket
            .getOutputStream()
            .write("HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n".getBytes(ISO_8859_1));
      } finally {
        refused.complete(null);
      }
      assertThat(response.get().status()).isEqualTo(401);
    }
  }

  @Test
  void theClientNeverTakesHalfAResponseForAWholeOne() throws Exception {
    assertFails(answeredWith("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nab"), Kind.BROKEN, true);
    assertFails(answeredWith(""), Kind.BROKEN, true);
  }

  @Test
  void theClientQuotesNothingOfAReplyThatIsNotHttp() throws Exception {
    for (String reply :
        List.of(
            "secret is wrong\r\n\r\n",
            "HTTP/1.1 secret OK\r\n\r\n",
            "HTTP/1.1 200 OK\r\nContent-Length: secret\r\n\r\n")) {
      assertThat(assertFails(answeredWith(reply), Kind.INVALID, true).getMessage())
          .doesNotContainIgnoringCase("secret");
    }
  }

  /** Python's server and the JDK's both take the end of a connection for the end of a head. */
  @Test
  void aHeadThatIsCutShortHasAnnouncedItsBodyIfItHasAnyOfTheCallersFields() throws Exception {
    try (ServerSocket listener = listen()) {
      client(url(listener.getLocalPort()), new ClientOptions().http2(false))
          .send(HttpRequest.post("/", Headers.of("semel-effect", "1"), new byte[] {'!'}), WAIT);
      try (Socket server = listener.accept()) {
        assertThat(new Scanner(server.getInputStream(), ISO_8859_1).useDelimiter("\r\n\r\n").next())
            .containsSubsequence("content-length: 1", "semel-effect");
      }
    }
  }

  @Test
  void theClientRefusesALineBreakInAHeader() throws Exception {
    HttpClient client = client(serve(new ServerOptions(), ECHO), new ClientOptions().http2(false));

    assertFails(
        client.send(HttpRequest.get("/", Headers.of("a", "b\r\nc: d")), WAIT), Kind.INVALID, false);
    assertThat(client.send(post(new byte[1]), WAIT).get().status()).isEqualTo(200);
  }

  private CompletableFuture<HttpResponse> answeredWith(String text) throws IOException {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions().http2(false));
      var response = client.send(HttpRequest.get("/", new Headers()), WAIT);
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read(new byte[1000])).isPositive();
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
      }
      return response;
    }
  }

  /** Sends the text, and returns all that the server says until it closes the connection. */
  private static String talk(URI url, String text) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      socket.setSoTimeout((int) WAIT);
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
