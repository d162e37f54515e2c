package dev.semel.outbox.send;

import static dev.semel.outbox.send.FormerPrimaries.SEND_WINDOW_MILLIS;
import static java.util.Objects.requireNonNull;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Evidence;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep.Park;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.fate.CallFates;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.Confirmations;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReplyRules.Reading;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.GroupClock;
import dev.semel.vsr.port.PrimaryLog;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls a service that does not check views and cannot be asked which effects it has taken.
 *
 * <p>An effect is <i>marked</i> in the log before it is sent, so a later primary that finds the
 * mark knows that the call may have been made. The mark is lifted only while every attempt has
 * certainly done nothing. The service cannot reject a deposed primary either, so each call has a
 * deadline that runs from the last time a majority confirmed the view. This machine's clocks may
 * both have stood still since then, so the call also needs a round that began after its connection
 * opened. Most members' machines may have stood still with it, so a retry that needs its key waits
 * for every member's clock, and any one of them can hold it.
 */
public final class ThirdPartyProtocol implements CallProtocol {

  /** Encoding a call takes no longer than this on a busy machine. */
  private static final long ENCODING_MILLIS = 100;

  /**
   * A gateway has stopped waiting for the service, or the service has met a call that still runs.
   */
  private static final Set<Integer> MAY_BE_RUNNING = Set.of(408, 409, 499);

  private final PrimaryPorts ports;
  private final PrimaryLog primaryLog;

  private final GroupClock clock;
  private final Confirmations confirmations;
  private final CallFates fates;
  private final LongSupplier signingTime;
  private final DestinationState destinationState;
  private final Destination destination;

  private final UnansweredCalls unanswered;
  private final FormerPrimaries formerPrimaries;

  /** A confirmation round, and the times at which it was asked for. */
  private record Round(long number, long nanos, long wallMillis) {}

  private @Nullable Round asked;

  /** Deadlines read it from any thread. */
  private volatile @Nullable Round confirmed;

  public ThirdPartyProtocol(
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      GroupClock clock,
      DestinationState destinationState,
      UnansweredCalls unanswered,
      FormerPrimaries formerPrimaries,
      CallFates fates) {
    this.unanswered = unanswered;
    this.ports = ports;
    this.primaryLog = primaryLog;

    this.clock = clock;
    this.confirmations = ports.confirmations();
    this.fates = fates;
    this.signingTime = () -> ports.agreedTime().nearest(ports.wallMillis());
    this.destinationState = destinationState;
    DestinationChannel channel = destinationState.channel();
    this.destination = channel.destination();

    this.formerPrimaries = formerPrimaries;
  }

  @Override
  public void advance(boolean busy, long nowNanos) {
    unanswered.forgetEnded(nowNanos);
    formerPrimaries.advance(busy, nowNanos);
    long leaseMillis = SEND_WINDOW_MILLIS + destination.timeout().toMillis();
    long loggedMillis = destinationState.record().leaseMillis();
    if (leaseMillis > loggedMillis
        || (leaseMillis < loggedMillis && haveEarlierCallsEnded(nowNanos))) {
      destinationState.update(destinationState.record().withLease(leaseMillis));
    }
    fates.histories().logAddress();
    if (asked != null && primaryLog.confirmedRound() >= asked.number()) {
      confirmed = asked;
      asked = null;
    }
    if (busy
        && asked == null
        && !isConfirmedWithin(SEND_WINDOW_MILLIS / 4, nowNanos, ports.wallMillis())) {
      asked = new Round(primaryLog.requestRound(), nowNanos, ports.wallMillis());
    }
  }

  @Override
  public boolean haveEarlierCallsEnded(long nowNanos) {
    return formerPrimaries.haveCallsEnded(nowNanos);
  }

  @Override
  public boolean maySend(long nowNanos) {
    return isConfirmedWithin(SEND_WINDOW_MILLIS / 2, nowNanos, ports.wallMillis())
        && ports.agreedTime().isKnown();
  }

  @Override
  public EffectProgress.Marked mark() {
    return fates.firstMark();
  }

  @Override
  public boolean keepsAnswers() {
    return false;
  }

  @Override
  public EffectCall call(OpenEffect effect, CallStop stop) {
    CallDeadline deadline = new CallDeadline(effect, stop);
    return new EffectCall.ThirdParty(
        effect.sequence,
        pathOf(effect.path, requireNonNull(effect.state().mark())),
        effect.body,
        effect.shape,
        effect.row().idempotencyKey(effect.id()),
        deadline,
        deadline,
        signingTime);
  }

  /** The mark decides, so that a repeat goes exactly where the first attempt went. */
  private static String pathOf(String path, EffectProgress.Marked mark) {
    return path.isEmpty() && mark.address().endsWith("/") ? "/" : path;
  }

  @Override
  public boolean callsAlike() {
    return true;
  }

