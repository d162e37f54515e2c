package dev.semel.host.loop;

import dev.semel.base.ByteWriter;
import dev.semel.engine.Engine;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.FrameSender;
import dev.semel.host.wire.Parcel;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.message.MessageCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Gathers what one loop's groups write and send during a turn of the loop, into one chunk of the
 * log and one frame for each peer.
 */
final class LoopOutput {
  /** A chunk or frame this large goes out at once. */
  private static final int FULL_BYTES = 512 << 10;

  private static final long NOTHING_AWAITED = Long.MAX_VALUE;

  private record Written(long ticket, long position, List<LongConsumer> waiters) {}

  private final SharedLog log;
  private final FrameSender sender;
  private final Runnable requestTurn;
  private final int channel;
  private final Map<Member, ByteWriter> frames = new LinkedHashMap<>();

  /** The frames of parcels. They go to nodes, so each member here has the disk 0. */
  private final Map<Member, ByteWriter> parcels = new LinkedHashMap<>();

  private final ArrayDeque<Written> unsynced = new ArrayDeque<>();
  private final ByteWriter chunk = new ByteWriter();
  private List<LongConsumer> waiters = new ArrayList<>();

  private long ticket;

  /** The position of the oldest unsynced chunk, which the log's writer reads. */
  private volatile long awaitedPosition = NOTHING_AWAITED;

  LoopOutput(SharedLog log, FrameSender sender, Runnable requestTurn, int channel) {
    this.log = log;
    this.sender = sender;
    this.requestTurn = requestTurn;
    this.channel = channel;
  }

  /** The number of the chunk that is being filled. */
  long ticket() {
    return ticket;
  }

  /** Adds a record to the chunk. Its writer must {@link #await} that chunk first. */
  void write(LogRecord record) {
    record.writeTo(chunk);
    if (record instanceof LogRecord.Appended appended) {
      log.addGrowth(Engine.growthInStore(appended.entry()));
    }
    if (chunk.size() >= FULL_BYTES) {
      flushChunk();
    }
  }

  /** Calls back with the chunk's ticket, once it and all that was appended before are durable. */
  void await(LongConsumer whenDurable) {
    waiters.add(whenDurable);
    requestTurn.run();
  }

  void send(Member to, int group, Message message) {
    sender.onMessage(message);
    ByteWriter frame = frames.computeIfAbsent(to, _ -> Envelope.newFrame());
    MessageCodec.write(message, frame.varint(group));
    if (frame.size() >= FULL_BYTES) {
      flushFrame(to, Envelope.Kind.REPLICATION, frame);
    }
    requestTurn.run();
  }

  void sendEmptyFrame(Member to) {
    sender.send(to, channel, Envelope.Kind.REPLICATION, Envelope.newFrame());
  }

  void post(int node, int group, Parcel parcel) {
    Member to = new Member(node, 0);
    ByteWriter frame = parcels.computeIfAbsent(to, _ -> Envelope.newFrame());
    parcel.writeTo(frame.varint(group));
    if (frame.size() >= FULL_BYTES) {
      flushFrame(to, Envelope.Kind.PARCELS, frame);
    }
    requestTurn.run();
  }

  void flush() {
    flushChunk();
    frames.forEach((to, frame) -> flushFrame(to, Envelope.Kind.REPLICATION, frame));
    parcels.forEach((to, frame) -> flushFrame(to, Envelope.Kind.PARCELS, frame));
  }

  /** From any thread: whether {@link #releaseDurable} has anybody to call back. */
  boolean hasDurable() {
    return awaitedPosition <= log.durable();
  }

  void releaseDurable() {
    long durable = log.durable();
    while (!unsynced.isEmpty() && unsynced.element().position() <= durable) {
      Written written = unsynced.remove();
      for (LongConsumer waiter : written.waiters()) {
        waiter.accept(written.ticket());
      }
    }
    awaitedPosition = unsynced.isEmpty() ? NOTHING_AWAITED : unsynced.element().position();
  }

  /** Frees the frame buffers, so that none is kept for a peer that has gone. */
  void shrink() {
    flush();
    frames.clear();
    parcels.clear();
  }

  void flushChunk() {
    if (waiters.isEmpty()) {
      return;
    }
    long position = chunk.size() > 0 ? log.append(chunk.array(), chunk.size()) : log.appended();
    unsynced.add(new Written(ticket++, position, waiters));
    awaitedPosition = unsynced.element().position();
    waiters = new ArrayList<>();
    chunk.truncate(0);
  }

  private void flushFrame(Member to, Envelope.Kind kind, ByteWriter frame) {
    if (frame.size() > Envelope.BYTES) {
      sender.send(to, channel, kind, frame);
      frame.truncate(Envelope.BYTES);
    }
  }
}
