package dev.semel.outbox.limit;

import dev.semel.base.Invariant;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.RateShared;
import dev.semel.primary.request.GroupRequest.ShareRate;
import java.util.Collections;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one destination queue may start a call. It keeps to the group's concurrency, and
 * asks the node's {@link CallGate}. A new effect's call to a service that is well takes no lock.
 *
 * <p>Calls that hang cannot take all of the concurrency. Retries get at most half, and the last
 * eighth is a reserve that new effects use one at a time. One that hangs there is passed after the
 * timeout divided by the reserve's size, so the first has timed out before the reserve is used up.
 */
public final class CallPermits {
  private static final int PARTS_FOR_RESERVE = 8;

  /** A queue is granted no more permits in a line than it can use in one turn. */
  private static final int MOST_WANTED = 256;

  private final CallGate gate;
  private final CallGate.Caller caller;
  private final int groupCount;
  private final int concurrency;
  private final int unreserved;
  private final long patienceNanos;

  // The exempt calls since the last report to the gate, which needs a lock.
  private int exemptStarted;
  private int exemptAnswered;

  /** The count of failed effects that the gate knows. */
  private long failed;

  /** How many permits of each kind have not come back. */
  private final int[] held = new int[Permit.values().length];

  private int newInRow;

  /** Whether the last call in the reserve has yet to end, and when it began. */
  private boolean reserveIsBusy;

  private long reservedNanos;

  /** Whether the gate may have this queue in its lines, and has been asked since the last tick. */
  private boolean inLine;

  private boolean asked;

  private int drains;
  private long tickNanos;
  private long tickBusyNanos;

  public CallPermits(DestinationLimits limits, GroupId group, long nowNanos, long busyNanos) {
    tickNanos = nowNanos;
    tickBusyNanos = busyNanos;
    gate = limits.gate(group.group(), tickNanos);
    caller = gate.join(group.group(), tickNanos);
    groupCount = group.groupCount();
    Destination destination = limits.destination();
    concurrency = destination.concurrency();
    int reserve = concurrency / PARTS_FOR_RESERVE;
    unreserved = concurrency - reserve;
    patienceNanos = destination.timeout().toNanos() / Math.max(1, reserve);
  }

  /**
   * Whether effects must be chosen among, for want of concurrency or after failures.
   *
   * @param used how much of the group's concurrency is taken
   */
  public boolean isScarce(int used) {
    return used >= unreserved || gate.isSlowed();
  }

  /** Whether failures have made new effects wait for permits. */
  public boolean isSlowed() {
    return gate.isSlowed();
  }

  /** Whether a new effect may be called for without waiting for any turn. */
  public boolean isFree(int used) {
    return used < unreserved && gate.isFree();
  }

  /** Takes the permit that {@link #isFree} has just promised. */
  public Permit takeExempt() {
    return hold(Permit.EXEMPT);
  }

  /** Takes the permits of a run of calls. */
  public void takeExempt(int calls) {
    held[Permit.EXEMPT.ordinal()] += calls;
    exemptStarted += calls;
  }

  /** Takes a permit for one of the effects that wait in each line, if a call may start. */
  public @Nullable Permit acquire(
      int newEffects, int backlog, int retries, int used, long nowNanos) {
    int room = Math.min(unreserved - used, MOST_WANTED);
    if (room <= 0) {
      return acquireReserved(newEffects > 0 && used < concurrency, nowNanos);
    }
    int retryRoom = Math.min(room, Math.ceilDiv(concurrency, 2) - held[Permit.RETRY.ordinal()]);
    int retryCalls = Math.min(retries, retryRoom);
    boolean free = newEffects > 0 && gate.isFree();
    if (free && (newInRow < CallGate.NEW_IN_A_ROW || backlog + retryCalls == 0)) {
      newInRow = Math.min(newInRow + 1, CallGate.NEW_IN_A_ROW);
      return hold(Permit.EXEMPT);
    }
    newInRow = 0;
    Permit permit =
        ask(free ? 0 : Math.min(newEffects, room), Math.min(backlog, room), retryCalls, nowNanos);
    return permit == null && free ? hold(Permit.EXEMPT) : permit;
  }

