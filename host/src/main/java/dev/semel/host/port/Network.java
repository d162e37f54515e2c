package dev.semel.host.port;

/**
 * Carries frames to other nodes, where they are given to the host's {@code receive}. Each channel
 * to a peer is its own connection, so that heartbeats never queue behind entries, nor entries
 * behind snapshots. Frames may be lost, repeated or reordered; the protocol copes.
 */
public interface Network {
  /** The channel for the groups' messages. A node below level 12 uses those above it too. */
  int GROUPS_CHANNEL = 0;

  /** The channel for heartbeats. */
  int HEARTBEAT_CHANNEL = -1;

  /** The channel for snapshots. */
  int SNAPSHOT_CHANNEL = -2;

  /** No frame is longer. */
  int MAX_FRAME_BYTES = 32 << 20;

  /**
   * Copies the first {@code length} bytes as one frame, and never blocks. It drops the frame if the
   * peer is unreachable or its queue is full.
   */
  void send(int node, int channel, byte[] frame, int length);

  /** The bytes on the groups' channel that wait here, since the node or the way to it is slow. */
  default long queuedBytes(int node) {
    return 0;
  }

  /** How many packets with heartbeats have been sent again, on the present connection to a node. */
  default long retransmissions(int node) {
    return 0;
  }
}
