package dev.semel.http.server;

import dev.semel.http.h1.Http1;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpRequestDecoder;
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

  /** Connections write through {@code output}, which stays behind them in the pipeline. */
  ProtocolDetector(ChannelHandlerContext output, ServerOptions options, HttpHandler handler) {
    this.output = output;
    this.options = options;
    this.handler = handler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int length = Math.min(in.readableBytes(), PREFACE.readableBytes());
    ChannelPipeline pipeline = context.pipeline();
    if (!ByteBufUtil.equals(in, in.readerIndex(), PREFACE, 0, length)) {
      pipeline.addBefore(output.name(), null, new HttpRequestDecoder(Http1.limits()));
      pipeline.addBefore(output.name(), null, new HttpResponseEncoder());
      pipeline.addBefore(output.name(), null, new Http1ServerConnection(output, options, handler));
      pipeline.remove(this);
    } else if (length == PREFACE.readableBytes()) {
      in.skipBytes(length);
      pipeline.addBefore(output.name(), null, new Http2ServerConnection(output, options, handler));
      pipeline.remove(this);
    }
  }
}
