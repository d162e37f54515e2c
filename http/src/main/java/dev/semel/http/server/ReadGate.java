package dev.semel.http.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * Decides whether one connection is read from: its protocol must want input, and it must not be
 * waiting in its loop's {@link ReadTurns}. It comes first in the pipeline, so that the time of TLS
 * counts too.
 */
final class ReadGate extends ChannelDuplexHandler {
  /** A connection that brings less than this in a turn never queues. */
  private static final int LIGHT_BYTES = 4 << 10;

  private final Channel channel;
  private final ReadTurns turns;
  private final Runnable resume = this::resume;

  private boolean wanted = true;
  private boolean queued;

  /** It has come from the queue, and so gets one read if others are waiting. */
  private boolean resumed;

  private long turnBytes;

  ReadGate(Channel channel, ReadTurns turns) {
    this.channel = channel;
    this.turns = turns;
  }

  void setWanted(boolean wanted) {
    this.wanted = wanted;
    channel.config().setAutoRead(wanted && !queued);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    turnBytes += ((ByteBuf) message).readableBytes();
    long startNanos = System.nanoTime();
    context.fireChannelRead(message);
    long nanos = System.nanoTime() - startNanos;
    turns.onRead(nanos);
    if (!queued
        && turnBytes >= LIGHT_BYTES
        && (turns.isTurnOver() || (resumed && turns.hasQueue()))) {
      queued = true;
      setWanted(wanted);
      turns.await(resume, nanos);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    turnBytes = 0;
    resumed = resumed && turns.hasQueue();
    context.fireChannelReadComplete();
  }

  /** Netty's decoders ask for more input by themselves while a message is unfinished. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!queued) {
      context.read();
    }
  }

  private void resume() {
    queued = false;
    resumed = true;
    setWanted(wanted);
  }
}
