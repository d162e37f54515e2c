package dev.semel.http.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.semel.http.FieldWriter;
import dev.semel.http.HttpResponse;
import dev.semel.http.LentText;
import dev.semel.http.h2.Http2Connection;
import dev.semel.http.h2.ReceivedHeaders;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import org.jspecify.annotations.Nullable;

/** The server's end of an HTTP/2 connection, from just after the client's preface. */
final class Http2ServerConnection extends Http2Connection {
  /** A client that resets more streams must connect again. Its open requests are still answered. */
  private static final int MAX_RESETS_A_TICK = 4_096;

  private final ServerOptions options;
  private final HttpHandler handler;
  private final ConnectionBudget budget;

  private final StreamTable<Stream> streams = new StreamTable<>();

  private int lastAcceptedId;
  private int resets;
  private long resetsTick;

  /** GOAWAY has been sent: no stream is accepted, and the connection closes with the last one. */
  private boolean draining;

  Http2ServerConnection(
      ChannelHandlerContext context,
      ServerOptions options,
      HttpHandler handler,
      ConnectionBudget budget) {
    super(context, options.linger);
    this.options = options;
    this.handler = handler;
    this.budget = budget;
    open(new Http2Settings().maxConcurrentStreams(options.maxStreams));
  }

  /** Whatever is to be refused for its form goes the longer way. */
  @Override
  public boolean onWhole(int id, ReceivedHeaders headers, ByteBuf body) {
    int length = body.readableBytes();
    if (id % 2 == 0
        || id <= lastAcceptedId
        || takesNoStream()
        || headers.tooLarge
        || headers.method == null
        || headers.path == null
        || headers.hasBadName
        || length > options.maxBodyBytes) {
      return false;
    }
    lastAcceptedId = id;
    Stream stream = new Stream(id, headers.method, headers.bytes);
    streams.add(stream);
    stream.serve(
        new LentRequest(
            headers.method, headers.path, headers.fields, body.array(), body.readerIndex(), length),
        options);
    return true;
  }

  private boolean takesNoStream() {
    return draining || streams.size() >= options.maxStreams;
  }

  @Override
  public void onHeaders(int id, ReceivedHeaders headers, boolean endStream) throws Http2Exception {
    if (id % 2 == 0) {
      throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "even stream %d", id);
    }
    if (id <= lastAcceptedId) {
      Stream trailed = streams.get(id);
      if (trailed != null && trailed.receiving && endStream) {
        onArrived(trailed, null, true);
      }
      return;
    }
    if (takesNoStream()) {
      writer.reset(id, Http2Error.REFUSED_STREAM);
      return;
    }
    lastAcceptedId = id;
    if (headers.tooLarge) {
      Stream stream = new Stream(id, requireNonNullElse(headers.method, "GET"), "/", headers);
      streams.add(stream);
      refuse(stream, budget.refusals().headTooLarge(), endStream);
      return;
    }
    if (headers.method == null || headers.path == null || headers.hasBadName) {
      throw Http2Exception.streamError(
          id, Http2Error.PROTOCOL_ERROR, "no method or path, or a forbidden header name");
    }
    Stream stream = new Stream(id, headers.method, headers.path, headers);
    streams.add(stream);
    onArrived(stream, stream.admit(options), endStream);
    if (stream.receiving && stream.asksFirst()) {
      writer.status(100);
      writer.headers(id, false);
    }
  }

  @Override
  public void onData(int id, ByteBuf data, boolean endStream) {
    Stream stream = streams.get(id);
    if (stream != null && stream.receiving) {
      onArrived(stream, stream.receive(data, options), endStream);
    }
  }

  private void onArrived(Stream stream, @Nullable HttpResponse refusal, boolean endStream) {
    if (refusal != null) {
      refuse(stream, refusal, endStream);
    } else if (endStream) {
      stream.receiving = false;
      stream.dispatch();
    }
  }

  private void refuse(Stream stream, HttpResponse refusal, boolean endStream) {
    stream.receiving = false;
    stream.cutShort = !endStream;
    stream.refuse(refusal);
  }

  @Override
  public boolean isOpen(int id) {
    return streams.get(id) != null;
  }

  @Override
  public void onSent(int id) {
    onSent(requireNonNull(streams.get(id)));
  }

  private void onSent(Stream stream) {
    if (stream.cutShort) {
      writer.reset(stream.id, Http2Error.NO_ERROR);
    }
    end(stream);
  }

  @Override
  public void onAborted(int id, String why) {
    Stream stream = streams.get(id);
    if (stream != null) {
      end(stream);
    }
    resets = resetsTick == budget.tick() ? resets + 1 : 1;
    resetsTick = budget.tick();
    if (resets > MAX_RESETS_A_TICK) {
      drain();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    budget.onUnfinishedHead(unfinishedBlockBytes());
  }

  private void end(Stream stream) {
    stream.end();
    budget.releaseUnsent(stream.unsentBytes);
    stream.unsentBytes = 0;
    streams.remove(stream);
    forget(stream.id);
    if (draining && streams.size() == 0) {
      writer.close();
    }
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
      for (Stream stream : streams.all()) {
        if (stream.receiving) {
          refuse(stream, budget.refusals().tooManyConnections(), false);
        }
      }
      writer.goAway(lastAcceptedId, Http2Error.NO_ERROR);
      writer.close();
    } else if (event != ConnectionEvent.DRAIN) {
      super.userEventTriggered(context, event);
    } else {
      drain();
    }
  }

  private void drain() {
    if (!draining) {
      draining = true;
      writer.goAway(lastAcceptedId, Http2Error.NO_ERROR);
      if (streams.size() == 0) {
        writer.close();
      }
    }
  }

  private void dropStalled() {
    for (Stream stream : streams.all()) {
      if (!stream.hasStalled()) {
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
    budget.setReading(context.channel().isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    draining = false;
    streams.all().forEach(this::end);
  }

  private final class Stream extends ServerExchange implements StreamTable.Numbered {
    final int id;
    boolean receiving;

    /** What the budget holds for a response that flow control holds back. */
    int unsentBytes;

    /** Answered before its body ended, so the client is told to stop sending it. */
    boolean cutShort;

    Stream(int id, String method, String target, ReceivedHeaders headers) {
      super(handler, budget, method, target, headers.fields.copy(), headers.bytes);
      this.id = id;
      receiving = true;
    }

    Stream(int id, String method, int fieldBytes) {
      super(handler, budget, method, fieldBytes);
      this.id = id;
    }

    @Override
    public int id() {
      return id;
    }

    @Override
    public void respond(HttpResponse response, CharSequence name, LentText value) {
      if (!loop().inEventLoop()) {
        super.respond(response, name, value);
      } else if (beginResponse(response)) {
        writeHead(response).field(name, value.array(), value.offset(), value.length());
        writeBody(response);
        end();
      }
    }

    @Override
    void write(HttpResponse response) {
      writeHead(response);
      writeBody(response);
    }

    private FieldWriter writeHead(HttpResponse response) {
      writer.status(response.status());
      writer.fields().fields(response.headers());
      return writer.fields();
    }

    private void writeBody(HttpResponse response) {
      if (send(id, response.body(), 0, isHead() ? 0 : response.body().length)) {
        onSent(this);
      } else {
        sinceTick = budget.tick();
        unsentBytes = headBytes + response.body().length;
        budget.holdUnsent(unsentBytes);
      }
    }
  }
}
