package dev.semel.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * One buffer for all of a thread's sockets. It is usually released before the next is wanted, so it
 * stays in the processor's cache, and Netty's allocator is asked only while somebody holds it.
 */
public final class ThreadBuffer extends FastThreadLocal<ByteBuf> {

  static final int BYTES = 64 << 10;
  static final ThreadBuffer FOR_WRITES = new ThreadBuffer();
  private static final ThreadBuffer FOR_READS = new ThreadBuffer();

  /** This is what Netty gives a socket by itself. */
  private static final int READS_A_TURN = 16;

  private ThreadBuffer() {}

  /** For a socket whose handlers copy what they keep. One read takes all that has come. */
  public static RecvByteBufAllocator reads() {
    return new DefaultMaxMessagesRecvByteBufAllocator(READS_A_TURN) {
      @Override
      public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public int guess() {
            return BYTES;
          }

          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            return forOneRead(allocator);
          }
        };
      }
    };
  }

  /** The buffer that {@link #reads} would give. */
  public static ByteBuf forOneRead(ByteBufAllocator allocator) {
    return FOR_READS.take(allocator, BYTES);
  }

  /** An empty buffer with at least this much room, which its taker must release. */
  ByteBuf take(ByteBufAllocator allocator, int bytes) {
    if (get().capacity() != BYTES) {
      remove(); // A holder has made it grow.
    }
    ByteBuf own = get();
    return bytes <= BYTES && own.refCnt() == 1 ? own.clear().retain() : allocator.ioBuffer(bytes);
  }

  @Override
  protected ByteBuf initialValue() {
    return Unpooled.directBuffer(BYTES);
  }

  @Override
  protected void onRemoval(ByteBuf buffer) {
    buffer.release();
  }
}
