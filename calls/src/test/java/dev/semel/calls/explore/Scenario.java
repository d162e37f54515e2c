package dev.semel.calls.explore;

import java.util.Set;

/**
 * What can happen to one call.
 *
 * @param mayNeed the most that may be asked of an operator
 */
record Scenario(Service.Kind kind, boolean hasDeadline, Set<Trouble> troubles, Need mayNeed) {
  enum Need {
    NOTHING,
    A_RELEASE,
    A_DECISION
  }

  boolean allows(Trouble trouble) {
    return trouble == Trouble.NONE || troubles.contains(trouble);
  }
}
