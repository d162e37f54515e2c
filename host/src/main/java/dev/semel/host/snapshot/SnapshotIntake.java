package dev.semel.host.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.TokenBucket;
import dev.semel.host.runtime.Ticker;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Limits how many snapshots a node receives at once, and at how many bytes a second. Thread-safe.
 */
final class SnapshotIntake {
  private static final int SLOTS = 4;

  /**
   * The chunks that all repairs together may have on their way. Those of 1 MiB fit a source's queue
   * for this node, and carry 200 MB/s over a round trip of 70 ms.
   */
  private static final int WINDOW_CHUNKS = 14;

  /** Keeps one source from bearing the whole load or, if it is slow, from holding every slot. */
  private static final int SLOTS_PER_SOURCE = 2;

  /**
   * A transfer that only moves a replica repairs nothing, and must not crowd out the log on the
   * network. It gets a quarter of the rate, and no more than this.
   */
  private static final long MOVE_BYTES_PER_SECOND = 30_000_000;

  /**
   * An urgent transfer that found no slot keeps others out for this long, within which its primary
   * asks again several times.
   */
  private static final long URGENCY_NANOS = MILLISECONDS.toNanos(300);

  /** Snapshot receivers read the clock only once a tick, so they may use this much of the past. */
  private static final long CREDIT_NANOS = 2 * Ticker.TICK_NANOS;

  /** The wait for a chunk on a quick link, and from a node that is down. */
  private static final long LEAST_PATIENCE_NANOS = SECONDS.toNanos(4);

  static final long MOST_PATIENCE_NANOS = SECONDS.toNanos(120);

  /** One token for each byte. */
  private final TokenBucket bucket;

  private final LongSupplier nanoTime;

  /** The tokens that one byte of a move takes. */
  private final double moveCost;

  /** The source of each transfer under way. */
  private final List<Member> sources = new ArrayList<>();

  private long urgentUntilNanos;

  /** The longest of the recent waits for a chunk. It fades by an eighth with each later one. */
  private long slowestChunkNanos;

  SnapshotIntake(long bytesPerSecond, LongSupplier nanoTime) {
    moveCost = Math.max(4, (double) bytesPerSecond / MOVE_BYTES_PER_SECOND);
    this.nanoTime = nanoTime;
    urgentUntilNanos = nanoTime.getAsLong();
    double capacity = CREDIT_NANOS / 1e9 * bytesPerSecond;
    bucket = new TokenBucket((double) bytesPerSecond, capacity, urgentUntilNanos);
  }

  /** Takes a slot if one is free, and no urgent snapshot is waiting for it. */
  synchronized boolean tryBegin(Member source, boolean urgent) {
    long now = nanoTime.getAsLong();
    boolean inTurn =
        now - urgentUntilNanos >= 0 && Collections.frequency(sources, source) < SLOTS_PER_SOURCE;
    if (sources.size() < SLOTS && (urgent || inTurn)) {
      sources.add(source);
      return true;
    }
    if (urgent) {
      urgentUntilNanos = now + URGENCY_NANOS;
    }
    return false;
  }

  /** One repair's share of the window. */
  synchronized int windowChunks() {
    return WINDOW_CHUNKS / sources.size();
  }

  synchronized void end(Member source) {
    sources.remove(source);
  }

  /** How long to wait for a chunk before a transfer is given up. A slow link gets longer. */
  synchronized long patienceNanos(boolean senderIsUp) {
    return Math.clamp(
        senderIsUp ? 4 * slowestChunkNanos : 0, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
  }

  /** A chunk has come after this long, or has been given up. */
  synchronized void onChunkAwaited(long nanos) {
    slowestChunkNanos = Math.max(nanos, slowestChunkNanos - slowestChunkNanos / 8);
  }

  /** Counts a received chunk, and returns how long to wait before asking for the next. */
  synchronized long pauseNanosAfter(int bytes, boolean repair) {
    bucket.refill(nanoTime.getAsLong());
    bucket.take((double) bytes * (repair ? 1 : moveCost));
    return bucket.debtNanos();
  }
}
