package dev.semel.simulator.history;

import dev.semel.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/** Guards one invariant. */
public interface Checker {
  /** Throws a {@link Violation} if the event breaks the invariant. */
  void observe(Event event);

  /** What must still happen now that faults have stopped, or null if nothing must. */
  default @Nullable String unfinished() {
    return null;
  }
}
