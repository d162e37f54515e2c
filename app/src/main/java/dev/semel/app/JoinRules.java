package dev.semel.app;

import dev.semel.api.Effect;
import dev.semel.api.Join;
import java.util.List;

/** What the effects of one join must be like. Any of their outcomes must fit a record. */
final class JoinRules {
  private static final int LONGEST_CONTEXT = 2048;

  private JoinRules() {}

  static void check(List<Effect> members) {
    if (members.isEmpty() || members.size() > Join.MOST_EFFECTS) {
      throw new IllegalArgumentException("a join has from 1 to " + Join.MOST_EFFECTS + " effects");
    }
    String handler = members.getFirst().handler();
    for (Effect effect : members) {
      if (handler == null || handler.isEmpty() || !handler.equals(effect.handler())) {
        throw new IllegalArgumentException("a join's effects all name the same outcome handler");
      } else if (effect.context().length() > LONGEST_CONTEXT) {
        throw new IllegalArgumentException(
            "a joined effect's context has at most " + LONGEST_CONTEXT + " characters");
      }
    }
  }
}
