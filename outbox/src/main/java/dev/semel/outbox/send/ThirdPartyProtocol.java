package dev.semel.outbox.send;

import static dev.semel.outbox.send.FormerPrimaries.SEND_WINDOW_MILLIS;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.Doubt;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.RestartCheck;
import dev.semel.primary.port.AgreedTime;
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
import java.util.Set;
import java.util.concurrent.TimeUnit;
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
 * opened.
 */
public final class ThirdPartyProtocol implements CallProtocol {

  /** Encoding a call takes no longer than this on a busy machine. */
  private static final long ENCODING_MILLIS = 100;

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * After an attempt in doubt, a refusal may only mean that the earlier attempt is still running.
   * The effect is retried for this many timeouts, and then becomes unknown.
   */
  private static final int TIMEOUTS_OF_PATIENCE = 4;

  /**
   * A gateway has stopped waiting for the service, or the service has met a call that still runs.
   */
  private static final Set<Integer> MAY_BE_RUNNING = Set.of(408, 409, 499);

  private static final String CLOCKS_DISAGREE =
      "the clocks of the group's nodes do not show that its key is still young;"
          + " set them, or start the absent nodes";

  private final PrimaryPorts ports;
  private final PrimaryLog primaryLog;

  private final GroupClock clock;
  private final Confirmations confirmations;
  private final RestartCheck restartCheck;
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
      RestartCheck restartCheck) {
    this.unanswered = unanswered;
    this.ports = ports;
    this.primaryLog = primaryLog;

    this.clock = clock;
    this.confirmations = ports.confirmations();
    this.restartCheck = restartCheck;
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
    restartCheck.logAddress();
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
    long lifetimeMillis = destination.keyLifetime().toMillis();
    String address = destinationState.keyScope();
    return new EffectProgress.Marked(
        ports.agreedTime().earliestMillis(), clock.millis(), address, lifetimeMillis, false, 0, 0);
  }

  @Override
  public boolean keepsAnswers() {
    return false;
  }

  @Override
  public @Nullable String hazard(OpenEffect effect) {
    EffectProgress.Marked mark = markOf(effect);
    if (effect.isInDoubt() && !destination.honoursKey(effect.row().intent())) {
      return "it may have been sent, and the service takes no idempotency key for this operation";
    } else if (!isInScope(mark)) {
      return mark.address().startsWith(destinationState.channel().address().replaceFirst("/$", ""))
          ? "the credentials or the account have changed since it was first tried, so its key may mean nothing now; set `account` before you replace credentials"
          : "it was first tried at " + mark.address() + ", and its key means nothing elsewhere";
    }
    return keyMillisLeft(effect) > 0
        ? null
        : "the service may have forgotten the key before it gave an answer";
  }

  @Override
  public EffectCall call(OpenEffect effect, CallStop stop) {
    long keyEndMillis = keyEndMillis(effect);
    return new EffectCall.ThirdParty(
        effect.sequence,
        // The mark decides, so that a repeat goes exactly where the first attempt went.
        effect.path.isEmpty() && markOf(effect).address().endsWith("/") ? "/" : effect.path,
        effect.body,
        effect.shape,
        effect.row().idempotencyKey(effect.id()),
        new CallDeadline(effect, keyEndMillis),
        // A retry that waits for the clocks is stopped, since a late one counts as a failure.
        keyEndMillis == NEVER
            ? stop
            : sequence -> stop.stops(sequence) || mayHavePassed(keyEndMillis),
        signingTime);
  }

  /**
   * The call's stop checks its terms before it is encoded. A deadline that fails later ends an
   * HTTP/2 connection with all of its calls, which only a real pause of the process is worth.
   */
  private static @Nullable Terms termsAfterAPause(OpenEffect effect) {
    Terms terms =
        effect.hasTerms && effect.isCertainlyUndone() ? effect.row().intent().terms() : null;
    return terms == null || !terms.hasDeadline()
        ? null
        : new Terms("", Math.max(terms.notAfterMillis(), terms.notAfterMillis() + ENCODING_MILLIS));
  }

  /**
   * The wall time until which the key is sure to stop a second action, or {@link #NEVER} if no
   * earlier attempt can have used it. A successor's attempt would have kept this view from being
   * confirmed on the call's connection.
   */
  private long keyEndMillis(OpenEffect effect) {
    return destination.kind() == DestinationKind.IDEMPOTENCY_KEY
            && (effect.isInDoubt() || restartCheck.mayHaveSent(effect))
            && effect.row().progress() instanceof EffectProgress.Marked mark
        ? mark.wallMillis() + lifetimeMillis(mark) - lifetimeMillis(mark) / 10
        : NEVER;
  }

  private boolean mayHavePassed(long wallMillis) {
    return wallMillis != NEVER && ports.agreedTime().mayHavePassed(wallMillis);
  }

  @Override
  public Verdict judge(OpenEffect effect, Result.OfSend result) {
    return switch (result) {
      case Result.Response response -> judgeResponse(effect, response);
      case Result.Unsent(String why, boolean forGood) ->
          forGood
              ? new Unknown(why)
              : new Again(mayHavePassed(keyEndMillis(effect)) ? CLOCKS_DISAGREE : why, false, 0);
      case Result.Failed failed when failed.maybeTaken() ->
          doubt(effect, Doubt.UNANSWERED, destinationState.onFailure(failed), 0);
      case Result.Failed failed -> new Again(destinationState.onFailure(failed), true, 0);
      default -> throw new IllegalStateException("a third party cannot cause " + result);
    };
  }

  private Verdict judgeResponse(OpenEffect effect, Result.Response response) {
    Reading reading = destination.replies().read(effect.path, effect.shape, effect.body, response);

    return switch (reading.meaning()) {
      case DONE -> verdict(true, response);
      case DUPLICATE -> judgeDuplicate(effect, response);
      case REFUSED -> judgeRefusal(effect, response, reading);
      case RETRY -> new Again(failure(response), true, response.retryAfterMillis());
      case DOUBT -> doubt(effect, response);
      case UNKNOWN ->
          (reading.hasRun() ? pending(effect, response) : unknown(effect, failure(response)))
              .because(reading.why());
    };
  }

  /**
   * A duplicate is a success only if an attempt under the same key may have acted. An effect that
   * an operator has repeated may have clashed with another action before, so it never is.
   */
  private Verdict judgeDuplicate(OpenEffect effect, Result.Response response) {
    return effect.doubt() == Doubt.UNANSWERED && effect.row().repeats() == 0
        ? verdict(true, response)
        : unknown(effect, response + " says that it was done before, perhaps by another action");
  }

  /**
   * Judges a refusal. It describes only its own attempt, so it is not final if an earlier attempt
   * may have acted, unless the service says that it is replaying its first answer.
   */
  private Verdict judgeRefusal(OpenEffect effect, Result.Response response, Reading reading) {
    if (effect.isInDoubt() && !reading.replay()) {
      return beWary(effect, response);
    }
    // A call's second refusal is no new case of a run of identical ones.
    if (reading.fromService()) {
      destinationState.address().onVerdict();
    } else if (effect.heldRefusal() == null
        && !destinationState.address().believes(response, ports.nanos())) {
      return doubt(effect, response);
    }
    destinationState.onReply();
    if (reading.replay() || reading.hasRun() || !restartCheck.mayHaveSent(effect)) {
      return new Final(answer(false, response));
    }
    // A lost history may have made the call, and this refusal be its consequence.
    String why = response + " came after a restart that may have lost an attempt";
    if (!restartCheck.mayHoldRefusals()) {
      return new Unknown(why, true);
    }
    effect.holdRefusal(answer(false, response).bounded());
    return new Again(why, false, 0);
  }

  /** Retries for a while after a reply that may only mean that another attempt still runs. */
  private Verdict beWary(OpenEffect effect, Result.Response response) {
    effect.addDoubt(Doubt.REJECTED); // Its mark must stay, to keep the time of this reply.
    destinationState.onReply();
    String why = response + " came after an attempt that may have acted";
    effect.onDoubtfulRefusal(clock.millis());
    long patienceMillis = TIMEOUTS_OF_PATIENCE * destination.timeout().toMillis();
    return clock.millis() - effect.firstRefusalMillis() < patienceMillis
        ? new Again(why, true, response.retryAfterMillis())
        : new Unknown(why);
  }

  private Verdict verdict(boolean succeeded, Result.Response response) {
    destinationState.onReply();
    destinationState.address().onVerdict();
    return new Final(answer(succeeded, response));
  }

  private Verdict doubt(OpenEffect effect, Result.Response response) {
    int status = response.status();
    boolean rejected = status / 100 == 4 && !MAY_BE_RUNNING.contains(status);
    Doubt doubt = rejected ? Doubt.REJECTED : Doubt.UNANSWERED;
    return doubt(effect, doubt, failure(response), response.retryAfterMillis());
  }

  private Verdict doubt(OpenEffect effect, Doubt doubt, String why, long retryAfterMillis) {
    addDoubt(effect, doubt, why);
    return destination.honoursKey(effect.row().intent())
        ? new Again(why, true, retryAfterMillis)
        : new Unknown(why);
  }

  private Unknown unknown(OpenEffect effect, String why) {
    addDoubt(effect, Doubt.UNANSWERED, why);
    return new Unknown(why);
  }

  /** A run of pending payments is ordinary, and shows that the service is well. */
  private Unknown pending(OpenEffect effect, Result.Response response) {
    destinationState.onReply();
    destinationState.address().onVerdict();
    effect.addDoubt(Doubt.UNANSWERED);
    unanswered.add(effect.sequence, effect.calledNanos());
    return new Unknown(Result.Failed.ofStatus(response.status(), 0).why(), true);
  }

  private void addDoubt(OpenEffect effect, Doubt doubt, String why) {
    if (!effect.isInDoubt()) {
      destinationState.address().onDoubt(why, ports.nanos());
    }
    effect.addDoubt(doubt);
    if (doubt == Doubt.UNANSWERED) {
      unanswered.add(effect.sequence, effect.calledNanos());
    }
  }

  private String failure(Result.Response response) {
    return destinationState.onFailure(Result.Failed.ofStatus(response.status(), 0));
  }

  private static ServiceAnswer answer(boolean succeeded, Result.Response response) {
    return new ServiceAnswer(succeeded, response.status(), response.body(), response.truncated());
  }

  private boolean isInScope(EffectProgress.Marked mark) {
    return destinationState.isKeyScope(mark.address());
  }

  private static EffectProgress.Marked markOf(OpenEffect effect) {
    return (EffectProgress.Marked) effect.row().progress();
  }

  /**
   * For how much longer the service can be relied on for the effect's key at most, with a tenth of
   * the lifetime as a margin. The key's age is the greater of the wall clocks' and the group
   * clock's. If most wall clocks have fallen behind the group clock by the margin, the key counts
   * as expired.
   */
  private long keyMillisLeft(OpenEffect effect) {
    if (destination.kind() != DestinationKind.IDEMPOTENCY_KEY) {
      return NEVER;
    }
    EffectProgress.Marked mark = markOf(effect);
    long lifetime = lifetimeMillis(mark);
    AgreedTime time = ports.agreedTime();
    long byGroup = clock.elapsedSince(mark.clockMillis());
    long age = Math.max(time.earliestMillis() - mark.wallMillis(), byGroup);
    return time.mayHavePassed(mark.wallMillis() + byGroup - lifetime / 10)
        ? lifetime - lifetime / 10 - age
        : 0;
  }

  private long lifetimeMillis(EffectProgress.Marked mark) {
    return mark.keyLifetimeMillis() > 0
        ? mark.keyLifetimeMillis()
        : destinationState.record().keyLifetimeMillis();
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
  private final class CallDeadline implements Deadline {
    private final long madeNanos = ports.nanos();
    private final long madeWallMillis = ports.wallMillis();
    private final long account = destinationState.account();
    private final OpenEffect effect;
    private final long keyMillis;
    private final long keyEndMillis;
    private final @Nullable Terms terms;

    CallDeadline(OpenEffect effect, long keyEndMillis) {
      this.effect = effect;
      this.keyMillis = isInScope(markOf(effect)) ? keyMillisLeft(effect) : 0;
      this.keyEndMillis = keyEndMillis;
      this.terms = termsAfterAPause(effect);
      effect.onCalled(madeNanos);
    }

    @Override
    public boolean mayUse(long openedNanos, Runnable again) {
      return confirmations.isConfirmedAfter(openedNanos, again);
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
          || mayHavePassed(keyEndMillis);
    }
  }
}
