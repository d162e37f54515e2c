package dev.semel.http.server;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;

import dev.semel.http.h2.Http2Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.List;

/**
 * Tells HTTP/2 from HTTP/1.1 by a connection's first bytes, with or without TLS. An offer to
 * upgrade, as {@code curl --http2} makes in clear text, is declined by answering in HTTP/1.1.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
  /** Hears of the protocol once. Removing the detector then passes the input on. */
  interface Listener {
    void onHttp1();

    /** {@code wantedLoop} is the loop that the client's first settings name, or else -1. */
    void onHttp2(long wantedLoop);
  }

  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  /** No more of the first frame than this is awaited and searched for a loop's number. */
  private static final int MAX_SETTINGS_BYTES = 16 * SETTING_ENTRY_LENGTH;

  private final Listener listener;
  private boolean detected;

  ProtocolDetector(Listener listener) {
    this.listener = listener;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (detected) {
      return;
    }
    int length = Math.min(in.readableBytes(), PREFACE.readableBytes());
    if (!ByteBufUtil.equals(in, in.readerIndex(), PREFACE, 0, length)) {
      detected = true;
      listener.onHttp1();
      return;
    }
    int frame = in.readerIndex() + PREFACE.readableBytes();
    int payload = frame + FRAME_HEADER_LENGTH;
    if (payload > in.writerIndex()) {
      return;
    }
    boolean settings = in.getByte(frame + 3) == Http2FrameTypes.SETTINGS;
    int end = payload + (settings ? Math.min(in.getUnsignedMedium(frame), MAX_SETTINGS_BYTES) : 0);
    if (end <= in.writerIndex()) {
      detected = true;
      in.readerIndex(frame);
      listener.onHttp2(wantedLoop(in, payload, end));
    }
  }

  private static long wantedLoop(ByteBuf in, int from, int to) {
    for (int at = from; at + SETTING_ENTRY_LENGTH <= to; at += SETTING_ENTRY_LENGTH) {
      if (in.getChar(at) == Http2Connection.LOOP_SETTING) {
        return in.getUnsignedInt(at + Character.BYTES);
      }
    }
    return -1;
  }

  /** An HTTP/2 client speaks as soon as it connects, so a silent one is refused in HTTP/1.1. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event == ConnectionEvent.EVICT && !detected) {
      detected = true;
      listener.onHttp1();
    }
    super.userEventTriggered(context, event);
  }
}
