package dev.semel.primary.state;

import dev.semel.format.CommandId;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The time for which a group has really run, and the expiry that follows from it. It goes on from
 * the last entry by the monotonic clock, so no wall clock can expire a record. It stands still
 * while the primary is paused or has no majority, since no client can be served then.
 */
public final class GroupClock {
  private static final long LONGEST_LIFETIME_SECONDS = 1L << 40;

  /** A longer gap between two readings is a pause, except as far as the loop has run meanwhile. */
  private static final long LONGEST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final PrimaryPorts ports;
  private final long startMillis;
  private long readNanos;
  private long runNanos;
  private boolean running = true;

  /** {@link PrimaryPorts#runningNanos} less {@link #runNanos}, as of the last tick. */
  private long loopOffsetNanos;

  /** For each time at which the clock stood still, how long it had in all by then, in this view. */
  private final TreeMap<Long, Long> stoppedNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /** The last key of {@link #stoppedNanos}, so that most calls need not search that. */
  private long lastStopMillis = Long.MIN_VALUE;

  private long lastCommandId;

  /** As of the last decision, so that a row seen to be gone stays gone in every later view. */
  private long watermarkSeconds;

  private long allowedWatermarkSeconds;

  /** No new lifetime starts before this second. It never falls, in this view or a later one. */
  private long earliestStartSeconds;

  public GroupClock(PrimaryPorts ports, GroupMetadata inherited) {
    this.ports = ports;
    this.startMillis = inherited.clockMillis();
    this.readNanos = ports.nanos();
    this.loopOffsetNanos = ports.runningNanos();
    this.lastCommandId = inherited.lastCommandId();
    this.watermarkSeconds = inherited.watermarkSeconds();
  }

  public long millis() {
    long gapNanos = ports.nanos() - readNanos;
    long stepNanos = running ? gapNanos : 0;
    if (stepNanos > LONGEST_STEP_NANOS) {
      long sleptNanos = Math.max(0, ports.runningNanos() - loopOffsetNanos - runNanos);
      stepNanos = Math.min(stepNanos, sleptNanos + LONGEST_STEP_NANOS);
    }
    readNanos += gapNanos;
    runNanos += stepNanos;
    long millis = startMillis + TimeUnit.NANOSECONDS.toMillis(runNanos);
    if (stepNanos < gapNanos) {
      stoppedNanos.put(millis, stoppedNanos.lastEntry().getValue() + gapNanos - stepNanos);
      lastStopMillis = millis;
    }
    return millis;
  }

  /**
   * The time since the clock showed {@code earlierMillis}, with the time for which it has stood
   * still in this view. It is for what ages outside the group, such as a provider's keys.
   */
  public long elapsedSince(long earlierMillis) {
    long runMillis = millis() - earlierMillis;
    if (earlierMillis > lastStopMillis) {
      return runMillis;
    }
    long stopped =
        stoppedNanos.lastEntry().getValue() - stoppedNanos.lowerEntry(earlierMillis).getValue();
    return runMillis + TimeUnit.NANOSECONDS.toMillis(stopped);
  }

  /** Says whether the primary has a majority. Call it at every tick. */
  void setRunning(boolean hasMajority) {
    millis();
    running = hasMajority;
    loopOffsetNanos = ports.runningNanos() - runNanos;
  }

  public long seconds() {
    return millis() / 1000;
  }

  public long nextCommandId() {
    lastCommandId = CommandId.next(lastCommandId, millis());
    return lastCommandId;
  }

  public long lastCommandId() {
    return lastCommandId;
  }

  /**
   * The bucket of a row that must last this long. No row gets an earlier bucket than one of the
   * same lifetime that was written before it.
   */
  public long bucketFor(Duration lifetime) {
    return bucketFor(Math.max(seconds(), earliestStartSeconds), lifetime);
  }

  /** Buckets are a quarter to a half of the lifetime wide, so that only a few are alive at once. */
  public static long bucketFor(long startSeconds, Duration lifetime) {
    // Two seconds are added because both the clock and the lifetime are rounded down.
    long seconds = Math.min(lifetime.toSeconds(), LONGEST_LIFETIME_SECONDS) + 2;
    long width = Long.highestOneBit(seconds / 2);
    return Math.ceilDiv(startSeconds + seconds, width) * width;
  }

  /**
   * Every bucket that has lasted this long since its row was written is a multiple of the result.
   */
  static long leastWidthAfter(long seconds) {
    return 2 * Long.highestOneBit(seconds / 5);
  }

  public long earliestStartSeconds() {
    return earliestStartSeconds;
  }

  /** Counts new lifetimes from that second until it comes. The log must tell later primaries. */
  public void startLifetimesAt(long seconds) {
    earliestStartSeconds = Math.max(earliestStartSeconds, seconds);
  }

  public boolean hasExpired(long bucket) {
    return bucket != Row.PERMANENT && bucket <= watermarkSeconds;
  }

  /** Lets the next entry move the expiry watermark up to now, but not past {@code limitSeconds}. */
  public void allowWatermark(long limitSeconds) {
    allowedWatermarkSeconds = Math.min(seconds(), limitSeconds);
  }

  /** How far the next entry will move the expiry watermark. */
  public long nextWatermarkSeconds() {
    return Math.max(watermarkSeconds, allowedWatermarkSeconds);
  }

  public long watermarkSeconds() {
    return watermarkSeconds;
  }

  /** Moves the expiry watermark as far as is allowed. An entry must be open, to carry it. */
  public long advanceWatermark() {
    watermarkSeconds = nextWatermarkSeconds();
    return watermarkSeconds;
  }
}
