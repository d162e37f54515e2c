package dev.semel.http.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/**
 * Tells HTTP/2 from HTTP/1.1 by a connection's first bytes, with or without TLS. An offer to
 * upgrade, as {@code curl --http2} makes in clear text, is declined by answering in HTTP/1.1.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  private final ChannelHandlerContext output;
  private final ServerOptions options;
  private final HttpHandler handler;
  private final ConnectionBudget budget;

  /** Connections write through {@code output}, which stays behind them in the pipeline. */
  ProtocolDetector(
      ChannelHandlerContext output,
      ServerOptions options,
      HttpHandler handler,
      ConnectionBudget budget) {
    this.budget = budget;
    this.output = output;
    this.options = options;
    this.handler = handler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int length = Math.min(in.readableBytes(), PREFACE.readableBytes());
    ChannelPipeline pipeline = context.pipeline();
    if (!ByteBufUtil.equals(in, in.readerIndex(), PREFACE, 0, length)) {
      speakHttp1(pipeline);
    } else if (length == PREFACE.readableBytes()) {
      in.skipBytes(length);
      pipeline.addBefore(
          output.name(), null, new Http2ServerConnection(output, options, handler, budget));
      pipeline.remove(this);
    }
  }

  /** An HTTP/2 client speaks as soon as it connects, so a silent one is refused in HTTP/1.1. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event == ConnectionEvent.EVICT) {
      speakHttp1(context.pipeline());
    }
    super.userEventTriggered(context, event);
  }

  private void speakHttp1(ChannelPipeline pipeline) {
    pipeline.addBefore(output.name(), null, new RequestDecoder());
    pipeline.addBefore(output.name(), null, new HttpResponseEncoder());
    pipeline.addBefore(
        output.name(), null, new Http1ServerConnection(output, options, handler, budget));
    pipeline.remove(this);
  }
}
