package dev.semel.engine.operator;

import dev.semel.engine.command.HandlerRunner;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectId;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.OpenEffect.Stage;
import dev.semel.outbox.send.ChosenKeys;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.ViewFailures;
import dev.semel.primary.state.Waiter;
import dev.semel.vsr.port.PrimaryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves operators. Their changes go through the log, and their reads are confirmed like any other.
 * A change that could repeat or lose an action applies only to the state that the operator names.
 */
public final class Operations {
  private static final int LONGEST_LIST = 10_000;

  private final GroupId group;
  private final PrimaryLog primaryLog;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final ArchiveGate gate;
  private final Outbox outbox;
  private final HandlerRunner runner;
  private final EffectReports reports;

  /** The callbacks of operations that wait for a read of the store. */
  private final List<Consumer<GroupReply>> reading = new ArrayList<>();

  public Operations(
      GroupId group,
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      DecisionLog log,
      ArchiveGate gate,
      GroupClock clock,
      Outbox outbox,
      HandlerRunner runner) {
    this.group = group;
    this.primaryLog = primaryLog;
    this.ports = ports;
    this.log = log;
    this.gate = gate;
    this.outbox = outbox;
    this.runner = runner;
    this.reports = new EffectReports(clock, ports);
  }

  public void serve(GroupRequest.Operation operation, Consumer<GroupReply> caller) {
    boolean reads =
        operation instanceof GroupRequest.ListEffects
            || operation instanceof GroupRequest.ShowEffect;
    Consumer<GroupReply> then = reads ? caller : gate.onceArchived(caller);
    switch (operation) {
      case GroupRequest.SetDetached(boolean detached) -> {
        gate.setDetached(detached);
        decided(detached ? "detached the archive" : "attached the archive", List.of(), then);
      }
      case GroupRequest.ListEffects list -> list(list, then);
      case GroupRequest.BarOperation onBars -> runner.bars().serve(onBars, then);
      case GroupRequest.ShowEffect show -> show(show.id(), then);
      case GroupRequest.EffectChange change -> fetchAndChange(change, then);
      case GroupRequest.SetPaused pause -> setPaused(pause, then);
      case GroupRequest.ClearAlarm clear -> clearAlarm(clear, then);
      case GroupRequest.Release release -> release(release.destination(), then);
    }
  }

  /**
   * Answers "not primary" to the operations that wait for the store. It is called when the log has
   * stopped or the majority is lost.
   */
  public void abandon() {
    List<Consumer<GroupReply>> waiting = List.copyOf(reading);
    reading.clear();
    waiting.forEach(then -> then.accept(ViewFailures.NOT_PRIMARY));
  }

  private void list(GroupRequest.ListEffects request, Consumer<GroupReply> then) {
    String name = request.destination();
    List<DestinationQueue> queues = name == null ? outbox.queues() : outbox.queuesNamed(name);
    if (name != null && queues.isEmpty()) {
      then.accept(noDestination(name));
    } else if (request.limit() < 1 || request.limit() > LONGEST_LIST) {
      then.accept(
          new GroupReply.Failure(Problem.MALFORMED, "the limit must be from 1 to " + LONGEST_LIST));
    } else {
      EffectId after = request.after() == null ? new EffectId(0, 0, 0, 0) : request.after();
      answerFromStore(
          reports.search(queues, after, request.stuckOnly(), request.limit()), this::effects, then);
    }
  }

  private void show(EffectId id, Consumer<GroupReply> then) {
    DestinationQueue queue = outbox.queueOf(id);
    EffectId before = new EffectId(id.cluster(), id.group(), id.destination(), id.sequence() - 1);
    answerFromStore(
        reports.search(queue == null ? List.of() : List.of(queue), before, false, 1),
        found ->
            found.isEmpty() || !found.getFirst().id().equals(id) ? notOpen(id) : effects(found),
        then);
  }

  private void fetchAndChange(GroupRequest.EffectChange change, Consumer<GroupReply> then) {
    DestinationQueue queue = outbox.queueOf(change.id());
    if (queue == null) {
      log.await(Waiter.ofRead(notOpen(change.id()), then));
      return;
    }
    reading.add(then);
    queue.fetch(
        change.id().sequence(),
        () -> {
          if (reading.remove(then)) {
            change(queue, change, then);
          }
        });
  }

