package dev.semel.outbox.send;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallStep.Action;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectCounts;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotRun;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.effect.StoppedCalls;
import dev.semel.outbox.fate.CallFates;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.Line;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.limit.Permit;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.SpoolFile;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one destination's effects within its limits, and passes each result to {@link
 * CallVerdicts}.
 */
public final class Dispatcher implements CallListener, EndedCalls.Caller {
  /**
   * The longest that one dispatch may run. The remaining effects wait for a later turn, because a
   * node whose turns are long refuses new requests.
   */
  static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A hand-over that is given up says nothing, so its hold on calls ends by itself. */
  private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** At a declared rate, effects keep their order until one has waited this long. */
  private static final long IN_ORDER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An effect that was spared as a trial leaves the next few to others. */
  private static final long SPARED_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MAY_START = -1;
  private static final int CALLS_A_CLOCK_READING = 4;

  /** Takes the results that leave a slot on its way. */
  public interface Successes {
    boolean tryAccept(Slot slot, Result.OfSend result, long nowNanos);
  }

  private final ProgressLog progress;
  private final Scheduler scheduler;
  private final Acknowledgements acknowledgements;

  private final int halfConcurrency;
  private final PrimaryPorts ports;

  private final DecisionLog log;

  private final DestinationState destinationState;
  private final CallPermits permits;
  private final CallProtocol protocol;
  private final ReadyQueues ready;
  private final MemoryShare memory;
  private final EffectTable table;
  private final EndedCalls ended;
  private final CallFates fates;
  private final SpooledAnswers spooled;
  private final EffectCounts counts;

  private final CallVerdicts verdicts;

  /** Effects that wait for their marks to commit, in order of op. */
  private final ArrayDeque<OpenEffect> marking = new ArrayDeque<>();

  private final SlotTable slots;
  private Successes successes = (_, _, _) -> false;

  /** For each call that became a whole effect in flight, the one that its deadline reports to. */
  private final Long2ObjectOpenHashMap<OpenEffect> samples = new Long2ObjectOpenHashMap<>();

  private final boolean atMostOnce;

  /** Whether the last dispatch ran out of time, and since when each has. */
  private boolean cutShort;

  private long cutShortNanos;

  private int inFlight;
  private int unrepeatableInFlight;
  private long heldUntilNanos;
  private long unrepeatableHeldUntilNanos;

  public Dispatcher(
      PrimaryPorts ports,
      Counters counters,
      DecisionLog log,
      DestinationState destinationState,
      CallPermits permits,
      CallProtocol protocol,
      ReadyQueues ready,
      EffectTable table,
      ProgressLog progress,
      Scheduler scheduler,
      Acknowledgements acknowledgements,
      EndedCalls ended,
      CallFates fates) {
    this.progress = progress;
    this.scheduler = scheduler;
    this.acknowledgements = acknowledgements;

    this.halfConcurrency = destinationState.channel().destination().concurrency() / 2;
    this.ports = ports;

    this.log = log;

    this.destinationState = destinationState;
    this.permits = permits;
    this.protocol = protocol;
    this.ready = ready;
    this.memory = table.memory();
    this.table = table;
    this.slots = table.slots();
    this.ended = ended;
    this.fates = fates;

    this.verdicts =
        new CallVerdicts(
            ports,
            counters,
            destinationState,
            permits,
            protocol,
            fates,
            ready,
            progress,
            scheduler,
            acknowledgements,
            this::awaitMark);
    this.counts = table.counts();

    this.heldUntilNanos = ports.nanos();
    this.unrepeatableHeldUntilNanos = heldUntilNanos;
    this.atMostOnce = destinationState.record().kind() == DestinationKind.AT_MOST_ONCE;
    this.spooled = new SpooledAnswers(ports);
    destinationState.whenCalledOff(sequence -> callOff(calling(sequence)));
  }

  public void passSuccessesTo(Successes path) {
    successes = path;
  }

  public int inFlight() {
    return inFlight + slots.sending();
  }

  public boolean hasUnrepeatableCalls() {
    return unrepeatableInFlight > 0;
  }

  public boolean isMarking() {
    return !marking.isEmpty();
  }

  public boolean isIdle() {
    return inFlight() == 0 && marking.isEmpty() && slots.unsent() == 0;
  }

  /** Whether an effect or a mark has committed and waits for its call. */
  public boolean hasCommitted() {
    return ready.hasCommitted() || (isMarking() && log.mayLeave(marking.getFirst().op()));
  }

