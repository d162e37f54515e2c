package dev.semel.server.deploy;

import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What runs now and other jars lack. An operator must agree to drop it. */
final class DroppedParts {
  private DroppedParts() {}

  /**
   * Names each part.
   *
   * @param isRollback whether the next jars are the previous ones, whose settings are not new
   */
  static List<String> of(
      Map<String, Handlers> running, Map<String, Handlers> next, boolean isRollback) {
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
          if (!isRollback) {
            dropped.addAll(perhapsRenamed(name, now.settings(), then.settings()));
          }
        });
    return dropped;
  }

  /** A setting whose value would go unread just as a new one takes its default may be that one. */
  private static List<String> perhapsRenamed(String app, Settings now, Settings then) {
    List<String> added = new ArrayList<>(then.unset());
    added.removeAll(now.unset());
    return now.given().stream()
        .filter(name -> !added.isEmpty() && then.unread().contains(name))
        .map(
            name ->
                "the setting %s of %s (if it is now called %s, set that too)"
                    .formatted(name, app, String.join(" or ", added)))
        .toList();
  }
}
