package dev.semel.peers.aeron;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.ByteWriter;
import dev.semel.peers.app.Front;
import dev.semel.peers.app.Partition;
import dev.semel.peers.app.Work;
import io.aeron.Publication;
import io.aeron.cluster.client.AeronCluster;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.DirectBuffer;

/** Offers a partition's work to its cluster, many items to a message. On the partition's loop. */
final class Ingress implements Partition.Backend {
  private static final int FULL_MESSAGE_BYTES = 24 << 10;

  private final AeronCluster session;
  private final int group;
  private final Replication replication;
  private final EventLoop loop;
  private final long lingerMicros;
  private final boolean compress;
  private final Compression compression = new Compression();

  /** While there are any, a flush is scheduled. */
  private final Deque<ByteWriter> messages = new ArrayDeque<>();

  Ingress(
      AeronCluster session,
      int group,
      Replication replication,
      EventLoop loop,
      AeronOptions options) {
    this.session = session;
    this.group = group;
    this.replication = replication;
    this.loop = loop;
    this.lingerMicros = options.lingerMicros;
    this.compress = options.compress;
    loop.scheduleAtFixedRate(this::keepAlive, 1, 1, SECONDS);
  }

  @Override
  public void accept(Work work) {
    if (messages.isEmpty()) {
      flushOnBeat();
    }
    if (messages.isEmpty() || messages.getLast().size() >= FULL_MESSAGE_BYTES) {
      messages.add(new ByteWriter(8 << 10));
      replication.beginMessage();
    }
    replication.write(work, messages.getLast());
  }

  /** All partitions flush at the same instants, so that their messages share a sync. */
  private void flushOnBeat() {
    long sinceBeat = Math.floorMod(System.nanoTime() / 1000, lingerMicros);
    loop.schedule(this::flush, lingerMicros - sinceBeat, MICROSECONDS);
  }

  private void flush() {
    while (!messages.isEmpty()) {
      DirectBuffer message = compression.pack(group, messages.getFirst(), compress);
      long result = session.offer(message, 0, message.capacity());
      if (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
        flushOnBeat();
        return;
      }
      if (result < 0) {
        Front.haltOn(new IllegalStateException(Publication.errorString(result)));
      }
      messages.removeFirst();
    }
  }

  private void keepAlive() {
    session.sendKeepAlive();
    session.pollEgress();
  }
}
