package dev.semel.http.server;

import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Counts the memory that one connection holds: requests from their first byte until the handler has
 * answered, and responses until the socket has taken them. It is used only on the connection's
 * loop.
 */
final class ConnectionBudget extends ChannelOutboundHandlerAdapter {
  /** About what the objects of one open request take, beside its headers and its body. */
  static final int REQUEST_BYTES = 768;

  /** A message up to this size is small. */
  private static final int SMALL_BYTES = 4 << 10;

  /** A message that has been under way for this many ticks of the loop's clock has stalled. */
  private static final int STALL_TICKS = 3;

  /** What may wait for a connection's socket however full the loop is. */
  private static final int UNSENT_ALLOWANCE_BYTES = 64 << 10;

  /** A handler that has not answered this long after its connection closed has lost the request. */
  private static final long WRITE_OFF_MINUTES = 2;

  private final Channel channel;
  private final LoopBudget loop;
  private final ConnectionLimit connections;
  private final Refusals refusals;
  private final Set<String> healthPaths;
  private final ReadGate reads;

  /** All that the connection holds, which includes {@link #unsentBytes}. */
  private long heldBytes;

  private long unsentBytes;
  private int unfinishedBytes;
  private long unfinishedTick;
  private int requestsInHand;
  private boolean everUsed;
  private long activeTick;
  private boolean spare;
  private boolean aborted;
  private @Nullable Future<?> writeOff;
  private boolean writtenOff;

  // Buffers leave in order. At markTick, markedWrites of them had been written.
  private long writes;
  private long finishedWrites;
  private long markedWrites;
  private long markTick;

  ConnectionBudget(
      Channel channel,
      ReadGate reads,
      LoopBudget loop,
      ConnectionLimit connections,
      Refusals refusals,
      Set<String> healthPaths) {
    this.channel = channel;
    this.loop = loop;
    this.connections = connections;
    this.refusals = refusals;
    this.healthPaths = healthPaths;
    this.reads = reads;
    this.activeTick = loop.tick();
    this.markTick = loop.tick();
  }

  /** Holds the bytes of a new request's head and returns null, or returns its refusal. */
  @Nullable HttpResponse admitHead(String target, int bytes, boolean waitsLong) {
    if (heldBytes == 0 && bytes <= SMALL_BYTES && healthPaths.contains(target)) {
      hold(bytes);
      return null;
    }
    return isSpare() ? refusals.tooManyConnections() : admitMore(bytes, bytes, waitsLong);
  }

  /** Holds more bytes of a request and returns null, or returns its refusal. */
  @Nullable HttpResponse admitMore(int bytes, int requestBytes, boolean waitsLong) {
    if (!loop.admits(heldBytes + bytes, requestBytes <= SMALL_BYTES && !waitsLong)) {
      return refusals.noRoomForRequest();
    }
    hold(bytes);
    return null;
  }

  /**
   * Counts what has arrived of an unfinished head, or 0 once it has ended. Such a head cannot be
   * refused by itself, so a large one that finds no room ends its connection, unless that is busy.
   */
  void onUnfinishedHead(int bytes) {
    int counted = bytes <= SMALL_BYTES || !channel.isOpen() ? 0 : bytes;
    if (counted == unfinishedBytes) {
      return;
    }
    if (counted < unfinishedBytes || loop.admits(heldBytes + counted - unfinishedBytes, false)) {
      unfinishedTick = unfinishedBytes == 0 ? loop.tick() : unfinishedTick;
      release(unfinishedBytes - counted);
      unfinishedBytes = counted;
    } else if (!isBusy()) {
      abort();
    }
  }

  /** Returns null, or a short refusal to send if the response is large and there is no room. */
  @Nullable HttpResponse admitResponse(String method, HttpResponse response) {
    int bytes = response.body().length;
    if (bytes <= SMALL_BYTES || loop.admits(heldBytes + bytes, false)) {
      return null;
    }
    boolean read = method.equals("GET") || method.equals("HEAD");
    return read ? refusals.noRoomForRead() : refusals.noRoomForResponse();
  }

  void release(long bytes) {
    hold(-bytes);
    if (heldBytes == 0 && writeOff != null) {
      writeOff.cancel(false);
    }
  }

