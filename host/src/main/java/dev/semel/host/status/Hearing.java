package dev.semel.host.status;

import java.util.Map;

/**
 * What a node's heartbeats have shown of who is alive. Times leave out the node's own pauses.
 *
 * @param unheardMillis for each peer, the time since its last heartbeat
 * @param featureLevel the lowest among this node and the peers that are up
 */
public record Hearing(long upMillis, Map<Integer, Long> unheardMillis, int featureLevel) {
  public static final Hearing NONE = new Hearing(0, Map.of(), 0);
}