  /**
   * Whether effects must be chosen among: for want of concurrency, after failures, or because they
   * have gathered at a declared rate.
   */
  public boolean isScarce(long nowNanos) {
    return !permits.isFree(used())
        && (permits.isScarce(used())
            || ready.oldCount() > 0
            || ready.freshNanos(nowNanos) > IN_ORDER_NANOS);
  }

  /**
   * An unrepeatable effect would become unknown at a fail-over until its answer is in the log, so
   * it keeps its slot till then. The next call's mark is logged later, and must commit first.
   */
  private int used() {
    return inFlight() + slots.unsent() + marking.size() + acknowledgements.unloggedUnrepeatable();
  }

  /** Whether a new effect needs no turn, even if all that were emitted before it go first. */
  boolean hasPermitForSlot() {
    return permits.isFree(used() + ready.newCount());
  }

  /** Whether a new effect that has a permit would be called for as soon as it commits. */
  boolean isClear(long nowNanos) {
    return nowNanos - heldUntilNanos >= 0 && !ready.hasFresh() && hasRoomForCall();
  }

  /** Whether the limits let all of a run's calls start. They count towards its concurrency. */
  boolean mayStart(SlotRun run, long nowNanos) {
    return nowNanos - heldUntilNanos >= 0
        && permits.isFree(0)
        && spooled.isEmpty()
        && memory.hasRoomForCalls(run.bytes())
        && hasRoomForAnswers(inFlight() + slots.unsent());
  }

  /** Takes an effect whose call was made as a slot, in a run with this sample. */
  void adopt(OpenEffect effect, OpenEffect sample) {
    inFlight++;
    memory.addActive(effect.bytes());
    samples.put(effect.sequence, sample);
  }

  /** Before a hand-over, starts no unrepeatable call for a moment, or with {@code all} none. */
  public void holdBack(boolean all) {
    unrepeatableHeldUntilNanos = ports.nanos() + HOLD_NANOS;
    if (all || atMostOnce) {
      heldUntilNanos = unrepeatableHeldUntilNanos;
    }
  }

  /**
   * Whether a hand-over during its call would leave an effect unknown. A provider that has refused
   * it with no mark of a replay would do so again, and that is no verdict after a doubt.
   */
  private static boolean needsItsAnswer(OpenEffect effect) {
    return effect.isUnrepeatable || effect.state().heldRefusal() != null;
  }

  private boolean holdsUnrepeatable(long nowNanos) {
    return nowNanos - unrepeatableHeldUntilNanos < 0;
  }

  /** Sends the effects whose marks have committed, then starts as many others as limits allow. */
  public void dispatch(long nowNanos) {
    if (nowNanos - heldUntilNanos < 0) {
      return;
    }
    if (!ports.mayCall()) {
      awaitTurn(nowNanos);
      return;
    }
    while (isMarking() && log.mayLeave(marking.getFirst().op()) && hasRoomForCall()) {
      send(marking.remove());
    }
    for (int started = 1; ready.size() > 0 && hasRoomForCall() && startNext(nowNanos); started++) {
      if (started % CALLS_A_CLOCK_READING == 0 && ports.nanos() - nowNanos > SLICE_NANOS) {
        awaitTurn(nowNanos);
        return;
      }
    }
    cutShort = false;
  }

  private void awaitTurn(long nowNanos) {
    cutShortNanos = cutShort ? cutShortNanos : nowNanos;
    cutShort = true;
    ports.requestCalls();
  }

  /** For how long a new effect has waited only because the loop had no time to call. */
  public long behindNanos(long nowNanos) {
    return cutShort ? Math.min(nowNanos - cutShortNanos, ready.freshNanos(nowNanos)) : 0;
  }

  /**
   * Removes the marks of effects that have not been sent and will not be soon. A later primary
   * would otherwise have to assume that their calls were made.
   */
  public void liftUnusedMarks() {
    if (destinationState.record().kind() != DestinationKind.FENCED) {
      slots.promoteUnsent();
    }
    while (!marking.isEmpty()) {
      OpenEffect effect = marking.remove();
      giveUpAttempt(effect);
      progress.betweenAttempts(effect, 0);
      ready.addRetry(effect);
    }
  }

  /** Ends an attempt whose call has not been made. The caller logs the effect's progress. */
  private void giveUpAttempt(OpenEffect effect) {
    permits.release(effect.heldPermit());
    if (effect.state().phase() == CallState.Open.MARKED) {
      effect.tell(CallEvent.Fact.NOTHING_DONE);
    }
  }

