package dev.semel.outbox.limit;

import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest.ShareRate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands out the permits for one node's calls to one address, as far as the {@link Window}, the
 * breaker, the declared rate and the node's {@link SpareTime} allow. While calls wait, new effects
 * get three in four, the backlog and retries halve the rest, and groups take turns. Thread-safe.
 */
final class CallGate {
  static final int NEW_IN_A_ROW = 3;

  /** One destination queue's place in one line. Only the gate reads or changes it. */
  static final class Ticket {
    private final SequencedSet<Ticket> line;

    /** The queue may be on another loop, so these wait until it next asks. */
    private final ArrayDeque<Permit> granted = new ArrayDeque<>(0);

    private int wanted;

    private Ticket(SequencedSet<Ticket> line) {
      this.line = line;
    }
  }

  /** One destination queue's tickets. */
  record Caller(int group, Ticket newEffects, Ticket backlog, Ticket retries) {}

  final AddressState address;
  private final Window window;
  private final SpareTime spareTime = new SpareTime();
  private final @Nullable RateShare rate;
  private final List<Caller> callers = new ArrayList<>();

  /** The callers that hear no majority of their group. */
  private final Set<Caller> cutOff = new HashSet<>();

  /** The callers that have a backlog or retries. */
  private final Set<Caller> draining = new HashSet<>();

  // The tickets that want more than they have been granted. The first has the next turn.
  private final SequencedSet<Ticket> newEffects = new LinkedHashSet<>();
  private final SequencedSet<Ticket> backlog = new LinkedHashSet<>();
  private final SequencedSet<Ticket> retries = new LinkedHashSet<>();

  private int newInRow;
  private boolean retryGoesNext;

  /** The slots that the backlog and retries hold. */
  private int oldSlots;

  /** How many of the callers' effects wait for another attempt, in memory or in the store. */
  private long failedEffects;

  /** The permits that wait in tickets, and when one was last collected. */
  private int uncollected;

  private long collectedNanos;

  private volatile boolean limitsNew;

  CallGate(Destination destination, int index, long nowNanos) {
    address = new AddressState(destination.kind());
    window = new Window(destination.timeout().toNanos(), nowNanos);
    boolean limited = destination.callsPerSecond() != Destination.UNLIMITED;
    rate = limited ? new RateShare(destination, index, nowNanos) : null;
    collectedNanos = nowNanos;
  }

  /** Whether failures have made new effects wait for permits. It takes no lock. */
  boolean isSlowed() {
    return limitsNew || address.whyOpen() != null;
  }

  /** Whether a new effect may go without asking. It takes no lock. */
  boolean isFree() {
    return rate == null && !isSlowed();
  }

  synchronized Caller join(int group, long nowNanos) {
    if (callers.isEmpty() && rate != null) {
      rate.restart(nowNanos);
    }
    callers.add(
        new Caller(group, new Ticket(newEffects), new Ticket(backlog), new Ticket(retries)));
    return callers.getLast();
  }

  /** Frees the slots of a caller's calls in flight, whose results will never be reported. */
  synchronized void leave(Caller caller, List<Permit> held, long failed) {
    held.forEach(this::release);
    want(caller, 0, 0, 0);
    callers.remove(caller);
    cutOff.remove(caller);
    draining.remove(caller);
    failedEffects -= failed;
    window.setFull(false, false);
  }

  /** Notes how many calls a queue could start in each line, and returns a permit for one if any. */
  synchronized @Nullable Permit acquire(
      Caller caller, int newCalls, int backlogCalls, int retryCalls, long nowNanos) {
    if (!address.allowsCall(nowNanos)) {
      want(caller, 0, 0, 0); // The breaker may have opened since its permits were granted.
    }
    want(caller, newCalls, backlogCalls, retryCalls);
    if (rate != null && !rate.allowsCall(nowNanos)) {
      rate.onWaiting(newCalls + backlogCalls + retryCalls);
    }
    grant(nowNanos);
    Ticket old =
        caller.retries.granted.size() > caller.backlog.granted.size()
            ? caller.retries
            : caller.backlog;
    Ticket ticket =
        caller.newEffects.granted.size() > NEW_IN_A_ROW * old.granted.size()
            ? caller.newEffects
            : old;
    Permit permit = ticket.granted.poll();
    if (permit != null) {
      ticket.wanted--;
      uncollected--;
      collectedNanos = nowNanos;
    }
    return permit;
  }

  synchronized void withdraw(Caller caller) {
    want(caller, 0, 0, 0);
  }

  synchronized void release(Permit permit) {
    if (permit != Permit.EXEMPT) {
      window.release();
    }
    oldSlots -= permit.line() == Line.NEW ? 0 : 1;
  }

  synchronized void onSecondCall() {
    if (rate != null) {
      rate.spend(1);
    }
  }

  synchronized void onAnswer(Permit permit, int attempts, long calledNanos, long nowNanos) {
    release(permit);
    window.advance(nowNanos);
    window.onAnswer(attempts > 1, nowNanos - calledNanos);
  }

  synchronized void onFailure(Permit permit, FailedCall call, long nowNanos) {
    release(permit);
    window.advance(nowNanos);
    window.onFailure(permit, call);
    publish();
  }

