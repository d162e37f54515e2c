package dev.semel.simulator.history;

import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Shows each event to every checker, and remembers the first violation. */
public final class History {
  private final World world;
  private final List<Checker> checkers = new ArrayList<>();
  private @Nullable Violation violation;

  public History(World world) {
    this.world = world;
  }

  public void add(Checker checker) {
    checkers.add(checker);
  }

  /** Never throws: the caller may be shipped code that would catch a violation and carry on. */
  public void record(Event event) {
    if (!(event instanceof Event.MessageSent)) {
      world.trace(event::toString);
    }
    try {
      checkers.forEach(checker -> checker.observe(event));
    } catch (Violation found) {
      fail(found);
    }
  }

  public void fail(Violation found) {
    if (violation == null) {
      violation = found;
    }
  }

  /** To be called after every step. */
  public void throwIfViolated() {
    if (violation != null) {
      throw violation;
    }
  }

  /** Lets this much time pass, and checks after every step. */
  public void runFor(long nanos) {
    for (long until = world.now() + nanos; world.now() < until; ) {
      world.step();
      throwIfViolated();
    }
  }

  /** Everything that the checkers still wait for. */
  public List<String> unfinished() {
    return checkers.stream().map(Checker::unfinished).filter(Objects::nonNull).toList();
  }
}