  @Override
  public void addCall(CallRun run, long sequence, EffectRow row) {
    run.add(
        pathOf(row.intent().path(), (EffectProgress.Marked) row.progress()),
        row.intent().body(),
        row.shapeAsSent(),
        row.idempotencyKey(destinationState.channel().effectId(sequence)));
  }

  @Override
  public @Nullable ServiceAnswer successOf(long sequence, EffectRow row, Result.OfSend result) {
    if (!(result instanceof Result.Response response)
        || !destination.replies().isSuccess(row, response)) {
      return null;
    }
    onVerdict();
    return answer(true, response);
  }

  /**
   * The call's stop checks its terms before it is encoded. A deadline that fails later ends an
   * HTTP/2 connection with all of its calls, which only a real pause of the process is worth.
   */
  private @Nullable Terms termsAfterAPause(OpenEffect effect) {
    Terms terms = fates.deadlineOf(effect);
    return terms == null
        ? null
        : new Terms("", Math.max(terms.notAfterMillis(), terms.notAfterMillis() + ENCODING_MILLIS));
  }

  @Override
  public Attempt onResult(OpenEffect effect, Result.OfSend result) {
    return switch (result) {
      case Result.Response response -> onResponse(effect, response);
      case Result.Unsent(String why, boolean forGood) -> {
        effect.tell(Fact.NOTHING_DONE);
        if (forGood) {
          effect.tell(new CallEvent.Parked(Park.UNSENDABLE));
        }
        yield Attempt.neutral(why);
      }
      case Result.Failed failed when failed.maybeTaken() ->
          onDoubt(effect, Fact.NO_ANSWER, Attempt.failed(destinationState.onFailure(failed), 0));
      case Result.Failed failed -> {
        effect.tell(Fact.NOTHING_DONE);
        yield Attempt.failed(destinationState.onFailure(failed), 0);
      }
      default -> throw new IllegalStateException("a third party cannot cause " + result);
    };
  }

  private Attempt onResponse(OpenEffect effect, Result.Response response) {
    Reading reading = destination.replies().read(effect.path, effect.shape, effect.body, response);
    return switch (reading.meaning()) {
      case DONE -> {
        effect.tell(new CallEvent.Verdict(answer(true, response)));
        yield onVerdict();
      }
      case DUPLICATE -> onDuplicate(effect, response);
      case REFUSED -> onRefusal(effect, response, reading);
      case RETRY -> {
        effect.tell(Fact.NOTHING_DONE);
        yield Attempt.failed(failure(response), response.retryAfterMillis());
      }
      case DOUBT -> onUnclear(effect, response);
      case UNKNOWN -> onNoVerdict(effect, response, reading);
    };
  }

  private Attempt onDuplicate(OpenEffect effect, Result.Response response) {
    boolean wasInDoubt = effect.state().isInDoubt();
    effect.tell(new CallEvent.Duplicate(answer(true, response)));
    if (!effect.isUnknown()) {
      return onVerdict();
    }
    String why = response + " says that it was done before, perhaps by another action";
    if (!wasInDoubt) {
      destinationState.address().onDoubt(why, ports.nanos());
    }
    unanswered.add(effect.sequence, effect.calledNanos());
    return Attempt.failed(why, 0);
  }

  private Attempt onRefusal(OpenEffect effect, Result.Response response, Reading reading) {
    fates.histories().update(effect);
    CallState before = effect.state();
    // The breaker hears only of refusals that may be verdicts. A call's second refusal is no new
    // case of a run of identical ones.
    boolean mayBeVerdict = !before.isInDoubt() || reading.replay();
    if (mayBeVerdict && reading.fromService()) {
      destinationState.address().onVerdict();
    } else if (mayBeVerdict
        && before.heldRefusal() == null
        && !destinationState.address().believes(response, ports.nanos())) {
      return onUnclear(effect, response);
    }
    destinationState.onReply();
    Evidence evidence =
        reading.replay() ? Evidence.REPLAY : reading.hasRun() ? Evidence.RUN : Evidence.NONE;
    long timeoutMillis = destination.timeout().toMillis();
    effect.tell(
        new CallEvent.Refused(answer(false, response), evidence, clock.millis(), timeoutMillis));
    if (effect.state().phase() instanceof CallState.Answered) {
      return Attempt.ANSWERED;
    } else if (effect.state().heldRefusal() == null) {
      return Attempt.failed(
          response + " came after an attempt that may have acted", response.retryAfterMillis());
    }
    return Attempt.neutral(response + " came after a restart that may have lost an attempt");
  }

  private Attempt onVerdict() {
    destinationState.onReply();
    destinationState.address().onVerdict();
    return Attempt.ANSWERED;
  }

  private Attempt onUnclear(OpenEffect effect, Result.Response response) {
    int status = response.status();
    boolean rejected = status / 100 == 4 && !MAY_BE_RUNNING.contains(status);
    return onDoubt(
        effect,
        rejected ? Fact.TURNED_AWAY : Fact.NO_ANSWER,
        Attempt.failed(failure(response), response.retryAfterMillis()));
  }

