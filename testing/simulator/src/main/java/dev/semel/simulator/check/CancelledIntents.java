package dev.semel.simulator.check;

import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Which intents may be withdrawn, by what handlers did and clocks showed, whatever Semel says. */
final class CancelledIntents {
  private final LongPredicate hasPassed;
  private final Map<String, List<Integer>> namedByKey = new HashMap<>();
  private final Set<Integer> cancelled = new HashSet<>();
  private final Map<Integer, Long> deadlines = new HashMap<>();

  /** {@code hasPassed} says whether most clocks have shown a wall time. */
  CancelledIntents(LongPredicate hasPassed) {
    this.hasPassed = hasPassed;
  }

  /** Returns the intents that the event cancels. */
  List<Integer> observe(Event event) {
    List<Integer> ended = List.of();
    if (event instanceof Event.DeadlineSet(int intent, long wallMillis)) {
      deadlines.put(intent, wallMillis);
    } else if (event instanceof Event.Committed(Decision decision)) {
      List<Integer> named = namedByKey.computeIfAbsent(decision.key(), _ -> new ArrayList<>());
      if (decision.writes() && Decision.cancels(decision.number())) {
        ended = List.copyOf(named);
        cancelled.addAll(named);
        named.clear();
      }
      decision.intents().stream()
          .filter(EmittedEffect::isNamed)
          .forEach(it -> named.add(it.number()));
    }
    return ended;
  }

  boolean contains(int intent) {
    return cancelled.contains(intent);
  }

  boolean mayBeWithdrawn(int intent) {
    Long deadline = deadlines.get(intent);
    return contains(intent) || (deadline != null && hasPassed.test(deadline));
  }
}
