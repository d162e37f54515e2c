package dev.semel.simulator.history;

import dev.semel.primary.request.GroupRequest;
import org.jspecify.annotations.Nullable;

/**
 * One request to one node.
 *
 * @param clientCommand null unless the request is a command
 * @param overHttp whether it came through the node's API, and so belongs to a {@link ClientCall}
 */
public record Attempt(
    int number,
    int node,
    int group,
    GroupRequest request,
    @Nullable ClientCommand clientCommand,
    boolean overHttp) {
  public Attempt(
      int number,
      int node,
      int group,
      GroupRequest request,
      @Nullable ClientCommand clientCommand) {
    this(number, node, group, request, clientCommand, false);
  }

  @Override
  public String toString() {
    Object what = clientCommand == null ? request : clientCommand;
    return "attempt " + number + " at node " + node + " group " + group + " " + what;
  }
}
