package dev.semel.http.server;

import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.http.TlsContents;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Settings of an {@link HttpServer}. Do not change them once a server has them. */
public final class ServerOptions {
  @Nullable Supplier<SslContext> tls;
  int maxBodyBytes = 1 << 20;
  int maxConnections = 10_000;
  long memoryBytes = Long.MAX_VALUE;
  Set<String> healthPaths = Set.of();
  BiPredicate<String, String> waitsLong = (method, target) -> false;
  int maxStreams = 65_536;
  Duration idleTimeout = Duration.ofMinutes(5);
  Duration linger = Duration.ZERO;

  /** Serves TLS only. By default there is none. */
  public ServerOptions tls(@Nullable Tls tls) {
    this.tls = tls == null ? null : new LiveTls(tls).context("server", TlsContents::serverContext);
    return this;
  }

  /** The same, with a certificate that may be replaced. It asks clients for none. */
  public ServerOptions certificateOf(@Nullable LiveTls tls) {
    this.tls =
        tls == null
            ? null
            : tls.context("open server", it -> it.withoutAuthority().serverContext());
    return this;
  }

  /** A larger request body gets 413. Default 1 MiB. */
  public ServerOptions maxBodyBytes(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
    return this;
  }

  /**
   * The memory for all requests and responses that are under way, divided evenly among the loops. A
   * request that does not fit gets 429. By default there is no limit.
   */
  public ServerOptions memoryBytes(long memoryBytes) {
    this.memoryBytes = memoryBytes;
    return this;
  }

  /**
   * Tells by method and target the requests that the handler may keep for many seconds. They get
   * none of the memory that is reserved for prompt ones.
   */
  public ServerOptions waitsLong(BiPredicate<String, String> waitsLong) {
    this.waitsLong = waitsLong;
    return this;
  }

  /** Paths that are served even when the memory or the connections are at their limit. */
  public ServerOptions healthPaths(String... paths) {
    this.healthPaths = Set.of(paths);
    return this;
  }

  /**
   * Beyond this many, a new connection takes the place of an idle one, or else its requests get
   * 429. Up to a third more, and 512 at most, are open for a moment. Default 10,000.
   */
  public ServerOptions maxConnections(int maxConnections) {
    this.maxConnections = maxConnections;
    return this;
  }

  /** How many requests one HTTP/2 connection may have open. Default 65,536. */
  public ServerOptions maxStreams(int maxStreams) {
    this.maxStreams = maxStreams;
    return this;
  }

  /** A connection on which nothing has moved for this long is closed. Default 5 minutes. */
  public ServerOptions idleTimeout(Duration idleTimeout) {
    this.idleTimeout = idleTimeout;
    return this;
  }

  /** As {@link ClientOptions#linger}. */
  public ServerOptions linger(Duration linger) {
    this.linger = linger;
    return this;
  }
}
