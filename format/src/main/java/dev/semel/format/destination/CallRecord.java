package dev.semel.format.destination;

/**
 * How a destination has been called. Later primaries go by this, since their own settings may
 * differ.
 *
 * @param leaseMillis for how long after its view has ended a primary's call may still take effect
 * @param timeoutMillis for how long a fenced receiver may work on a call that it has taken; 0 below
 *     the fourth feature level, and for a third party, whose lease includes it
 * @param address where a third party's calls go; empty below the fourth feature level
 */
public record CallRecord(long leaseMillis, long timeoutMillis, String address) {
  static final CallRecord NONE = new CallRecord(0, 0, "");
}
