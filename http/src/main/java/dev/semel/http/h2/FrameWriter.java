package dev.semel.http.h2;

import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a connection's outgoing HTTP/2 frames in one buffer, which goes to the socket once a loop
 * turn. Netty's own writer would spend several buffers and promises on each frame.
 */
public final class FrameWriter {
  /** The size that every peer must accept. */
  private static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

  /**
   * The largest size that Netty takes from a free list, which hands out the warmest buffer first.
   */
  private static final int BUFFER_BYTES = 16 * 1024;

  /** Two frames of this size fill a buffer. With the largest size, half of each would be wasted. */
  private static final int MAX_DATA_BYTES = BUFFER_BYTES / 2 - Http2CodecUtil.FRAME_HEADER_LENGTH;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final ChannelHandlerContext context;
  private final long lingerNanos;
  private final Runnable flush = this::flush;

  private final HeaderEncoder hpack = new HeaderEncoder();

  private @Nullable ByteBuf buffer;
  private boolean flushScheduled;
  private long nextFlushNanos = System.nanoTime();

  FrameWriter(ChannelHandlerContext context, Duration linger) {
    this.context = context;
    this.lingerNanos = linger.toNanos();
  }

  public void clientPreface() {
    ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
    room(preface.readableBytes()).writeBytes(preface);
  }

  void settings(Http2Settings settings) {
    ByteBuf out = frame(6 * settings.size(), Http2FrameTypes.SETTINGS, 0, 0);
    settings.forEach((key, value) -> out.writeChar(key).writeInt(value.intValue()));
  }

  void acknowledgeSettings(Http2Settings theirs) {
    Long tableSize = theirs.headerTableSize();
    if (tableSize != null) {
      hpack.limitTable(tableSize);
    }
    frame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
  }

  /** Begins the block of a response. */
  public void status(int status) {
    hpack.status(status);
  }

  /** Begins the block of a request. A negative length is left out. */
  public void request(Headers pseudoHeaders, String path, int contentLength) {
    hpack.fields(pseudoHeaders);
    hpack.pathAndLength(path, contentLength);
  }

  /** Takes the fields of the next message. */
  public FieldWriter fields() {
    return hpack;
  }

  /** Ends the header block, and writes it with a whole body. */
  void message(int stream, byte[] body, int offset, int length) {
    int blockBytes = hpack.length();
    int headBytes = blockBytes + (length == 0 ? 1 : 2) * Http2CodecUtil.FRAME_HEADER_LENGTH;
    if (headBytes + length > MAX_DATA_BYTES) {
      headers(stream, length == 0);
      data(stream, body, offset, offset + length, true);
      return;
    }
    // The frames' headers are put around the block, since each write to a buffer has a fixed cost.
    byte[] head = hpack.block();
    int flags = Http2Flags.END_HEADERS | (length == 0 ? Http2Flags.END_STREAM : 0);
    putFrameHeader(head, 0, blockBytes, Http2FrameTypes.HEADERS, flags, stream);
    int dataAt = HeaderEncoder.MARGIN + blockBytes;
    putFrameHeader(head, dataAt, length, Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream);
    ByteBuf out = room(headBytes + length).writeBytes(head, 0, headBytes);
    if (length > 0) {
      out.writeBytes(body, offset, length);
    }
    hpack.startNextBlock();
  }

  /** Ends the header block, and writes it. */
  public void headers(int stream, boolean endStream) {
    byte type = Http2FrameTypes.HEADERS;
    int flags = endStream ? Http2Flags.END_STREAM : 0;
    for (int at = 0; at < hpack.length(); at += MAX_FRAME_BYTES) {
      int length = Math.min(hpack.length() - at, MAX_FRAME_BYTES);
      flags |= at + length == hpack.length() ? Http2Flags.END_HEADERS : 0;
      frame(length, type, flags, stream)
          .writeBytes(hpack.block(), HeaderEncoder.MARGIN + at, length);
      type = Http2FrameTypes.CONTINUATION;
      flags = 0;
    }
    hpack.startNextBlock();
  }

  void data(int stream, byte[] body, int from, int to, boolean endStream) {
    for (int at = from; at < to; at += MAX_DATA_BYTES) {
      int length = Math.min(to - at, MAX_DATA_BYTES);
      int flags = endStream && at + length == to ? Http2Flags.END_STREAM : 0;
      frame(length, Http2FrameTypes.DATA, flags, stream).writeBytes(body, at, length);
    }
  }

  public void reset(int stream, Http2Error error) {
    frame(4, Http2FrameTypes.RST_STREAM, 0, stream).writeInt((int) error.code());
  }

  public void ping(boolean ack, long payload) {
    frame(8, Http2FrameTypes.PING, ack ? Http2Flags.ACK : 0, 0).writeLong(payload);
  }

  void growConnectionWindow(int bytes) {
    frame(4, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(bytes);
  }

  public void goAway(int lastStream, Http2Error error) {
    frame(8, Http2FrameTypes.GO_AWAY, 0, 0).writeInt(lastStream).writeInt((int) error.code());
  }

  /** Writes everything so far without lingering. The future is done once the socket has it all. */
  public ChannelFuture flushNow() {
    ByteBuf last = buffer == null ? Unpooled.EMPTY_BUFFER : buffer;
    buffer = null;
    return context.writeAndFlush(last);
  }

  /** Closes the connection once everything written so far has left. */
  public void close() {
    flushNow().addListener(ChannelFutureListener.CLOSE);
  }

  private static void putFrameHeader(
      byte[] bytes, int at, int length, byte type, int flags, int stream) {
    INT.set(bytes, at, length << 8 | type);
    bytes[at + 4] = (byte) flags;
    INT.set(bytes, at + 5, stream);
  }

  private ByteBuf frame(int length, byte type, int flags, int stream) {
    return room(Http2CodecUtil.FRAME_HEADER_LENGTH + length)
        .writeInt(length << 8 | type)
        .writeByte(flags)
        .writeInt(stream);
  }

  private ByteBuf room(int bytes) {
    if (buffer == null || buffer.writableBytes() < bytes) {
      writeBuffer();
      buffer = context.alloc().ioBuffer(Math.max(bytes, BUFFER_BYTES));
      scheduleFlush();
    }
    return buffer;
  }

  private void scheduleFlush() {
    if (flushScheduled) {
      return;
    }
    flushScheduled = true;
    long waitNanos = nextFlushNanos - System.nanoTime();
    if (waitNanos > 0) {
      context.executor().schedule(flush, waitNanos, TimeUnit.NANOSECONDS);
    } else {
      context.executor().execute(flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    if (buffer == null) {
      return; // All has been flushed, and TLS would go through the motions of another record.
    }
    nextFlushNanos = System.nanoTime() + lingerNanos;
    writeBuffer();
    context.flush();
  }

  private void writeBuffer() {
    ByteBuf full = buffer;
    if (full != null) {
      buffer = null;
      context.write(full, context.voidPromise());
    }
  }
}
