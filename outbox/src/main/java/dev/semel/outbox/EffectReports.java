package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.CommandId;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.effect.Terms;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.Doubt;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.RestartCheck;
import dev.semel.outbox.effect.Stage;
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
      State state, int attempts, boolean mayHaveActed, boolean underWay, String detail) {}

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
  private final RestoreDoubts doubts;

  private final RestartCheck restartCheck;

  EffectReports(ViewParts view, QueueWiring parts) {
    this.clock = view.clock();
    this.ports = view.ports();
    this.destinationState = parts.destinationState;
    this.protocol = parts.protocol;
    this.unanswered = parts.unanswered;
    this.formerPrimaries = parts.formerPrimaries;
    this.inheritedThrough = parts.inheritedThrough;
    this.doubts = view.doubts();
    this.restartCheck = parts.withdrawals.restartCheck();
  }

  ListedEffect list(OpenEffect effect, String whyWaiting, boolean withBodies) {
    return ListedEffect.of(describe(effect, whyWaiting, withBodies), effect.row());
  }

  /** Picks the effects that a lost part of the log may have sent. Any thread may use the result. */
  Predicate<EffectRow> maybeSentUnlogged() {
    return destinationState.holds().has(Hold.ROLLBACK) ? _ -> true : restartCheck.unreleased();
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
    boolean mayHaveActed = effect.isInDoubt() || state == State.IN_FLIGHT;
    if (!mayHaveActed) {
      effect.onSeenUndone();
    }
    Status status =
        new Status(state, effect.attempts(), mayHaveActed, mayHaveEarlierCall(effect), detail);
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
        maybeSentUnlogged(),
        bodies,
        clock.seconds());
  }

  /**
   * Objects if a call may have been made that the operator does not know of, and otherwise returns
   * null. The operator decided from the service's records, and such a call could have changed them.
   */
  @Nullable String unseenCall(OpenEffect effect, int repeats) {
    if (effect.row().repeats() != repeats) {
      return "its count of repeats is " + effect.row().repeats() + ", and you named " + repeats;
    }
    List<Integer> silent = formerPrimaries.nodes().apply(effect.sequence);
    if (effect.isInDoubt() && !silent.isEmpty()) {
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
    return ((effect.isInDoubt() && isOfEarlierPrimary(effect.sequence, effect.row()))
            || restartCheck.mayHaveSent(effect))
        && !protocol.haveEarlierCallsEnded(ports.nanos());
  }

  /**
   * Whether an earlier primary had this effect, or a cluster that a restore replaced had its twin.
   */
  private boolean isOfEarlierPrimary(long sequence, EffectRow row) {
    return sequence <= inheritedThrough
        || doubts.covers(row)
        || row.progress().equals(EffectProgress.NAME_DROPPED);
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
    Predicate<EffectRow> unlogged = maybeSentUnlogged();
    LongFunction<List<Integer>> silent = formerPrimaries.nodes();
    LongSet running = unanswered.running(ports.nanos());
    return () ->
        read.get().stream()
            .map(
                stored -> {
                  boolean mayHaveActed =
                      (mayBeTried || stored.sequence() <= inheritedThrough)
                          && (Doubt.ofStored(channel.destination().kind(), stored.row())
                                  != Doubt.NONE
                              || stored.sequence() <= restoredThrough);
                  boolean underWay =
                      !earlierCallsEnded && isOfEarlierPrimary(stored.sequence(), stored.row());
                  Status status = new Status(state, 0, mayHaveActed, underWay, why);
                  EffectRow row = stored.row();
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
            ? new Status(State.CLOSED, known.attempts(), known.mayHaveActed(), false, "")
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
        status.mayHaveActed()
            || row.repeats() > 0
            || row.wouldSendChosenKey()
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
          new Status(State.IN_FLIGHT, known.attempts(), true, true, EffectReport.UNDER_WAY);
      case EffectProgress.Unknown unknown ->
          new Status(
              State.UNKNOWN,
              known.attempts(),
              true,
              false,
              WORDS.getOrDefault(unknown, unknown.why()) + caution);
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
              mayFollowAction(answer) || (known.mayHaveActed() && !answer.isWithdrawn()),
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