  private void change(
      DestinationQueue queue, GroupRequest.EffectChange change, Consumer<GroupReply> then) {
    long sequence = change.id().sequence();
    OpenEffect effect = queue.table.get(sequence);
    if (effect == null && queue.refusals.get(sequence) == null) {
      log.await(Waiter.ofRead(notOpen(change.id()), then));
      return;
    }
    EffectReport before =
        effect == null
            ? reports.describeRefusal(queue, sequence, State.REFUSED)
            : reports.describe(queue, effect);
    String objection = objection(change, before, effect);
    if (objection != null) {
      String is = "the effect " + change.id() + " is " + before.state().label();
      log.await(
          Waiter.ofRead(new GroupReply.Failure(Problem.CONFLICT, is + ": " + objection), then));
      return;
    }
    EffectReport after;
    if (effect == null) {
      after = reports.describeRefusal(queue, sequence, State.CLOSED);
      queue.refusals.discard(sequence);
    } else {
      apply(change, effect);
      after = reports.describe(queue, effect).withMayHaveActed(before.mayHaveActed());
    }
    String was =
        before.state().label()
            + (before.mayHaveActed() ? " and may have acted" : " and had not acted");
    decided(
        act(change) + " effect " + change.id() + " for " + queue.name() + ", which was " + was,
        List.of(after),
        then);
  }

  /** Why the change must not be made, or null. {@code effect} is null for a kept refusal. */
  private @Nullable String objection(
      GroupRequest.EffectChange change, EffectReport seen, @Nullable OpenEffect effect) {
    State state = seen.state();
    boolean answered = state == State.OUTCOME_PENDING || state == State.REFUSED;
    if (change instanceof GroupRequest.DiscardEffect discard) {
      if (!answered) {
        return "only a pending outcome or a refusal can be discarded; resolve it instead";
      }
      return state != discard.expected()
          ? "it was expected to be " + discard.expected().label()
          : effect != null && effect.stage() == Stage.HANDLING
              ? "its handler is about to run; try again"
              : null;
    } else if (effect == null || (answered && !(change instanceof GroupRequest.RetryEffect))) {
      return "it has its answer, and can only be discarded";
    }
    return switch (change) {
      // A later primary would take the repeated effect for one of the copy that has no mark yet.
      case GroupRequest.RepeatEffect _ when outbox.queueOf(effect).status.isMarkingRestored() ->
          "the effects of the restored copy are still being read; try again";
      case GroupRequest.RepeatEffect _ when ChosenKeys.isTaken(effect.row) ->
          "its key belongs to a different call, whose answer the provider could give it; make the call yourself under another key if it is wanted, and resolve this effect";
      case GroupRequest.RepeatEffect repeat ->
          effect.stage() == Stage.PARKED
              ? unseenCall(effect, repeat.repeats())
              : "only an unknown effect can be repeated";
      case GroupRequest.ResolveEffect resolve -> objectionToResolving(resolve, state, effect);
      case GroupRequest.RetryEffect _, GroupRequest.DiscardEffect _ ->
          effect.stage() == Stage.PARKED
              ? "sending it again could repeat the action, so it must be resolved or repeated"
              : null;
    };
  }

  private @Nullable String objectionToResolving(
      GroupRequest.ResolveEffect resolve, State state, OpenEffect effect) {
    State expected = resolve.expected();
    if (state == State.IN_FLIGHT && effect.stage() != Stage.PARKED) {
      return "try again when its call has ended, and pause the destination if it never rests";
    } else if (state == State.IN_FLIGHT) {
      return unseenCall(effect, resolve.repeats());
    } else if (expected != null && expected != state) {
      return "it was expected to be " + expected.label();
    } else if (expected == null && !isImplied(resolve.answer().succeeded(), state, effect)) {
      return "to resolve it so, name the state that you expect";
    }
    return unseenCall(effect, resolve.repeats());
  }

  /**
   * Whether the effect is as a request that names no state implies. A refusal implies that every
   * attempt was turned away. A rejection that is no proof must not have come since the operator
   * looked, because the operator may then believe that nothing was done.
   */
  private static boolean isImplied(boolean succeeded, State state, OpenEffect effect) {
    return succeeded
        ? state == State.UNKNOWN
        : effect.doubt == Doubt.NONE
            || (effect.doubt == Doubt.REJECTED && !effect.mayHaveBeenSeenUndone);
  }

  /**
   * Objects if a call may have been made that the operator does not know of, and otherwise returns
   * null. The operator decided from the service's records, and such a call could have changed them.
   */
  private @Nullable String unseenCall(OpenEffect effect, int repeats) {
    if (effect.row.repeats() != repeats) {
      return "its count of repeats is " + effect.row.repeats() + ", and you named " + repeats;
    }
    DestinationQueue queue = outbox.queueOf(effect);
    List<Integer> silent = queue.formerPrimaries.nodes().apply(effect.sequence);
    if (effect.isInDoubt() && !silent.isEmpty()) {
      return EffectReports.mayWake(silent);
    } else if (queue.unanswered.mayBeRunning(effect.sequence, ports.nanos())) {
      return effect.stage() == Stage.PARKED
          ? EffectReports.MAY_BE_RUNNING
          : EffectReports.MAY_BE_RUNNING + ", and pause the destination so that no other begins";
    }
    return queue.status.mayHaveEarlierCall(effect)
        ? "an earlier primary's call may still be under way; when the destination's timeout has"
            + " passed, look at the service's records again"
        : null;
  }

