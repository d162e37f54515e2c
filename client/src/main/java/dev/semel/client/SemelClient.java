package dev.semel.client;

import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.NettyLoop;
import dev.semel.client.routing.RequestRouter;
import dev.semel.http.Headers;
import dev.semel.http.Tls;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls straight to the primaries of their keys, and sends them again, with the same
 * idempotency key, through fail-overs and overload until their deadline. One client serves any
 * number of threads. Calls that are open at the same time may run in any order.
 *
 * <p>From Java 24, {@code --enable-native-access=ALL-UNNAMED} silences a warning about the network
 * library.
 */
public final class SemelClient implements AutoCloseable {
  private final List<LoopClient> parts = new ArrayList<>();
  private final Duration deadline;

  /** The loops, if this client started them. */
  private final @Nullable EventLoopGroup ownLoops;

  private SemelClient(Builder builder, List<ClientLoop> loops, @Nullable EventLoopGroup ownLoops) {
    this.deadline = builder.deadline;
    this.ownLoops = ownLoops;
    try {
      for (ClientLoop loop : loops) {
        parts.add(
            new LoopClient(loop, builder.nodes, builder.credentials, builder.maxCallsPerThread));
      }
    } catch (IllegalArgumentException e) {
      close();
      throw e;
    }
  }

  /**
   * Starts from some of the cluster's nodes, such as {@code http://127.0.0.1:7001}. The cluster
   * must answer at most of these URLs, or have them in its cluster file.
   */
  public static Builder builder(List<URI> nodes) {
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("a client needs the URL of at least one node");
    }
    return new Builder(List.copyOf(nodes));
  }

  /**
   * Sends a call from any thread. On one of the client's loops, it stays on that loop.
   *
   * @throws IllegalStateException if the client's threads have ended
   */
  public void send(Call call, Callback callback) {
    Duration limit = call.deadline();
    if (limit == null) {
      limit = call.settleWithin() == null ? deadline : deadline.plus(call.settleWithin());
    }
    long nowNanos = parts.get(0).loop.nanos();
    PendingCall job =
        new PendingCall(call.snapshot(), nowNanos, nowNanos + limit.toNanos(), callback);
    for (LoopClient part : parts) {
      if (part.loop.isCurrent()) {
        part.send(job);
        return;
      }
    }
    LoopClient part = parts.get(Math.floorMod(call.key().hashCode(), parts.size()));
    try {
      part.loop.execute(() -> part.send(job));
    } catch (RejectedExecutionException e) {
      throw new IllegalStateException("the client was closed", e);
    }
  }

  /**
   * Sends a call. The future fails with a {@link SemelException}. It completes on one of the
   * client's threads, so what is chained to it must not block.
   */
  public CompletableFuture<Answer> send(Call call) {
    CompletableFuture<Answer> future = new CompletableFuture<>();
    send(
        call,
        new Callback() {
          @Override
          public void onAnswer(Answer answer) {
            future.complete(answer);
          }

          @Override
          public void onFailure(SemelException failure) {
            future.completeExceptionally(failure);
          }
        });
    return future;
  }

  /** Fails the calls that are still open, and closes the connections. Does not wait for either. */
  @Override
  public void close() {
    for (LoopClient part : parts) {
      try {
        part.loop.execute(part::close);
      } catch (RejectedExecutionException ended) {
        // The loop closed its connections when it ended.
      }
    }
    if (ownLoops != null) {
      ownLoops.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
    }
  }

  /** Settings of a client. */
  public static final class Builder {
    private final List<URI> nodes;
    private final ClientOptions options = RequestRouter.options();
    private Headers credentials = new Headers();
    private Duration deadline = Duration.ofSeconds(10);
    private int threads = 1;
    private int maxCallsPerThread = 500_000;
    private @Nullable EventLoopGroup loops;

    private Builder(List<URI> nodes) {
      this.nodes = nodes;
    }

    /** The cluster's client token. White space around it, as from a file, is ignored. */
    public Builder token(String token) {
      credentials =
          Headers.of(HttpHeaderNames.AUTHORIZATION, AsciiString.of("Bearer " + token.strip()));
      return this;
    }

    /**
     * Certificates for https nodes. By default the JDK's authorities are trusted. They are read
     * once, by {@link #build}.
     */
    public Builder tls(Tls tls) {
      options.tls(tls);
      return this;
    }

    /** How long a call is tried, on top of any wait for its effects. Default 10 s. */
    public Builder deadline(Duration deadline) {
      this.deadline = deadline;
      return this;
    }

    /** How many threads the client starts. Default 1. */
    public Builder threads(int threads) {
      this.threads = threads;
      return this;
    }

    /** Runs on the caller's loops, made by {@code Transport.loops}, instead of its own. */
    public Builder loops(EventLoopGroup loops) {
      this.loops = loops;
      return this;
    }

    /** Calls beyond this many open on one thread fail at once. Default 500,000. */
    public Builder maxCallsPerThread(int maxCallsPerThread) {
      this.maxCallsPerThread = maxCallsPerThread;
      return this;
    }

    /**
     * Trades up to this much delay on a busy connection for fewer system calls. Default none. At
     * high rates, 200 microseconds saves CPU.
     */
    public Builder linger(Duration linger) {
      options.linger(linger);
      return this;
    }

    /** Makes the client, which connects on its first call. */
    public SemelClient build() {
      EventLoopGroup group = loops != null ? loops : Transport.loops("semel-client", threads);
      List<ClientLoop> all = new ArrayList<>();
      group.forEach(loop -> all.add(new NettyLoop((EventLoop) loop, options)));
      return new SemelClient(this, all, loops == null ? group : null);
    }

    /** Makes a client whose thread, clock and connections are simulated. */
    public SemelClient buildOn(ClientLoop loop) {
      return new SemelClient(this, List.of(loop), null);
    }
  }
}
