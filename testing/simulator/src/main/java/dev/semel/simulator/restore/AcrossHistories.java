package dev.semel.simulator.restore;

import dev.semel.engine.restore.Finding;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.server.restore.RestorePlan;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * No action is done twice or forgotten, and no outcome is false, whichever histories there were.
 */
final class AcrossHistories implements Checker {
  private record Sender(long history, int group) {}

  private final Set<Sender> senders = new HashSet<>();
  private final Map<Integer, Event.Acted> actions = new HashMap<>();
  private final Set<Integer> exported = new HashSet<>();
  private final Set<EffectId> dropped = new HashSet<>();
  private final Set<Integer> failedAfterActing = new HashSet<>();

  /** The effect that the latest restore lists as succeeded, for each intent. */
  private final Map<Integer, EffectId> listedSuccesses = new HashMap<>();

  private final Set<EffectId> inventions = new LinkedHashSet<>();
  private final Set<EffectId> sentUnarchived = new HashSet<>();
  private boolean archiving = true;

  /**
   * The calls whose entries the archive has lost when it was put back, so that no restore can list
   * them.
   */
  private final Set<EffectId> lost = new HashSet<>();

  void onArchivePutBack() {
    lost.addAll(sentUnarchived);
    archiving = true;
  }

  void setArchiving(boolean keepsAll) {
    archiving = keepsAll;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(ObservedCall sent)) {
      senders.add(new Sender(sent.id().cluster(), sent.id().group()));

      if (!archiving) {
        sentUnarchived.add(sent.id());
      }
    } else if (event instanceof Event.Acted acted) {
      ObservedCall call = acted.call();
      Event.Acted earlier = actions.put(call.intent(), acted);
      if (earlier != null) {
        throw new Violation("no action twice across histories", earlier + ", and then " + acted);
      }
    }
  }

  /** Where effects wait, only a group that was lost before its first call may be incomplete. */
  void checkCompleteness(RestorePlan plan) {
    for (int number = 0; number < plan.groups().size(); number++) {
      RestorePlan.Group group = plan.groups().get(number);
      if (!group.complete() && hasCalledInEachHistory(number, group)) {
        throw new Violation("an archive that effects wait for is complete", group.toString());
      }
    }
  }

  private boolean hasCalledInEachHistory(int number, RestorePlan.Group group) {
    return Stream.concat(Stream.of(group.source()), group.later().stream())
        .map(log -> new Sender(HexFormat.fromHexDigitsToLong(log.history()), number))
        .allMatch(senders::contains);
  }

  void onRestore() {
    listedSuccesses.clear();
  }

  void onFinding(Finding finding) {
    if (finding.fate() instanceof EffectProgress.Answered(ServiceAnswer answer)
        && answer.succeeded()) {
      int intent = EmittedEffect.numberIn(finding.row().intent().path());
      EffectId first = listedSuccesses.computeIfAbsent(intent, _ -> finding.id());
      if (!actions.containsKey(intent) || !first.equals(finding.id())) {
        inventions.add(finding.id());
      }
    }
    if (finding.kind() != Finding.Kind.IN_A_GAP) {
      exported.add(EmittedEffect.numberIn(finding.row().intent().path()));
    }
    if (finding.kind() != Finding.Kind.UNPROVED_OUTCOME
        && finding.kind() != Finding.Kind.WITHDRAWN_LATER) {
      onDropped(finding.id());
    }
  }

  void onDropped(EffectId id) {
    dropped.add(id);
  }

  void onFailureHeard(int intent) {
    if (actions.containsKey(intent)) {
      failedAfterActing.add(intent);
    }
  }

  /**
   * A restore may return to a history that had withdrawn a call before another history made it. No
   * handler runs again then, so the restore can only list that action.
   */
  private boolean isOfAnotherBranch(ObservedCall call) {
    return (dropped.contains(call.id()) || lost.contains(call.id()))
        && !failedAfterActing.contains(call.intent());
  }

  /** Compares what the last history says of each order with what the services did. */
  void compare(List<Order> orders) {
    if (!inventions.isEmpty()) {
      throw new Violation(
          "a restore lists a success once, and only if it acted", inventions.toString());
    }
    for (Order order : orders) {
      for (int step = 0; step < order.calls.size(); step++) {
        int intent = order.calls.get(step).number();
        Event.Acted acted = actions.get(intent);
        String what =
            "order "
                + order.number
                + " is "
                + order.state
                + " "
                + order.outcomes
                + ", and its call "
                + step
                + " did "
                + acted;
        // An incomplete archive may hold a command and lack its later calls, so it cannot list
        // them.
        if (order.state == Order.State.DROPPED
            && acted != null
            && !sentUnarchived.contains(acted.call().id())
            && !exported.contains(intent)) {
          throw new Violation("a dropped command's actions are listed", what);
        } else if (order.state == Order.State.SETTLED
            && order.outcomes != null
            && (order.outcomes.charAt(step) == 'Y') != (acted != null && acted.succeeded())
            && !(order.outcomes.charAt(step) == 'N'
                && acted != null
                && isOfAnotherBranch(acted.call()))) {
          throw new Violation("true outcomes across histories", what);
        }
      }
    }
  }
}
