package dev.semel.outbox.effect;

import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.PrimaryPorts;

/**
 * The wall time as a service would tell it, for signatures and the ages of keys. It is that of most
 * of the group's clocks. While they disagree it runs on from when they last agreed, and only
 * failing that is it this node's own. Thread-safe.
 */
public final class OutsideTime {
  /** Asking the members' clocks is too costly for each call, so an answer serves this long. */
  private static final long FRESH_MILLIS = 100;

  /** This node's clock counts as wrong once it is this far from the others'. */
  static final long TOLERANCE_MILLIS = 5_000;

  /** What was known when this node's two clocks showed {@code nanos} and {@code ownMillis}. */
  private record Reading(
      long nanos,
      long ownMillis,
      long likelyMillis,
      long earliestMillis,
      long spreadMillis,
      boolean isSettled) {}

  private final PrimaryPorts ports;
  private volatile Reading last;

  OutsideTime(PrimaryPorts ports) {
    this.ports = ports;
    last = read(ports, ports.nanos(), ports.wallMillis(), ports.wallMillis());
  }

  /** The best estimate. */
  public long likelyMillis() {
    long ownMillis = ports.wallMillis();
    Reading reading = readingAt(ownMillis);
    return reading.likelyMillis + ownMillis - reading.ownMillis;
  }

  /** The same, unless the clocks disagree. It is then a time that a majority of them has passed. */
  public long earliestMillis() {
    long ownMillis = ports.wallMillis();
    Reading reading = readingAt(ownMillis);
    return reading.earliestMillis + ownMillis - reading.ownMillis;
  }

  /** See {@link AgreedTime#spreadMillis}. */
  long spreadMillis() {
    return readingAt(ports.wallMillis()).spreadMillis;
  }

  /** False from a jump of this node's clock until its peers show whether the machine had slept. */
  public boolean isSettled() {
    return readingAt(ports.wallMillis()).isSettled;
  }

  private Reading readingAt(long ownMillis) {
    Reading reading = last;
    if (Math.abs(ownMillis - reading.ownMillis) >= FRESH_MILLIS) {
      long nanos = ports.nanos();
      long runOnMillis = reading.likelyMillis + Math.round((nanos - reading.nanos) / 1e6);
      reading = read(ports, nanos, ownMillis, runOnMillis);
      last = reading;
    }
    return reading;
  }

  private static Reading read(PrimaryPorts ports, long nanos, long ownMillis, long runOnMillis) {
    AgreedTime agreed = ports.agreedTime();
    if (agreed.presentMillis() != AgreedTime.UNKNOWN) {
      return new Reading(nanos, ownMillis, agreed.presentMillis(), agreed.presentMillis(), 0, true);
    } else if (agreed.reachedMillis() == AgreedTime.UNKNOWN) {
      return new Reading(
          nanos,
          ownMillis,
          runOnMillis,
          runOnMillis,
          0,
          Math.abs(ownMillis - runOnMillis) <= TOLERANCE_MILLIS);
    }
    long likelyMillis = Math.max(runOnMillis, agreed.deadlinesMillis());
    if (agreed.vouchedMillis() != AgreedTime.UNKNOWN) {
      likelyMillis = Math.min(likelyMillis, agreed.vouchedMillis() + 2 * TOLERANCE_MILLIS);
    }
    return new Reading(
        nanos, ownMillis, likelyMillis, agreed.deadlinesMillis(), agreed.spreadMillis(), true);
  }
}
