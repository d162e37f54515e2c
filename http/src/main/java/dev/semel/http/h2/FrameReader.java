package dev.semel.http.h2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import dev.semel.http.Body;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Cuts one connection's input into HTTP/2 frames, and reads those that carry messages. It works in
 * an array that a thread's connections share, so a connection keeps only an unfinished frame and an
 * unfinished header block.
 */
final class FrameReader {
  /** Hears of each frame. The buffers and the headers are valid only during a call. */
  interface Listener {
    /**
     * Says that a stream's headers are about to be read. It is called for many frames in a row, so
     * a listener that reads its state for the stream here overlaps the cache misses.
     */
    default void prefetch(int id) {}

    /**
     * Offers a message whose head and whole body have come together, as nearly all do. If it
     * returns false, the frames follow one by one. The body's array begins with the buffer.
     */
    default boolean onWhole(int id, ReceivedHeaders headers, ByteBuf body) {
      return false;
    }

    void onHeaders(int id, ReceivedHeaders headers, boolean endStream) throws Http2Exception;

    /** Comes with each piece of a body, and includes the padding, which counts for flow control. */
    void onWindowUsed(int bytes);

    void onData(int id, ByteBuf data, boolean endStream);

    /** A whole frame of any other type, from the start of its header. */
    void onControlFrame(ByteBuf frame) throws Http2Exception;

    void onStreamError(Http2Exception.StreamException cause);
  }

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int PRIORITY_BYTES = 5;

  /** A block somewhat over the limit on headers is still read, and so fails only its own stream. */
  private static final int MAX_BLOCK_BYTES = ReceivedHeaders.MAX_BYTES * 9 / 8;

  /** Each continuation copies the block so far, so a peer may not send it byte by byte. */
  private static final int MAX_CONTINUATIONS = 32;

  private static final FastThreadLocal<Workspace> WORKSPACE =
      new FastThreadLocal<>() {
        @Override
        protected Workspace initialValue() {
          return new Workspace();
        }
      };

  private final Listener listener;
  private final HeaderDecoder decoder = new HeaderDecoder();

  private byte[] unfinishedFrame = Body.EMPTY;
  private boolean failed;

  // A header block that awaits a CONTINUATION frame. There is none while its stream is 0.
  private int blockStream;
  private byte[] block = Body.EMPTY;
  private boolean blockEndsStream;
  private int continuations;

  FrameReader(Listener listener) {
    this.listener = listener;
  }

  /**
   * Reads all of the input. Once this has thrown anything, it drops all further input.
   *
   * @throws Http2Exception if the peer broke the protocol for the whole connection
   */
  void read(ByteBuf in) throws Http2Exception {
    if (failed) {
      return;
    }
    // A listener's write may make TLS deliver another connection's input within this call.
    Workspace work = WORKSPACE.get().inUse ? new Workspace() : WORKSPACE.get();
    work.inUse = true;
    boolean finished = false;
    try {
      byte[] bytes = work.bytes;
      int filled = unfinishedFrame.length;
      System.arraycopy(unfinishedFrame, 0, bytes, 0, filled);
      while (in.isReadable()) {
        int more = Math.min(in.readableBytes(), bytes.length - filled);
        in.readBytes(bytes, filled, more);
        int used = readFrames(filled + more, work);
        filled += more - used;
        System.arraycopy(bytes, used, bytes, 0, filled);
      }
      unfinishedFrame = filled == 0 ? Body.EMPTY : Arrays.copyOf(bytes, filled);
      finished = true;
    } finally {
      work.inUse = false;
      failed = !finished;
    }
  }

  int unfinishedBlockBytes() {
    return block.length;
  }

  /** Returns how many bytes were whole frames. */
  private int readFrames(int end, Workspace work) throws Http2Exception {
    byte[] bytes = work.bytes;
    for (int at = 0; end - at >= FRAME_HEADER_LENGTH; ) {
      if (bytes[at + 3] == Http2FrameTypes.HEADERS) {
        listener.prefetch((int) INT.get(bytes, at + 5));
      }
      at += FRAME_HEADER_LENGTH + ((int) INT.get(bytes, at) >>> 8);
    }
    int at = 0;
    while (end - at >= FRAME_HEADER_LENGTH) {
      int length = (int) INT.get(bytes, at) >>> 8;
      if (length > DEFAULT_MAX_FRAME_SIZE) {
        throw Http2Exception.connectionError(
            Http2Error.FRAME_SIZE_ERROR, "a frame of %d bytes is too large", length);
      }
      int next = at + FRAME_HEADER_LENGTH + length;
      if (next > end) {
        break;
      }
      try {
        next = readFrame(at, next, end, work);
      } catch (Http2Exception.StreamException e) {
        listener.onStreamError(e);
      }
      at = next;
    }
    return at;
  }

