package dev.semel.primary.port;

/** Whether a call may be written to its socket. A sender asks from any thread. */
@FunctionalInterface
public interface Deadline {
  /**
   * Whether it no longer may. A sender asks once, just before it writes the first byte, and the
   * call's timeout runs from then.
   */
  boolean hasPassed();

  /**
   * Whether it may go on a connection that opened at this time of {@link PrimaryPorts#nanos}. A
   * sender asks that first. If not, it keeps the connection, and asks again when {@code again}
   * runs, which may be on another thread or never. See {@link Confirmations}.
   */
  default boolean mayUse(long openedNanos, Runnable again) {
    return true;
  }
}
