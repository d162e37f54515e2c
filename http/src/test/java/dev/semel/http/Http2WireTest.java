package dev.semel.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.ServerOptions;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The corners of RFC 9113, against a peer that the test plays frame by frame. */
class Http2WireTest extends Http2Wire {
  @Test
  void goAwayLeavesOnlyLaterStreamsCertainlyUnsent() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var answered = client.send(get(), WAIT);
      var taken = client.send(get(), WAIT);
      var untaken = client.send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 5);
        server.write(GOAWAY, 0, 0, ints(3, 0));
        assertFails(untaken, Kind.BROKEN, false);
        server.write(HEADERS, END_HEADERS | END_STREAM, 1, STATUS_200);
        assertThat(answered.get().status()).isEqualTo(200);
      }
      assertFails(taken, Kind.BROKEN, true);
    }
  }

  /** HAProxy refuses a stream that it has passed on, if the service then drops the connection. */
  @Test
  void aStreamThatIsResetIsInDoubtEvenIfItWasRefused() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var refused = client.send(get(), WAIT);
      var cancelled = client.send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 3);
        server.write(RST_STREAM, 0, 1, ints(REFUSED_STREAM));
        server.write(RST_STREAM, 0, 3, ints(8));
        assertFails(refused, Kind.BROKEN, true);
        assertFails(cancelled, Kind.BROKEN, true);
      }
    }
  }

  @Test
  void sendsNoMoreThanTheStreamAndConnectionWindowsAdmit() throws Exception {
    try (ServerSocket listener = listen()) {
      client(url(listener.getLocalPort()), new ClientOptions()).send(post(new byte[100_000]), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 1);
        assertThat(server.dataBeforePong()).isEqualTo(65_535);
        server.write(WINDOW_UPDATE, 0, 0, ints(1000));
        assertThat(server.dataBeforePong()).isZero();
        server.write(WINDOW_UPDATE, 0, 1, ints(10));
        assertThat(server.dataBeforePong()).isEqualTo(10);
        // A larger initial window also widens the streams that are already open.
        byte[] initialWindow = ByteBuffer.allocate(6).putShort((short) 4).putInt(1 << 20).array();
        server.write(SETTINGS, 0, 0, initialWindow);
        assertThat(server.dataBeforePong()).isEqualTo(990);
        server.write(WINDOW_UPDATE, 0, 0, ints(1 << 20));
        assertThat(server.dataBeforePong()).isEqualTo(100_000 - 66_535);
      }
    }
  }

  @Test
  void resetsAConnectionThatCannotShowThatATimedOutRequestHasArrived() throws Exception {
    try (ServerSocket listener = listen()) {
      ClientOptions options = new ClientOptions().silenceTimeout(Duration.ofHours(1));
      HttpClient client = client(url(listener.getLocalPort()), options);
      var other = client.send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 1);
        assertFails(send(client, new byte[1], 500, () -> false), Kind.TIMEOUT, true);

        assertThat(assertFails(other, Kind.BROKEN, true)).hasMessageContaining("ping");
        assertThatThrownBy(server.in::readAllBytes).hasMessageContaining("reset");
      }
    }
  }

  @Test
  void keepsAConnectionThatHasReadATimedOutRequest() throws Exception {
    HttpClient client = client(serve(new ServerOptions(), this::hold), new ClientOptions());
    var other = client.send(get(), WAIT);
    Runnable answerOther = held.take();

    assertFails(send(client, new byte[1], 500, () -> false), Kind.TIMEOUT, true);
    assertFails(client.send(get(), 1500), Kind.TIMEOUT, true);

    answerOther.run();
    assertThat(other.get().status()).isEqualTo(200);
  }

  @Test
  void aClientThatWakesAfterTheTimeoutDoesNotFinishARequest() throws Exception {
    try (ServerSocket listener = listen()) {
      EventLoop loop = loops.next();
      HttpClient client = new HttpClient(loop, url(listener.getLocalPort()), new ClientOptions());
      client.send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 1);
        var response = send(client, new byte[100_000], 1000, () -> false);
        server.await(HEADERS, 3);
        assertThat(server.dataBeforePong()).isEqualTo(65_535);

        loop.submit(
            () -> {
              server.write(WINDOW_UPDATE, 0, 0, ints(1 << 20));
              server.write(WINDOW_UPDATE, 0, 3, ints(1 << 20));
              Thread.sleep(1100);
              return null;
            });

        assertFails(response, Kind.TIMEOUT, true);
        assertThat(server.dataBeforePong()).isZero();
      }
    }
  }

  @Test
  void aRequestWithADeadlineAvoidsAConnectionThatHasFallenSilent() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var slow = client.send(get(), WAIT);
      try (Peer silent = Peer.accept(listener)) {
        silent.await(HEADERS, 1);
        Thread.sleep(1000);

        var response = send(client, new byte[0], WAIT, () -> false);

        try (Peer fresh = Peer.accept(listener)) {
          fresh.await(HEADERS, 1);
          fresh.write(HEADERS, END_HEADERS | END_STREAM, 1, STATUS_200);
          assertThat(response.get().status()).isEqualTo(200);
        }
        silent.write(HEADERS, END_HEADERS | END_STREAM, 1, STATUS_200);
        assertThat(slow.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aWriteThatMetAFullSocketIsNotFinishedAfterAPausePastItsTimeout() throws Exception {
    byte[] body = new byte[32 << 20];
    try (ServerSocket listener = listen()) {
      EventLoop loop = loops.next();
      HttpClient client = new HttpClient(loop, url(listener.getLocalPort()), new ClientOptions());
      var opening = client.send(get(), WAIT);
      try (Peer server = Peer.accept(listener, setting(INITIAL_WINDOW_SIZE, 1 << 30))) {
        server.write(WINDOW_UPDATE, 0, 0, ints(1 << 30));
        server.await(HEADERS, 1);
        server.answer(1);
        opening.get();
        var response = send(client, body, 1000, () -> false);
        server.await(HEADERS, 3);

        CountDownLatch paused = new CountDownLatch(1);
        var pause =
            loop.submit(
                () -> {
                  paused.countDown();
                  Thread.sleep(1500);
                  return true;
                });
        paused.await();

        assertThatThrownBy(() -> server.in.skipNBytes(body.length)).isInstanceOf(IOException.class);
        pause.get();
        assertThat(assertFails(response, Kind.TIMEOUT, true)).hasMessageContaining("did not read");
      }
    }
  }

  @Test
  void dropsAConnectionThatIgnoresPings() throws Exception {
    try (ServerSocket listener = listen()) {
      ClientOptions options = new ClientOptions().silenceTimeout(Duration.ofMillis(200));
      var response = client(url(listener.getLocalPort()), options).send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(PING, 0);
        assertThat(assertFails(response, Kind.BROKEN, true)).hasMessageContaining("silent");
      }
    }
  }

  @Test
  void sendsNothingToAServerThatNeverGreets() throws Exception {
    try (ServerSocket frozen = listen()) {
      ClientOptions options = new ClientOptions().silenceTimeout(Duration.ofMillis(100));

      assertFails(
          client(url(frozen.getLocalPort()), options).send(get(), WAIT), Kind.UNREACHABLE, false);
    }
  }

  @Test
  void keepsTensOfThousandsOfStreamsOpenOnOneConnection() throws Exception {
    HttpClient client =
        client(serve(new ServerOptions(), this::hold), new ClientOptions().maxConnections(1));
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    List<Runnable> answers = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      responses.add(client.send(post(Integer.toString(i).getBytes(UTF_8)), WAIT));
    }
    while (answers.size() < responses.size()) {
      answers.add(held.take());
    }
    answers.forEach(Runnable::run);

    for (int i = 0; i < responses.size(); i++) {
      assertThat(responses.get(i).get().bodyText()).isEqualTo(Integer.toString(i));
    }
  }

  /** Their headers all leave before the window that admits their bodies has arrived. */
  @Test
  void aBacklogThatWaitedForTheConnectionIsTakenWhole() throws Exception {
    EventLoop loop = loops.next();
    HttpClient client = new HttpClient(loop, serve(new ServerOptions(), ECHO), new ClientOptions());
    HttpRequest request = post(new byte[400]);

    var responses =
        loop.submit(() -> Stream.generate(() -> client.send(request, WAIT)).limit(20_000).toList());

    assertThat(responses.get()).allMatch(response -> response.join().body().length == 400);
  }

  @Test
  void reopensTheReceiveWindowsOfALongLivedConnection() throws Exception {
    HttpClient client =
        client(serve(new ServerOptions(), ECHO), new ClientOptions().maxConnections(1));
    HttpRequest mebibyte = post(new byte[1 << 20]);

    for (int sent = 0; sent < 1100; sent++) {
      assertThat(client.send(mebibyte, WAIT).get().body()).hasSize(1 << 20);
    }
  }

  @Test
  void theServerRefusesStreamsOverItsLimit() throws Exception {
    try (Peer client = Peer.connect(serve(new ServerOptions().maxStreams(1), this::hold))) {
      client.write(HEADERS, END_HEADERS | END_STREAM, 1, GET_ROOT);
      client.write(HEADERS, END_HEADERS | END_STREAM, 3, GET_ROOT);

      assertThat(client.await(RST_STREAM, 3)).isEqualTo(ints(REFUSED_STREAM));
      assertThat(held).hasSize(1);
    }
  }

  @Test
  void theServerBoundsRequestsThatAreNeverFinished() throws Exception {
    URI url = serve(new ServerOptions().memoryBytes(256 << 20), ECHO);
    try (Peer client = Peer.connect(url)) {
      // Each byte stands for a field of 60 bytes, so 2,300 such requests pass 64 MiB, which is
      // half of one loop's memory.
      byte[] block = Arrays.copyOf(GET_ROOT, 503);
      Arrays.fill(block, GET_ROOT.length, block.length, ACCEPT_ENCODING);
      for (int id = 1; id <= 4601; id += 2) {
        client.write(HEADERS, END_HEADERS, id, block);
      }
      assertThat(new String(client.await(DATA, 4601), UTF_8)).contains("no memory free");

      client.write(DATA, END_STREAM, 1, new byte[0]);
      client.write(HEADERS, END_HEADERS, 4603, GET_ROOT);
      client.write(DATA, END_STREAM, 4603, "echo".getBytes(UTF_8));
      assertThat(new String(client.await(DATA, 4603), UTF_8)).isEqualTo("echo");
    }
  }

  @Test
  void theServerSaysWhatItTookBeforeClosingAnIdleConnection() throws Exception {
    URI url = serve(new ServerOptions().idleTimeout(Duration.ofSeconds(1)), ECHO);
    try (Peer client = Peer.connect(url)) {
      client.write(HEADERS, END_HEADERS | END_STREAM, 7, GET_ROOT);

      assertThat(client.await(GOAWAY, 0)).isEqualTo(ints(7, 0));
      assertThat(client.in.read()).isEqualTo(-1);
    }
  }

  @Test
  void theServerInvitesABodyOnlyIfItFits() throws Exception {
    try (Peer client = Peer.connect(serve(new ServerOptions().maxBodyBytes(2), ECHO))) {
      Http2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder();
      String expecting = ":method=POST,:scheme=http,:path=/,expect=100-Continue,content-length=";
      client.write(HEADERS, END_HEADERS, 1, block(expecting + 2));
      assertThat(status(decoder, client.await(HEADERS, 1))).isEqualTo("100");
      client.write(DATA, END_STREAM, 1, new byte[2]);
      assertThat(status(decoder, client.await(HEADERS, 1))).isEqualTo("200");

      client.write(HEADERS, END_HEADERS, 3, block(expecting + 3));
      assertThat(status(decoder, client.await(HEADERS, 3))).isEqualTo("413");
    }
  }

  private static String status(Http2HeadersDecoder decoder, byte[] block) throws Exception {
    return decoder.decodeHeaders(1, Unpooled.wrappedBuffer(block)).status().toString();
  }

  @Test
  void theServerSignalsTheSmallestTableThatOneFrameOfSettingsNames() throws Exception {
    try (Peer client = Peer.connect(serve(new ServerOptions(), ECHO))) {
      client.write(SETTINGS, 0, 0, HexFormat.of().parseHex("000100000000" + "000100001000"));
      client.write(HEADERS, END_HEADERS | END_STREAM, 1, GET_ROOT);

      assertThat(HexFormat.of().formatHex(client.await(HEADERS, 1))).startsWith("20" + "3fe11f");
    }
  }

  @Test
  void theServerEndsAConnectionWithABadFrame() throws Exception {
    try (Peer client = Peer.connect(serve(new ServerOptions(), this::hold))) {
      client.write(HEADERS, END_HEADERS | END_STREAM, 2, GET_ROOT);

      assertThat(client.await(GOAWAY, 0)).isEqualTo(ints(0, 1));
      assertThat(held).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothProtocolsTakeTheSameHeadsAndAnswerALongerOne(boolean http2) throws Exception {
    URI url = serve(new ServerOptions(), ECHO);
    HttpClient client = client(url, new ClientOptions().http2(http2));
    String fits = "/" + "a".repeat(Body.MAX_HEAD_BYTES - "GET / HTTP/1.1".length());
    Headers large = Headers.of("authorization", "b".repeat(32_000));
    String tooLong = "/" + "a".repeat(Body.MAX_HEAD_BYTES);

    assertThat(client.send(HttpRequest.get(fits, large), WAIT).get().status()).isEqualTo(200);
    assertThat(client.send(HttpRequest.get(tooLong, new Headers()), WAIT).get().status())
        .isIn(414, 431);
    assertThat(client.send(HttpRequest.get("/", Headers.of("a", tooLong)), WAIT).get().status())
        .isEqualTo(431);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Upper", "two words", "a:b", "\177", ""})
  void aHeaderNameThatHttp2ForbidsFailsItsRequest(String name) throws Exception {
    try (Peer client = Peer.connect(serve(new ServerOptions(), ECHO))) {
      byte[] head = block(":method=GET,:scheme=http,:path=/," + name + "=1");
      client.write(HEADERS, END_HEADERS | END_STREAM, 1, head);
      client.write(HEADERS, END_HEADERS | END_STREAM, 3, GET_ROOT);

      Frame first;
      do {
        first = client.read();
      } while (first.stream() == 0);
      assertThat(List.of(first.stream(), first.type())).containsExactly(1, RST_STREAM);
    }
  }

  @Test
  void aResponseWhoseHeadIsOverTheLimitFailsOnlyItsOwnRequest() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var large = client.send(get(), WAIT);
      var other = client.send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 3);
        byte[] block = Arrays.copyOf(STATUS_200, 2000);
        Arrays.fill(block, 1, block.length, ACCEPT_ENCODING);
        server.write(HEADERS, END_HEADERS | END_STREAM, 1, block);
        server.await(RST_STREAM, 1);
        server.answer(3);

        assertFails(large, Kind.BROKEN, true);
        assertThat(other.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aLineBreakInAHeaderFailsOnlyItsOwnRequest() throws Exception {
    HttpClient client = client(serve(new ServerOptions(), ECHO), new ClientOptions());
    var bad = client.send(HttpRequest.post("/", Headers.of("a", "b\r\nc"), new byte[1]), WAIT);
    var good = client.send(HttpRequest.post("/", Headers.of("a", "b"), new byte[1]), WAIT);

    assertFails(bad, Kind.BROKEN, true);
    assertThat(good.get().status()).isEqualTo(200);
  }
}
