package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ThreadClockTest {
  @Test
  void aThreadThatRunsIsNotBlocked() {
    assertThat(ThreadClock.ofCurrentThread().isBlocked()).isFalse();
  }

  @Test
  @Timeout(60)
  void aThreadThatWaitsForInputIsBlockedAlthoughJavaCallsItRunnable() throws Exception {
    Pipe pipe = Pipe.open();
    CompletableFuture<ThreadClock> clock = new CompletableFuture<>();
    FutureTask<Integer> read =
        new FutureTask<>(
            () -> {
              clock.complete(ThreadClock.ofCurrentThread());
              return pipe.source().read(ByteBuffer.allocate(1));
            });
    Thread reader = Thread.ofPlatform().daemon().start(read);

    try (var _ = pipe.source();
        var sink = pipe.sink()) {
      while (!clock.get().isBlocked() || reader.getState() != Thread.State.RUNNABLE) {
        Thread.sleep(1);
      }
      sink.write(ByteBuffer.allocate(1));
      assertThat(read.get()).isEqualTo(1);
    }
  }
}
