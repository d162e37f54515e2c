package dev.semel.primary.port;

/**
 * Whether a call that has been handed to a sender is no longer wanted. The sender asks, from any
 * thread, before the first byte. Unlike a {@link Deadline}, it never ends a write that has begun,
 * so it spoils no other call on the connection.
 */
@FunctionalInterface
public interface CallStop {
  CallStop NEVER = _ -> false;

  /** The result of a call that it has stopped. */
  Result.Unsent STOPPED = new Result.Unsent("it was stopped before its first byte", false);

  boolean stops(long sequence);
}