  /** Takes back a permit that was not used, or whose call says nothing of the service's health. */
  public void release(Permit permit) {
    giveBack(permit);
    gate.release(permit);
  }

  /** Counts the second call of an attempt, which keeps its permit, towards the declared rate. */
  public void onSecondCall() {
    gate.onSecondCall();
  }

  public void onAnswer(Permit permit, int attempts, long calledNanos, long nowNanos) {
    giveBack(permit);
    reserveIsBusy &= calledNanos - reservedNanos < 0;
    if (permit == Permit.EXEMPT) {
      exemptAnswered++;
    } else {
      gate.onAnswer(permit, attempts, calledNanos, nowNanos);
    }
  }

  /** If not, the time at which an exempt call was made changes nothing. */
  public boolean isReserveBusy() {
    return reserveIsBusy;
  }

  public void onFailure(Permit permit, FailedCall call, long nowNanos) {
    giveBack(permit);
    reserveIsBusy &= call.calledNanos() - reservedNanos < 0;
    report(failed, nowNanos);
    gate.onFailure(permit, call, nowNanos);
  }

  /** How many of the node's queues drain to this address, or 1 if none does. */
  public int drains() {
    return Math.max(1, drains);
  }

  /**
   * Reports to the node's gate.
   *
   * @param draining whether a backlog or retries wait
   * @param failedEffects how many effects wait for another attempt, whether or not it is due
   * @param hasRoom whether all that follows a call keeps up, so that more of those may be made
   */
  public void tick(
      boolean draining, long failedEffects, boolean hasRoom, long nowNanos, long busyNanos) {
    report(failedEffects, nowNanos);
    if (inLine && !asked) {
      gate.withdraw(caller);
    }
    inLine = asked;
    asked = false;

    long nanos = nowNanos - tickNanos;
    drains =
        gate.tick(
            caller,
            draining,
            hasRoom,
            nanos,
            nanos - Math.max(0, busyNanos - tickBusyNanos),
            nowNanos);
    tickNanos = nowNanos;
    tickBusyNanos = busyNanos;
  }

  /**
   * Renews the node's share of the declared rate through {@code ask}, if that is due. A primary
   * that is not {@code inContact} with a majority claims none, since its successor may need it.
   */
  public void renewRate(
      int node, boolean inContact, BiConsumer<ShareRate, Consumer<GroupReply>> ask, long nowNanos) {
    if (!inContact) {
      gate.onCutOff(caller);
      return;
    }
    ShareRate request = gate.isFree() ? null : gate.rateRequest(caller, node, groupCount, nowNanos);
    if (request != null) {
      ask.accept(
          request,
          reply -> {
            if (reply instanceof RateShared(int share)) {
              gate.onRateShared(request, share);
            }
          });
    }
  }

  public void close() {
    gate.leave(
        caller,
        Stream.of(Permit.values())
            .flatMap(permit -> Collections.nCopies(held[permit.ordinal()], permit).stream())
            .toList(),
        failed);
  }

  private @Nullable Permit acquireReserved(boolean wanted, long nowNanos) {
    boolean may = wanted && (!reserveIsBusy || nowNanos - reservedNanos >= patienceNanos);
    Permit permit = ask(may ? 1 : 0, 0, 0, nowNanos);
    if (permit != null) {
      reserveIsBusy = true;
      reservedNanos = nowNanos;
    }
    return permit;
  }

  private @Nullable Permit ask(int newCalls, int backlogCalls, int retryCalls, long nowNanos) {
    asked = true;
    Permit permit = gate.acquire(caller, newCalls, backlogCalls, retryCalls, nowNanos);
    return permit == null ? null : hold(permit);
  }

  private Permit hold(Permit permit) {
    held[permit.ordinal()]++;
    exemptStarted += permit == Permit.EXEMPT ? 1 : 0;
    return permit;
  }

  private void report(long failedNow, long nowNanos) {
    if ((exemptStarted | exemptAnswered) != 0 || failedNow != failed) {
      gate.report(exemptStarted, exemptAnswered, failedNow - failed, nowNanos);
      exemptStarted = 0;
      exemptAnswered = 0;
      failed = failedNow;
    }
  }

  private void giveBack(Permit permit) {
    Invariant.check(--held[permit.ordinal()] >= 0, "a permit comes back once");
  }
}
