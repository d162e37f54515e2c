package dev.semel.outbox.send;

import dev.semel.calls.CallStep;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectCounts;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotRun;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.outbox.fate.CallFates;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.Permit;
import dev.semel.outbox.withdraw.Cancellations;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.DecisionLog;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Emits and sends one destination's effects while nothing is wrong, as {@link Slot}s. It knows no
 * failure and no wait: whenever a check fails, the slots become whole effects, and the other parts
 * go on with them. See journal/decisions/effects/straight-path.md.
 */
public final class StraightPath implements Dispatcher.Successes {
  /** A run is sent at once, so this bounds how far it can exceed a limit of time or memory. */
  private static final int LONGEST_RUN = 64;

  /** A deadline that passes stops its whole run, so a nearer one gets no slot. */
  private static final long LEAST_MILLIS_LEFT = 1000;

  /** A run ordinarily waits for one turn of its loop, which is shorter than this. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final Sequences sequences;
  private final DestinationState destinationState;
  private final Destination destination;
  private final int number;
  private final boolean isFenced;
  private final SlotTable slots;
  private final EffectCounts counts;
  private final CallFates fates;
  private final Cancellations cancellations;
  private final CallPermits permits;
  private final CallProtocol protocol;
  private final Dispatcher dispatcher;
  private final Acknowledgements acknowledgements;

  private int lastRunSize = 1;

  /** Whether the last dispatch ran out of time or met late handlers, and since when each has. */
  private boolean cutShort;

  private long cutShortNanos;
  private boolean isLate;

  public StraightPath(
      PrimaryPorts ports,
      DecisionLog log,
      Sequences sequences,
      DestinationState destinationState,
      EffectTable table,
      CallFates fates,
      Cancellations cancellations,
      CallPermits permits,
      CallProtocol protocol,
      Dispatcher dispatcher,
      Acknowledgements acknowledgements) {
    this.ports = ports;
    this.log = log;
    this.sequences = sequences;
    this.destinationState = destinationState;
    this.destination = destinationState.channel().destination();
    this.number = destinationState.channel().number();
    this.isFenced = destination.kind() == DestinationKind.FENCED;
    this.slots = table.slots();
    this.counts = table.counts();
    this.fates = fates;
    this.cancellations = cancellations;
    this.permits = permits;
    this.protocol = protocol;
    this.dispatcher = dispatcher;
    this.acknowledgements = acknowledgements;
  }

  /**
   * Decides an effect as a slot, if nothing would keep it waiting. Returns whether it did.
   *
   * @param mayCall whether the destination could be called at a time
   */
  public boolean tryEmit(
      EffectRow decided, int[] rowHashes, @Nullable LiveChain chain, LongPredicate mayCall) {
    if (!isOrdinary(decided) || !dispatcher.hasPermitForSlot()) {
      return false;
    }
    log.entry(); // So that the tip is the open entry.
    long sequence = sequences.issued() + 1;
    SlotRun run = slots.lastUnsentRun();
    EffectRow row;
    if (run != null && continues(run, sequence, decided)) {
      EffectRow first = run.sample.row();
      row = isFenced ? decided : decided.marked(first.nonce(), first.progress());
    } else {
      long nowNanos = ports.nanos();
      if (!mayCall.test(nowNanos) || !dispatcher.isClear(nowNanos) || !protocol.callsAlike()) {
        return false;
      }
      EffectProgress.Marked mark = protocol.mark();
      row = mark == null ? decided : decided.marked(Nonce.at(mark.wallMillis()), mark);
      run =
          new SlotRun(
              new OpenEffect(destinationState, sequence, row, log.tipOp()), lastRunSize + 2);
      run.sample.onEmitted(nowNanos);
      slots.begin(run);
    }
    log.entry().emit(number, row);
    Slot slot = new Slot(run, number, sequence, row, rowHashes, chain);
    sequences.issue(slot.hasHandler());
    slots.add(slot);
    protocol.addCall(run.calls(), sequence, row);
    counts.emitted++;
    return true;
  }

  /** Whether the rules treat it as they treat any other call that has just been emitted. */
  private boolean isOrdinary(EffectRow row) {
    return row.progress() instanceof EffectProgress.Plain plain
        && plain.dueMillis() == 0
        && row.repeats() == 0
        && !isDueSoon(row.intent().terms())
        && !row.intent().hasChosenKey()
        && (isFenced || destination.honoursKey(row.intent()))
        && !fates.histories().mayHaveSent(row);
  }

