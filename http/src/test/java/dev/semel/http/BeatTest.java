package dev.semel.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BeatTest extends Loopback {
  private static final Duration TURN = Duration.ofMillis(4);

  private final EventLoopGroup busy = Transport.loops("busy", 1, TURN);
  private final PacedLoop loop = (PacedLoop) busy.next();
  private final Semaphore turnsOffBeat = new Semaphore(0);

  @BeforeEach
  void keepTheLoopBusy() throws InterruptedException {
    loop.execute(this::work);
    turnsOffBeat.acquire();
  }

  @AfterEach
  void stopTheLoop() {
    busy.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void aBusyLoopReadsResponsesOnlyOnTheBeat() throws Exception {
    HttpClient client = clientOnBusyLoop(new ServerOptions(), true);
    List<Boolean> onBeat = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      onBeat.add(isReadOnTheBeat(client, 10));
    }

    assertThat(onBeat).containsOnly(true);
  }

  @Test
  void otherClientsDoNotWait() throws Exception {
    assertSomeResponseIsReadOffTheBeat(clientOnBusyLoop(new ServerOptions(), false), 10);
  }

  @Test
  void aConnectionThatHasNoFreeStreamDoesNotWait() throws Exception {
    assertSomeResponseIsReadOffTheBeat(
        clientOnBusyLoop(new ServerOptions().maxStreams(1), true), 10);
  }

  @Test
  void largeResponsesDoNotWait() throws Exception {
    assertSomeResponseIsReadOffTheBeat(clientOnBusyLoop(new ServerOptions(), true), 200_000);
  }

  @Test
  void nothingWaitsInAHurry() {
    long gapNanos = SECONDS.toNanos(100);
    Beat beat = new Beat();
    long nowNanos = System.nanoTime();
    beat.beginTurn(nowNanos, gapNanos);
    beat.beginTurn(nowNanos + 1, gapNanos);
    assertThat(beat.waitNanos(0)).isPositive();

    beat.hurry();
    beat.beginTurn(nowNanos + 2, gapNanos);

    assertThat(beat.waitNanos(0)).isZero();
    assertThat(beat.waitNanos(5)).isEqualTo(5);
  }

  private void assertSomeResponseIsReadOffTheBeat(HttpClient client, int bytes) throws Exception {
    boolean onBeat = true;
    for (int i = 0; i < 100 && onBeat; i++) {
      onBeat = isReadOnTheBeat(client, bytes);
    }
    assertThat(onBeat).isFalse();
  }

  private HttpClient clientOnBusyLoop(ServerOptions server, boolean follows) throws Exception {
    return new HttpClient(
        loop, serve(server, this::hold), new ClientOptions().followsBeat(follows));
  }

  /** The server answers in a turn that is off the beat. */
  private boolean isReadOnTheBeat(HttpClient client, int bytes) throws Exception {
    CompletableFuture<Boolean> onBeat =
        client.send(post(new byte[bytes]), WAIT).thenApply(response -> loop.beat().isOn());
    Runnable answer = held.take();
    turnsOffBeat.drainPermits();
    turnsOffBeat.acquire();
    answer.run();
    return onBeat.get();
  }

  private void work() {
    if (!loop.beat().isOn()) {
      turnsOffBeat.release();
    }
    LockSupport.parkNanos(TURN.toNanos());
    loop.atEndOfTurn(this::work);
  }
}
