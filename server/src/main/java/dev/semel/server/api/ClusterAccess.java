package dev.semel.server.api;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster as this node sees it. Every method is quick, and safe from any thread. */
public interface ClusterAccess {
  /** This node's number. */
  int self();

  /** Null until the node has joined a cluster. */
  @Nullable ClusterMap map();

  /** The node that seems to lead the group just now, or {@link GroupReply.NotPrimary#UNKNOWN}. */
  int primary(int group);

  /** Whether a node's heartbeats arrive just now. Asking has it send them, if it does not. */
  default boolean hears(int node) {
    return false;
  }

  /** The index of the event loop that holds the group just now, or -1 if the caller runs on it. */
  default int otherLoop(int group) {
    return -1;
  }

  /** Gives a request to this node's replica of the group. The reply may come on any thread. */
  void submit(int group, GroupRequest request, Consumer<GroupReply> onReply);
}
