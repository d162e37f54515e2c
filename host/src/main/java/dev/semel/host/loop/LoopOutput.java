package dev.semel.host.loop;

import dev.semel.base.ByteWriter;
import dev.semel.engine.Engine;
import dev.semel.host.disk.LogRecord;
import dev.semel.storage.wal.SharedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Gathers what one loop's groups write during a turn of the loop, into one chunk of the log. */
final class LoopOutput {
  /** A chunk this large goes out at once. */
  private static final int FULL_BYTES = 512 << 10;

  private static final long NOTHING_AWAITED = Long.MAX_VALUE;

  private record Written(long ticket, long position, List<LongConsumer> waiters) {}

  private final SharedLog log;
  private final Runnable requestTurn;
  private final ArrayDeque<Written> unsynced = new ArrayDeque<>();
  private final ByteWriter chunk = new ByteWriter();
  private List<LongConsumer> waiters = new ArrayList<>();

  private long ticket;

  /** The position of the oldest unsynced chunk, which the log's writer reads. */
  private volatile long awaitedPosition = NOTHING_AWAITED;

  LoopOutput(SharedLog log, Runnable requestTurn) {
    this.log = log;
    this.requestTurn = requestTurn;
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

  /** From any thread: whether {@link #releaseDurable} has anybody to call back. */
  boolean hasDurable() {
    return awaitedPosition <= log.durable();
  }

  boolean awaitsSync() {
    return !unsynced.isEmpty();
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
}
