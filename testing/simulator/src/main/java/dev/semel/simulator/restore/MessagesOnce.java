package dev.semel.simulator.restore;

import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Violation;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each message that was sent runs once, none runs that was not sent, and its sender hears that very
 * run's answer once.
 */
record MessagesOnce(History history) {
  // What a note is about. An errand's number follows.
  static final String RUN = "run";
  static final String HEARD = "heard";
  static final String CALLED = "called";

  /** A handler has found this earlier note of the same thing, or null. */
  void onNoted(String what, @Nullable Integer earlier) {
    if (earlier != null) {
      history.fail(
          new Violation(
              "a message and its outcome run once", what + " was noted by run " + earlier));
    }
  }

  /** What all keys' notes lack or have too much of, for an errand and those that follow from it. */
  static Stream<String> mismatches(Errand errand, boolean wasSent, Map<String, Integer> notes) {
    Integer ran = notes.get(RUN + errand.number());
    Integer heard = notes.get(HEARD + errand.number());
    boolean fits;
    if (errand.sender() == null) {
      fits = true;
    } else if (!wasSent) {
      fits = ran == null && heard == null;
    } else {
      fits = errand.isHeard() ? Objects.requireNonNullElse(ran, 0).equals(heard) : ran != null;
    }
    boolean called = notes.containsKey(CALLED + errand.number());
    return Stream.of(
            Stream.ofNullable(
                fits
                    ? null
                    : "errand %d: sent %b, ran %s, heard %s"
                        .formatted(errand.number(), wasSent, ran, heard)),
            errand.sends().stream().flatMap(it -> mismatches(it, ran != null, notes)),
            errand.afterCall().stream().flatMap(it -> mismatches(it, called, notes)),
            errand.afterAnswer().stream().flatMap(it -> mismatches(it, heard != null, notes)))
        .flatMap(Function.identity());
  }
}
