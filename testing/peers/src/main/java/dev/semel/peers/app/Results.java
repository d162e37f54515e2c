package dev.semel.peers.app;

import dev.semel.primary.request.GroupReply;
import java.util.ArrayList;
import java.util.List;

/**
 * What a batch of work led to. None of it may leave the process before the batch is durable.
 *
 * @param replies one for each {@link Work.Ask}, in order
 */
public record Results(List<GroupReply> replies, List<PeerIntent> opened, List<PeerIntent> closed) {
  public Results() {
    this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }
}
