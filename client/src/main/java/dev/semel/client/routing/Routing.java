package dev.semel.client.routing;

import java.net.URI;
import java.util.List;
import java.util.Objects;

/**
 * The part of the cluster map that a caller needs.
 *
 * @param version rises with each change to the cluster's map
 * @param groups for each group its nodes, the preferred primary first
 * @param ancestors the clusters that restores have replaced by this one
 */
public record Routing(
    String cluster,
    long version,
    List<Node> nodes,
    List<List<Integer>> groups,
    List<String> ancestors) {
  /** A node of an earlier release names no ancestors. */
  public Routing {
    ancestors = Objects.requireNonNullElse(ancestors, List.of());
  }

  /** A node's number, and where its API is. */
  public record Node(int id, URI url) {}
}
