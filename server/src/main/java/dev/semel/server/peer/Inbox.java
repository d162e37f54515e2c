package dev.semel.server.peer;

/** Hears what other nodes send. Called on event loops, so it must not block. */
public interface Inbox {
  /** The frame is the first {@code length} bytes, which are valid only during this call. */
  void receive(int channel, byte[] frame, int length);

  /** A node has closed the connection that carried its heartbeats, after its last frame. */
  void onDisconnected(int node);

  /**
   * A node's connection has ended in any other way, so its last frames may have been lost: it was
   * reset, this node dropped it, or the node has dialled anew.
   */
  void onConnectionLost(int node, int channel);
}
