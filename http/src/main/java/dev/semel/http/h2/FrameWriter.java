package dev.semel.http.h2;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static java.util.Objects.requireNonNull;

import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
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

  /** One TLS record, and the largest size of which Netty hands out the warmest buffer first. */
  private static final int BUFFER_BYTES = 16 * 1024;

  /** Two frames of this size fill a buffer. With the largest size, half of each would be wasted. */
  private static final int MAX_DATA_BYTES = BUFFER_BYTES / 2 - FRAME_HEADER_LENGTH;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final ChannelHandlerContext context;
  private final long lingerNanos;
  private final Runnable flush = this::flush;

  private final HeaderEncoder hpack = new HeaderEncoder();

  // Frames go straight into the buffer's array, at filled and up to limit. Both are 0 without one.
  private @Nullable ByteBuf buffer;
  private byte[] bytes = Body.EMPTY;
  private int filled;
  private int limit;

  private boolean flushScheduled;
  private long nextFlushNanos = System.nanoTime();

  FrameWriter(ChannelHandlerContext context, Duration linger) {
    this.context = context;
    this.lingerNanos = linger.toNanos();
  }

  public void clientPreface() {
    byte[] preface = ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf());
    makeRoom(preface.length);
    put(preface, 0, preface.length);
  }

  void settings(Http2Settings settings) {
    ByteBuffer entries = ByteBuffer.allocate(6 * settings.size());
    settings.forEach((key, value) -> entries.putChar(key).putInt(value.intValue()));
    frame(entries.capacity(), Http2FrameTypes.SETTINGS, 0, 0)
        .put(entries.array(), 0, entries.capacity());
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

  /** Begins the block of a request, whose path is {@code start} and then some bytes. */
  public void request(Headers pseudoHeaders, String start, byte[] rest, int offset, int length) {
    hpack.fields(pseudoHeaders);
    hpack.path(start, rest, offset, length);
  }

  public void contentLength(int length) {
    hpack.contentLength(length);
  }

  /** Takes the fields of the next message. */
  public FieldWriter fields() {
    return hpack;
  }

  /** Ends the header block, and writes it with a whole body. */
  void message(int stream, byte[] body, int offset, int length) {
    // A short message stays in one TLS record, so that its reader finds it whole.
    makeRoom(Math.min(hpack.length() + length + 2 * FRAME_HEADER_LENGTH, MAX_DATA_BYTES));
    headers(stream, length == 0);
    data(stream, body, offset, offset + length, true);
  }

  /** Ends the header block, and writes it. */
  public void headers(int stream, boolean endStream) {
    byte type = Http2FrameTypes.HEADERS;
    int flags = endStream ? Http2Flags.END_STREAM : 0;
    for (int at = 0; at < hpack.length(); at += MAX_FRAME_BYTES) {
      int length = Math.min(hpack.length() - at, MAX_FRAME_BYTES);
      flags |= at + length == hpack.length() ? Http2Flags.END_HEADERS : 0;
      frame(length, type, flags, stream).put(hpack.block(), at, length);
      type = Http2FrameTypes.CONTINUATION;
      flags = 0;
    }
    hpack.startNextBlock();
  }

  void data(int stream, byte[] body, int from, int to, boolean endStream) {
    for (int at = from; at < to; at += MAX_DATA_BYTES) {
      int length = Math.min(to - at, MAX_DATA_BYTES);
      int flags = endStream && at + length == to ? Http2Flags.END_STREAM : 0;
      frame(length, Http2FrameTypes.DATA, flags, stream).put(body, at, length);
    }
  }

  public void reset(int stream, Http2Error error) {
    frame(4, Http2FrameTypes.RST_STREAM, 0, stream).putInt((int) error.code());
  }

  public void ping(boolean ack, long payload) {
    frame(8, Http2FrameTypes.PING, ack ? Http2Flags.ACK : 0, 0)
        .putInt((int) (payload >>> 32))
        .putInt((int) payload);
  }

  void growConnectionWindow(int bytes) {
    frame(4, Http2FrameTypes.WINDOW_UPDATE, 0, 0).putInt(bytes);
  }

  public void goAway(int lastStream, Http2Error error) {
    frame(8, Http2FrameTypes.GO_AWAY, 0, 0).putInt(lastStream).putInt((int) error.code());
  }

  /** Writes everything so far without lingering. The future is done once the socket has it all. */
  public ChannelFuture flushNow() {
    ChannelPromise written = context.newPromise();
    if (buffer == null) {
      context.write(Unpooled.EMPTY_BUFFER, written);
    } else {
      writeBuffer(written);
    }
    context.flush();
    return written;
  }

  /** Closes the connection once everything written so far has left. */
  public void close() {
    flushNow().addListener(ChannelFutureListener.CLOSE);
  }

  /** Writes a frame's header, and makes room for its payload. */
  private FrameWriter frame(int length, byte type, int flags, int stream) {
    makeRoom(FRAME_HEADER_LENGTH + length);
    putInt(length << 8 | type);
    bytes[filled++] = (byte) flags;
    return putInt(stream);
  }

  private FrameWriter putInt(int value) {
    INT.set(bytes, filled, value);
    filled += Integer.BYTES;
    return this;
  }

  private void put(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, bytes, filled, length);
    filled += length;
  }

  private void makeRoom(int length) {
    if (length > limit - filled) {
      changeBuffer(length);
    }
  }

  private void changeBuffer(int length) {
    while (buffer != null) {
      writeBuffer(context.voidPromise());
    }
    buffer = context.alloc().heapBuffer(Math.max(length, BUFFER_BYTES));
    bytes = buffer.array();
    filled = buffer.arrayOffset();
    limit = filled + buffer.capacity();
    scheduleFlush();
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
    writeBuffer(context.voidPromise());
    context.flush();
  }

  private void writeBuffer(ChannelPromise promise) {
    ByteBuf full = requireNonNull(buffer).writerIndex(filled - buffer.arrayOffset());
    buffer = null;
    bytes = Body.EMPTY;
    filled = 0;
    limit = 0;
    context.write(full, promise);
  }
}