  /** A run of pending payments is ordinary, and shows that the service is well. */
  private Attempt onNoVerdict(OpenEffect effect, Result.Response response, Reading reading) {
    String more = reading.why().isEmpty() ? "" : ": " + reading.why();
    if (!reading.hasRun()) {
      Attempt attempt = onDoubt(effect, Fact.NO_VERDICT, Attempt.failed(failure(response), 0));
      return Attempt.failed(attempt.why() + more, 0);
    }
    onVerdict();
    effect.tell(Fact.NO_VERDICT);
    unanswered.add(effect.sequence, effect.calledNanos());
    return new Attempt(Sign.WELL, Result.Failed.ofStatus(response.status(), 0).why() + more, 0);
  }

  private Attempt onDoubt(OpenEffect effect, Fact fact, Attempt attempt) {
    if (!effect.state().isInDoubt()) {
      destinationState.address().onDoubt(attempt.why(), ports.nanos());
    }
    effect.tell(fact);
    if (fact != Fact.TURNED_AWAY) {
      unanswered.add(effect.sequence, effect.calledNanos());
    }
    return attempt;
  }

  private String failure(Result.Response response) {
    return destinationState.onFailure(Result.Failed.ofStatus(response.status(), 0));
  }

  private ServiceAnswer answer(boolean succeeded, Result.Response response) {
    Map<String, String> headers = destination.replies().keptHeadersOf(response);
    return new ServiceAnswer(
            succeeded, response.status(), response.body(), response.truncated(), headers)
        .bounded();
  }

  private boolean isConfirmedWithin(long millis, long nowNanos, long nowMillis) {
    Round round = confirmed;
    return round != null
        && longerMillis(nowNanos - round.nanos(), nowMillis - round.wallMillis()) < millis;
  }

  /**
   * A length of time, by whichever clock has advanced more. The monotonic clock stops while a
   * machine is suspended, so it is not enough alone.
   */
  private static long longerMillis(long nanos, long wallMillis) {
    return Math.max(TimeUnit.NANOSECONDS.toMillis(nanos), wallMillis);
  }

  /** The last checks before one call's first byte. */
  private final class CallDeadline implements Deadline, CallStop {
    private final long madeNanos = ports.nanos();
    private final long madeWallMillis = ports.wallMillis();
    private final long account = destinationState.account();
    private final BooleanSupplier hasLeftItsLoop = ports.hasLeftThisLoop();
    private final OpenEffect effect;
    private final CallStop stop;
    private final long keyMillis;
    private final long keyUsedMillis;
    private final long keyEndMillis;
    private final @Nullable Terms terms;

    CallDeadline(OpenEffect effect, CallStop stop) {
      this.effect = effect;
      this.stop = stop;
      this.keyMillis = fates.keyMillisLeft(effect);
      this.keyUsedMillis = requireNonNull(effect.state().mark()).wallMillis();
      this.keyEndMillis = fates.keyEndMillis(effect);
      this.terms = termsAfterAPause(effect);
      effect.onCalled(madeNanos);
    }

    @Override
    public boolean mayUse(long openedNanos, Runnable again) {
      if (keyEndMillis == CallRules.NEVER) {
        return confirmations.isConfirmedAfter(openedNanos, again);
      }
      // A connection may have outlasted a standstill that ended before this retry was made.
      return confirmations.isWitnessedAfter(
          openedNanos - madeNanos > 0 ? openedNanos : madeNanos, again);
    }

    /**
     * Only the loop that holds the group writes its calls, so a thread that hangs before a write
     * cannot be missed by a successor. Such a call is stopped, as is a retry that waits for the
     * clocks, since a late one counts as a failure.
     */
    @Override
    public boolean stops(long sequence) {
      return stop.stops(sequence) || hasLeftItsLoop.getAsBoolean() || mayKeyHaveEnded();
    }

    private boolean mayKeyHaveEnded() {
      if (keyEndMillis == CallRules.NEVER) {
        return false;
      }
      long latestMillis = confirmations.latestByAnyClock(keyUsedMillis, ports.agreedTime());
      return latestMillis == AgreedTime.UNKNOWN || latestMillis > keyEndMillis;
    }

    @Override
    public boolean hasPassed() {
      long nowNanos = ports.nanos();
      long nowMillis = ports.wallMillis();
      effect.onCalled(nowNanos);
      return !isConfirmedWithin(SEND_WINDOW_MILLIS, nowNanos, nowMillis)
          || (terms != null && ports.isOverdue(terms))
          || destination.account().getAsLong() != account
          || longerMillis(nowNanos - madeNanos, nowMillis - madeWallMillis) >= keyMillis
          || mayKeyHaveEnded();
    }
  }
}
