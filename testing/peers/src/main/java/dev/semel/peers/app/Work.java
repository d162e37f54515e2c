package dev.semel.peers.app;

import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.request.GroupRequest;

/** One input to a group's state machine. */
public sealed interface Work {
  /** A client's command or query. */
  record Ask(GroupRequest request) implements Work {}

  /** A service's final answer to the effect with this {@link PeerIntent#id()}. */
  record Acknowledge(long effect, ServiceAnswer answer) implements Work {}
}
