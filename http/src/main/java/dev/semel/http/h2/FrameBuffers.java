package dev.semel.http.h2;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;

/**
 * The arrays in which one thread's connections gather frames. TLS and the socket copy what they are
 * given, so an array is free again at once, and the next frames find it in the processor's cache.
 */
final class FrameBuffers {
  /** This is what one TLS record holds. */
  static final int BYTES = 16 << 10;

  private static final int MOST_SPARES = 32;

  private static final FastThreadLocal<ArrayDeque<ByteBuf>> SPARES =
      new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<ByteBuf> initialValue() {
          return new ArrayDeque<>();
        }
      };

  private FrameBuffers() {}

  /** A buffer whose array is all its own, and has at least this many bytes. */
  static ByteBuf take(int bytes) {
    ByteBuf spare = bytes <= BYTES ? SPARES.get().pollLast() : null;
    return spare != null ? spare : Unpooled.wrappedBuffer(new byte[Math.max(bytes, BYTES)]);
  }

  static void giveBack(ByteBuf buffer) {
    ArrayDeque<ByteBuf> spares = SPARES.get();
    if (buffer.refCnt() == 1 && buffer.capacity() == BYTES && spares.size() < MOST_SPARES) {
      spares.add(buffer);
    } else {
      buffer.release();
    }
  }
}
