package dev.semel.app;

import dev.semel.format.AppKey;
import dev.semel.format.effect.Intent;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of a handler has decided, as bytes. It holds none of the application's objects,
 * so a primary or the test kit applies it without running the application's code.
 *
 * @param <R> how the one that applies it finds a record again
 * @param records those that the run has read or written, in the order of their first use
 * @param timers the last change to each name
 * @param cancelled the names under which it cancels the effects of earlier runs
 * @param purges whether all that the key had before this run goes
 */
public record Decision<R>(
    List<Touched<R>> records,
    byte[] reply,
    List<Emitted> effects,
    List<TimerChange<R>> timers,
    List<String> cancelled,
    boolean purges) {
  /**
   * An effect that the handler has emitted.
   *
   * @param target null for a call. A message's destination is the target's application, and its
   *     path is the command.
   * @param onceName null unless it is the one emission of a named action
   */
  public record Emitted(
      String destination, Intent intent, @Nullable AppKey target, @Nullable String onceName) {}

  /**
   * A record that the handler has read or written.
   *
   * @param value what was written; null for a delete
   * @param lifetime null if what was written never expires
   */
  public record Touched<R>(
      String name,
      R row,
      boolean isWritten,
      byte @Nullable [] value,
      @Nullable Duration lifetime) {}

  /**
   * A timer that the handler has scheduled or unscheduled.
   *
   * @param command empty if it was unscheduled
   */
  public record TimerChange<R>(String name, R row, long dueMillis, String command, byte[] input) {
    public boolean schedules() {
      return !command.isEmpty();
    }
  }

  /** Whether it begins anything from which a call can follow. */
  public boolean needsKeys() {
    boolean needs = hasEffects();
    for (int i = 0; !needs && i < timers.size(); i++) {
      needs = timers.get(i).schedules();
    }
    return needs;
  }

  public boolean hasEffects() {
    return !effects.isEmpty();
  }
}