  /** An unused mark goes with the cancellation, or the next primary would take it for a call. */
  private void callOff(OpenEffect effect) {
    if (effect.stage() == Stage.MARKING) {
      marking.removeLastOccurrence(effect);
      giveUpAttempt(effect);
      if (effect.row().progress() instanceof EffectProgress.Marked) {
        progress.unmarkWithinDecision(effect);
      }
      scheduler.backOff(effect, 0);
    } else {
      destinationState.stoppedCalls().add(effect.sequence);
    }
  }

  /**
   * The mark for an effect that is about to be emitted, if nothing would keep it waiting. The
   * caller must then pass the effect to {@link #awaitFirstMark}.
   */
  public EffectProgress.@Nullable Marked markAtOnce(EffectRow row, long nowNanos) {
    Terms terms = row.intent().terms();
    boolean free =
        !fates.histories().mayHaveSent(row)
            && (terms == null || !ports.isOverdue(terms))
            && permits.isFree(used())
            && isClear(nowNanos);
    return free ? protocol.mark() : null;
  }

  /** Takes an effect that was emitted with its mark. */
  public void awaitFirstMark(OpenEffect effect) {
    effect.onPermitted(permits.takeExempt());
    awaitMark(effect);
  }

  /** Sends an effect once its mark has committed. */
  private void awaitMark(OpenEffect effect) {
    effect.awaitMark();
    marking.add(effect);
  }

  /**
   * Sends or marks the effect whose turn it is. Returns false if there is none, or no room for it.
   */
  private boolean startNext(long nowNanos) {
    boolean scarce = isScarce(nowNanos);
    if (scarce) {
      ready.holdUpByKey(!permits.isSlowed(), nowNanos);
    }
    Permit permit =
        permits.acquire(
            ready.sendable(Line.NEW),
            ready.sendable(Line.BACKLOG),
            ready.sendable(Line.RETRY),
            used(),
            nowNanos);
    if (permit == null) {
      ready.holdUp(!permits.isSlowed());
      return false;
    }
    OpenEffect effect = ready.take(permit.line(), scarce);
    CallStep step = fates.next(effect);
    if (step != Action.MARK && step != Action.SEND) {
      permits.release(permit);
      scheduler.onNoCall(effect, step);
      return true;
    }
    long waitNanos = waitNanos(effect, nowNanos);
    if (waitNanos != MAY_START) {
      permits.release(permit);
      scheduler.backOff(effect, waitNanos);
      return true;
    }
    effect.onPermitted(permit);
    if (step == Action.MARK) {
      fates.mark(effect);
      if (progress.logState(effect)) {
        awaitMark(effect);
        return true;
      }
    }
    send(effect);
    return true;
  }

  /** How long the effect whose turn it is must back off, or {@link #MAY_START}. */
  private long waitNanos(OpenEffect effect, long nowNanos) {
    if (isHeld()) {
      return 0;
    } else if (needsItsAnswer(effect) && holdsUnrepeatable(nowNanos)) {
      return HOLD_NANOS;
    }
    return !isCostlyTrial(effect) || destinationState.address().isCostlyTrialDue(nowNanos)
        ? MAY_START
        : SPARED_NANOS;
  }

  /** A trial that fails leaves its effect unknown, unless the provider honours its key. */
  private boolean isCostlyTrial(OpenEffect effect) {
    return effect.isUnrepeatable && destinationState.address().whyOpen() != null;
  }

  private boolean isHeld() {
    return destinationState.holds().stop(Hold.Scope.EFFECTS);
  }

  /** If the rules' answer changes once a sender has the call, {@link #stopOf} tells it so. */
  private void send(OpenEffect effect) {
    if (fates.next(effect) != Action.SEND
        || isHeld()
        || (needsItsAnswer(effect) && holdsUnrepeatable(ports.nanos()))
        // The trial is taken last, so that a mark which is lifted unused does not spend it.
        || (isCostlyTrial(effect) && !destinationState.address().takeCostlyTrial(ports.nanos()))) {
      giveUpAttempt(effect);
      progress.betweenAttempts(effect, 0);
      scheduler.backOff(effect, 0);
      return;
    }
    effect.startCall();
    inFlight++;
    countIfUnrepeatable(effect, 1);
    counts.sent++;
    memory.addActive(effect.bytes());
    ports.sender().send(destinationState.channel(), protocol.call(effect, stopOf(effect)), this);
  }

  CallStop stopOf(OpenEffect effect) {
    Terms deadline = fates.deadlineOf(effect);
    StoppedCalls stopped = destinationState.stoppedCalls();
    return deadline == null ? stopped : stopped.orOverdue(ports, deadline);
  }

