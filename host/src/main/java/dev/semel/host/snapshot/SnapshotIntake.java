package dev.semel.host.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.TokenBucket;
import dev.semel.host.port.HostSettings.CopyRates;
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
   * One transfer mostly waits, for a sync, a turn of its loop or a round trip. It takes this many
   * to fill a machine, which has nothing better to do while its groups are down.
   */
  private static final int URGENT_SLOTS = 20;

  /**
   * The chunks that all repairs together may have on their way. Those of 1 MiB carry 200 MB/s over
   * a round trip of 70 ms.
   */
  private static final int WINDOW_CHUNKS = 14;

  /** In every urgent slot, so many fit a source's queue for this node. */
  private static final int LEAST_WINDOW_CHUNKS = 2;

  /** Keeps one source from bearing the whole load or, if it is slow, from holding every slot. */
  private static final int SLOTS_PER_SOURCE = 2;

  /** What a snapshot is for, which sets its share of the node's rate. */
  enum Purpose {
    /**
     * The node is a member that lags or has lost its disk, or the group cannot commit without it.
     */
    CATCH_UP(1),

    /**
     * The node replaces a member that is down. No operator chose the time, which may be the peak,
     * and many nodes may be copying from the same sources.
     */
    HEAL(0.5),

    /** The group lacks no copy, so nothing is gained by crowding out the log on the network. */
    MOVE(0.25);

    private final double share;

    Purpose(double share) {
      this.share = share;
    }
  }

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

  private final long bytesPerSecond;
  private final CopyRates rates;

  /** The source of each transfer under way. */
  private final List<Member> sources = new ArrayList<>();

  private long urgentUntilNanos;

  /** The longest of the recent waits for a chunk. It fades by an eighth with each later one. */
  private long slowestChunkNanos;

  SnapshotIntake(long bytesPerSecond, CopyRates rates, LongSupplier nanoTime) {
    this.rates = rates;
    this.bytesPerSecond = bytesPerSecond;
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
    if (urgent ? sources.size() < URGENT_SLOTS : sources.size() < SLOTS && inTurn) {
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
    return Math.max(LEAST_WINDOW_CHUNKS, WINDOW_CHUNKS / sources.size());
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
  synchronized long pauseNanosAfter(int bytes, Purpose purpose) {
    long mostBytesPerSecond =
        switch (purpose) {
          case CATCH_UP -> Long.MAX_VALUE;
          case HEAL -> rates.heal();
          case MOVE -> rates.move();
        };
    double tokensPerByte =
        Math.max(1 / purpose.share, (double) bytesPerSecond / mostBytesPerSecond);
    bucket.refill(nanoTime.getAsLong());
    bucket.take(bytes * tokensPerByte);
    return bucket.debtNanos();
  }
}
