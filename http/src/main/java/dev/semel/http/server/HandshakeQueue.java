package dev.semel.http.server;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Does the arithmetic of TLS handshakes, with which a crowd of new clients would stop a loop for
 * seconds. Its thread exists only while it has work.
 *
 * <p>The newest task goes first. In order of arrival, a queue that is longer than its clients'
 * patience would serve only those that are about to give up, and so would never shorten.
 */
final class HandshakeQueue {
  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new NewestFirst(),
          new DefaultThreadFactory("handshakes", true));

  /** Runs one connection's tasks, unless it closes first. */
  Executor of(Channel channel) {
    return task -> {
      thread.execute(task);
      channel.closeFuture().addListener(closed -> thread.remove(task));
    };
  }

  private static final class NewestFirst extends LinkedBlockingDeque<Runnable> {
    private static final long serialVersionUID = 1;

    @Override
    public boolean offer(Runnable task) {
      return offerFirst(task);
    }
  }
}
