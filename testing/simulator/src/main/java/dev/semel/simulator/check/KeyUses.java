package dev.semel.simulator.check;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P8: no key serves two actions, and a chosen key is the one that is sent. A chosen key may pass to
 * another action once the provider has forgotten it, or if its former action is withdrawn and the
 * provider never carries that out. The handler may hear of the withdrawal after the key has passed.
 */
public final class KeyUses implements Checker {
  private static final String ONE_ACTION = "P8 a key serves one action";

  private final World world;
  private final Map<String, Integer> intentsByKey = new HashMap<>();
  private final Map<String, Long> usedNanosByKey = new HashMap<>();

  /** The intents that a provider has done or declined, or whose handlers have heard a verdict. */
  private final Set<Integer> decided = new HashSet<>();

  private final Set<Integer> withdrawn = new HashSet<>();
  private final OperatorChanges discards = new OperatorChanges(GroupRequest.DiscardEffect.class);

  /** For each intent whose key has passed on while the provider could know it, the next use. */
  private final Map<Integer, Event.Written> successors = new TreeMap<>();

  public KeyUses(World world) {
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    discards.observe(event);
    switch (event) {
      case Event.Written written -> onWritten(written);
      case Event.Acted acted -> onDecided(acted.call().intent());
      case Event.Committed(Decision decision)
          when decision.cause() instanceof Decision.Outcome outcome -> {
        if (outcome.withdrawn()) {
          withdrawn.add(outcome.intent().number());
        } else {
          onDecided(outcome.intent().number());
        }
      }
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    return successors.keySet().stream()
        .filter(intent -> !withdrawn.contains(intent) && !discards.mayHaveChanged(intent))
        .findFirst()
        .map(intent -> ONE_ACTION + ": " + successionOf(intent))
        .orElse(null);
  }

  private void onWritten(Event.Written written) {
    ObservedCall call = written.call();
    String key = written.key();
    String chosen = EmittedEffect.chosenKey(call.provider(), call.intent());
    // A chosen key may serve again at another address, which precedes it. A drawn one may not.
    String scoped = chosen == null ? key.substring(key.lastIndexOf(' ') + 1) : key;
    Integer former = intentsByKey.put(scoped, call.intent());
    Long usedNanos = usedNanosByKey.put(key, world.now());
    boolean isForgotten =
        chosen != null
            && usedNanos != null
            && world.now() - usedNanos > FakeServices.KEY_LIFETIME.toNanos();
    if (former != null && former != call.intent() && !isForgotten) {
      successors.put(former, written);
      if (chosen == null || decided.contains(former) || successors.containsKey(call.intent())) {
        throw new Violation(ONE_ACTION, successionOf(former));
      }
    }

    if (chosen != null && !key.endsWith(" " + chosen)) {
      throw new Violation("a call has the key that its handler chose", written.toString());
    } else if (chosen != null) {
      world.reached(Rare.CHOSEN_KEY_SENT);
    }
  }

  private void onDecided(int intent) {
    decided.add(intent);
    if (successors.containsKey(intent)) {
      throw new Violation(ONE_ACTION, successionOf(intent));
    }
  }

  private String successionOf(int intent) {
    return successors.get(intent) + " after intent " + intent + ", which is not withdrawn";
  }
}
