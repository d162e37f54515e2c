package dev.semel.api;

import java.util.Comparator;
import java.util.List;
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
   * undone, as with {@code br} and {@code zstd}. It is then unlikely to bind, so read it as a
   * {@code byte[]}. A body with no length also counts as cut if its TLS connection ends without
   * {@code close_notify}, unless it is a whole JSON object or list.
   */
  default boolean truncated() {
    return false;
  }

  /**
   * Those of the answer's headers that its destination lists in {@code replies.keep-headers}, by
   * their names in lower case. An answer that an operator has given has none, and nor has a fenced
   * receiver's, or one from before its group was upgraded. A value of over 2,048 characters is left
   * out.
   */
  default Map<String, String> headers() {
    return Map.of();
  }

  /** What was given to {@link Effect#then}. */
  String context();

  /** Its effect's place among those of its {@link Join}, from 0; or 0 if it has no join. */
  default int index() {
    return 0;
  }

  /** For libraries such as {@link Join}: all that this run is given of its effect's join. */
  default Joined joined() {
    return new Joined(List.of(this), true);
  }

  /**
   * The outcomes of a join that one run is given.
   *
   * @param outcomes in order of emission
   * @param isWhole whether the join has no others
   */
  record Joined(List<Outcome> outcomes, boolean isWhole) {
    /** Whether every effect of the join has succeeded. */
    public boolean succeeded() {
      boolean all = isWhole;
      for (int i = 0; all && i < outcomes.size(); i++) {
        all = outcomes.get(i).succeeded();
      }
      return all;
    }

    List<Outcome> failuresFirst() {
      return outcomes.stream().sorted(Comparator.comparing(Outcome::succeeded)).toList();
    }
  }
}
