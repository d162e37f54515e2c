package dev.semel.primary.port;

/**
 * Whether a call may no longer be written to its socket. A sender asks once, from any thread, just
 * before it writes the first byte, and the call's timeout runs from then.
 */
@FunctionalInterface
public interface Deadline {
  boolean hasPassed();
}
