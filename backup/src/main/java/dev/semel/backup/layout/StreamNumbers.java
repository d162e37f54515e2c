package dev.semel.backup.layout;

import java.util.Collection;

/**
 * A node's first stream has the node's number. Before the node deletes a segment it <i>abandons</i>
 * that stream for the next, because a request to delete may take effect at any later time, and
 * would then remove a new segment of the same name.
 */
public final class StreamNumbers {
  /** More than any node's number. */
  private static final int STEP = 1 << 16;

  private StreamNumbers() {}

  public static int nodeOf(int stream) {
    return stream % STEP;
  }

  /** An abandoned stream may end before what a manifest lists of it. */
  public static boolean isAbandoned(int stream, Collection<Integer> all) {
    return all.contains(after(stream));
  }

  static int after(int stream) {
    return Math.addExact(stream, STEP);
  }

  /** The stream that a node writes to. */
  static int presentOf(int node, Collection<Integer> all) {
    return all.stream().filter(it -> nodeOf(it) == node).reduce(node, Math::max);
  }
}
