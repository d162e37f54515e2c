package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep.Park;
import dev.semel.format.CommandId;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.fate.LostHistories;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.FormerPrimaries;
import dev.semel.outbox.send.UnansweredCalls;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.Bodies;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.report.Excerpt;
import dev.semel.primary.state.GroupClock;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Describes one queue's effects to operators, whether they are in memory or only in the store. */
final class EffectReports {
  /**
   * What is known of an effect beside its row.
   *
   * @param underWay whether an earlier primary may still be making a call for it
   */
  private record Status(
      State state, int attempts, CallState call, boolean underWay, String detail) {
    Status shownAs(State other, String otherDetail) {
      return new Status(other, attempts, call, underWay, otherDetail);
    }
  }

  /** What {@link EffectProgress#CHOSEN_KEY} means, and why such an effect cannot be repeated. */
  static final String CHOSEN_KEY =
      "its handler chose its idempotency key, which this release never sends, and another call may have used that key;"
          + " look the key up in the service's records, make the call yourself if it is still wanted, and resolve this effect";

  /** Why a keyed call that is {@link EffectProgress#NAME_DROPPED} cannot be repeated. */
  static final String KEY_OF_A_DROPPED_CALL =
      "a call that a restore dropped had the same once name and idempotency key, so a repeat could get that call's answer;"
          + " look the key up in the service's records, make the call yourself under a new key if it is still wanted, and resolve this effect";

  private static final Map<EffectProgress, String> WORDS =
      Map.of(
          EffectProgress.CHOSEN_KEY,
          CHOSEN_KEY,
          EffectProgress.NAME_DROPPED,
          "a history that a restore dropped has emitted its once name, and may have made this call or another under it; the restore's findings list that call");

  /** Why an effect cannot be repeated or resolved yet. */
  private static final String MAY_BE_RUNNING =
      "the service may still be working on its last call; look at the service's records only after"
          + " the destination's timeout has passed since that call began";

  /** The same, while these nodes are silent. */
  private static String mayWake(List<Integer> nodes) {
    return "nodes "
        + nodes
        + " led this group and have been silent since, and one that is only paused may still send it;"
        + " start, resume or remove them before you look at the service's records";
  }

  private final GroupClock clock;
  private final PrimaryPorts ports;
  private final DestinationState destinationState;
  private final CallProtocol protocol;
  private final UnansweredCalls unanswered;
  private final FormerPrimaries formerPrimaries;
  private final long inheritedThrough;
  private final LostHistories histories;

  EffectReports(ViewParts view, QueueWiring parts) {
    this.clock = view.clock();
    this.ports = view.ports();
    this.destinationState = parts.destinationState;
    this.protocol = parts.protocol;
    this.unanswered = parts.unanswered;
    this.formerPrimaries = parts.formerPrimaries;
    this.inheritedThrough = parts.inheritedThrough;
    this.histories = parts.histories;
  }

  ListedEffect list(OpenEffect effect, String whyWaiting, boolean withBodies) {
    return ListedEffect.of(describe(effect, whyWaiting, withBodies), effect.row());
  }

  EffectReport describe(OpenEffect effect, String whyWaiting) {
    return describe(effect, whyWaiting, false);
  }

  EffectReport describe(OpenEffect effect, String whyWaiting, boolean withBodies) {
    State state =
        switch (effect.stage()) {
          case IN_FLIGHT, MARKING, HANDLING -> State.IN_FLIGHT;
          case BACKING_OFF -> State.BACKING_OFF;
          // An effect that waits only for its turn between two attempts is still failing.
          case QUEUED -> effect.attempts() > 0 ? State.BACKING_OFF : State.WAITING;
          case NEW, CHECKING, PARKED -> State.WAITING;
          case CLOSED -> State.CLOSED;
        };
    String detail =
        effect.detail().isEmpty() && state == State.WAITING ? whyWaiting : effect.detail();
    histories.update(effect);
    CallState call = effect.state();
    if (!call.isInDoubt() && state != State.IN_FLIGHT) {
      effect.onSeenUndone();
    }
    Status status = new Status(state, effect.attempts(), call, mayHaveEarlierCall(effect), detail);
    EffectRow row = effect.row();
    String caution =
        caution(
            unanswered.mayBeRunning(effect.sequence, ports.nanos()),
            formerPrimaries.nodes().apply(effect.sequence));
    Bodies bodies =
        withBodies
            ? bodiesOf(row, destinationState.lastReplies().copy().get(effect.sequence))
            : null;
    return report(
        destinationState.channel(),
        effect.sequence,
        row,
        caution,
        status,
        histories.maybeSentUnlogged(),
        bodies,
        clock.seconds());
  }

  /** Why an attempt may still reach the service or be running there, or null if none can. */
  @Nullable String whyNotQuiet(OpenEffect effect) {
    List<Integer> silent = formerPrimaries.nodes().apply(effect.sequence);
    if (!silent.isEmpty()) {
      return mayWake(silent);
    } else if (unanswered.mayBeRunning(effect.sequence, ports.nanos())) {
      return effect.stage() == Stage.PARKED
          ? MAY_BE_RUNNING
          : MAY_BE_RUNNING + ", and pause the destination so that no other begins";
    }
    return mayHaveEarlierCall(effect)
        ? "an earlier primary's call may still be under way; when the destination's timeout has"
            + " passed, look at the service's records again"
        : null;
  }

