package dev.semel.engine.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Origin;
import dev.semel.engine.log.Progress;
import dev.semel.engine.outbox.OpenEffect.Doubt;
import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.Answer;
import dev.semel.engine.port.Channel;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.report.EffectReport;
import dev.semel.engine.report.EffectReport.State;
import dev.semel.engine.view.GroupClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Describes effects to operators, whether they are in memory or only in the store. */
final class EffectReports {
  private static final Comparator<EffectReport> BY_ID =
      Comparator.<EffectReport>comparingInt(effect -> effect.id().destination())
          .thenComparingLong(effect -> effect.id().sequence());

  /**
   * What is known of an effect beside its row.
   *
   * @param underWay whether an earlier primary may still be making a call for it
   */
  private record Status(
      State state, int attempts, boolean mayHaveActed, boolean underWay, String detail) {}

  private final GroupClock clock;

  EffectReports(GroupClock clock) {
    this.clock = clock;
  }

  /** Looks at memory now, and returns the background task that adds what is only in the store. */
  Supplier<List<EffectReport>> search(
      List<Lane> lanes, EffectId after, boolean stuckOnly, int limit) {
    List<EffectReport> found = new ArrayList<>();
    List<Supplier<List<EffectReport>>> reads = new ArrayList<>();
    for (Lane lane : lanes) {
      if (lane.number() < after.destination()) {
        continue;
      }
      long above = lane.number() == after.destination() ? after.sequence() : 0;
      boolean all = !stuckOnly || lane.isUndeclared();
      Backlog backlog = lane.backlog();
      backlog
          .inMemory()
          .filter(effect -> effect.sequence > above && (all || isStuck(effect)))
          .sorted(Comparator.comparingLong(effect -> effect.sequence))
          .limit(limit)
          .forEach(effect -> found.add(describe(lane, effect)));
      lane.refusals().above(above).keySet().stream()
          .limit(limit)
          .forEach(sequence -> found.add(describeRefusal(lane, sequence, State.REFUSED)));
      long[] shelved =
          backlog.shelf().above(above, limit).filter(each -> backlog.get(each) == null).toArray();
      reads.add(describing(lane, backlog.shelf().reader(shelved), State.BACKING_OFF, Shelf.WHY));
      if (all) {
        Supplier<Spill.Window> spilled = backlog.spill().reader(above, limit);
        reads.add(
            describing(lane, () -> spilled.get().effects(), State.WAITING, lane.whyWaiting()));
      }
    }
    return () -> {
      reads.forEach(read -> found.addAll(read.get()));
      return found.stream().sorted(BY_ID).limit(limit).toList();
    };
  }

  EffectReport describe(Lane lane, OpenEffect effect) {
    State state =
        switch (effect.stage) {
          case IN_FLIGHT, MARKING, HANDLING -> State.IN_FLIGHT;
          case BACKING_OFF -> State.BACKING_OFF;
          // An effect that waits only for its turn between two attempts is still failing.
          case QUEUED -> effect.attempts > 0 ? State.BACKING_OFF : State.WAITING;
          case CHECKING, PARKED -> State.WAITING;
          case CLOSED -> State.CLOSED;
        };
    String detail =
        effect.detail.isEmpty() && state == State.WAITING ? lane.whyWaiting() : effect.detail;
    boolean mayHaveActed = effect.isInDoubt() || state == State.IN_FLIGHT;
    Status status =
        new Status(state, effect.attempts, mayHaveActed, lane.mayHaveEarlierCall(effect), detail);
    return report(lane.standing().channel(), effect.sequence, effect.row, status, clock.seconds());
  }

  EffectReport describeRefusal(Lane lane, long sequence, State state) {
    EffectRow row = requireNonNull(lane.refusals().get(sequence));
    Status status = new Status(state, 0, false, false, "");
    return report(lane.standing().channel(), sequence, row, status, clock.seconds());
  }

  private static boolean isStuck(OpenEffect effect) {
    return effect.stage == Stage.PARKED || effect.isAnswered() || !effect.detail.isEmpty();
  }

  private Supplier<List<EffectReport>> describing(
      Lane lane, Supplier<List<Spill.Stored>> read, State state, String why) {
    Channel channel = lane.standing().channel();
    long restoredThrough = lane.standing().record().restoredThrough();
    long earlierCallsThrough = lane.earlierCallsThrough();
    long nowSeconds = clock.seconds();
    return () ->
        read.get().stream()
            .map(
                stored -> {
                  boolean mayHaveActed =
                      Doubt.ofStored(channel.destination().kind(), stored.row()) != Doubt.NONE
                          || stored.sequence() <= restoredThrough;
                  boolean underWay = stored.sequence() <= earlierCallsThrough;
                  Status status = new Status(state, 0, mayHaveActed, underWay, why);
                  return report(channel, stored.sequence(), stored.row(), status, nowSeconds);
                })
            .toList();
  }

  private static EffectReport report(
      Channel channel, long sequence, EffectRow row, Status known, long nowSeconds) {
    Status status =
        known.state() == State.CLOSED
            ? new Status(State.CLOSED, known.attempts(), known.mayHaveActed(), false, "")
            : withLogged(row, known);
    return new EffectReport(
        channel.effectId(sequence),
        channel.destination().name(),
        row.subject().app(),
        row.subject().key(),
        row.intent().path(),
        status.state(),
        Math.max(0, nowSeconds - Origin.seconds(row.origin())),
        status.attempts(),
        row.repeats(),
        status.mayHaveActed() || row.repeats() > 0,
        status.detail());
  }

  private static Status withLogged(EffectRow row, Status known) {
    return switch (row.progress()) {
      // An operator who saw "unknown" would look at the service's records too early.
      case Progress.Unknown _ when known.underWay() ->
          new Status(State.IN_FLIGHT, known.attempts(), true, true, EffectReport.UNDER_WAY);
      case Progress.Unknown(String why) ->
          new Status(State.UNKNOWN, known.attempts(), true, false, why);
      case Progress.Answered(Answer answer) when row.isKeptRefusal() ->
          new Status(
              State.REFUSED,
              0,
              false,
              false,
              "HTTP " + answer.status() + ", and no outcome handler");
      case Progress.Answered(Answer answer) ->
          new Status(
              State.OUTCOME_PENDING, known.attempts(), answer.succeeded(), false, known.detail());
      case Progress.Plain _, Progress.Marked _ -> known;
    };
  }
}
