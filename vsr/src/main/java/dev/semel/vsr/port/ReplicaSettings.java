package dev.semel.vsr.port;

/**
 * What may be tuned in a replica.
 *
 * @param graceNanos how long to wait for the rest of a group once a majority has answered, after a
 *     boot and in a view change among freshly booted replicas
 * @param windowBytes how much a primary sends to one backup ahead of its acknowledgements
 * @param restartWaitNanos how long restarted replicas wait for the other members if none vouches,
 *     or {@link #FOR_EVER}
 */
public record ReplicaSettings(long graceNanos, int windowBytes, long restartWaitNanos) {
  public static final long FOR_EVER = Long.MAX_VALUE;

  public static final ReplicaSettings DEFAULTS =
      new ReplicaSettings(1_000_000_000L, 2 << 20, 60_000_000_000L);

  public ReplicaSettings withRestartWait(long nanos) {
    return new ReplicaSettings(graceNanos, windowBytes, nanos);
  }

  /** A message's entries stop once they reach this size. */
  public int messageBytes() {
    return windowBytes / 8;
  }
}
