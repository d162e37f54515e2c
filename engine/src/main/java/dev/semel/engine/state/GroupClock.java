package dev.semel.engine.state;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.entry.GroupMetadata;
import dev.semel.engine.port.PrimaryPorts;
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

  /** A primary reads the clock at each tick, so a longer gap between two readings is a pause. */
  private static final long LONGEST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final PrimaryPorts ports;
  private final long startMillis;
  private long readNanos;
  private long runNanos;
  private boolean running = true;

  /** For each time at which the clock stood still, how long it had in all by then, in this view. */
  private final TreeMap<Long, Long> stoppedNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  private long lastCommandId;

  /** As of the last decision, so that a row seen to be gone stays gone in every later view. */
  private long watermarkSeconds;

  private long allowedWatermarkSeconds;

  /** For each power of two, the last second in which the watermark's lag made buckets that wide. */
  private final long[] widenedAtSeconds = new long[Long.SIZE];

  private long widestSeconds;

  public GroupClock(PrimaryPorts ports, GroupMetadata inherited) {
    this.ports = ports;
    this.startMillis = inherited.clockMillis();
    this.readNanos = ports.nanos();
    this.lastCommandId = inherited.lastCommandId();
    this.watermarkSeconds = inherited.watermarkSeconds();
    widthForLag(startMillis / 1000);
  }

  public long millis() {
    long gapNanos = ports.nanos() - readNanos;
    long stepNanos = running ? Math.min(gapNanos, LONGEST_STEP_NANOS) : 0;
    readNanos += gapNanos;
    runNanos += stepNanos;
    long millis = startMillis + TimeUnit.NANOSECONDS.toMillis(runNanos);
    if (stepNanos < gapNanos) {
      stoppedNanos.put(millis, stoppedNanos.lastEntry().getValue() + gapNanos - stepNanos);
    }
    return millis;
  }

  /**
   * The time since the clock showed {@code earlierMillis}, with the time for which it has stood
   * still in this view. It is for what ages outside the group, such as a provider's keys.
   */
  public long elapsedSince(long earlierMillis) {
    long runMillis = millis() - earlierMillis;
    long stopped =
        stoppedNanos.lastEntry().getValue() - stoppedNanos.lowerEntry(earlierMillis).getValue();
    return runMillis + TimeUnit.NANOSECONDS.toMillis(stopped);
  }

  /** Says whether the primary has a majority. Call it at every tick. */
  void setRunning(boolean hasMajority) {
    millis();
    running = hasMajority;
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
   * The bucket of a row that must last this long. Buckets are a quarter to a half of the lifetime
   * wide, and wider while the expiry watermark is held back, so that only a few are alive at once.
   * They narrow again only as they fill, so that no row expires before an earlier one of the same
   * lifetime.
   */
  public long bucketFor(Duration lifetime) {
    long now = seconds();
    // Two seconds are added because both the clock and the lifetime are rounded down.
    long seconds = Math.min(lifetime.toSeconds(), LONGEST_LIFETIME_SECONDS) + 2;
    long width = Math.max(Long.highestOneBit(seconds / 2), widthForLag(now));
    long bucket = Math.ceilDiv(now + seconds, width) * width;
    for (long wider = 2 * width; wider <= widestSeconds; wider *= 2) {
      long then = widenedAtSeconds[Long.numberOfTrailingZeros(wider)];
      bucket = then == 0 ? bucket : Math.max(bucket, Math.ceilDiv(then + seconds, wider) * wider);
    }
    return bucket;
  }

  private long widthForLag(long nowSeconds) {
    long width = Long.highestOneBit(Math.max(2, nowSeconds - watermarkSeconds) / 2);
    widenedAtSeconds[Long.numberOfTrailingZeros(width)] = nowSeconds;
    widestSeconds = Math.max(widestSeconds, width);
    return width;
  }

  public boolean hasExpired(long bucket) {
    return bucket != Row.PERMANENT && bucket <= watermarkSeconds;
  }

  /** Lets the next entry move the expiry watermark up to now, but not past {@code limitSeconds}. */
  public void allowWatermark(long limitSeconds) {
    allowedWatermarkSeconds = Math.min(seconds(), limitSeconds);
  }

  public long watermarkSeconds() {
    return watermarkSeconds;
  }

  /** Moves the expiry watermark as far as is allowed. An entry must be open, to carry it. */
  public long advanceWatermark() {
    watermarkSeconds = Math.max(watermarkSeconds, allowedWatermarkSeconds);
    return watermarkSeconds;
  }
}
