package dev.semel.server.deploy;

import dev.semel.api.ReservedNames;
import dev.semel.app.Handlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What runs now and other jars lack. An operator must agree to drop it. */
final class DroppedParts {
  private DroppedParts() {}

  /** Names each part. */
  static List<String> of(Map<String, Handlers> running, Map<String, Handlers> next) {
    List<String> dropped = new ArrayList<>();
    running.forEach(
        (name, now) -> {
          Handlers then = next.get(name);
          if (then == null) {
            dropped.add("the application " + name);
            return;
          }
          now.outcomeNames().stream()
              .filter(handler -> !then.outcomeNames().contains(handler))
              .forEach(it -> dropped.add("the outcome handler " + it + " of " + name));
          // A flow waits for a library's timer as it does for an outcome.
          now.commandNames().stream()
              .filter(it -> ReservedNames.isOfLibrary(it) && !then.commandNames().contains(it))
              .forEach(it -> dropped.add("the timer's command " + it + " of " + name));
        });
    return dropped;
  }
}
