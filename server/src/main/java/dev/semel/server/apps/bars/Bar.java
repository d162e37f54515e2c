package dev.semel.server.apps.bars;

import org.jspecify.annotations.Nullable;

/**
 * Says that a run of a handler could not be stopped, so that no node runs it on that key again.
 *
 * @param id random, so a run that sticks again after a lift makes a new bar
 * @param handler such as "command place of shop"
 * @param node where the run was
 * @param process a random number that tells that node's process from every other
 * @param atMillis since 1970
 * @param lift absent while the bar is in force
 */
public record Bar(
    String id,
    String handler,
    String key,
    int node,
    int process,
    long atMillis,
    @Nullable Lift lift) {

  /** The end of a bar: by an operator's decision, or because the run ended after all. */
  public record Lift(long atMillis, boolean byOperator) {}

  public Bar {
    if (id == null || handler == null || key == null) {
      throw new IllegalArgumentException("a bar needs an id, a handler and a key");
    }
  }

  public boolean inForce() {
    return lift == null;
  }

  public Bar lifted(Lift how) {
    return new Bar(id, handler, key, node, process, atMillis, how);
  }

  /** Quotes text from outside so that it cannot break a line of the log or steer a terminal. */
  public static String quoted(String text) {
    return '"' + text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\"]", "?") + '"';
  }
}
