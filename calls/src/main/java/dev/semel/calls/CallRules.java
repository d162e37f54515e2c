package dev.semel.calls;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.calls.CallEvent.Evidence;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallEvent.Restarted;
import dev.semel.calls.CallState.Answered;
import dev.semel.calls.CallState.Doubt;
import dev.semel.calls.CallState.Open;
import dev.semel.calls.CallState.Unknown;
import dev.semel.calls.CallStep.Action;
import dev.semel.calls.CallStep.Park;
import dev.semel.calls.CallStep.Wait;
import dev.semel.format.effect.EffectProgress.HeldRefusal;
import dev.semel.format.effect.EffectProgress.Marked;
import dev.semel.format.effect.ServiceAnswer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a call may be sent, and what each reply means for it.
 *
 * <p>The caller logs {@link CallState#progress} after each event, and owes the rules three things.
 * It writes a call only once that row has committed, and a majority has just confirmed its view. It
 * sends and asks a fenced receiver nothing before that has fenced earlier views. It takes no {@link
 * Action} but {@code UNMARK} and {@code HANDLE} while a hold says that the log may be behind.
 */
public final class CallRules {
  /** A time that never comes. */
  public static final long NEVER = Long.MAX_VALUE;

  /** This part of a key's lifetime is left for the call's journey, and for the clocks' error. */
  private static final int KEY_MARGIN_PARTS = 10;

  /** A key that a lost history may have used has a wider margin, which leaves time for retries. */
  private static final int LOST_KEY_MARGIN_PARTS = 5;

  /**
   * After an attempt in doubt, a refusal may only mean that the earlier attempt is still running.
   * The call is retried for this many timeouts, and then becomes unknown.
   */
  private static final int TIMEOUTS_OF_PATIENCE = 4;

  /** Why an operator's order must not be carried out. */
  public enum Objection {
    ANSWERED,
    NOT_UNKNOWN,
    /** A repeat could get another call's answer, and read as a success though it did nothing. */
    KEY_SHARED,
    UNDER_WAY,
    /** The service's records, by which the operator decides, may still change. */
    MAY_BE_RUNNING
  }

  /** Whether the provider still has a key. */
  private enum Key {
    KEPT,
    UNSURE,
    LAPSED,
    MOVED
  }

  private CallRules() {}

  /**
   * What may be done for a call now.
   *
   * @param terms null if it has no deadline, and is not cancelled
   */
  @SuppressWarnings({"ReferenceEquality", "ShortCircuitBoolean"}) // Most calls take one branch.
  public static CallStep next(
      CallState state, @Nullable CallTerms terms, Protection protection, CallTime time) {
    if (state == CallState.UNSENT & terms == null) {
      return protection.attempt();
    }
    return switch (state.phase()) {
      case Answered _ -> Action.HANDLE;
      case Unknown _ -> Wait.OPERATOR;
      case Open.SENDING -> Wait.REPLY;
      case Open.UNASKED, Open.UNASKED_ID -> Action.ASK;
      case Open.WAITING -> atItsTurn(state, terms, protection, time);
      case Open.MARKED -> {
        // The mark took time to commit. If it now misdates or misplaces the key, another is made.
        Key key = keyOf(requireNonNull(state.mark()), protection, time);
        boolean fits = key == Key.KEPT || key == Key.UNSURE;
        yield fits && atItsTurn(state, terms, protection, time) == Action.MARK
            ? Action.SEND
            : Action.UNMARK;
      }
    };
  }

  private static CallStep atItsTurn(
      CallState state, @Nullable CallTerms terms, Protection protection, CallTime time) {
    Restarted restart = state.restart();
    if (state.isInDoubt()) {
      return inDoubt(state, protection, time);
    } else if (state.heldRefusal() != null && restart == null) {
      return Action.BELIEVE;
    } else if (terms != null && terms.haveEnded(time)) {
      if (!state.mayHaveActed()) {
        return Action.WITHDRAW;
      }
      return state.isRepeat() ? Park.RECALLED : Wait.RELEASE;
    } else if (terms != null && terms.mayHaveEnded(time)) {
      return Wait.CLOCKS;
    }
    return restart == null ? protection.attempt() : afterRestart(state, restart, protection, time);
  }

  private static CallStep inDoubt(CallState state, Protection protection, CallTime time) {
    return switch (protection.kind()) {
      case FENCE -> Action.SEND;
      case NONE -> Park.NO_KEY;
      case KEY ->
          switch (keyOf(requireNonNull(state.mark()), protection, time)) {
            case KEPT -> Action.MARK;
            case UNSURE -> Wait.KEY_CLOCKS;
            case LAPSED -> Park.KEY_LAPSED;
            case MOVED -> Park.KEY_MOVED;
          };
    };
  }

  /** As {@link #inDoubt}, except that a release can end the doubt, so the call waits for that. */
  private static CallStep afterRestart(
      CallState state, Restarted restart, Protection protection, CallTime time) {
    Marked mark = state.mark();
    HeldRefusal refusal = state.heldRefusal();
    if (protection.kind() == Protection.Kind.FENCE) {
      return Action.SEND;
    } else if (protection.kind() == Protection.Kind.NONE
        || restart.mayKeyDiffer()
        || (refusal != null && !refusal.mayAskAgain())) {
      return Wait.RELEASE;
    }
    Key key = mark != null ? keyOf(mark, protection, time) : keyOf(restart, protection, time);
    return switch (key) {
      case KEPT -> Action.MARK;
      case UNSURE -> Wait.KEY_CLOCKS;
      case LAPSED, MOVED -> Wait.RELEASE;
    };
  }

  private static Key keyOf(Marked mark, Protection protection, CallTime time) {
    if (!protection.isAt(mark.address())) {
      return Key.MOVED;
    } else if (protection.kind() != Protection.Kind.KEY) {
      return Key.KEPT;
    }
    return keyMillisLeft(mark, protection, time) <= 0
        ? Key.LAPSED
        : keyUntil(mark.wallMillis() + usableMillis(mark, protection), time);
  }

  /**
   * For how much longer a marked call may be written at most. Its key's age is the greater of the
   * wall clocks' and the group clock's. If most wall clocks have fallen behind the group clock by
   * the margin, the key counts as lapsed.
   */
  public static long keyMillisLeft(Marked mark, Protection protection, CallTime time) {
    if (!protection.isAt(mark.address())) {
      return 0;
    } else if (protection.kind() != Protection.Kind.KEY) {
      return NEVER;
    }
    long marginMillis = lifetimeMillis(mark, protection) / KEY_MARGIN_PARTS;
    boolean wereClocksSetBack =
        time.latestMillis() - mark.wallMillis() <= time.markAgeMillis() - marginMillis;
    long ageMillis = Math.max(time.earliestMillis() - mark.wallMillis(), time.markAgeMillis());
    return wereClocksSetBack ? 0 : usableMillis(mark, protection) - ageMillis;
  }

  /**
   * The wall time that must surely not have passed when a call is written, or {@link #NEVER} if no
   * earlier attempt can have used its key.
   */
  public static long keyEndMillis(CallState state, Protection protection) {
    Marked mark = state.mark();
    return mark != null
            && protection.kind() == Protection.Kind.KEY
            && (state.isInDoubt() || state.restart() != null)
        ? mark.wallMillis() + usableMillis(mark, protection)
        : NEVER;
  }

  private static long usableMillis(Marked mark, Protection protection) {
    long lifetimeMillis = lifetimeMillis(mark, protection);
    return lifetimeMillis - lifetimeMillis / KEY_MARGIN_PARTS;
  }

  /** A lifetime that was raised later says nothing of the keys from before. */
  private static long lifetimeMillis(Marked mark, Protection protection) {
    return mark.keyLifetimeMillis() == 0
        ? protection.keyLifetimeMillis()
        : Math.min(mark.keyLifetimeMillis(), protection.keyLifetimeMillis());
  }

  private static Key keyOf(Restarted restart, Protection protection, CallTime time) {
    long lifetimeMillis = protection.keyLifetimeMillis();
    long usableMillis = lifetimeMillis - lifetimeMillis / LOST_KEY_MARGIN_PARTS;
    return protection.isAt(restart.address())
        ? keyUntil(restart.sinceMillis() + usableMillis, time)
        : Key.MOVED;
  }

  private static Key keyUntil(long endMillis, CallTime time) {
    if (time.earliestMillis() >= endMillis) {
      return Key.LAPSED;
    }
    return time.latestMillis() < endMillis ? Key.KEPT : Key.UNSURE;
  }

  /**
   * Why an operator's order must not be carried out now, or null.
   *
   * @param isQuiet whether no attempt by this primary or an earlier one can still reach the service
   *     or be running there
   */
  public static @Nullable Objection objection(
      CallState state, CallEvent.Order order, boolean isQuiet) {
    if (state.phase() instanceof Answered) {
      return Objection.ANSWERED;
    } else if (order instanceof CallEvent.Repeat && !(state.phase() instanceof Unknown)) {
      return Objection.NOT_UNKNOWN;
    } else if (order instanceof CallEvent.Repeat
        && state.phase().equals(new Unknown(Park.KEY_SHARED))) {
      return Objection.KEY_SHARED;
    } else if (state.phase() == Open.MARKED || state.phase() == Open.SENDING) {
      return Objection.UNDER_WAY;
    }
    return state.mayHaveActed() && !isQuiet ? Objection.MAY_BE_RUNNING : null;
  }

  /** The state after an event. It halts the node if the event cannot happen in this state. */
  public static CallState after(CallState state, CallEvent event) {
    return switch (event) {
      case Fact fact -> afterFact(state, fact);
      case CallEvent.Marking(Marked first) ->
          in(state, Open.WAITING).with(Open.MARKED, markFor(state, first));
      case CallEvent.Verdict _ when state.phase() == Open.UNASKED_ID ->
          unknown(state, Park.ID_TAKEN);
      case CallEvent.Verdict(ServiceAnswer answer) ->
          answered(in(state, Open.SENDING, Open.UNASKED), answer);
      case CallEvent.Duplicate(ServiceAnswer answer) ->
          afterDuplicate(in(state, Open.SENDING), answer);
      case CallEvent.Refused refused -> afterRefusal(in(state, Open.SENDING), refused);
      case CallEvent.Parked(Park reason) -> unknown(in(state, Open.WAITING), reason);
      case Restarted restart -> isAtRest(state) ? state.with(restart) : state;
      case CallEvent.Restored restored -> isAtRest(state) ? afterRestore(state, restored) : state;
      case CallEvent.IdInDoubt _ when !isAtRest(state) -> state;
      case CallEvent.IdInDoubt(boolean isRepeatedSince) ->
          isRepeatedSince ? state.with(Open.UNASKED_ID, null) : unknown(state, Park.OTHER_ID);
      case CallEvent.Order order -> {
        Invariant.check(objection(state, order, true) == null, "an order has no objection");
        // An operator who repeats a call has looked at the service's records, so its past is void.
        yield switch (order) {
          // The operator may only have given it up.
          case CallEvent.Resolve(ServiceAnswer answer) ->
              CallState.ended(
                  new Answered(answer),
                  state.mayHaveActed() ? Doubt.UNANSWERED : Doubt.NONE,
                  state.isRepeat());
          case CallEvent.Repeat _ -> new CallState(Open.WAITING, Doubt.NONE, null, null, true);
        };
      }
    };
  }

  private static CallState afterFact(CallState state, Fact fact) {
    return switch (fact) {
      case SENT -> in(state, Open.WAITING, Open.MARKED).with(Open.SENDING, state.mark());
      case NOTHING_DONE -> {
        boolean keepsMark = state.isInDoubt() || state.heldRefusal() != null;
        yield in(state, Open.MARKED, Open.SENDING)
            .with(Open.WAITING, keepsMark ? state.mark() : null);
      }
      case TURNED_AWAY -> doubted(in(state, Open.SENDING), Doubt.REJECTED);
      case NO_ANSWER -> doubted(in(state, Open.SENDING), Doubt.UNANSWERED);
      case NO_VERDICT -> unknown(in(state, Open.SENDING), Park.NO_VERDICT);
      // A later view may have closed the call while it ran. A second call is then rejected as
      // stale.
      case ID_CLOSED ->
          in(state, Open.SENDING).doubt() == Doubt.SAID_CLOSED
              ? unknown(state, Park.ID_CLOSED)
              : doubted(state, Doubt.SAID_CLOSED);
      case IN_PROGRESS ->
          state.phase() == Open.UNASKED_ID
              ? unknown(state, Park.ID_TAKEN)
              : in(state, Open.UNASKED);
      case NOT_TAKEN, NOT_FOUND -> {
        CallState asked = in(state, Open.UNASKED, Open.UNASKED_ID).with(Open.WAITING, null);
        yield fact == Fact.NOT_TAKEN && state.doubt() == Doubt.EARLIER_VIEW && !state.isRepeat()
            ? asked.with(Doubt.NONE)
            : asked;
      }
      // A third party's mark says all that can be known. Only a fenced call has doubt and no mark.
      case INHERITED ->
          isAtRest(state) && state.isInDoubt() && state.mark() == null
              ? in(state, Open.WAITING).with(Open.UNASKED, null).with(Doubt.EARLIER_VIEW)
              : state;
      case RECEIVER_LOST ->
          state.phase() instanceof Open ? state.with(worse(state, Doubt.UNANSWERED)) : state;
      case KEY_SHARED ->
          state.phase() instanceof Answered ? state : unknown(state, Park.KEY_SHARED);
      case RELEASED -> state.with((Restarted) null);
      case WITHDRAWN -> {
        Invariant.check(!state.mayHaveActed(), "a withdrawn call has not acted");
        yield answered(in(state, Open.WAITING), ServiceAnswer.WITHDRAWN);
      }
      case BELIEVED ->
          answered(in(state, Open.WAITING), requireNonNull(state.heldRefusal()).answer());
    };
  }

  /** A key's age counts from the earliest time at which any history can have used it. */
  private static Marked markFor(CallState state, Marked first) {
    if (state.mark() != null) {
      return state.mark();
    }
    Restarted restart = state.restart();
    return restart == null
        ? first
        : first.since(Math.min(first.wallMillis(), restart.sinceMillis()));
  }

  /**
   * A duplicate is a success only if an attempt of this call may have acted. One that an operator
   * has repeated may have clashed with another action before.
   */
  private static CallState afterDuplicate(CallState state, ServiceAnswer answer) {
    return state.doubt().compareTo(Doubt.REJECTED) > 0 && !state.isRepeat()
        ? answered(state, answer)
        : unknown(state, Park.FOREIGN_DUPLICATE);
  }

  /** A refusal describes only its own attempt, unless it is a replay. */
  private static CallState afterRefusal(CallState state, CallEvent.Refused refused) {
    Marked mark = requireNonNull(state.mark());
    if (refused.evidence() == Evidence.REPLAY) {
      return answered(state, refused.answer());
    } else if (state.isInDoubt()) {
      long firstMillis =
          mark.firstRefusalMillis() == 0 ? refused.clockMillis() : mark.firstRefusalMillis();
      return refused.clockMillis() - firstMillis < TIMEOUTS_OF_PATIENCE * refused.timeoutMillis()
          ? state.with(Open.WAITING, mark.withAttempts(false, firstMillis, 0))
          : unknown(state, Park.REFUSED_IN_DOUBT);
    } else if (state.restart() == null || refused.evidence() == Evidence.RUN) {
      return answered(state, refused.answer());
    }
    HeldRefusal first = mark.heldRefusal();
    HeldRefusal held =
        first == null ? new HeldRefusal(refused.answer(), true) : first.withNoMoreCalls();
    return state.with(Open.WAITING, mark.holding(held, 0));
  }

  /** A mark is kept, since it names the first address and time. A fenced call needs none. */
  private static CallState afterRestore(CallState state, CallEvent.Restored restored) {
    if (state.isInDoubt() && state.mark() == null) {
      return state.with(Doubt.RESTORE);
    }
    Marked mark = state.mark();
    if (mark == null) {
      // If two lost histories had different addresses, the key protects a call at neither.
      Restarted restart = state.restart();
      String address =
          restart == null || Protection.isSame(restart.address(), restored.address())
              ? restored.address()
              : restart.address() + " or " + restored.address();
      mark = new Marked(restored.sinceMillis(), restored.clockMillis(), address);
    }
    return doubted(state.with(Open.WAITING, mark), Doubt.RESTORE);
  }

  private static CallState doubted(CallState state, Doubt cause) {
    Marked mark = state.mark();
    return state
        .with(Open.WAITING, mark == null ? null : mark.reopened())
        .with(worse(state, cause));
  }

  private static Doubt worse(CallState state, Doubt cause) {
    return cause.compareTo(state.doubt()) > 0 ? cause : state.doubt();
  }

  private static CallState answered(CallState state, ServiceAnswer answer) {
    return CallState.ended(new Answered(answer), Doubt.NONE, state.isRepeat());
  }

  private static CallState unknown(CallState state, Park reason) {
    boolean wasOnlyRejected =
        state.doubt() == Doubt.REJECTED
            && (state.phase() == Open.WAITING || reason == Park.REFUSED_IN_DOUBT);
    return CallState.ended(
        new Unknown(reason), wasOnlyRejected ? Doubt.REJECTED : Doubt.UNANSWERED, state.isRepeat());
  }

  /** Whether what loading has found matters to the call. Loading finds no attempt under way. */
  private static boolean isAtRest(CallState state) {
    Invariant.check(
        state.phase() != Open.MARKED && state.phase() != Open.SENDING, "a loaded call is at rest");
    return state.phase() instanceof Open;
  }

  private static CallState in(CallState state, Open phase) {
    return in(state, phase, phase);
  }

  private static CallState in(CallState state, Open one, Open other) {
    if (state.phase() != one && state.phase() != other) {
      throw new Invariant.Broken("a call is " + one + ", and not " + state.phase());
    }
    return state;
  }
}