  /** Such a call holds memory for its answer, since the disk may be full by the time that comes. */
  private void countIfUnrepeatable(OpenEffect effect, int change) {
    if (needsItsAnswer(effect)) {
      unrepeatableInFlight += change;
      memory.holdForAnswers((long) change * ServiceAnswer.MAX_BODY_BYTES);
    }
  }

  private boolean hasRoomForCall() {
    return memory.hasRoomForCall()
        && spooled.isEmpty()
        && (!hasUnrepeatableCalls() || memory.mayHoldMoreForAnswers())
        && hasRoomForAnswers(inFlight());
  }

  /**
   * An answer that finds no memory goes to the spool. On a disk that is short, a third party gets
   * only as many calls as those two have room for at their largest. The disk's reserve counts,
   * since waiting calls hold back the expiry that would free it. Handlers and other queues may take
   * that first, so it does not count for calls that cannot be repeated.
   */
  private boolean hasRoomForAnswers(int calls) {
    DiskRoom disk = ports.diskRoom();
    return protocol.keepsAnswers()
        || !disk.isShort()
        || memory.couldKeep(
            (long) calls * ServiceAnswer.MAX_BODY_BYTES,
            atMostOnce || hasUnrepeatableCalls() ? 0 : disk.forSpool());
  }

  /** Takes answers back from the spool, for as long as they find memory. */
  public void readSpooled() {
    long startNanos = ports.nanos();
    while (!spooled.isEmpty()
        && memory.hasRoomForResponse()
        && ports.nanos() - startNanos <= SLICE_NANOS) {
      spooled.passOldestTo(this::onEnded);
    }
  }

  public int spooled() {
    return spooled.size();
  }

  public void stop() {
    destinationState.stoppedCalls().onViewEnded();
    spooled.discardAll();
  }

  @Override
  public void accept(long sequence, Result.OfSend result) {
    if (log.isStopped()) {
      return;
    } else if (!(result instanceof Result.WithBody response) || memory.hasRoomForResponse()) {
      onEnded(sequence, result);
    } else {
      keepOrSpool(sequence, response);
    }
  }

  /** A body that exceeds the room which its call holds is cut to that size when it is judged. */
  private void keepOrSpool(long sequence, Result.WithBody response) {
    boolean holdsRoom = holdsRoomForAnswer(sequence);
    int bytes = response.body().length;
    if (holdsRoom && bytes <= ServiceAnswer.MAX_BODY_BYTES) {
      onEnded(sequence, response);
    } else if (!spooled.add(sequence, response)) {
      onEnded(sequence, holdsRoom || memory.hasRoomForAnswer(bytes) ? response : SpoolFile.LOST);
      log.requestWork(Urgency.PROMPT);
    }
  }

  private boolean holdsRoomForAnswer(long sequence) {
    return hasUnrepeatableCalls()
        && slots.get(sequence) == null
        && needsItsAnswer(calling(sequence));
  }

  private void onEnded(long sequence, Result.OfSend result) {
    if (result instanceof Result.WithBody response) {
      memory.addAnswer(response.body().length);
    }
    // A failure may have to stop other calls, and effects may be waiting for any call to end.
    boolean urgent =
        result instanceof Result.Failure || (inFlight() >= halfConcurrency && ready.size() > 0);
    ended.add(this, sequence, result, urgent);
  }

  @Override
  public @Nullable Slot slotOf(long sequence) {
    return slots.get(sequence);
  }

  private OpenEffect calling(long sequence) {
    return Objects.requireNonNull(table.get(sequence), "the effect is open");
  }

  @Override
  public void judge(long sequence, Result.OfSend result, long nowNanos) {
    if (result instanceof Result.WithBody reply) {
      memory.addAnswer(-reply.body().length);
    }
    Slot slot = slots.get(sequence);
    if (slot != null && successes.tryAccept(slot, result, nowNanos)) {
      acknowledgements.requestTurn();
      return;
    }
    OpenEffect effect = calling(sequence);
    OpenEffect sample = samples.remove(sequence);
    if (sample != null) {
      effect.onCalled(sample.calledNanos());
    }
    inFlight--;
    countIfUnrepeatable(effect, -1);
    effect.onCallEnded(nowNanos);
    destinationState.stoppedCalls().onCallEnded(effect.sequence);
    memory.addActive(-effect.bytes());
    verdicts.apply(effect, result, nowNanos);
  }
}