  void onDispatched() {
    requestsInHand++;
    everUsed = true;
  }

  void onAnswered() {
    requestsInHand--;
    activeTick = loop.tick();
  }

  /** Holds output, which cannot be refused. {@link #flush} keeps it within bounds. */
  void holdUnsent(long bytes) {
    unsentBytes += bytes;
    hold(bytes);
  }

  void releaseUnsent(long bytes) {
    unsentBytes -= bytes;
    release(bytes);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (aborted) {
      ReferenceCountUtil.release(message);
      promise.tryFailure(new ClosedChannelException());
      return;
    }
    int bytes = message instanceof ByteBuf buffer ? buffer.capacity() : 0;
    holdUnsent(bytes);
    writes++;
    ChannelPromise watched = promise.unvoid();
    watched.addListener(
        done -> {
          finishedWrites++;
          releaseUnsent(bytes);
        });
    context.write(message, watched);
    if (loop.freeBytes() < 0) {
      flush(context);
    }
  }

  /**
   * The output of a client that reads not even its refusals would grow without end, so its
   * connection is reset once the socket has left more than twice its share unsent.
   */
  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    if (unsentBytes > UNSENT_ALLOWANCE_BYTES && unsentBytes / 2 > loop.freeBytes()) {
      abort();
    }
  }

  /** Says whether the protocol has room for more input. */
  void setReading(boolean reading) {
    reads.setWanted(reading && !aborted);
  }

  EventLoop eventLoop() {
    return channel.eventLoop();
  }

  long tick() {
    return loop.tick();
  }

  boolean hasStalledSince(long tick) {
    return loop.tick() - tick >= STALL_TICKS;
  }

  Refusals refusals() {
    return refusals;
  }

  /** While memory is short, takes it back from the messages that have stalled. */
  void onTick(boolean shortOfMemory) {
    if (finishedWrites >= markedWrites) {
      markedWrites = writes;
      markTick = loop.tick();
    }
    boolean headHasStalled =
        unfinishedBytes > 0 && !isBusy() && hasStalledSince(Math.max(unfinishedTick, activeTick));
    if (shortOfMemory && (hasStalledSince(markTick) || headHasStalled)) {
      abort();
    } else if (shortOfMemory && heldBytes > 0) {
      channel.pipeline().fireUserEventTriggered(ConnectionEvent.DROP_STALLED);
    }
  }

  /** Marks a connection that came over the limit and found no idle one to replace. */
  void makeSpare() {
    spare = true;
  }

  boolean isSpare() {
    spare = spare && connections.isExceeded();
    return spare;
  }

  /** Whether closing the connection now would cut off a request that the handler has. */
  boolean isBusy() {
    return requestsInHand > 0;
  }

  boolean wasUsed() {
    return everUsed;
  }

  /** Whether no request has been answered for a whole tick or more. */
  boolean isIdle() {
    return !isBusy() && channel.isOpen() && loop.tick() - activeTick > 1;
  }

  /** Lower for a connection that was never used, and then for one that has been idle longer. */
  long worth() {
    return everUsed ? activeTick : activeTick - Integer.MAX_VALUE;
  }

  /** Tells the client why, and frees the file descriptor without waiting for it to listen. */
  void evict() {
    channel.pipeline().fireUserEventTriggered(ConnectionEvent.EVICT);
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      // This passes over the TLS handler, which would first go on writing for some seconds.
      first.close();
    }
  }

  /** Requests that the handler still has stay counted, since it still holds their memory. */
  void onClosed() {
    onUnfinishedHead(0);
    if (heldBytes > 0 && !channel.eventLoop().isShuttingDown()) {
      Runnable forget =
          () -> {
            hold(-heldBytes);
            writtenOff = true;
          };
      writeOff = channel.eventLoop().schedule(forget, WRITE_OFF_MINUTES, TimeUnit.MINUTES);
    }
  }

  private void hold(long bytes) {
    if (!writtenOff) {
      heldBytes += bytes;
      loop.add(bytes);
    }
  }

  /** The reset is a task of its own, because the caller may be in the middle of a write. */
  private void abort() {
    if (!aborted) {
      aborted = true;
      reads.setWanted(false);
      channel.eventLoop().execute(() -> Transport.abort(channel));
    }
  }
}
