package dev.semel.simulator.check;

import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the services did for each intent, and the claims that an intent never succeeds. */
final class Actions {
  private record Claim(String rule, Object evidence) {}

  private final Map<Integer, Event.Acted> first = new HashMap<>();
  private final Map<Integer, Claim> neverSucceeds = new HashMap<>();

  /**
   * These have no single verdict: a restore undid the first, or a wrong clock let a key expire.
   * {@link ExactlyOnce} fails the run if a second verdict has any other cause.
   */
  private final Set<Integer> ambiguous = new HashSet<>();

  void observe(Event event) {
    if (event instanceof Event.Restored restored) {
      restored.lost().stream().map(ObservedCall::intent).forEach(ambiguous::add);
    } else if (event instanceof Event.Acted acted) {
      int intent = acted.call().intent();
      if (first.putIfAbsent(intent, acted) != null) {
        ambiguous.add(intent);
      }
      checkClaim(intent);
    }
  }

  Event.@Nullable Acted of(int intent) {
    return first.get(intent);
  }

  boolean isAmbiguous(int intent) {
    return ambiguous.contains(intent);
  }

  boolean hasSucceeded(int intent) {
    Event.Acted acted = first.get(intent);
    return acted != null && acted.succeeded() && !isAmbiguous(intent);
  }

  /** The rule is broken if the intent has succeeded, or when it does. */
  void claimNeverSucceeds(int intent, String rule, Object evidence) {
    neverSucceeds.putIfAbsent(intent, new Claim(rule, evidence));
    checkClaim(intent);
  }

  private void checkClaim(int intent) {
    Claim claim = neverSucceeds.get(intent);
    if (claim != null && hasSucceeded(intent)) {
      throw new Violation(claim.rule(), first.get(intent) + " belies " + claim.evidence());
    }
  }
}
