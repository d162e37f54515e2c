package dev.semel.host.port;

/**
 * Carries frames to other nodes, where they are given to the host's {@code receive}. Each track to
 * a peer is its own connection, so that heartbeats never queue behind entries, nor entries behind
 * snapshots. Frames may be lost, repeated or reordered; the protocol copes.
 */
public interface Network {
  /** The track for heartbeats. Tracks from 0 up belong to the event loop with that index. */
  int HEARTBEAT_TRACK = -1;

  /** The track for snapshots. */
  int SNAPSHOT_TRACK = -2;

  /** No frame is longer. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** Never blocks. Drops the frame if the peer is unreachable or its queue is full. */
  void send(int node, int track, byte[] frame);
}