  private boolean isDueSoon(@Nullable Terms terms) {
    return terms != null
        && terms.hasDeadline()
        && ports.agreedTime().mayHavePassed(terms.notAfterMillis() - LEAST_MILLIS_LEFT);
  }

  /** A run is checked by its sample's deadline alone, so none of its calls has an earlier one. */
  private boolean continues(SlotRun run, long sequence, EffectRow row) {
    CallRun calls = run.calls();
    return run.sample.op() == log.tipOp()
        && calls.sequence(calls.size()) == sequence
        && calls.size() < LONGEST_RUN
        && (row.intent().terms() == null || deadlineOf(row) >= deadlineOf(run.sample.row()));
  }

  private static long deadlineOf(EffectRow row) {
    Terms terms = row.intent().terms();
    return terms != null && terms.hasDeadline() ? terms.notAfterMillis() : Long.MAX_VALUE;
  }

  /** Whether a run has committed, and waits for its calls. */
  private boolean hasCommitted() {
    SlotRun run = slots.firstUnsentRun();
    return run != null && log.mayLeave(run.sample.op());
  }

  /**
   * Sends the runs that have committed, as far as the loop has time for them and their answers. If
   * anything else stands in their way, all unsent slots become whole effects.
   */
  public void dispatch(long nowNanos, LongPredicate maySend) {
    for (boolean isFirst = true; hasCommitted(); isFirst = false) {
      if (awaitsHandlers()) {
        onCutShort(nowNanos);
        return;
      }
      if (!ports.mayCall() || (!isFirst && ports.nanos() - nowNanos > Dispatcher.SLICE_NANOS)) {
        onCutShort(nowNanos);
        ports.requestCalls();
        return;
      }
      SlotRun run = Objects.requireNonNull(slots.firstUnsentRun());
      if (maySend.test(nowNanos)
          && dispatcher.mayStart(run, nowNanos)
          && cancellations.isEmpty()
          && protocol.callsAlike()
          && fates.next(run.sample) == CallStep.Action.SEND) {
        send(run);
      } else {
        slots.promoteUnsent();
      }
    }
    cutShort = false;
    isLate = false;
  }

  private void onCutShort(long nowNanos) {
    cutShortNanos = cutShort ? cutShortNanos : nowNanos;
    cutShort = true;
    isLate = nowNanos - cutShortNanos > LATE_NANOS;
  }

  /** To promote slots for this would make an overloaded loop's calls dearer still. */
  private boolean awaitsHandlers() {
    return !acknowledgements.hasRoom() && acknowledgements.hasRoomButForSlots();
  }

  private void send(SlotRun run) {
    EffectCall first = protocol.call(run.sample, dispatcher.stopOf(run.sample));
    CallRun calls = slots.sendFirstRun();
    lastRunSize = calls.size();
    permits.takeExempt(calls.size());
    counts.sent += calls.size();
    ports.sender().sendRun(destinationState.channel(), first, calls, dispatcher);
  }

  /** For how long the oldest slot has waited, or 0 if none has committed. */
  public long freshNanos(long nowNanos) {
    SlotRun run = slots.firstUnsentRun();
    return run != null && hasCommitted() ? nowNanos - run.sample.dueNanos() : 0;
  }

  /**
   * Whether a slot has waited for its turn so long that {@link #behindNanos} is worth following.
   */
  public boolean isLate() {
    return isLate;
  }

  /** For how long a slot has waited only because the loop had no time for calls or handlers. */
  public long behindNanos(long nowNanos) {
    return cutShort ? Math.min(nowNanos - cutShortNanos, freshNanos(nowNanos)) : 0;
  }

  @Override
  public boolean tryAccept(Slot slot, Result.OfSend result, long nowNanos) {
    ServiceAnswer answer = protocol.successOf(slot.sequence(), slot.row(), result);
    if (answer == null) {
      return false;
    }
    // The run has left the cache, so it is read only if need be.
    long calledNanos = permits.isReserveBusy() ? slot.run.sample.calledNanos() : nowNanos;
    permits.onAnswer(Permit.EXEMPT, 1, calledNanos, nowNanos);
    slots.onSucceeded(slot, answer, nowNanos);
    return true;
  }
}
