package dev.semel.http.client;

import dev.semel.http.ThreadBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Limits what one turn of a loop reads from one origin. Netty takes up to a megabyte from every
 * ready socket, so thousands of large responses would make a turn last seconds. No socket is passed
 * over, so a server's close is seen as soon as it would be otherwise.
 */
final class ResponseReads implements RecvByteBufAllocator {
  private static final int TURN_BYTES = 8 << 20;

  /** Once the turn has had its bytes, each further socket gets one read of this size. */
  private static final int LIGHT_BYTES = 16 << 10;

  private final RecvByteBufAllocator usual;

  private final EventLoop loop;
  private int bytes;

  ResponseReads(EventLoop loop, boolean http2) {
    // A pool may have thousands of HTTP/1.1 connections, and each one's decoder may keep its
    // buffer.
    usual =
        http2 ? ThreadBuffer.reads() : new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(16);
    this.loop = loop;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new Reads((ExtendedHandle) usual.newHandle());
  }

  /** Whether the limit may have cut this channel's present reading short. */
  static boolean holdBack(Channel channel) {
    RecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    return allocator instanceof ResponseReads reads && !reads.hasRoom();
  }

  private boolean hasRoom() {
    return bytes < TURN_BYTES;
  }

  private final class Reads extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle unlimited;

    Reads(ExtendedHandle unlimited) {
      super(unlimited);
      this.unlimited = unlimited;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return hasRoom() ? super.allocate(allocator) : allocator.ioBuffer(LIGHT_BYTES);
    }

    @Override
    public void lastBytesRead(int read) {
      super.lastBytesRead(read);
      if (read > 0 && hasRoom()) {
        bytes += read;
        if (!hasRoom()) {
          // A loop runs its tasks once it has read all of its sockets.
          loop.execute(() -> bytes = 0);
        }
      }
    }

    @Override
    public boolean continueReading() {
      return hasRoom() && super.continueReading();
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
      return hasRoom() && unlimited.continueReading(mayHaveMore);
    }
  }
}
