package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An effect's outcome handler commits exactly once, unless an operator discards the outcome. A
 * reply that says "settled" comes after all that follow from its command.
 */
public final class OutcomesOnce implements Checker {
  private final World world;
  private final Set<EmittedEffect> awaited = new LinkedHashSet<>();
  private final OperatorChanges discarded = new OperatorChanges(GroupRequest.DiscardEffect.class);

  public OutcomesOnce(World world) {
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    discarded.observe(event);
    switch (event) {
      case Event.Committed(Decision decision) -> {
        if (decision.cause() instanceof Decision.Outcome outcome) {
          onOutcome(outcome);
        }
        decision.intents().stream().filter(EmittedEffect::handled).forEach(awaited::add);
      }
      case Event.Answered(var attempt, GroupReply.Done done, Decision decision)
          when decision != null
              && attempt.request() instanceof GroupRequest.Command command
              && command.settleMillis() > 0
              && !done.unsettled() -> {
        if (due().anyMatch(intent -> intent.root() == decision.number())) {
          throw new Violation("a settled command has no open effects", event.toString());
        }
        world.reached(Rare.WAITED_UNTIL_SETTLED);
      }
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    return due().findFirst().map(intent -> "no outcome was handled for " + intent).orElse(null);
  }

  private Stream<EmittedEffect> due() {
    return awaited.stream().filter(intent -> !discarded.mayHaveChanged(intent.number()));
  }

  private void onOutcome(Decision.Outcome outcome) {
    EmittedEffect intent = outcome.intent();
    if (!awaited.remove(intent)) {
      throw new Violation("an outcome handler runs once", outcome.toString());
    }
    world.reached(Rare.OUTCOME_HANDLED);
  }
}
