package dev.semel.api;

import java.util.Map;

/** A destination's final answer to an effect. A timeout or a "try again" is never an outcome. */
public interface Outcome {
  /**
   * True if the service did what was asked; false if it refused for good, as in a declined card.
   */
  boolean succeeded();

  /**
   * Whether the effect was cancelled or missed its deadline, and has certainly never acted. It has
   * then not succeeded, its status is 0, and its body is empty.
   */
  default boolean withdrawn() {
    return false;
  }

  /** The answer's HTTP status. */
  int status();

  /** The answer's body, bound leniently as in {@link Records#get}. */
  <T> T body(Class<T> type);

  /**
   * Whether the body is not the whole answer: it was cut at 64 KiB, or its encoding could not be
   * undone. It is then unlikely to bind, so read it as a {@code byte[]}.
   */
  default boolean truncated() {
    return false;
  }

  /**
   * Those of the answer's headers that its destination lists in {@code replies.keep-headers}, by
   * their names in lower case. An answer that an operator has given has none.
   */
  default Map<String, String> headers() {
    return Map.of();
  }

  /** What was given to {@link Effect#then}. */
  String context();
}
