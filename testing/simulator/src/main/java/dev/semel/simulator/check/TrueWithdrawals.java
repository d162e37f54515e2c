package dev.semel.simulator.check;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * A withdrawn effect never acts, and was cancelled or overdue. Once a cancellation has committed,
 * no call has its first byte, unless another primary may have sent it unseen.
 */
public final class TrueWithdrawals implements Checker {
  private static final String NEVER_ACTS = "a withdrawn effect never acts";

  /** A group's highest view that has committed an entry, and when it first did. */
  private record View(long number, long sinceNanos) {}

  private final World world;
  private final Map<Integer, View> views = new HashMap<>();
  private final Map<Integer, Long> emittedNanos = new HashMap<>();
  private final CancelledIntents cancelled;

  /** Those that a sender had got, and those whose cancellation found them with no mark. */
  private final Set<Integer> handedOver = new HashSet<>();

  private final Set<Integer> unmarked = new HashSet<>();
  private final Set<Integer> sent = new HashSet<>();
  private final Set<Integer> acted = new HashSet<>();
  private final Set<Integer> withdrawn = new HashSet<>();

  /** An operator's repeats of cancelled effects, and the calls that only those allow. */
  private final OperatorChanges repeats = new OperatorChanges(GroupRequest.RepeatEffect.class);

  private final List<ObservedCall> afterCancellation = new ArrayList<>();

  /** Every open effect of such a receiver is in doubt. */
  private final Set<Provider> restored = EnumSet.noneOf(Provider.class);

  public TrueWithdrawals(World world, LongPredicate hasPassed) {
    cancelled = new CancelledIntents(hasPassed);
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    for (int intent : cancelled.observe(event)) {
      long lastViewNanos = views.values().stream().mapToLong(View::sinceNanos).max().orElse(0);
      if (!handedOver.contains(intent) && lastViewNanos < emittedNanos.getOrDefault(intent, 0L)) {
        unmarked.add(intent);
      }
    }
    switch (event) {
      case Event.Learnt learnt ->
          views.merge(
              learnt.group(),
              new View(learnt.entry().view(), world.now()),
              (last, next) -> next.number > last.number ? next : last);
      case Event.Committed(Decision decision) -> onCommitted(decision);
      case Event.Deciding(int intent, _) when cancelled.contains(intent) -> repeats.observe(event);
      case Event.Asked _, Event.Answered _ -> repeats.observe(event);
      case Event.Sent(ObservedCall call) -> handedOver.add(call.intent());
      case Event.Begun(ObservedCall call) -> {
        onStarted(call);
        sent.add(call.intent());
      }
      case Event.Acted(ObservedCall call, int _, boolean _) -> {
        acted.add(call.intent());
        if (withdrawn.contains(call.intent())) {
          throw new Violation(NEVER_ACTS, event.toString());
        }
      }
      case Event.Restored(Provider provider, List<ObservedCall> lost) -> {
        restored.add(provider);
        lost.forEach(call -> acted.remove(call.intent()));
      }
      default -> {}
    }
    // A repeat's refusal can arrive after the call that it seemed to allow.
    for (ObservedCall call : afterCancellation) {
      if (!repeats.mayHaveChanged(call.intent())) {
        throw new Violation("no call starts after its cancellation", call.toString());
      }
    }
  }

  private void onCommitted(Decision decision) {
    decision.intents().forEach(intent -> emittedNanos.put(intent.number(), decision.nanos()));
    if (decision.cause() instanceof Decision.Outcome outcome && outcome.withdrawn()) {
      EmittedEffect intent = outcome.intent();
      withdrawn.add(intent.number());
      world.reached(
          sent.contains(intent.number()) ? Rare.WITHDRAWN_AFTER_A_CALL : Rare.WITHDRAWN_UNSENT);
      if (acted.contains(intent.number())) {
        throw new Violation(NEVER_ACTS, outcome + ", but it has acted");
      } else if (!cancelled.mayBeWithdrawn(intent.number())) {
        throw new Violation("only a cancelled effect is withdrawn", outcome.toString());
      }
    }
  }

  private void onStarted(ObservedCall call) {
    View view = views.get(call.id().group());
    boolean isOwn =
        view != null
            && view.number == call.view()
            && view.sinceNanos < emittedNanos.getOrDefault(call.intent(), 0L);

    boolean isKnownUnsent = !call.provider().isFenced() && unmarked.contains(call.intent());
    if (cancelled.contains(call.intent())
        && !sent.contains(call.intent())
        && !restored.contains(call.provider())
        && (isOwn || isKnownUnsent)) {
      afterCancellation.add(call);
    }
  }
}
