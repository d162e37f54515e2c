package dev.semel.engine.state;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.entry.GroupMetadata;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time for which a group has really run, and the expiry that follows from it. It goes on from
 * the last entry by the monotonic clock, so no wall clock can expire a record.
 */
public final class GroupClock {
  private static final long LONGEST_LIFETIME_SECONDS = 1L << 40;

  private final PrimaryPorts ports;
  private final long startMillis;
  private final long startNanos;
  private long lastCommandId;

  /** As of the last entry, so that a row seen to be gone stays gone in every later view. */
  private long watermarkSeconds;

  private long allowedWatermarkSeconds;

  public GroupClock(PrimaryPorts ports, GroupMetadata inherited) {
    this.ports = ports;
    this.startMillis = inherited.clockMillis();
    this.startNanos = ports.nanos();
    this.lastCommandId = inherited.lastCommandId();
    this.watermarkSeconds = inherited.watermarkSeconds();
  }

  public long millis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(ports.nanos() - startNanos);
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
   */
  public long bucketFor(Duration lifetime) {
    long now = seconds();
    // Two seconds are added because both the clock and the lifetime are rounded down.
    long seconds = Math.min(lifetime.toSeconds(), LONGEST_LIFETIME_SECONDS) + 2;
    long width = Long.highestOneBit(Math.max(seconds, now - watermarkSeconds) / 2);
    return Math.ceilDiv(now + seconds, width) * width;
  }

  public boolean hasExpired(long bucket) {
    return bucket != Row.PERMANENT && bucket <= watermarkSeconds;
  }

  /** Lets the next entry move the expiry watermark up to now, but not past {@code limitSeconds}. */
  public void allowWatermark(long limitSeconds) {
    allowedWatermarkSeconds = Math.min(seconds(), limitSeconds);
  }

  /** The expiry watermark for the entry that is being sealed. */
  long advanceWatermark() {
    watermarkSeconds = Math.max(watermarkSeconds, allowedWatermarkSeconds);
    return watermarkSeconds;
  }
}
