package dev.semel.host.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/** Limits how many snapshots a node takes at once, and how fast they come. Thread-safe. */
public final class SnapshotIntake {
  private static final int SLOTS = 4;

  /** So that one source neither bears the whole load nor, if it is slow, holds every slot. */
  private static final int SLOTS_A_SOURCE = 2;

  /** A group that lacks no copy is only moving, and gets this fraction of the rate. */
  private static final int MOVE_FRACTION_OF_RATE = 4;

  /** A primary repeats its advice to take a snapshot several times within this. */
  private static final long URGENCY_NANOS = MILLISECONDS.toNanos(300);

  /** Takers look at the time only every tick, and may make up for that. */
  private static final long CREDIT_NANOS = 2 * HostContext.TICK_NANOS;

  private final long bytesPerSecond;
  private final LongSupplier nanoTime;

  /** The source of each transfer under way. */
  private final List<Member> sources = new ArrayList<>();

  private long urgentUntilNanos;

  /** By then the rate has allowed for every chunk that has come. */
  private long paidNanos;

  SnapshotIntake(long bytesPerSecond, LongSupplier nanoTime) {
    this.bytesPerSecond = bytesPerSecond;
    this.nanoTime = nanoTime;
    urgentUntilNanos = nanoTime.getAsLong();
    paidNanos = urgentUntilNanos;
  }

  /** Takes a slot if one is free, and no urgent snapshot is waiting for it. */
  public synchronized boolean tryBegin(Member source, boolean urgent) {
    long now = nanoTime.getAsLong();
    boolean inTurn =
        now - urgentUntilNanos >= 0 && Collections.frequency(sources, source) < SLOTS_A_SOURCE;
    if (sources.size() < SLOTS && (urgent || inTurn)) {
      sources.add(source);
      return true;
    }
    if (urgent) {
      urgentUntilNanos = now + URGENCY_NANOS;
    }
    return false;
  }

  public synchronized void end(Member source) {
    sources.remove(source);
  }

  /** Counts a chunk that has come, and returns how long its taker is to wait before the next. */
  public synchronized long pauseNanosAfter(int bytes, boolean repair) {
    long now = nanoTime.getAsLong();
    long costNanos = SECONDS.toNanos(bytes) / bytesPerSecond * (repair ? 1 : MOVE_FRACTION_OF_RATE);
    long pauseNanos = Math.max(paidNanos - now, -CREDIT_NANOS) + costNanos;
    paidNanos = now + pauseNanos;
    return pauseNanos;
  }
}
