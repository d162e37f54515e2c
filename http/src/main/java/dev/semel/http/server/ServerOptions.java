package dev.semel.http.server;

import dev.semel.http.Tls;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Settings of an {@link HttpServer}. Do not change them once a server has them. */
public final class ServerOptions {
  @Nullable Tls tls;
  int maxBodyBytes = 1 << 20;
  int maxConnections = 10_000;
  int maxStreams = 65_536;
  Duration idleTimeout = Duration.ofMinutes(5);
  Duration linger = Duration.ZERO;

  /** Serves TLS only. By default there is none. */
  public ServerOptions tls(@Nullable Tls tls) {
    this.tls = tls;
    return this;
  }

  /** A larger request body gets 413. Default 1 MiB. */
  public ServerOptions maxBodyBytes(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
    return this;
  }

  /** Connections beyond this many are closed at once. Default 10,000. */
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
