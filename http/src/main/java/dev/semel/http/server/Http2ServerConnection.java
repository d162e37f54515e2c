package dev.semel.http.server;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.h2.Http2Connection;
import dev.semel.http.h2.Http2Stream;
import dev.semel.http.h2.ReceivedHeaders;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;

/** The server's end of an HTTP/2 connection, from just after the client's preface. */
final class Http2ServerConnection extends Http2Connection<Http2ServerConnection.Stream> {
  /** The most that the unfinished requests of one connection may hold together. */
  private static final int MAX_PARTIAL_BYTES = 64 << 20;

  private final EventLoop loop;
  private final ServerOptions options;
  private final HttpHandler handler;

  private int lastAcceptedId;
  private long partialBytes;

  /** GOAWAY has been sent: no stream is accepted, and the connection closes with the last one. */
  private boolean draining;

  Http2ServerConnection(ChannelHandlerContext context, ServerOptions options, HttpHandler handler) {
    super(context, options.linger);
    this.loop = context.channel().eventLoop();
    this.options = options;
    this.handler = handler;
    open(new Http2Settings().maxConcurrentStreams(options.maxStreams));
  }

  @Override
  public void onHeaders(int id, ReceivedHeaders headers, boolean endStream) throws Http2Exception {
    if (id % 2 == 0) {
      throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "even stream %d", id);
    }
    if (id <= lastAcceptedId) {
      Stream trailed = streams.get(id);
      if (trailed != null && trailed.receiving && endStream) {
        onRequest(trailed);
      }
      return;
    }
    if (draining || streams.size() >= options.maxStreams || partialBytes > MAX_PARTIAL_BYTES) {
      writer.reset(id, Http2Error.REFUSED_STREAM);
      return;
    }
    lastAcceptedId = id;
    CharSequence method = headers.method;
    CharSequence target = headers.path;
    if (method == null || target == null) {
      throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "no method or path");
    }
    Stream stream = new Stream(id, method.toString(), target.toString(), headers);
    streams.put(id, stream);
    partialBytes += stream.headerBytes;
    if (endStream) {
      onRequest(stream);
    }
  }

  @Override
  public void onData(Stream stream, ByteBuf data, boolean endStream) {
    if (!stream.receiving) {
      return;
    }
    if (!stream.received.append(data, options.maxBodyBytes)) {
      stream.takeBody();
      stream.cutShort = !endStream;
      stream.respond(HttpServer.tooLarge(handler, options));
      return;
    }
    partialBytes += data.readableBytes();
    if (endStream) {
      onRequest(stream);
    } else if (partialBytes - stream.received.length() > MAX_PARTIAL_BYTES) {
      writer.reset(stream.id, Http2Error.REFUSED_STREAM);
      end(stream);
    }
  }

  private void onRequest(Stream stream) {
    byte[] body = stream.takeBody();
    if (stream.headers.getLong(HttpHeaderNames.CONTENT_LENGTH, body.length) != body.length) {
      stream.respond(handler.error(400, "the body's length is not its content-length"));
    } else {
      HttpRequest request = new HttpRequest(stream.method, stream.target, stream.headers, body);
      HttpServer.dispatch(handler, request, stream);
    }
  }

  @Override
  public void onSent(Stream stream) {
    if (stream.cutShort) {
      writer.reset(stream.id, Http2Error.NO_ERROR);
    }
    end(stream);
  }

  @Override
  public void onAborted(Stream stream, boolean refused, String why) {
    end(stream);
  }

  private void end(Stream stream) {
    stream.takeBody();
    stream.answered = true;
    forget(stream);
    if (draining && streams.isEmpty()) {
      writer.close();
    }
  }

  @Override
  public void onSettings(Http2Settings settings) {
    // The settings that the base class does not apply concern only a server that opens streams of
    // its own.
  }

  @Override
  public void onGoAway(int lastStream) {
    // A client's GOAWAY needs no action. Its own streams carry on, and it closes when they are
    // done.
  }

  @Override
  public void onBroken(Http2Exception cause) {
    draining = true;
    writer.goAway(lastAcceptedId, cause.error());
    writer.close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event != HttpServer.Event.DRAIN) {
      super.userEventTriggered(context, event);
    } else if (!draining) {
      draining = true;
      writer.goAway(lastAcceptedId, Http2Error.NO_ERROR);
      if (streams.isEmpty()) {
        writer.close();
      }
    }
  }

  /** A client that does not read its responses is not read from. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  /** ByteToMessageDecoder would ask for more here, since it never sees a decoded message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    draining = false;
    openStreams().forEach(this::end);
  }

  /** One request, and the way back to its sender. */
  final class Stream extends Http2Stream implements Responder {
    final String method;
    final String target;
    final Headers headers;
    final int headerBytes;
    boolean receiving = true;
    boolean answered;

    /** Answered before its body ended, so the client is told to stop sending it. */
    boolean cutShort;

    Stream(int id, String method, String target, ReceivedHeaders headers) {
      super(id);
      this.method = method;
      this.target = target;
      this.headers = headers.fields;
      this.headerBytes = headers.bytes;
    }

    byte[] takeBody() {
      partialBytes -= receiving ? headerBytes + received.length() : 0;
      receiving = false;
      return received.take();
    }

    @Override
    public void respond(HttpResponse response) {
      if (!loop.inEventLoop()) {
        HttpServer.respondOnLoop(this, response);
      } else if (!answered) {
        answered = true;
        AsciiString status = HttpResponseStatus.valueOf(response.status()).codeAsText();
        writer.field(PseudoHeaderName.STATUS.value(), status);
        send(this, response.headers(), method.equals("HEAD") ? Body.EMPTY : response.body());
      }
    }

    @Override
    public EventLoop loop() {
      return loop;
    }
  }
}
