package dev.semel.http;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.UnixChannel;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * The turns of a busy {@link PacedLoop} in which it serves the connections that can wait. Code and
 * state leave the processor's cache between two turns, so calls cost less when all are written
 * together, and when their responses are read together. On a loop that is not busy, every turn is
 * on the beat. See journal/decisions/network/calls-on-a-beat.md.
 */
public final class Beat {
  /** Whoever has waited this long for some calls will hardly notice a few beats more. */
  private static final long HURRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The file descriptors of the sockets that are read only on the beat. */
  private final BitSet followers = new BitSet();

  private long nextNanos = System.nanoTime();
  private volatile long hurryEndNanos = nextNanos;
  private boolean on = true;

  Beat() {}

  boolean isOn() {
    return on;
  }

  /** Puts every turn of the next second on the beat. Only this may be called from any thread. */
  public void hurry() {
    hurryEndNanos = System.nanoTime() + HURRY_NANOS;
  }

  /** The time until a turn that is on the beat, and at least {@code leastNanos} away. */
  public long waitNanos(long leastNanos) {
    return on && leastNanos <= 0 ? 0 : Math.max(leastNanos, nextNanos - System.nanoTime());
  }

  /** Says whether a connection's input may wait for the beat. Its close and errors never wait. */
  public void setFollows(Channel channel, boolean follows) {
    if (channel instanceof UnixChannel socket && socket.isOpen()) {
      followers.set(socket.fd().intValue(), follows);
    }
  }

  void beginTurn(long nowNanos, long gapNanos) {
    long nanos = nowNanos - hurryEndNanos < 0 ? 0 : gapNanos;
    on = nanos == 0 || nowNanos - nextNanos >= 0;
    if (on) {
      nextNanos = nowNanos + nanos;
    }
  }

  /** Whether to leave the event alone. Epoll then reports it again in the next turn. */
  boolean defers(int socket, IoEvent event) {
    return !on && followers.get(socket) && ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
  }

  /** A new socket may have the descriptor of a closed one. */
  void forget(int socket) {
    followers.clear(socket);
  }
}
