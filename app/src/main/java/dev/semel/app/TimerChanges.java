package dev.semel.app;

import dev.semel.app.Decision.TimerChange;
import dev.semel.app.json.MalformedInput;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** What one run has done to its key's timers so far, and the limits on that. */
final class TimerChanges<R> {

  private final Function<String, R> find;
  private final List<TimerChange<R>> changes;

  /** {@code find} is called once for each name. */
  TimerChanges(List<TimerChange<R>> changes, Function<String, R> find) {
    this.changes = changes;
    this.find = find;
  }

  /** Orders them by name, since their calls' keys follow this order, and a handler's may vary. */
  void sort() {
    changes.sort(Comparator.comparing(TimerChange::name));
  }

  /** Rounds up, so that no timer is early. */
  static long millisOf(Instant due) {
    if (due.isAfter(HandlerLimits.LATEST_TIME)) {
      throw new MalformedInput("a timer must be due before the year 10000, not at " + due);
    }
    return due.isBefore(Instant.EPOCH) ? 0 : due.plusNanos(999_999).toEpochMilli();
  }

  /** An empty command unschedules. */
  void set(String name, long dueMillis, String command, byte[] input) {
    if (name.isEmpty() || name.codePointCount(0, name.length()) > HandlerLimits.TIMER_NAME_LENGTH) {
      throw new MalformedInput(
          "a timer's name has 1 to " + HandlerLimits.TIMER_NAME_LENGTH + " characters");
    } else if (input.length > HandlerLimits.BODY_BYTES) {
      throw new OverLimit(
          "a timer's input has at most "
              + HandlerLimits.BODY_BYTES
              + " bytes; keep the rest in a record");
    }
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i).name().equals(name)) {
        changes.set(i, new TimerChange<>(name, changes.get(i).row(), dueMillis, command, input));
        return;
      }
    }
    if (changes.size() == HandlerLimits.TIMERS_PER_HANDLER) {
      throw new OverLimit(
          "a handler may schedule or unschedule at most " + changes.size() + " timers");
    }
    changes.add(new TimerChange<>(name, find.apply(name), dueMillis, command, input));
  }
}
