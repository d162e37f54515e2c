package dev.semel.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.Http2Wire.Peer;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that would take all of a server's memory or connections, and the others beside them. */
class ServerBudgetTest extends Loopback {
  private static final int MEMORY = 1 << 20;

  /** One of these fits in the memory, but not two. */
  private static final int LARGE = 400_000;

  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int WINDOW_UPDATE = 8;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;
  private static final byte[] GET_ROOT = {(byte) 0x82, (byte) 0x86, (byte) 0x84};
  private static final byte[] CANCEL = {0, 0, 0, 8};
  private static final byte[] ENHANCE_YOUR_CALM = {0, 0, 0, 11};
  private static final byte[] NO_WINDOW = {0, 4, 0, 0, 0, 0};

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void unfinishedHttp2RequestsShareOneBudgetAcrossConnections() throws Exception {
    URI url = serveOnOneLoop(memory(), ECHO);
    List<Peer> hogs = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      Peer hog = peer(url);
      hogs.add(hog);
      hog.write(HEADERS, END_HEADERS, 1, GET_ROOT);
      for (int piece = 0; piece < 16; piece++) {
        hog.write(DATA, 0, 1, new byte[16_384]);
      }
      hog.dataBeforePong();
    }

    hogs.get(7).write(DATA, END_STREAM, 1, new byte[0]);
    assertThat(hogs.get(7).dataBeforePong()).as("the echo of a refused request").isZero();
    assertThat(status(client(url, new ClientOptions()), 100)).isEqualTo(200);
    awaitRoomForLarge(url);
    assertThat(new String(hogs.get(0).await(DATA, 1), ISO_8859_1)).contains("too slowly");
  }

  @Test
  void anUnfinishedHttp1RequestIsRefusedOnceItsMemoryIsWanted() throws Exception {
    URI url = serveOnOneLoop(memory(), ECHO);
    String unfinished = "POST / HTTP/1.1\r\nContent-Length: 200001\r\n\r\n" + "x".repeat(200_000);
    List<Socket> hogs =
        List.of(open(url, unfinished), open(url, unfinished), open(url, unfinished));

    while (hogs.get(0).getInputStream().available() == 0) {
      status(client(url, new ClientOptions()), 1 << 20);
      assertThat(status(client(url, new ClientOptions()), 100)).isEqualTo(200);
      Thread.sleep(100);
    }

    assertThat(statusLine(hogs.get(0))).isEqualTo("HTTP/1.1 429");
    awaitRoomForLarge(url);
  }

  @Test
  void aResetRequestCountsUntilItsHandlerAnswers() throws Exception {
    URI url = serveOnOneLoop(memory(), this::hold);
    Peer hog = peer(url);
    for (int id = 1; id < 4000; id += 2) {
      hog.write(HEADERS, END_HEADERS | END_STREAM, id, GET_ROOT);
      hog.write(RST_STREAM, 0, id, CANCEL);
    }
    hog.dataBeforePong();
    assertThat(held).hasSizeBetween(100, 1000);

    while (!held.isEmpty()) {
      held.remove().run();
    }
    loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    hog.write(HEADERS, END_HEADERS | END_STREAM, 4001, GET_ROOT);
    hog.dataBeforePong();
    assertThat(held).hasSize(1);
  }

  @Test
  void unfinishedHealthChecksAreNotExemptFromTheBudget() throws Exception {
    Peer hog = peer(serveOnOneLoop(memory().healthPaths("/"), ECHO));
    for (int id = 1; id < 2000; id += 2) {
      hog.write(HEADERS, END_HEADERS, id, GET_ROOT);
    }

    assertThat(hog.dataBeforePong()).as("the text of refusals").isPositive();
  }

  @Test
  void theHandlerHearsOfTheRefusalsThatItDidNotMake() throws Exception {
    List<Integer> refused = new CopyOnWriteArrayList<>();
    HttpHandler handler =
        new HttpHandler() {
          @Override
          public void handle(HttpRequest request, Responder responder) {
            responder.respond(HttpResponse.json(400, new byte[request.body().length * MEMORY]));
          }

          @Override
          public void onRefused(int status) {
            refused.add(status);
          }
        };
    HttpClient client =
        client(serveOnOneLoop(memory().maxBodyBytes(2 * LARGE), handler), new ClientOptions());

    List<Integer> statuses =
        List.of(
            status(client, 0),
            status(client, 1),
            status(client, 2 * LARGE),
            status(client, MEMORY));

    assertThat(statuses).containsExactly(400, 503, 429, 413);
    assertThat(refused).containsExactly(503, 429, 413);
  }

  @Test
  void aClientThatAskedToCloseCanFinishABodyOverTheLimitAndReadItsRefusal() throws Exception {
    URI url = serveOnOneLoop(new ServerOptions().maxBodyBytes(10), ECHO);
    byte[] body = new byte[20 << 20];
    Socket socket =
        open(
            url,
            "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: " + body.length + "\r\n\r\n");

    socket.getOutputStream().write(body);

    assertThat(rest(socket)).startsWith("HTTP/1.1 413");
  }

  @Test
  void requestsThatWaitLongLeaveRoomForPromptOnes() throws Exception {
    HttpHandler handler =
        (request, responder) ->
            (request.method().equals("GET") ? (HttpHandler) this::hold : ECHO)
                .handle(request, responder);
    URI url = serveOnOneLoop(memory().waitsLong((method, target) -> method.equals("GET")), handler);
    for (int i = 0; i < 20; i++) {
      Peer hog = peer(url);
      hog.write(WINDOW_UPDATE, 0, 0, new byte[] {1, 0, 0, 0}); // So that it reads its refusals.
      for (int id = 1; id < 2000; id += 2) {
        hog.write(HEADERS, END_HEADERS | END_STREAM, id, GET_ROOT);
      }
      hog.await(HEADERS, 1999);
    }

    assertThat(held).hasSizeGreaterThan(500);
    assertThat(status(client(url, new ClientOptions()), 2000)).isEqualTo(200);
  }

  @Test
  void anAnswerThatFlowControlHoldsBackIsDroppedOnceItsMemoryIsWanted() throws Exception {
    URI url = serveOnOneLoop(memory(), answering(LARGE));
    Peer hog = peer(url);
    hog.write(SETTINGS, 0, 0, NO_WINDOW);
    hog.write(HEADERS, END_HEADERS | END_STREAM, 1, GET_ROOT);
    hog.await(HEADERS, 1);
    HttpClient other = client(url, new ClientOptions());

    assertThat(other.send(HttpRequest.get("/", new Headers()), WAIT).get().status()).isEqualTo(429);
    HttpResponse handled = other.send(post(new byte[1]), WAIT).get();
    assertThat(handled.status()).isEqualTo(503);
    assertThat(handled.bodyText()).contains("was handled");
    while (status(other, 1) != 200) {
      Thread.sleep(100);
    }
    assertThat(hog.await(RST_STREAM, 1)).isEqualTo(ENHANCE_YOUR_CALM);
  }

  @Test
  void aClientThatReadsNotEvenItsRefusalsIsCutOff() throws Exception {
    Peer hog = peer(serveOnOneLoop(memory(), answering(100)));
    hog.write(SETTINGS, 0, 0, NO_WINDOW);

    assertThatThrownBy(
            () -> {
              for (int id = 1; id < 10_000; id += 2) {
                hog.write(HEADERS, END_HEADERS | END_STREAM, id, GET_ROOT);
              }
              hog.await(HEADERS, 9_999);
              hog.dataBeforePong();
              hog.dataBeforePong();
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void aSocketThatIsNotReadIsResetOnceItsMemoryIsWanted() throws Exception {
    int huge = 30 << 20; // Far more than the kernel's buffers take.
    URI url = serveOnOneLoop(new ServerOptions().memoryBytes(2L * huge), answering(huge));
    Socket hog = open(url, "GET / HTTP/1.1\r\n\r\n");
    assertThat(statusLine(hog)).isEqualTo("HTTP/1.1 200");

    assertThat(statusLine(open(url, "GET / HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 429");
    while (!statusLine(open(url, "GET / HTTP/1.1\r\n\r\n")).endsWith("200")) {
      Thread.sleep(100);
    }
    assertThatThrownBy(hog.getInputStream()::readAllBytes).hasMessageContaining("reset");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRequestGivesItsMemoryBack(boolean http2) throws Exception {
    URI url = serveOnOneLoop(memory().maxBodyBytes(100_000), ECHO);
    HttpClient client = client(url, new ClientOptions().http2(http2).maxConnections(1));

    for (int i = 0; i < 1500; i++) {
      assertThat(status(client, i % 50 == 0 ? 100_000 : 1000)).isEqualTo(200);
    }
    for (int i = 0; i < 30; i++) {
      assertThat(status(client, 100_001)).isEqualTo(413);
      open(url, "POST / HTTP/1.1\r\nContent-Length: 99999\r\n\r\n" + "x".repeat(90_000)).close();
    }
    loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
    while (status(client, 100_000) != 200) {
      Thread.sleep(100);
    }
  }

  @Test
  void idleConnectionsMakeWayAndTheHealthCheckIsAlwaysAnswered() throws Exception {
    URI url = serveOnOneLoop(new ServerOptions().maxConnections(30).healthPaths("/health"), ECHO);
    Socket used = open(url, "HEAD / HTTP/1.1\r\n\r\n");
    assertThat(statusLine(used)).isEqualTo("HTTP/1.1 200");
    Socket firstIdle = open(url, "");
    for (int i = 0; i < 200; i++) {
      open(url, "");
    }

    assertThat(statusLine(open(url, "GET /health HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 200");
    while (!statusLine(open(url, "GET / HTTP/1.1\r\n\r\n")).endsWith("200")) {
      Thread.sleep(100);
    }

    assertThat(rest(firstIdle)).startsWith("HTTP/1.1 429").contains("limit of 30 connections");
    used.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
    assertThat(rest(used)).contains("HTTP/1.1 200").doesNotContain("429");
  }

  @Test
  void aConnectionWhoseRequestIsInHandIsNotClosedForANewcomer() throws Exception {
    URI url = serveOnOneLoop(new ServerOptions().maxConnections(1), this::hold);
    Socket busy = open(url, "GET / HTTP/1.1\r\n\r\n");
    Runnable answer = held.take();

    for (int i = 0; i < 2; i++) {
      assertThat(rest(open(url, "GET / HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 429");
    }

    assertThat(held).isEmpty();
    answer.run();
    assertThat(statusLine(busy)).isEqualTo("HTTP/1.1 200");
  }

  @Test
  void aHeadOfVeryManyFieldsIsRefusedBeforeItEnds() throws Exception {
    URI url = serveOnOneLoop(new ServerOptions(), ECHO);
    String head = "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(256);

    assertThat(rest(open(url, head + "\r\n" + head + "a:\r\n")))
        .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 431", "more than 256 header fields");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeUnfinishedHeadNeedsRoomToo(boolean http2) throws Exception {
    URI url = serveOnOneLoop(new ServerOptions().memoryBytes(10_000), ECHO);
    Peer hog =
        http2 ? peer(url) : new Peer(open(url, "GET / HTTP/1.1\r\na: " + "x".repeat(15_000)));
    if (http2) {
      hog.write(HEADERS, 0, 1, new byte[15_000]);
    }

    assertThatThrownBy(() -> hog.await(DATA, 1))
        .isInstanceOfAny(EOFException.class, SocketException.class);
    assertThat(statusLine(open(url, "GET / HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 200");
  }

  @Test
  void aClientThatOnlyResetsItsStreamsLosesItsConnection() throws Exception {
    Peer hog = peer(serveOnOneLoop(memory(), ECHO));

    assertThatThrownBy(
            () -> {
              for (int id = 1; id < 2_000_000; id += 2) {
                hog.write(HEADERS, END_HEADERS, id, GET_ROOT);
                hog.write(RST_STREAM, 0, id, CANCEL);
              }
            })
        .isInstanceOf(IOException.class);
  }

  private static ServerOptions memory() {
    return new ServerOptions().memoryBytes(MEMORY);
  }

  private static HttpHandler answering(int bytes) {
    HttpResponse response = HttpResponse.json(200, new byte[bytes]);
    return (request, responder) -> responder.respond(response);
  }

  /** On one loop, every connection draws on the same memory. */
  private URI serveOnOneLoop(ServerOptions options, HttpHandler handler) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return url(HttpServer.start(loops.next(), anyPort, options, handler).address().getPort());
  }

  private void awaitRoomForLarge(URI url) throws Exception {
    HttpClient client = client(url, new ClientOptions());
    while (status(client, 250_000) != 200) {
      Thread.sleep(100);
    }
  }

  private static int status(HttpClient client, int bodyBytes) throws Exception {
    return client.send(post(new byte[bodyBytes]), WAIT).get().status();
  }

  private Peer peer(URI url) throws IOException {
    Peer peer = Peer.connect(url);
    sockets.add(peer.socket);
    return peer;
  }

  private Socket open(URI url, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort());
    sockets.add(socket);
    socket.setSoTimeout((int) WAIT);
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  private static String statusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), ISO_8859_1);
  }

  private static String rest(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }
}
