package dev.semel.simulator.history;

import dev.semel.engine.request.GroupRequest;
import org.jspecify.annotations.Nullable;

/**
 * One request to one node.
 *
 * @param clientCommand null unless the request is a command
 */
public record Attempt(
    int number, int node, int group, GroupRequest request, @Nullable ClientCommand clientCommand) {
  @Override
  public String toString() {
    Object what = clientCommand == null ? request : clientCommand;
    return "attempt " + number + " at node " + node + " group " + group + " " + what;
  }
}
