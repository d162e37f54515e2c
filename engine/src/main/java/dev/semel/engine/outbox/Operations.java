package dev.semel.engine.outbox;

import dev.semel.engine.outbox.OpenEffect.Doubt;
import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.report.EffectReport;
import dev.semel.engine.report.EffectReport.State;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Reply.Problem;
import dev.semel.engine.request.Request;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.GroupClock;
import dev.semel.engine.view.Refusals;
import dev.semel.engine.view.ViewContext;
import dev.semel.engine.view.Waiter;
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

  private final ViewContext view;
  private final DecisionLog log;
  private final Outbox outbox;
  private final EffectReports reports;

  /** Those who wait for the store. */
  private final List<Consumer<Reply>> reading = new ArrayList<>();

  public Operations(ViewContext view, DecisionLog log, GroupClock clock, Outbox outbox) {
    this.view = view;
    this.log = log;
    this.outbox = outbox;
    this.reports = new EffectReports(clock);
  }

  public void serve(Request.Operation operation, Consumer<Reply> then) {
    switch (operation) {
      case Request.ListEffects list -> list(list, then);
      case Request.ShowEffect show -> show(show.id(), then);
      case Request.EffectChange change -> fetchAndChange(change, then);
      case Request.SetPaused pause -> setPaused(pause, then);
      case Request.ClearAlarm clear -> clearAlarm(clear, then);
    }
  }

  /** Answers those who wait for the store, once the log has stopped or the majority is lost. */
  public void abandon() {
    List<Consumer<Reply>> waiting = List.copyOf(reading);
    reading.clear();
    waiting.forEach(then -> then.accept(Refusals.NOT_PRIMARY));
  }

  private void list(Request.ListEffects request, Consumer<Reply> then) {
    String name = request.destination();
    List<Lane> lanes = name == null ? outbox.lanes() : outbox.lanesNamed(name);
    if (name != null && lanes.isEmpty()) {
      then.accept(noDestination(name));
    } else if (request.limit() < 1 || request.limit() > LONGEST_LIST) {
      then.accept(
          new Reply.Failure(Problem.MALFORMED, "the limit must be from 1 to " + LONGEST_LIST));
    } else {
      EffectId after = request.after() == null ? new EffectId(0, 0, 0, 0) : request.after();
      answerFromStore(
          reports.search(lanes, after, request.stuckOnly(), request.limit()), this::effects, then);
    }
  }

  private void show(EffectId id, Consumer<Reply> then) {
    Lane lane = outbox.laneOf(id);
    EffectId before = new EffectId(id.cluster(), id.group(), id.destination(), id.sequence() - 1);
    answerFromStore(
        reports.search(lane == null ? List.of() : List.of(lane), before, false, 1),
        found ->
            found.isEmpty() || !found.getFirst().id().equals(id) ? notOpen(id) : effects(found),
        then);
  }

  private void fetchAndChange(Request.EffectChange change, Consumer<Reply> then) {
    Lane lane = outbox.laneOf(change.id());
    if (lane == null) {
      log.await(Waiter.ofRead(notOpen(change.id()), then));
      return;
    }
    reading.add(then);
    lane.fetch(
        change.id().sequence(),
        () -> {
          if (reading.remove(then)) {
            change(lane, change, then);
          }
        });
  }

  private void change(Lane lane, Request.EffectChange change, Consumer<Reply> then) {
    long sequence = change.id().sequence();
    OpenEffect effect = lane.backlog().get(sequence);
    if (effect == null && lane.refusals().get(sequence) == null) {
      log.await(Waiter.ofRead(notOpen(change.id()), then));
      return;
    }
    EffectReport before =
        effect == null
            ? reports.describeRefusal(lane, sequence, State.REFUSED)
            : reports.describe(lane, effect);
    String objection = objection(change, before, effect);
    if (objection != null) {
      String is = "the effect " + change.id() + " is " + before.state().label();
      log.await(Waiter.ofRead(new Reply.Failure(Problem.CONFLICT, is + ": " + objection), then));
      return;
    }
    EffectReport after;
    if (effect == null) {
      after = reports.describeRefusal(lane, sequence, State.CLOSED);
      lane.refusals().discard(sequence);
    } else {
      apply(change, effect);
      after = reports.describe(lane, effect).withMayHaveActed(before.mayHaveActed());
    }
    String was =
        before.state().label()
            + (before.mayHaveActed() ? " and may have acted" : " and had not acted");
    decided(
        act(change) + " effect " + change.id() + " for " + lane.name() + ", which was " + was,
        List.of(after),
        then);
  }

  /** Why the change must not be made, or null. {@code effect} is null for a kept refusal. */
  private @Nullable String objection(
      Request.EffectChange change, EffectReport seen, @Nullable OpenEffect effect) {
    State state = seen.state();
    boolean answered = state == State.OUTCOME_PENDING || state == State.REFUSED;
    if (change instanceof Request.DiscardEffect discard) {
      if (!answered) {
        return "only a pending outcome or a refusal can be discarded; resolve it instead";
      }
      return state != discard.expected()
          ? "it was expected to be " + discard.expected().label()
          : effect != null && effect.stage == Stage.HANDLING
              ? "its handler is about to run; try again"
              : null;
    } else if (effect == null || (answered && !(change instanceof Request.RetryEffect))) {
      return "it has its answer, and can only be discarded";
    }
    return switch (change) {
      case Request.RepeatEffect repeat ->
          effect.stage == Stage.PARKED
              ? unseenCall(effect, repeat.repeats())
              : "only an unknown effect can be repeated";
      case Request.ResolveEffect resolve -> objectionToResolving(resolve, state, effect);
      case Request.RetryEffect _, Request.DiscardEffect _ ->
          effect.stage == Stage.PARKED
              ? "sending it again could repeat the action, so it must be resolved or repeated"
              : null;
    };
  }

  private @Nullable String objectionToResolving(
      Request.ResolveEffect resolve, State state, OpenEffect effect) {
    State expected = resolve.expected();
    boolean givesUpRejected = !resolve.answer().succeeded() && effect.doubt != Doubt.UNANSWERED;
    if (state == State.IN_FLIGHT && effect.stage != Stage.PARKED) {
      return "try again when its call has ended, and pause the destination if it never rests";
    } else if (state == State.IN_FLIGHT) {
      return unseenCall(effect, resolve.repeats());
    } else if (expected != null && expected != state) {
      return "it was expected to be " + expected.label();
    } else if (expected == null && state != State.UNKNOWN && !givesUpRejected) {
      return "to resolve an effect that is still being tried, name the state that you expect";
    }
    return unseenCall(effect, resolve.repeats());
  }

  /** The operator has judged by the service's records, which a call that they missed outdates. */
  private @Nullable String unseenCall(OpenEffect effect, int repeats) {
    if (effect.row.repeats() != repeats) {
      return "its count of repeats is " + effect.row.repeats() + ", and you named " + repeats;
    }
    return outbox.laneOf(effect).mayHaveEarlierCall(effect)
        ? "an earlier primary's call may still be under way; when the destination's timeout has"
            + " passed, look at the service's records again"
        : null;
  }

  private void apply(Request.EffectChange change, OpenEffect effect) {
    Lane lane = outbox.laneOf(effect);
    switch (change) {
      case Request.RetryEffect _ -> lane.retryNow(effect);
      case Request.RepeatEffect _ -> lane.repeat(effect);
      case Request.ResolveEffect resolve when effect.row.intent().hasHandler() -> {
        lane.withdraw(effect);
        lane.resolve(effect, resolve.answer().bounded());
      }
      case Request.ResolveEffect _, Request.DiscardEffect _ -> {
        lane.withdraw(effect);
        outbox.close(effect);
      }
    }
  }

  private static String act(Request.EffectChange change) {
    return switch (change) {
      case Request.RetryEffect _ -> "retried";
      case Request.RepeatEffect _ -> "repeated";
      case Request.DiscardEffect _ -> "discarded";
      case Request.ResolveEffect resolve ->
          resolve.answer().succeeded() ? "resolved as succeeded" : "resolved as refused";
    };
  }

  private void setPaused(Request.SetPaused request, Consumer<Reply> then) {
    List<Lane> lanes = outbox.lanesNamed(request.destination());
    if (lanes.isEmpty()) {
      then.accept(noDestination(request.destination()));
      return;
    }
    lanes.forEach(lane -> lane.setPaused(request.paused()));
    decided((request.paused() ? "paused " : "resumed ") + request.destination(), List.of(), then);
  }

  private void clearAlarm(Request.ClearAlarm request, Consumer<Reply> then) {
    Lane lane = outbox.lane(request.destination());
    if (lane == null) {
      then.accept(noDestination(request.destination()));
      return;
    }
    String alarm = lane.standing().record().alarm();
    if (alarm.isEmpty()) {
      log.await(Waiter.ofRead(effects(List.of()), then));
    } else if (request.alarm().isBlank() || !alarm.startsWith(request.alarm())) {
      Reply other = new Reply.Failure(Problem.CONFLICT, "the alarm is another: " + alarm);
      log.await(Waiter.ofRead(other, then));
    } else {
      lane.clearAlarm();
      decided("cleared the alarm of " + lane.name() + ": " + alarm, List.of(), then);
    }
  }

  /** Logs a decision before it commits, since it may commit after this node has stopped. */
  private void decided(String what, List<EffectReport> effects, Consumer<Reply> then) {
    view.ports().warn("an operator " + what, null);
    log.await(Waiter.ofWrite(effects(effects), then));
  }

  private void answerFromStore(
      Supplier<List<EffectReport>> search,
      Function<List<EffectReport>, Reply> toReply,
      Consumer<Reply> then) {
    reading.add(then);
    view.ports()
        .background(
            search,
            found -> {
              if (reading.remove(then)) {
                log.await(Waiter.ofRead(toReply.apply(found), then));
              }
            });
  }

  private Reply effects(List<EffectReport> effects) {
    return new Reply.Effects(view.group().group(), view.term().view(), log.tipOp(), effects);
  }

  private static Reply notOpen(EffectId id) {
    return new Reply.Failure(
        Problem.NOT_FOUND, "the effect " + id + " is closed, or never existed");
  }

  private static Reply noDestination(String name) {
    return new Reply.Failure(Problem.NOT_FOUND, "no destination is named " + name);
  }
}
