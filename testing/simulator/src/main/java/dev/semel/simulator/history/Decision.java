package dev.semel.simulator.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a handler of the test application. A run that writes puts its number in its key's head
 * record, so the runs that commit form one chain for each key. That chain is the key's history.
 *
 * @param jar the name of the jar whose handler ran
 * @param parent the decision that it found in the head record
 * @param noteSeen the decision that it found in the key's note, a record that may expire
 * @param note what the note is once this decision has been applied
 */
public record Decision(
    int number,
    String jar,
    String key,
    long nanos,
    Cause cause,
    @Nullable Decision parent,
    int depth,
    int noteSeen,
    Note note,
    List<EmittedEffect> intents,
    @Nullable TimerStep timer) {

  /** Stands for the number of a decision where there is none. */
  public static final int NONE = 0;

  /** Why a handler ran. */
  public sealed interface Cause {}

  /** A command that was carried out, or that the application refused without writing. */
  public record Command(ClientCommand clientCommand, boolean refused) implements Cause {}

  /** A timer, and whether it found the short-lived record that was written with it. */
  public record Fired(Decision scheduledBy, boolean foundShortLived) implements Cause {}

  /**
   * What a decision does to one of its key's timers.
   *
   * @param dueNanos the true time, or 0 if it unschedules
   * @param wallMillis the time that the handler named
   * @param isRelative whether the handler gave a delay, and not a time
   */
  public record TimerStep(String name, long dueNanos, long wallMillis, boolean isRelative) {
    public boolean schedules() {
      return dueNanos != 0;
    }
  }

  /** A query. */
  public record Read() implements Cause {}

  /**
   * An effect's outcome.
   *
   * @param foundShortLived whether the short-lived record that its root command wrote was still
   *     there
   */
  public record Outcome(
      EmittedEffect intent, int status, boolean succeeded, boolean foundShortLived)
      implements Cause {
    public boolean withdrawn() {
      return status == 0 && !succeeded;
    }
  }

  /** A record that {@code writer} stored, to last until {@code keptUntilNanos} at least. */
  public record Note(int writer, long keptUntilNanos) {
    public static final Note ABSENT = new Note(NONE, 0);
  }

  /** Whether a decision that writes first cancels its key's named effects. */
  public static boolean cancels(int number) {
    return number % 3 == 0;
  }

  public boolean writes() {
    return cause instanceof Outcome
        || cause instanceof Fired
        || (cause instanceof Command command && !command.refused());
  }

  public static int depthOf(@Nullable Decision decision) {
    return decision == null ? 0 : decision.depth();
  }

  public static int numberOf(@Nullable Decision decision) {
    return decision == null ? NONE : decision.number();
  }

  // The generated methods would walk the whole chain of parents.

  @Override
  public boolean equals(Object other) {
    return other instanceof Decision that && number == that.number;
  }

  @Override
  public int hashCode() {
    return number;
  }

  @Override
  public String toString() {
    return "decision " + number + " on " + key + " after " + numberOf(parent) + " " + cause;
  }
}
