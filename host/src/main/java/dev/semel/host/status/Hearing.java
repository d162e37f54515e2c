package dev.semel.host.status;

import java.util.Map;

/**
 * What a node's heartbeats have shown of who is alive. Times leave out the node's own pauses.
 *
 * @param unheardMillis for each peer, the time since its last heartbeat
 * @param featureLevel the lowest among this node and the peers that are up and have named one, or 0
 */
public record Hearing(long upMillis, Map<Integer, Long> unheardMillis, int featureLevel) {
  public static final Hearing NONE = new Hearing(0, Map.of(), 0);

  /** Longer than any gap between heartbeats that the failure detector tolerates. */
  private static final long MISSED_MILLIS = 1_500;

  /** Whether the node expects heartbeats from this peer, and gets none. */
  public boolean misses(int peer) {
    return unheardMillis.getOrDefault(peer, 0L) > MISSED_MILLIS;
  }
}