  /** Whether an earlier primary, even a lost history's, may still be making a call for it. */
  private boolean mayHaveEarlierCall(OpenEffect effect) {
    return (histories.isOfEarlierPrimary(effect.sequence, effect.row())
            || histories.mayHaveSent(effect.row()))
        && !protocol.haveEarlierCallsEnded(ports.nanos());
  }

  /** What follows an unknown effect's reason if its call may be running, or else nothing. */
  private static String caution(boolean mayBeRunning, List<Integer> silent) {
    return !silent.isEmpty() ? "; " + mayWake(silent) : mayBeRunning ? "; " + MAY_BE_RUNNING : "";
  }

  Supplier<List<ListedEffect>> describing(
      Supplier<List<StoredEffect>> read,
      boolean mayBeTried,
      State state,
      String why,
      boolean withBodies) {
    Map<Long, ServiceAnswer> replies = destinationState.lastReplies().copy();
    DestinationChannel channel = destinationState.channel();
    long restoredThrough = destinationState.record().restore().through();
    boolean earlierCallsEnded = protocol.haveEarlierCallsEnded(ports.nanos());
    long nowSeconds = clock.seconds();
    Predicate<EffectRow> unlogged = histories.maybeSentUnlogged();
    LongFunction<List<Integer>> silent = formerPrimaries.nodes();
    LongSet running = unanswered.running(ports.nanos());
    return () ->
        read.get().stream()
            .map(
                stored -> {
                  EffectRow row = stored.row();
                  CallState call =
                      mayBeTried || stored.sequence() <= inheritedThrough
                          ? LostHistories.stateOf(channel.destination().kind(), row)
                          : CallState.UNSENT;
                  if (stored.sequence() <= restoredThrough) {
                    call = CallRules.after(call, new CallEvent.Restored(0, "", 0));
                  }
                  boolean underWay =
                      !earlierCallsEnded && histories.isOfEarlierPrimary(stored.sequence(), row);
                  Status status = new Status(state, 0, call, underWay, why);
                  String caution =
                      caution(running.contains(stored.sequence()), silent.apply(stored.sequence()));
                  Bodies bodies = withBodies ? bodiesOf(row, replies.get(stored.sequence())) : null;
                  return ListedEffect.of(
                      report(
                          channel,
                          stored.sequence(),
                          row,
                          caution,
                          status,
                          unlogged,
                          bodies,
                          nowSeconds),
                      row);
                })
            .toList();
  }

  private static EffectReport report(
      DestinationChannel channel,
      long sequence,
      EffectRow row,
      String caution,
      Status known,
      Predicate<EffectRow> maybeSentUnlogged,
      @Nullable Bodies bodies,
      long nowSeconds) {
    Status status =
        known.state() == State.CLOSED
            ? known.shownAs(State.CLOSED, "")
            : withLogged(row, caution, known);
    Terms terms = Objects.requireNonNullElse(row.intent().terms(), new Terms("", 0));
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
        status.call().mayHaveActed()
            || status.state() == State.IN_FLIGHT
            || (status.state().awaitsCall() && maybeSentUnlogged.test(row)),
        status.detail(),
        terms.name(),
        terms.hasDeadline() ? Instant.ofEpochMilli(terms.notAfterMillis()).toString() : "",
        row.isCancelled(),
        row.needsAnswer(),
        !row.mayShareKey(),
        bodies);
  }

  private static Bodies bodiesOf(EffectRow row, @Nullable ServiceAnswer lastReply) {
    ServiceAnswer logged = EffectProgress.answerOf(row.progress());
    ServiceAnswer answer = logged != null ? logged : lastReply;
    if (row.isKeptRefusal()
        && row.intent().body().length + requireNonNull(answer).body().length == 0) {
      return new Bodies(row.shapeAsSent(), null, answer.status(), null); // Neither was kept.
    }
    Excerpt request = Excerpt.of(row.intent().body(), EffectRow.SHOWN_BYTES, false);
    return answer == null || answer.isWithdrawn()
        ? new Bodies(row.shapeAsSent(), request, null, null)
        : new Bodies(
            row.shapeAsSent(),
            request,
            answer.status(),
            Excerpt.of(answer.body(), EffectRow.SHOWN_BYTES, answer.truncated()));
  }

  private static Status withLogged(EffectRow row, String caution, Status known) {
    return switch (row.progress()) {
      // While an earlier primary's call may be running, the effect is shown as in flight. An
      // operator who saw "unknown" would check the service's records before that call had ended.
      case EffectProgress.Unknown _ when known.underWay() ->
          known.shownAs(State.IN_FLIGHT, EffectReport.UNDER_WAY);
      case EffectProgress.Unknown unknown ->
          known.shownAs(State.UNKNOWN, WORDS.getOrDefault(unknown, Park.words(unknown)) + caution);
      case EffectProgress.Answered(ServiceAnswer answer) when row.isKeptRefusal() ->
          new Status(
              State.REFUSED,
              0,
              known.call(),
              false,
              "HTTP " + answer.status() + ", and no outcome handler");
      case EffectProgress.Answered _ -> known.shownAs(State.OUTCOME_PENDING, known.detail());
      case EffectProgress.Plain _, EffectProgress.Marked _ ->
          known.call().isInDoubt() && known.state() != State.IN_FLIGHT
              ? known.shownAs(State.IN_DOUBT, known.detail())
              : known;
    };
  }
}
