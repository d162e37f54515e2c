package dev.semel.engine.outbox;

import dev.semel.engine.log.DestinationRecord;
import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Origin;
import dev.semel.engine.log.Progress;
import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.Channel;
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
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves operators. Their changes go through the log, and their reads are confirmed like any other.
 */
public final class Operations {
  private static final int LONGEST_LIST = 10_000;
  private static final Comparator<EffectReport> BY_ID =
      Comparator.<EffectReport>comparingInt(effect -> effect.id().destination())
          .thenComparingLong(effect -> effect.id().sequence());

  private final ViewContext view;
  private final DecisionLog log;
  private final GroupClock clock;
  private final Outbox outbox;

  /** Those who wait for the store. */
  private final List<Consumer<Reply>> reading = new ArrayList<>();

  public Operations(ViewContext view, DecisionLog log, GroupClock clock, Outbox outbox) {
    this.view = view;
    this.log = log;
    this.clock = clock;
    this.outbox = outbox;
  }

  public void serve(Request.Operation operation, Consumer<Reply> then) {
    switch (operation) {
      case Request.ListEffects list -> list(list, then);
      case Request.ShowEffect show -> show(show.id(), then);
      case Request.RetryEffect retry -> fetch(retry.id(), () -> retry(retry.id(), then), then);
      case Request.ResolveEffect resolve -> fetch(resolve.id(), () -> resolve(resolve, then), then);
      case Request.SetPaused pause -> setPaused(pause, then);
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
    Lane named = name == null ? null : outbox.lane(name);
    if (name != null && named == null) {
      then.accept(noDestination(name));
    } else if (request.limit() < 1 || request.limit() > LONGEST_LIST) {
      then.accept(
          new Reply.Failure(Problem.MALFORMED, "the limit must be from 1 to " + LONGEST_LIST));
    } else {
      EffectId after = request.after() == null ? new EffectId(0, 0, 0, 0) : request.after();
      Supplier<List<EffectReport>> search =
          search(
              named == null ? outbox.lanes() : List.of(named),
              after,
              request.stuckOnly(),
              request.limit());
      answerFromStore(search, this::effects, then);
    }
  }

  private void show(EffectId id, Consumer<Reply> then) {
    Lane lane = laneOf(id);
    EffectId before = new EffectId(id.cluster(), id.group(), id.destination(), id.sequence() - 1);
    Supplier<List<EffectReport>> search =
        search(lane == null ? List.of() : List.of(lane), before, false, 1);
    answerFromStore(
        search,
        found ->
            found.isEmpty() || !found.getFirst().id().equals(id) ? notOpen(id) : effects(found),
        then);
  }

  /** Runs {@code act} with the effect in memory, if it is stuck. */
  private void fetch(EffectId id, Runnable act, Consumer<Reply> then) {
    Lane lane = laneOf(id);
    if (lane == null) {
      act.run();
      return;
    }
    reading.add(then);
    lane.stuck()
        .fetch(
            id.sequence(),
            () -> {
              if (reading.remove(then)) {
                act.run();
              }
            });
  }

  private void retry(EffectId id, Consumer<Reply> then) {
    OpenEffect effect = inMemory(id);
    if (effect == null) {
      show(id, then);
    } else {
      effect.lane.retryNow(effect);
      log.await(Waiter.ofWrite(effects(List.of(describe(effect))), then));
    }
  }

  private void resolve(Request.ResolveEffect request, Consumer<Reply> then) {
    OpenEffect effect = inMemory(request.id());
    if (effect == null || effect.stage != Stage.PARKED) {
      Reply refusal =
          new Reply.Failure(
              Problem.CONFLICT,
              "only an unknown effect can be resolved, and " + request.id() + " is not one now");
      show(request.id(), reply -> then.accept(reply instanceof Reply.Effects ? refusal : reply));
      return;
    }
    effect.lane.resolve(effect, request.answer());
    log.await(Waiter.ofWrite(effects(List.of(describe(effect))), then));
  }

  private void setPaused(Request.SetPaused request, Consumer<Reply> then) {
    Lane lane = outbox.lane(request.destination());
    if (lane == null) {
      then.accept(noDestination(request.destination()));
    } else {
      lane.setPaused(request.paused());
      log.await(Waiter.ofWrite(effects(List.of()), then));
    }
  }

  /** Looks at memory now, and returns the task that adds what is only in the store. */
  private Supplier<List<EffectReport>> search(
      List<Lane> lanes, EffectId after, boolean stuckOnly, int limit) {
    List<EffectReport> found = new ArrayList<>();
    List<Supplier<List<EffectReport>>> reads = new ArrayList<>();
    for (Lane lane : lanes) {
      if (lane.number() < after.destination()) {
        continue;
      }
      long above = lane.number() == after.destination() ? after.sequence() : 0;
      Backlog backlog = lane.backlog();
      backlog
          .inMemory()
          .filter(effect -> effect.sequence > above && (!stuckOnly || isStuck(effect)))
          .sorted(Comparator.comparingLong(effect -> effect.sequence))
          .limit(limit)
          .forEach(effect -> found.add(describe(effect)));
      long[] shelved =
          backlog.shelf().above(above, limit).filter(each -> backlog.get(each) == null).toArray();
      reads.add(describing(lane, backlog.shelf().reader(shelved), State.BACKING_OFF, Shelf.WHY));
      if (!stuckOnly) {
        Supplier<Spill.Window> spilled = backlog.spill().reader(above, limit);
        reads.add(describing(lane, () -> spilled.get().effects(), State.WAITING, whyWaiting(lane)));
      }
    }
    return () -> {
      reads.forEach(read -> found.addAll(read.get()));
      return found.stream().sorted(BY_ID).limit(limit).toList();
    };
  }

  /** A background task that describes what another reads from the store. */
  private Supplier<List<EffectReport>> describing(
      Lane lane, Supplier<List<Spill.Stored>> read, State state, String why) {
    Channel channel = lane.standing().channel();
    long nowSeconds = clock.seconds();
    return () ->
        read.get().stream()
            .map(
                stored ->
                    describe(
                        channel.effectId(stored.sequence()),
                        lane.name(),
                        stored.row(),
                        state,
                        0,
                        why,
                        nowSeconds))
            .toList();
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

  private static boolean isStuck(OpenEffect effect) {
    return effect.stage == Stage.PARKED || effect.isAnswered() || !effect.detail.isEmpty();
  }

  private EffectReport describe(OpenEffect effect) {
    Lane lane = effect.lane;
    State state =
        switch (effect.stage) {
          case IN_FLIGHT, MARKING, HANDLING -> State.IN_FLIGHT;
          case BACKING_OFF -> State.BACKING_OFF;
          case QUEUED, CHECKING, PARKED -> State.WAITING;
        };
    boolean closed = lane.backlog().get(effect.sequence) == null;
    String detail =
        effect.detail.isEmpty() && state == State.WAITING ? whyWaiting(lane) : effect.detail;
    EffectRow row = closed ? effect.row.with(Progress.PLAIN) : effect.row;
    return describe(
        lane.effectId(effect.sequence),
        lane.name(),
        row,
        closed ? State.CLOSED : state,
        effect.attempts,
        closed ? "" : detail,
        clock.seconds());
  }

  private static EffectReport describe(
      EffectId id,
      String destination,
      EffectRow row,
      State unlessLogged,
      int attempts,
      String detail,
      long nowSeconds) {
    State state =
        switch (row.progress()) {
          case Progress.Unknown _ -> State.UNKNOWN;
          case Progress.Answered _ -> State.OUTCOME_PENDING;
          case Progress.Plain _, Progress.Marked _ -> unlessLogged;
        };
    return new EffectReport(
        id,
        destination,
        row.subject().app(),
        row.subject().key(),
        row.intent().path(),
        state,
        Math.max(0, nowSeconds - Origin.seconds(row.origin())),
        attempts,
        row.progress() instanceof Progress.Unknown(String why) ? why : detail);
  }

  private static String whyWaiting(Lane lane) {
    DestinationRecord record = lane.standing().record();
    if (record.halted()) {
      return "the destination is halted: " + record.alarm();
    } else if (record.paused()) {
      return "the destination is paused";
    } else if (!lane.isFenced()) {
      return "the destination has not confirmed the fence: " + lane.standing().lastError();
    } else if (lane.standing().isUnreachable()) {
      return "calls to the destination fail: " + lane.standing().lastError();
    }
    return "it waits its turn";
  }

  private @Nullable Lane laneOf(EffectId id) {
    return outbox.lanes().stream()
        .filter(lane -> lane.effectId(id.sequence()).equals(id))
        .findFirst()
        .orElse(null);
  }

  private @Nullable OpenEffect inMemory(EffectId id) {
    Lane lane = laneOf(id);
    return lane == null ? null : lane.backlog().get(id.sequence());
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