  /** Takes a queue's exempt calls since its last report, and the rise in its failed effects. */
  synchronized void report(int started, int answered, long moreFailed, long nowNanos) {
    failedEffects += moreFailed;
    window.advance(nowNanos);
    window.onExemptCalls(started, answered);
  }

  /**
   * Takes what one queue's loop has done since that queue's last tick, and returns how many of the
   * node's queues have old effects that wait.
   */
  synchronized int tick(
      Caller caller, boolean drains, boolean hasRoom, long nanos, long idleNanos, long nowNanos) {
    if (drains) {
      draining.add(caller);
    } else if (!draining.isEmpty()) {
      draining.remove(caller);
    }
    // Each queue reports the same stretch of time. Only those that drain count, if there are any.
    if (drains || draining.isEmpty()) {
      double parts = 1e9 * (drains ? draining.size() : callers.size());
      spareTime.earn(nanos / parts, idleNanos / parts, hasRoom);
    }
    window.owe(failedEffects);
    grant(nowNanos);
    return draining.size();
  }

  /**
   * Notes that a caller may have been deposed, so its group's part of the rate is not this node's.
   */
  synchronized void onCutOff(Caller caller) {
    cutOff.add(caller);
  }

  /** The request for the node's share of the declared rate, if one is due. */
  synchronized @Nullable ShareRate rateRequest(
      Caller caller, int node, int groupCount, long nowNanos) {
    cutOff.remove(caller);
    if (rate == null || !rate.isRequestDue(nowNanos)) {
      return null;
    }
    int groups =
        (int)
            callers.stream()
                .filter(each -> !cutOff.contains(each))
                .mapToInt(Caller::group)
                .distinct()
                .count();
    return rate.request(node, groups, groupCount, nowNanos);
  }

  synchronized void onRateShared(ShareRate request, int share) {
    if (rate != null) {
      rate.onShared(request, share);
    }
  }

  private void want(Caller caller, int newCalls, int backlogCalls, int retryCalls) {
    want(caller.newEffects, newCalls);
    want(caller.backlog, backlogCalls);
    want(caller.retries, retryCalls);
  }

  private void want(Ticket ticket, int calls) {
    boolean waited = ticket.wanted > ticket.granted.size();
    ticket.wanted = calls;
    while (ticket.granted.size() > calls) {
      Permit unused = ticket.granted.remove();
      release(unused);
      count(unused, -1);
    }
    if (calls > ticket.granted.size()) {
      ticket.line.add(ticket);
    } else if (waited) {
      ticket.line.remove(ticket);
    }
  }

  /** Grants permits to the tickets that wait, until one of the limits is reached. */
  private void grant(long nowNanos) {
    window.advance(nowNanos);
    boolean full = false;
    while (!full && (rate == null || rate.allowsCall(nowNanos))) {
      boolean oldWaits = (!backlog.isEmpty() || !retries.isEmpty()) && spareTime.allowsCall();
      if (newEffects.isEmpty() && !oldWaits) {
        break;
      }
      boolean probe = uncollected == 0 && nowNanos - collectedNanos >= Window.BACK_OFF_NANOS;
      boolean newMayGo =
          !newEffects.isEmpty() && (probe || !window.limitsNew() || window.hasSlot());
      // Calls for old effects may hang, so they leave the last slot to new ones.
      boolean oldMayGo =
          oldWaits
              && (probe || (window.hasSlot() && (oldSlots == 0 || window.exceeds(oldSlots + 1))));
      if (address.whyOpen() != null && !(probe && address.allowsCall(nowNanos))) {
        full = true;
      } else if (newMayGo && (!oldMayGo || newInRow < NEW_IN_A_ROW)) {
        newInRow = Math.min(newInRow + 1, NEW_IN_A_ROW);
        grantNext(newEffects, window.limitsNew() ? Permit.NEW : Permit.EXEMPT);
      } else if (oldMayGo) {
        newInRow = 0;
        boolean retry = backlog.isEmpty() || (retryGoesNext && !retries.isEmpty());
        retryGoesNext = !retry;
        grantNext(retry ? retries : backlog, retry ? Permit.RETRY : Permit.BACKLOG);
      } else {
        full = true;
      }
    }
    window.setFull(full, !newEffects.isEmpty() || !backlog.isEmpty());
    publish();
  }

  private void grantNext(SequencedSet<Ticket> line, Permit permit) {
    Ticket ticket = line.removeFirst();
    ticket.granted.add(permit);
    if (ticket.granted.size() < ticket.wanted) {
      line.add(ticket);
    }
    if (permit != Permit.EXEMPT) {
      window.take();
    }
    oldSlots += permit.line() == Line.NEW ? 0 : 1;
    count(permit, 1);
  }

  /** Counts a permit as granted, with 1, or as taken back unused, with -1. */
  private void count(Permit permit, int sign) {
    uncollected += sign;
    if (permit.line() != Line.NEW) {
      spareTime.spend(sign);
    }
    if (rate != null) {
      rate.spend(sign);
    }
  }

  private void publish() {
    if (limitsNew != window.limitsNew()) {
      limitsNew = window.limitsNew(); // Written only when it changes, since every loop reads it.
    }
  }
}
