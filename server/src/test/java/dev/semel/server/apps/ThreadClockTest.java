package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each wait here lasts until the test ends, so a clock that misjudges one fails by the timeout. */
@Timeout(60)
class ThreadClockTest {
  private static final CompletableFuture<Void> INITIALISING = new CompletableFuture<>();
  private static final CompletableFuture<Integer> INITIALISED = new CompletableFuture<>();

  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  private static final class Slow {
    static final int ONE = INITIALISING.complete(null) ? INITIALISED.join() : 0;
  }

  @AfterEach
  void end() {
    ended.complete(null);
  }

  @Test
  void aThreadThatRunsIsNotBlocked() {
    assertThat(ThreadClock.ofCurrentThread().isBlocked()).isFalse();
  }

  @Test
  void aWaitForInputIsTheRunsOwnAlthoughJavaCallsItRunnable() throws Exception {
    Pipe pipe = Pipe.open();
    try (var source = pipe.source();
        var _ = pipe.sink()) {
      awaitBlocked(start(() -> source.read(ByteBuffer.allocate(1))), false);
    }
  }

  @Test
  void aWaitForTheClassLoadersLockIsTheJvms() throws InterruptedException {
    ClassLoader loader = new ClassLoader() {};
    synchronized (loader) {
      awaitBlocked(start(() -> loader.loadClass(String.class.getName())), true);
    }
  }

  @Test
  void soIsAWaitForAnotherThreadsInitialiserButNotThatInitialisersOwn()
      throws InterruptedException {
    ThreadClock first = start(() -> Slow.ONE);
    INITIALISING.join();
    awaitBlocked(start(() -> Slow.ONE), true);
    awaitBlocked(first, false);
    INITIALISED.complete(1);
  }

  @Test
  void anyOtherWaitIsTheRunsOwn() throws InterruptedException {
    awaitBlocked(start(ended::join), false);
  }

  private static ThreadClock start(Callable<?> body) {
    CompletableFuture<ThreadClock> clock = new CompletableFuture<>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              clock.complete(ThreadClock.ofCurrentThread());
              new FutureTask<>(body).run();
            });
    return clock.join();
  }

  /** On its way there a thread may wait for other things, so the verdict must last. */
  private static void awaitBlocked(ThreadClock clock, boolean forTheJvm)
      throws InterruptedException {
    for (int inARow = 0; inARow < 10; Thread.sleep(5)) {
      inARow = clock.isBlocked() && clock.waitsForTheJvm() == forTheJvm ? inARow + 1 : 0;
    }
  }
}