  /** Returns where the next frame begins, since it may also take the one after {@code end}. */
  private int readFrame(int start, int end, int limit, Workspace work) throws Http2Exception {
    byte[] bytes = work.bytes;
    byte type = bytes[start + 3];
    int flags = bytes[start + 4];
    int id = (int) INT.get(bytes, start + 5) & Integer.MAX_VALUE;
    int payload = start + FRAME_HEADER_LENGTH;
    if (blockStream != 0 || type == Http2FrameTypes.CONTINUATION) {
      if (type != Http2FrameTypes.CONTINUATION || id != blockStream || id == 0) {
        throw broken("a header block and its continuation do not match");
      }
      continueBlock(bytes, payload, end, flags, work.headers);
    } else if (type == Http2FrameTypes.HEADERS
        && (flags & ~Http2Flags.END_STREAM) == Http2Flags.END_HEADERS
        && id != 0) {
      decode(id, bytes, payload, end, work.headers);
      return readMessage(id, (flags & Http2Flags.END_STREAM) != 0, end, limit, work);
    } else if (type == Http2FrameTypes.DATA || type == Http2FrameTypes.HEADERS) {
      readMessageFrame(payload, end, type == Http2FrameTypes.DATA, flags, id, work);
    } else if (type == Http2FrameTypes.PUSH_PROMISE) {
      throw broken("push is not enabled");
    } else {
      listener.onControlFrame(work.view.setIndex(start, end));
    }
    return end;
  }

  /** Passes on the head that ends at {@code at}, with its body if all of that comes next. */
  private int readMessage(int id, boolean endStream, int at, int limit, Workspace work)
      throws Http2Exception {
    int length = endStream ? 0 : wholeBodyLength(work.bytes, id, at, limit);
    int from = endStream ? at : at + FRAME_HEADER_LENGTH;
    if (length >= 0
        && listener.onWhole(id, work.headers, work.view.setIndex(from, from + length))) {
      listener.onWindowUsed(length);
      return from + length;
    }
    listener.onHeaders(id, work.headers, endStream);
    return at;
  }

  /**
   * The length of the frame here, or -1 unless it is whole, unpadded, and ends the stream's data.
   */
  private static int wholeBodyLength(byte[] bytes, int id, int at, int limit) {
    if (limit - at < FRAME_HEADER_LENGTH) {
      return -1;
    }
    int length = (int) INT.get(bytes, at) >>> 8;
    boolean whole =
        bytes[at + 3] == Http2FrameTypes.DATA
            && bytes[at + 4] == Http2Flags.END_STREAM
            && (int) INT.get(bytes, at + 5) == id
            && length <= Math.min(DEFAULT_MAX_FRAME_SIZE, limit - at - FRAME_HEADER_LENGTH);
    return whole ? length : -1;
  }

  private void readMessageFrame(
      int payload, int end, boolean data, int flags, int id, Workspace work) throws Http2Exception {
    byte[] bytes = work.bytes;
    int from = payload;
    int to = end;
    if ((flags & Http2Flags.PADDED) != 0) {
      to -= from < end ? bytes[from] & 0xff : 0;
      from++;
    }
    if (!data && (flags & Http2Flags.PRIORITY) != 0) {
      from += PRIORITY_BYTES;
    }
    if (id == 0 || from > to) {
      throw broken(id == 0 ? "a message is on stream 0" : "a frame is shorter than its padding");
    }
    boolean endStream = (flags & Http2Flags.END_STREAM) != 0;
    if (data) {
      listener.onWindowUsed(end - payload);
      listener.onData(id, work.view.setIndex(from, to), endStream);
    } else if ((flags & Http2Flags.END_HEADERS) != 0) {
      readBlock(id, bytes, from, to, endStream, work.headers);
    } else {
      blockStream = id;
      block = Arrays.copyOfRange(bytes, from, to);
      blockEndsStream = endStream;
      continuations = 0;
    }
  }

  private void continueBlock(byte[] bytes, int from, int to, int flags, ReceivedHeaders headers)
      throws Http2Exception {
    int length = block.length + to - from;
    if (length > MAX_BLOCK_BYTES || ++continuations > MAX_CONTINUATIONS) {
      throw Http2Exception.connectionError(
          Http2Error.ENHANCE_YOUR_CALM, "a header block is too large, or in too many pieces");
    }
    byte[] whole = Arrays.copyOf(block, length);
    System.arraycopy(bytes, from, whole, block.length, to - from);
    block = whole;
    if ((flags & Http2Flags.END_HEADERS) != 0) {
      int id = blockStream;
      blockStream = 0;
      block = Body.EMPTY;
      readBlock(id, whole, 0, length, blockEndsStream, headers);
    }
  }

  private void readBlock(
      int id, byte[] bytes, int from, int to, boolean endStream, ReceivedHeaders headers)
      throws Http2Exception {
    decode(id, bytes, from, to, headers);
    listener.onHeaders(id, headers, endStream);
  }

  private void decode(int id, byte[] bytes, int from, int to, ReceivedHeaders headers)
      throws Http2Exception {
    decoder.decode(bytes, from, to, headers);
    if (headers.fault != null) {
      throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "%s", headers.fault);
    }
  }

  private static Http2Exception broken(String what) {
    return Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "%s", what);
  }

  /** What the connections of one thread take turns to use. */
  private static final class Workspace {
    /** Holds two of the largest frames, and is small enough to stay in a processor's cache. */
    final byte[] bytes = new byte[2 * (FRAME_HEADER_LENGTH + DEFAULT_MAX_FRAME_SIZE)];

    final ByteBuf view = Unpooled.wrappedBuffer(bytes);
    final ReceivedHeaders headers = new ReceivedHeaders();
    boolean inUse;
  }
}
