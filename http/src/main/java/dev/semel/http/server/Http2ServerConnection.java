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
  private final EventLoop loop;
  private final ServerOptions options;
  private final HttpHandler handler;
  private final ConnectionBudget budget;

  private int lastAcceptedId;

  /** GOAWAY has been sent: no stream is accepted, and the connection closes with the last one. */
  private boolean draining;

  Http2ServerConnection(
      ChannelHandlerContext context,
      ServerOptions options,
      HttpHandler handler,
      ConnectionBudget budget) {
    super(context, options.linger);
    this.loop = context.channel().eventLoop();
    this.options = options;
    this.handler = handler;
    this.budget = budget;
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
    if (draining || streams.size() >= options.maxStreams) {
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
    HttpResponse refusal = budget.admitHead(stream.target, stream.headBytes, stream.waitsLong);
    if (refusal != null) {
      refuse(stream, refusal, endStream);
      return;
    }
    stream.requestBytes = stream.headBytes;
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
      refuse(stream, budget.refusals().tooLarge(), endStream);
      return;
    }
    int bytes = stream.headBytes + stream.received.capacity();
    HttpResponse refusal =
        bytes == stream.requestBytes
            ? null
            : budget.admitMore(bytes - stream.requestBytes, bytes, stream.waitsLong);
    if (refusal != null) {
      refuse(stream, refusal, endStream);
      return;
    }
    stream.requestBytes = bytes;
    if (endStream) {
      onRequest(stream);
    }
  }

  private void refuse(Stream stream, HttpResponse refusal, boolean endStream) {
    stream.takeBody();
    stream.cutShort = !endStream;
    stream.respond(refusal);
  }

  private void onRequest(Stream stream) {
    byte[] body = stream.takeBody();
    if (stream.headers.getLong(HttpHeaderNames.CONTENT_LENGTH, body.length) != body.length) {
      stream.respond(handler.error(400, "the body's length is not its content-length"));
    } else {
      HttpRequest request = new HttpRequest(stream.method, stream.target, stream.headers, body);
      stream.inHand = true;
      budget.onDispatched();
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
    if (!stream.inHand) {
      stream.releaseRequest();
    }
    budget.releaseUnsent(stream.unsentBytes);
    stream.unsentBytes = 0;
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
    if (event == ConnectionEvent.DROP_STALLED) {
      dropStalled();
    } else if (event == ConnectionEvent.EVICT) {
      // No request is in hand. Those that are still arriving have not been acted on.
      for (Stream stream : openStreams()) {
        if (stream.receiving) {
          refuse(stream, budget.refusals().tooManyConnections(), false);
        }
      }
      writer.goAway(lastAcceptedId, Http2Error.NO_ERROR);
      writer.close();
    } else if (event != ConnectionEvent.DRAIN) {
      super.userEventTriggered(context, event);
    } else if (!draining) {
      draining = true;
      writer.goAway(lastAcceptedId, Http2Error.NO_ERROR);
      if (streams.isEmpty()) {
        writer.close();
      }
    }
  }

  private void dropStalled() {
    for (Stream stream : openStreams()) {
      if (stream.inHand || !budget.hasStalledSince(stream.sinceTick)) {
        continue;
      }
      if (stream.receiving) {
        refuse(stream, budget.refusals().stalledRequest(), false);
      } else {
        writer.reset(stream.id, Http2Error.ENHANCE_YOUR_CALM);
        end(stream);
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
    final int headBytes;
    final boolean waitsLong;
    boolean receiving = true;
    boolean answered;

    /** The handler has the request and has not answered it. A reset does not change that. */
    boolean inHand;

    /** What the budget holds for the request, and for a response that flow control holds back. */
    int requestBytes;

    int unsentBytes;

    /** When the request began to arrive, and later when the response began to leave. */
    long sinceTick = budget.tick();

    /** Answered before its body ended, so the client is told to stop sending it. */
    boolean cutShort;

    Stream(int id, String method, String target, ReceivedHeaders headers) {
      super(id);
      this.method = method;
      this.target = target;
      this.headers = headers.fields;
      this.waitsLong = options.waitsLong.test(method, target);
      this.headBytes = ConnectionBudget.REQUEST_BYTES + headers.bytes;
    }

    byte[] takeBody() {
      receiving = false;
      return received.take();
    }

    @Override
    public void respond(HttpResponse response) {
      if (!loop.inEventLoop()) {
        HttpServer.respondOnLoop(this, response);
        return;
      }
      if (inHand) {
        inHand = false;
        budget.onAnswered();
      }
      releaseRequest();
      if (!answered) {
        answered = true;
        write(budget.admitResponse(method, response));
      }
    }

    void releaseRequest() {
      budget.release(requestBytes);
      requestBytes = 0;
    }

    private void write(HttpResponse response) {
      AsciiString status = HttpResponseStatus.valueOf(response.status()).codeAsText();
      writer.field(PseudoHeaderName.STATUS.value(), status);
      send(this, response.headers(), method.equals("HEAD") ? Body.EMPTY : response.body());
      if (!allSent()) {
        sinceTick = budget.tick();
        unsentBytes = headBytes + response.body().length;
        budget.holdUnsent(unsentBytes);
      }
    }

    @Override
    public EventLoop loop() {
      return loop;
    }
  }
}
