package dev.semel.http.server;

import dev.semel.http.ThreadBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one connection is read from, and how much: its protocol must want input, and it
 * must not be waiting in its loop's {@link ReadTurns}. It comes first in the pipeline, so that the
 * time of TLS counts too.
 */
final class ReadGate extends ChannelDuplexHandler {
  /**
   * One read, unless the loop has time to spare. It may hold hundreds of requests, and cannot be
   * interrupted.
   */
  private static final int READ_BYTES = 16 << 10;

  private static final int MAX_READS_A_TURN = 64;

  /** One read once the turn's time is over. A connection that brings less never queues. */
  private static final int LIGHT_BYTES = 2 << 10;

  private final Channel channel;

  /** Null while the connection is between two loops. */
  private @Nullable ReadTurns turns;

  private ReadTurns.@Nullable Place place;
  private boolean wanted = true;

  /** It has come from the queue, and so gets one read at a time while others are waiting. */
  private boolean resumed;

  /**
   * What the next read may cost, judged by the dearest of the last few dozen. The last alone says
   * little, because a large request is cheap until its final piece comes.
   */
  private long dearReadNanos;

  private BooleanSupplier handlersCopy = () -> false;

  /** Must be made before the channel's first read. */
  ReadGate(Channel channel) {
    this.channel = channel;
    channel.config().setRecvByteBufAllocator(new ReadSizes());
  }

  /** Says when no handler keeps a buffer, so that one read may take all that has come. */
  void setHandlersCopy(BooleanSupplier handlersCopy) {
    this.handlersCopy = handlersCopy;
  }

  void join(ReadTurns turns) {
    this.turns = turns;
  }

  /** Gives up the loop, and any place in its queue. */
  void leave() {
    turns = null;
    if (place != null) {
      place.cancel();
      place = null;
    }
  }

  void setWanted(boolean wanted) {
    this.wanted = wanted;
    channel.config().setAutoRead(wanted && place == null);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int bytes = ((ByteBuf) message).readableBytes();
    long startNanos = System.nanoTime();
    context.fireChannelRead(message);
    if (turns == null) {
      return;
    }
    long nanos = System.nanoTime() - startNanos;
    turns.onRead(nanos);
    dearReadNanos = Math.max(dearReadNanos - dearReadNanos / 16, nanos);
    resumed = resumed && turns.hasQueue();
    if (place == null && bytes >= LIGHT_BYTES && (resumed || turns.isTurnOver())) {
      place = turns.await(this::resume, dearReadNanos);
      setWanted(wanted);
    }
  }

  /** Netty's decoders ask for more input by themselves while a message is unfinished. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (place == null) {
      context.read();
    }
  }

  private void resume() {
    place = null;
    resumed = true;
    setWanted(wanted);
  }

  private final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
    ReadSizes() {
      super(MAX_READS_A_TURN);
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return turns != null && turns.isTurnOver() ? LIGHT_BYTES : READ_BYTES;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return handlersCopy.getAsBoolean()
                  && turns != null
                  && !turns.isTurnOver()
                  && !turns.hasQueue()
              ? ThreadBuffer.forOneRead(allocator)
              : super.allocate(allocator);
        }
      };
    }
  }
}
