package dev.semel.server.destinations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.server.destinations.ArrivingBodies.Arriving;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many large replies that arrive side by side. */
class ArrivingBodiesTest {
  private static final int REPLIES = 400;
  private static final int PIECE_BYTES = 20_000;
  private static final int REPLY_BYTES = 5 * PIECE_BYTES + 100;

  @TempDir Path folder;
  private final byte[] noise = new byte[REPLY_BYTES + REPLIES];

  /** Reply number n is the noise from its byte n on. */
  private List<Arriving> receive(ArrivingBodies bodies) {
    new SplittableRandom(1).nextBytes(noise);
    List<Arriving> replies = Stream.generate(() -> bodies.new Arriving()).limit(REPLIES).toList();
    for (int at = 0; at < REPLY_BYTES; at += PIECE_BYTES) {
      for (int n = 0; n < REPLIES; n++) {
        int length = Math.min(PIECE_BYTES, REPLY_BYTES - at);
        replies.get(n).fill(Unpooled.wrappedBuffer(noise, n + at, length), REPLY_BYTES);
      }
    }
    return replies;
  }

  private void assertAllAreWhole(List<Arriving> replies) {
    for (int n = 0; n < REPLIES; n++) {
      assertThat(replies.get(n).length()).isEqualTo(REPLY_BYTES);
      assertThat(replies.get(n).take()).isEqualTo(Arrays.copyOfRange(noise, n, n + REPLY_BYTES));
    }
  }

  private static int memoryOf(List<Arriving> replies) {
    return replies.stream().mapToInt(Arriving::capacity).sum();
  }

  @Test
  void theyTakeBoundedMemoryAndEndWhole() {
    List<Arriving> replies = receive(new ArrivingBodies(new Spool(folder), Runnable::run));

    assertThat(memoryOf(replies)).isLessThan(17 << 20);
    assertThat(replies.getLast().fill(Unpooled.wrappedBuffer(noise), REPLY_BYTES)).isFalse();
    assertAllAreWhole(replies);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void failedRepliesGiveTheirMemoryAndFilesBack() {
    ArrivingBodies bodies = new ArrivingBodies(new Spool(folder), Runnable::run);
    List<Arriving> failed = receive(bodies);
    int firstBytes = memoryOf(failed);
    failed.forEach(Arriving::discard);

    assertThat(folder).isEmptyDirectory();
    assertThat(memoryOf(receive(bodies))).isEqualTo(firstBytes);
  }

  @Test
  void theyStayInMemoryIfTheSpoolTakesNothing() {
    assertAllAreWhole(
        receive(new ArrivingBodies(new Spool(folder.resolve("absent")), Runnable::run)));
  }

  @Test
  void thoseThatFitNeitherInMemoryNorInTheSpoolAreLostAndTheRestEndWhole() {
    ArrivingBodies bodies =
        new ArrivingBodies(new Spool(folder.resolve("absent"), 4 << 20), Runnable::run);
    List<Arriving> replies = receive(bodies);
    long lost = replies.stream().filter(Arriving::isLost).count();

    assertThat(memoryOf(replies)).isLessThan(21 << 20);
    assertThat(lost).isBetween(1L, REPLIES - 100L);
    for (int n = 0; n < REPLIES; n++) {
      Arriving reply = replies.get(n);
      assertThat(reply.take())
          .isEqualTo(Arrays.copyOfRange(noise, n, reply.isLost() ? n : n + REPLY_BYTES));
    }
    assertThat(receive(bodies)).filteredOn(Arriving::isLost).hasSize((int) lost);
  }

  @Test
  void aBurstOfCompressedRepliesIsUnpackedOverManyTurns() throws IOException {
    byte[] body = new byte[1 << 20];
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(gzip)) {
      out.write(body);
    }
    Queue<Runnable> turns = new ArrayDeque<>();
    DestinationSettings settings =
        Rig.settings(
                folder, "kind = 'at-most-once'\nprovider = 'http-status'\nurl = 'http://127.0.0.1'")
            .getFirst();
    var head =
        new EffectExchange.Head(
            settings,
            new Headers(),
            AsciiString.EMPTY_STRING,
            0,
            body.length,
            new ArrivingBodies(new Spool(folder), turns::add));
    List<Result.OfSend> results = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      var call = new EffectCall.ThirdParty(i, "/", new byte[0], "key", () -> false);
      new EffectExchange(head, "POST", "/", call, true, (_, result) -> results.add(result))
          .onResponse(
              new HttpResponse(201, Headers.of("content-encoding", "gzip"), gzip.toByteArray()));
    }

    for (int turn = 1; turn <= 7; turn++) {
      assertThat(results.size()).isEqualTo(4 * turn);
      turns.remove().run();
    }
    assertThat(results)
        .hasSize(30)
        .allMatch(
            each ->
                each instanceof Result.Response it
                    && it.status() == 201
                    && !it.truncated()
                    && Arrays.equals(it.body(), body));
  }

  @Test
  void aDamagedSpoolFileGivesNoAnswer() throws IOException {
    List<Arriving> replies = receive(new ArrivingBodies(new Spool(folder), Runnable::run));
    Files.write(folder.resolve("1.answer"), new byte[REPLY_BYTES]);

    assertThat(replies.stream().filter(each -> each.take().length == 0))
        .singleElement()
        .matches(Arriving::isLost);
  }
}
