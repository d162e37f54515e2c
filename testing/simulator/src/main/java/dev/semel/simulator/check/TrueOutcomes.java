package dev.semel.simulator.check;

import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Resolution;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * P8: each outcome that a handler hears, and each refusal that is kept, is the service's own
 * verdict on that effect or an operator's word. A refused effect never happens, and a declined one
 * with no handler is kept.
 */
public final class TrueOutcomes implements Checker {
  private static final String OWN_VERDICT = "P8 an outcome is what the service answered";
  private static final String NEVER_HAPPENS = "P8 a refused effect does not happen";
  private static final int DUPLICATE = 409;

  /** An outcome that a service or an operator gave. */
  private record Given(int intent, int status, boolean succeeded) {}

  private final World world;
  private final Actions actions = new Actions();
  private final Set<Given> given = new HashSet<>();
  private final Set<Integer> refused = new HashSet<>();

  /** The intents that have no handler, and that no operator has seen refused or has resolved. */
  private final Set<Integer> unheard = new TreeSet<>();

  public TrueOutcomes(World world) {
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    actions.observe(event);
    switch (event) {
      case Event.Acted(ObservedCall call, int status, boolean succeeded) -> {
        give(call.intent(), status, succeeded);
        if (succeeded && !call.provider().isFenced()) {
          give(call.intent(), DUPLICATE, true);
        }
      }
      case Event.Rejected(ObservedCall call, int status) -> give(call.intent(), status, false);
      case Event.Deciding(int intent, GroupRequest.ResolveEffect resolve) -> {
        given.add(new Given(intent, resolve.answer().status(), resolve.answer().succeeded()));
        unheard.remove(intent);
      }
      case Event.Committed(Decision decision) -> {
        if (decision.cause() instanceof Decision.Outcome outcome && !outcome.withdrawn()) {
          onHeard(outcome);
        }
        decision.intents().stream()
            .filter(intent -> !intent.handled())
            .forEach(intent -> unheard.add(intent.number()));
      }
      case Event.Answered(var _, GroupReply.Effects listed, var _) ->
          listed.effects().stream()
              .filter(effect -> effect.state() == EffectReport.State.REFUSED)
              .forEach(this::onKept);
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    return unheard.stream()
        .filter(intent -> actions.of(intent) != null && !actions.isAmbiguous(intent))
        .filter(intent -> !actions.hasSucceeded(intent))
        .findFirst()
        .map(intent -> "P8 no refusal was kept of " + actions.of(intent))
        .orElse(null);
  }

  private void give(int intent, int status, boolean succeeded) {
    given.add(new Given(intent, status, succeeded));
    if (!succeeded) {
      refused.add(intent);
    }
  }

  private void onHeard(Decision.Outcome outcome) {
    int intent = outcome.intent().number();
    if (!given.contains(new Given(intent, outcome.status(), outcome.succeeded()))) {
      throw new Violation(OWN_VERDICT, outcome + ", but " + actions.of(intent));
    }
    if (!outcome.succeeded() && Resolution.of(outcome.status()) != Resolution.GIVEN_UP) {
      actions.claimNeverSucceeds(intent, NEVER_HAPPENS, outcome);
    }
    if (outcome.status() == DUPLICATE) {
      world.reached(Rare.DUPLICATE_HEARD_AS_SUCCESS);
    }
  }

  private void onKept(EffectReport refusal) {
    int intent = EmittedEffect.numberIn(refusal.path());
    if (!refused.contains(intent)) {
      throw new Violation(OWN_VERDICT, refusal + ", but " + actions.of(intent));
    }
    actions.claimNeverSucceeds(intent, NEVER_HAPPENS, refusal);
    if (unheard.remove(intent)) {
      world.reached(Rare.REFUSAL_KEPT);
    }
  }
}
