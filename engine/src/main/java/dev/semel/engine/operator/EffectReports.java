package dev.semel.engine.operator;

import static java.util.Objects.requireNonNull;

import dev.semel.format.CommandId;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.StoredEffect;
import dev.semel.outbox.DestinationQueue;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.OpenEffect.Stage;
import dev.semel.outbox.schedule.EffectReader.Scanned;
import dev.semel.outbox.schedule.EffectReader.Selection;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.SpilledEffects;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.state.GroupClock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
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

  /** Why an effect cannot be repeated or resolved yet. */
  static final String MAY_BE_RUNNING =
      "the service may still be working on its last call; look at the service's records only after"
          + " the destination's timeout has passed since that call began";

  /** The same, while these nodes are silent. */
  static String mayWake(List<Integer> nodes) {
    return "nodes "
        + nodes
        + " led this group and have been silent since, and one that is only paused may still send it;"
        + " start, resume or remove them before you look at the service's records";
  }

  private final GroupClock clock;
  private final PrimaryPorts ports;

  EffectReports(GroupClock clock, PrimaryPorts ports) {
    this.ports = ports;
    this.clock = clock;
  }

  /** Looks at memory now, and returns the background task that adds what is only in the store. */
  Supplier<List<EffectReport>> search(
      List<DestinationQueue> queues, EffectId after, boolean stuckOnly, int limit) {
    List<EffectReport> found = new ArrayList<>();
    List<Supplier<List<EffectReport>>> reads = new ArrayList<>();
    for (DestinationQueue queue : queues) {
      if (queue.number < after.destination()) {
        continue;
      }
      long above = queue.number == after.destination() ? after.sequence() : 0;
      boolean all = !stuckOnly || queue.undeclared;
      queue
          .table
          .effects()
          .filter(effect -> effect.sequence > above && (all || isStuck(effect)))
          .limit(limit)
          .forEach(effect -> found.add(describe(queue, effect)));
      LongList storedRefusals = new LongArrayList();
      for (long sequence : queue.refusals.above(above, limit)) {
        if (queue.refusals.isOnlyStored(sequence)) {
          storedRefusals.add(sequence);
        } else {
          found.add(describeRefusal(queue, sequence, State.REFUSED));
        }
      }
      reads.add(
          describing(
              queue, summaries(queue, storedRefusals.toLongArray()), true, State.REFUSED, ""));
      reads.addAll(searchStore(queue, above, all, limit));
    }
    return () -> {
      reads.forEach(read -> found.addAll(read.get()));
      return found.stream().sorted(BY_ID).limit(limit).toList();
    };
  }

  private List<Supplier<List<EffectReport>>> searchStore(
      DestinationQueue queue, long above, boolean all, int limit) {
    Scheduler scheduler = queue.scheduler;
    String why = queue.status.whyWaiting();
    List<Supplier<List<EffectReport>>> reads = new ArrayList<>();
    for (SpilledEffects spilled : List.of(scheduler.stuck(), scheduler.outcomes())) {
      Supplier<List<StoredEffect>> stuck = summaries(queue, spilled.above(above, limit));
      reads.add(describing(queue, stuck, true, State.BACKING_OFF, Scheduler.WHY_SPILLED));
    }
    if (all) {
      Supplier<List<StoredEffect>> unsent =
          summaries(queue, scheduler.unsent().above(above, limit));
      reads.add(describing(queue, unsent, false, State.WAITING, why));
    }
    if (all || !queue.inherited.isSurveyed()) {
      Selection selection =
          (sequence, row) -> all || isStuck(row) ? Selection.SUMMARY.select(sequence, row) : null;
      Supplier<Scanned> inherited = queue.inherited.above(above, limit, Long.MAX_VALUE, selection);
      reads.add(describing(queue, () -> inherited.get().effects(), true, State.WAITING, why));
    }
    return reads;
  }

  private static Supplier<List<StoredEffect>> summaries(DestinationQueue queue, long[] sequences) {
    return queue.reader.get(sequences, Long.MAX_VALUE, Selection.SUMMARY);
  }

  EffectReport describe(DestinationQueue queue, OpenEffect effect) {
    State state =
        switch (effect.stage()) {
          case IN_FLIGHT, MARKING, RECOVERED, HANDLING -> State.IN_FLIGHT;
          case BACKING_OFF -> State.BACKING_OFF;
          // An effect that waits only for its turn between two attempts is still failing.
          case QUEUED -> effect.attempts > 0 ? State.BACKING_OFF : State.WAITING;
          case NEW, CHECKING, PARKED -> State.WAITING;
          case CLOSED -> State.CLOSED;
        };
    String detail =
        effect.detail.isEmpty() && state == State.WAITING
            ? queue.status.whyWaiting()
            : effect.detail;
    boolean mayHaveActed = effect.isInDoubt() || state == State.IN_FLIGHT;
    effect.mayHaveBeenSeenUndone |= !mayHaveActed;
    Status status =
        new Status(
            state, effect.attempts, mayHaveActed, queue.status.mayHaveEarlierCall(effect), detail);
    EffectRow row =
        withCaution(
            effect.row,
            queue.unanswered.mayBeRunning(effect.sequence, ports.nanos()),
            queue.formerPrimaries.nodes().apply(effect.sequence));
    return report(queue.destinationState.channel(), effect.sequence, row, status, clock.seconds());
  }

  EffectReport describeRefusal(DestinationQueue queue, long sequence, State state) {
    EffectRow row = requireNonNull(queue.refusals.get(sequence));
    Status status = new Status(state, 0, false, false, "");
    return report(queue.destinationState.channel(), sequence, row, status, clock.seconds());
  }

  /** Adds to an unknown effect's reason that its call may be running, if so. */
  private static EffectRow withCaution(EffectRow row, boolean mayBeRunning, List<Integer> silent) {
    return (mayBeRunning || !silent.isEmpty())
            && row.progress() instanceof EffectProgress.Unknown(String why)
        ? row.with(
            new EffectProgress.Unknown(
                why + "; " + (silent.isEmpty() ? MAY_BE_RUNNING : mayWake(silent))))
        : row;
  }

  private static boolean isStuck(EffectRow row) {
    return row.progress() instanceof EffectProgress.Unknown
        || row.progress() instanceof EffectProgress.Answered;
  }

  private static boolean isStuck(OpenEffect effect) {
    return effect.stage() == Stage.PARKED || effect.isAnswered() || !effect.detail.isEmpty();
  }

  private Supplier<List<EffectReport>> describing(
      DestinationQueue queue,
      Supplier<List<StoredEffect>> read,
      boolean mayBeTried,
      State state,
      String why) {
    DestinationChannel channel = queue.destinationState.channel();
    long restoredThrough = queue.destinationState.record().restore().through();
    long earlierCallsThrough = queue.status.earlierCallsThrough();
    long nowSeconds = clock.seconds();
    LongFunction<List<Integer>> silent = queue.formerPrimaries.nodes();
    LongSet running = queue.unanswered.running(ports.nanos());
    return () ->
        read.get().stream()
            .map(
                stored -> {
                  boolean mayHaveActed =
                      mayBeTried
                          && (Doubt.ofStored(channel.destination().kind(), stored.row())
                                  != Doubt.NONE
                              || stored.sequence() <= restoredThrough);
                  boolean underWay = stored.sequence() <= earlierCallsThrough;
                  Status status = new Status(state, 0, mayHaveActed, underWay, why);
                  EffectRow row =
                      withCaution(
                          stored.row(),
                          running.contains(stored.sequence()),
                          silent.apply(stored.sequence()));
                  return report(channel, stored.sequence(), row, status, nowSeconds);
                })
            .toList();
  }

  private static EffectReport report(
      DestinationChannel channel, long sequence, EffectRow row, Status known, long nowSeconds) {
    Status status =
        known.state() == State.CLOSED
            ? new Status(State.CLOSED, known.attempts(), known.mayHaveActed(), false, "")
            : withLogged(row, known);
    return new EffectReport(
        channel.effectId(sequence),
        channel.destination().name(),
        row.appKey().app(),
        row.appKey().key(),
        row.intent().path(),
        channel.destination().kind() == DestinationKind.IDEMPOTENCY_KEY
            ? row.idempotencyKey(channel.effectId(sequence))
            : "",
        status.state(),
        Math.max(0, nowSeconds - CommandId.seconds(row.commandId())),
        status.attempts(),
        row.repeats(),
        status.mayHaveActed() || row.repeats() > 0,
        status.detail());
  }

  private static Status withLogged(EffectRow row, Status known) {
    return switch (row.progress()) {
      // While an earlier primary's call may be running, the effect is shown as in flight. An
      // operator who saw "unknown" would check the service's records before that call had ended.
      case EffectProgress.Unknown _ when known.underWay() ->
          new Status(State.IN_FLIGHT, known.attempts(), true, true, EffectReport.UNDER_WAY);
      case EffectProgress.Unknown(String why) ->
          new Status(State.UNKNOWN, known.attempts(), true, false, why);
      case EffectProgress.Answered(ServiceAnswer answer) when row.isKeptRefusal() ->
          new Status(
              State.REFUSED,
              0,
              mayFollowAction(answer),
              false,
              "HTTP " + answer.status() + ", and no outcome handler");
      // The answer may be an operator's, who has given up an effect in doubt.
      case EffectProgress.Answered(ServiceAnswer answer) ->
          new Status(
              State.OUTCOME_PENDING,
              known.attempts(),
              mayFollowAction(answer) || known.mayHaveActed(),
              false,
              known.detail());
      case EffectProgress.Plain _, EffectProgress.Marked _ ->
          known.mayHaveActed() && known.state() != State.IN_FLIGHT
              ? new Status(State.IN_DOUBT, known.attempts(), true, known.underWay(), known.detail())
              : known;
    };
  }

  /** A fenced receiver's server error is a final answer, but no promise that it did nothing. */
  private static boolean mayFollowAction(ServiceAnswer answer) {
    return answer.succeeded() || answer.status() / 100 == 5;
  }
}
