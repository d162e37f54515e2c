package dev.semel.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  @Test
  void theNewestGoesFirstAndAClosedConnectionCostsNothing() {
    HandshakeQueue queue = new HandshakeQueue();
    EmbeddedChannel open = new EmbeddedChannel();
    EmbeddedChannel abandoned = new EmbeddedChannel();
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    List<String> served = new CopyOnWriteArrayList<>();
    queue
        .of(open)
        .execute(
            () -> {
              busy.complete(null);
              released.join();
            });
    busy.join();
    var oldest = CompletableFuture.runAsync(() -> served.add("oldest"), queue.of(open));
    queue.of(abandoned).execute(() -> served.add("abandoned"));
    queue.of(open).execute(() -> served.add("newest"));

    abandoned.close();
    released.complete(null);
    oldest.join();

    assertThat(served).containsExactly("newest", "oldest");
  }
}