  private void apply(GroupRequest.EffectChange change, OpenEffect effect) {
    DestinationQueue queue = outbox.queueOf(effect);
    switch (change) {
      case GroupRequest.RetryEffect _ -> queue.controls.retryNow(effect);
      case GroupRequest.RepeatEffect repeat -> queue.controls.repeat(effect, repeat.andFollowOns());
      case GroupRequest.ResolveEffect resolve when effect.row.intent().hasHandler() -> {
        queue.controls.resolve(effect, resolve.answer().bounded());
        runner.runOutcome(effect);
      }
      case GroupRequest.ResolveEffect _, GroupRequest.DiscardEffect _ -> {
        queue.controls.discard(effect);
        outbox.close(effect);
        log.sealIfFull();
      }
    }
  }

  private static String act(GroupRequest.EffectChange change) {
    return switch (change) {
      case GroupRequest.RetryEffect _ -> "retried";
      case GroupRequest.RepeatEffect _ -> "repeated";
      case GroupRequest.DiscardEffect _ -> "discarded";
      case GroupRequest.ResolveEffect resolve ->
          resolve.answer().succeeded() ? "resolved as succeeded" : "resolved as refused";
    };
  }

  private void setPaused(GroupRequest.SetPaused request, Consumer<GroupReply> then) {
    if (outbox.queuesNamed(request.destination()).isEmpty()) {
      then.accept(noDestination(request.destination()));
      return;
    }
    outbox.setPaused(request.destination(), request.paused());
    decided((request.paused() ? "paused " : "resumed ") + request.destination(), List.of(), then);
  }

  private void release(@Nullable String name, Consumer<GroupReply> then) {
    List<DestinationQueue> queues = name == null ? outbox.queues() : outbox.queuesNamed(name);
    if (name != null && queues.isEmpty()) {
      then.accept(noDestination(name));
    } else if (queues.stream().anyMatch(it -> it.destinationState.holds().has(Hold.DRILL))) {
      String why =
          "this cluster is a drill, and its calls would stop or repeat the live cluster's; to replace that cluster, restore again with --take-over";
      log.await(Waiter.ofRead(new GroupReply.Failure(Problem.CONFLICT, why), then));
    } else {
      outbox.release(each -> name == null || name.equals(each));
      decided("released " + (name == null ? "every destination" : name), List.of(), then);
    }
  }

  private void clearAlarm(GroupRequest.ClearAlarm request, Consumer<GroupReply> then) {
    List<DestinationQueue> queues = outbox.queuesNamed(request.destination());
    List<DestinationQueue> halted =
        queues.stream().filter(it -> !it.undeclared && !alarmOf(it).isEmpty()).toList();
    List<DestinationQueue> named =
        halted.stream()
            .filter(it -> !request.alarm().isBlank() && alarmOf(it).startsWith(request.alarm()))
            .toList();
    if (queues.isEmpty()) {
      then.accept(noDestination(request.destination()));
    } else if (halted.isEmpty()) {
      log.await(Waiter.ofRead(effects(List.of()), then));
    } else if (named.isEmpty()) {
      GroupReply other =
          new GroupReply.Failure(
              Problem.CONFLICT, "the alarm is another: " + alarmOf(halted.getFirst()));
      log.await(Waiter.ofRead(other, then));
    } else {
      String alarm = alarmOf(named.getFirst());
      named.forEach(queue -> queue.controls.clearAlarm());
      decided("cleared the alarm of " + request.destination() + ": " + alarm, List.of(), then);
    }
  }

  private static String alarmOf(DestinationQueue queue) {
    return queue.destinationState.record().alarm();
  }

  /**
   * Writes an operator's decision to the node's log at once, because it may commit after this node
   * has stopped, and replies when it has committed.
   */
  private void decided(String what, List<EffectReport> effects, Consumer<GroupReply> then) {
    ports.warn("an operator " + what, null);
    log.await(Waiter.ofWrite(effects(effects), then));
  }

  private void answerFromStore(
      Supplier<List<EffectReport>> search,
      Function<List<EffectReport>, GroupReply> toReply,
      Consumer<GroupReply> then) {
    reading.add(then);
    ports.background(
        search,
        found -> {
          if (reading.remove(then)) {
            log.await(Waiter.ofRead(toReply.apply(found), then));
          }
        });
  }

  private GroupReply effects(List<EffectReport> effects) {
    return new GroupReply.Effects(group.group(), primaryLog.view(), log.tipOp(), effects);
  }

  private static GroupReply notOpen(EffectId id) {
    return new GroupReply.Failure(
        Problem.NOT_FOUND, "the effect " + id + " is closed, or never existed");
  }

  private static GroupReply noDestination(String name) {
    return new GroupReply.Failure(Problem.NOT_FOUND, "no destination is named " + name);
  }
}
