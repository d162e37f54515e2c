package dev.semel.outbox.fate;

import static java.util.Objects.requireNonNull;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallTerms;
import dev.semel.calls.CallTime;
import dev.semel.calls.Protection;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress.Marked;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.withdraw.Cancellations;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.Confirmations;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.GroupClock;
import org.jspecify.annotations.Nullable;

/** Asks {@link CallRules} about one destination's effects, with their terms, keys and times. */
public final class CallFates {
  private final PrimaryPorts ports;
  private final Confirmations confirmations;
  private final GroupClock clock;
  private final DestinationState destinationState;
  private final Cancellations cancellations;
  private final LostHistories histories;
  private final boolean isFenced;
  private final long keyLifetimeMillis;
  private final CallStep firstStep;

  public CallFates(
      PrimaryPorts ports,
      GroupClock clock,
      DestinationState destinationState,
      Cancellations cancellations,
      LostHistories histories) {
    this.ports = ports;
    this.confirmations = ports.confirmations();
    this.clock = clock;
    this.destinationState = destinationState;
    this.cancellations = cancellations;
    this.histories = histories;
    Destination destination = destinationState.channel().destination();
    isFenced = destination.kind() == DestinationKind.FENCED;
    keyLifetimeMillis = destination.keyLifetime().toMillis();
    firstStep = (isFenced ? Protection.FENCE : Protection.none("")).attempt();
  }

  public LostHistories histories() {
    return histories;
  }

  /** What may be done for an effect now, unless a hold of its destination forbids it. */
  @SuppressWarnings({"ReferenceEquality", "ShortCircuitBoolean"}) // Most calls take one branch.
  public CallStep next(OpenEffect effect) {
    if (effect.state() == CallState.UNSENT & !effect.hasTerms & cancellations.isEmpty()) {
      return firstStep;
    }
    histories.update(effect);
    CallTerms terms = termsOf(effect);
    CallTime time = isFenced && terms == null ? CallTime.UNKNOWN : timeOf(effect.state());
    return CallRules.next(effect.state(), terms, protectionOf(effect), time);
  }

  /** Whether an effect's row says that it is cancelled, and it will get no further call. */
  public boolean isCalledOff(OpenEffect effect) {
    if (!effect.hasTerms || !effect.row().isCancelledSinceItsRepeat()) {
      return false;
    }
    histories.update(effect);
    return effect.state().phase() == CallState.Open.WAITING && !effect.state().isInDoubt();
  }

  /** The terms whose deadline a sender must still heed before the first byte, or null. */
  public @Nullable Terms deadlineOf(OpenEffect effect) {
    if (!effect.hasTerms || effect.state().isInDoubt() || CallTerms.of(effect.row()) == null) {
      return null;
    }
    Terms terms = requireNonNull(effect.row().intent().terms());
    return terms.hasDeadline() ? terms : null;
  }

  /** The mark of a third party's call that is made now, and that nothing has happened to. */
  public Marked firstMark() {
    return firstMark(keyLifetimeMillis);
  }

  private Marked firstMark(long lifetimeMillis) {
    long earliestMillis = ports.agreedTime().earliestMillis();
    return new Marked(
        earliestMillis, clock.millis(), destinationState.keyScope(), lifetimeMillis, false, 0, 0);
  }

  /** Takes the step {@code MARK}. The caller must log the effect's progress. */
  public void mark(OpenEffect effect) {
    effect.tell(new CallEvent.Marking(firstMark(lifetimeMillisOf(effect.state()))));
  }

  /** See {@link CallRules#keyEndMillis}. */
  public long keyEndMillis(OpenEffect effect) {
    return CallRules.keyEndMillis(effect.state(), protectionOf(effect));
  }

  /** See {@link CallRules#keyMillisLeft}. */
  public long keyMillisLeft(OpenEffect effect) {
    CallState state = effect.state();
    return CallRules.keyMillisLeft(
        requireNonNull(state.mark()), protectionOf(effect), timeOf(state));
  }

  /** A cancellation stops an effect from when it is decided, which is before its row says so. */
  private @Nullable CallTerms termsOf(OpenEffect effect) {
    if (cancellations.covers(effect) && !effect.row().isCancelled()) {
      return CallTerms.CANCELLED;
    }
    return effect.hasTerms ? CallTerms.of(effect.row()) : null;
  }

  private Protection protectionOf(OpenEffect effect) {
    if (isFenced) {
      return Protection.FENCE;
    }
    return effect.isUnrepeatable
        ? Protection.none(destinationState.keyScope())
        : Protection.key(destinationState.keyScope(), lifetimeMillisOf(effect.state()));
  }

  /**
   * A key that was used with no mark to say for how long it would be kept has the logged lifetime,
   * which never grows while effects are open.
   */
  private long lifetimeMillisOf(CallState state) {
    Marked mark = state.mark();
    return (mark == null ? state.restart() != null : mark.keyLifetimeMillis() == 0)
        ? destinationState.record().keyLifetimeMillis()
        : keyLifetimeMillis;
  }

  /** Since when an earlier attempt may have used a call's key, or {@link CallRules#NEVER}. */
  private static long keyUsedMillis(CallState state) {
    Marked mark = state.mark();
    CallEvent.Restarted restart = state.restart();
    if (mark != null && (state.isInDoubt() || restart != null)) {
      return mark.wallMillis();
    }
    return restart == null ? CallRules.NEVER : restart.sinceMillis();
  }

  private CallTime timeOf(CallState state) {
    AgreedTime time = ports.agreedTime();
    Marked mark = state.mark();
    long usedMillis = isFenced ? CallRules.NEVER : keyUsedMillis(state);
    long latestMillis =
        usedMillis == CallRules.NEVER
            ? time.latestMillis()
            : confirmations.latestByAnyClock(usedMillis, time);
    return new CallTime(
        time.earliestMillis(),
        latestMillis == AgreedTime.UNKNOWN ? CallRules.NEVER : latestMillis,
        mark == null ? 0 : clock.elapsedSince(mark.clockMillis()));
  }
}
