package dev.semel.http.client;

import dev.semel.http.TlsHandler;
import dev.semel.http.Transport;
import dev.semel.http.client.HttpFailure.Kind;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens connections to one origin. */
final class Connector {
  private final Addresses addresses;
  private final IdleLimit idleLimit = new IdleLimit();
  private final Origin origin;
  private final ClientOptions options;
  private final @Nullable Supplier<SslContext> tls;
  private final Bootstrap bootstrap;

  Connector(EventLoop loop, Origin origin, ClientOptions options, Addresses addresses) {
    this.addresses = addresses;
    this.origin = origin;
    this.options = options;
    this.tls = origin.secure() ? options.tlsContext() : null;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Transport.socketChannel())
            .option(ChannelOption.RECVBUF_ALLOCATOR, new ResponseReads(loop, options.http2))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0);
    Transport.limitDelivery(bootstrap, options.deliveryTimeout);
  }

  /**
   * Starts a connection, which tells the pool later whether it opened.
   *
   * @throws IOException if there is no socket to be had
   */
  ClientConnection connect(ClientConnection.Pool pool) throws IOException {
    ChannelFuture registered = bootstrap.handler(new ChannelInboundHandlerAdapter()).register();
    if (registered.cause() != null) {
      throw new IOException(registered.cause());
    }
    Channel channel = registered.channel();
    ClientConnection connection = setUp(channel.pipeline(), pool);
    addresses.choose(address -> connect(channel, address, connection));
    return connection;
  }

  private void connect(
      Channel channel, @Nullable InetSocketAddress address, ClientConnection connection) {
    if (!channel.isOpen()) {
      return;
    }
    if (address == null) {
      connection.close(Kind.UNREACHABLE, "unknown host");
      return;
    }
    addresses.onConnecting(connection, address);
    channel
        .connect(address)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.close(Kind.UNREACHABLE, HttpFailure.describe(result.cause()));
              }
            });
  }

  private ClientConnection setUp(ChannelPipeline pipeline, ClientConnection.Pool pool) {
    Channel channel = pipeline.channel();
    if (tls != null) {
      SslHandler handler =
          new TlsHandler(
              tls.get().newEngine(channel.alloc(), origin.host(), origin.port()),
              ApplicationProtocolNames.HTTP_2);
      handler.setHandshakeTimeoutMillis(0); // The client decides how long connecting may take.
      if (!origin.isLiteral()) {
        // By itself, the JDK names no server whose name has no dot.
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setServerNames(List.of(new SNIHostName(origin.host().replaceFirst("\\.$", ""))));
        handler.engine().setSSLParameters(parameters);
      }
      pipeline.addFirst(handler);
      pipeline.addAfter(pipeline.firstContext().name(), null, new CertificateVerdict());
      // A server that has sent close_notify may keep its socket open until it gets one back.
      handler.sslCloseFuture().addListener(notified -> channel.close());
    }
    if (options.http2) {
      // The bootstrap's empty handler is last so far: frames are written from there.
      var connection = new Http2ClientConnection(pipeline.lastContext(), origin, options, pool);
      pipeline.addLast(connection);
      return connection;
    }
    // A write may fail because the server has answered and closed, and that answer must be read.
    channel.config().setAutoClose(false);
    var connection = new Http1ClientConnection(channel, origin, options, pool, idleLimit);
    pipeline.addLast(
        new IdleStateHandler(0, 0, Http1ClientConnection.IDLE_SECONDS),
        new HttpRequestEncoder(),
        connection.decoder,
        connection);
    return connection;
  }
}
