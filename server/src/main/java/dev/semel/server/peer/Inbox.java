package dev.semel.server.peer;

/** Hears what other nodes send. Called on event loops, so it must not block. */
public interface Inbox {
  /** The frame is the first {@code length} bytes, which are valid only during this call. */
  void receive(int channel, byte[] frame, int length);

  /** The connection that carried a node's heartbeats has closed, or the node has dialled anew. */
  void onDisconnected(int node);
}
