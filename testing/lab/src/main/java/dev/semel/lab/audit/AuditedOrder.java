package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.DUPLICATE;
import static dev.semel.lab.audit.Violations.Kind.INVENTED;
import static dev.semel.lab.audit.Violations.Kind.LOST;
import static dev.semel.lab.record.Action.BOOK_COURIER;
import static dev.semel.lab.record.Action.CANCELLATION;
import static dev.semel.lab.record.Action.CANCEL_COURIER;
import static dev.semel.lab.record.Action.CHARGE;
import static dev.semel.lab.record.Action.CONFIRM;
import static dev.semel.lab.record.Action.EMAIL;
import static dev.semel.lab.record.Action.OPEN_TICKET;
import static dev.semel.lab.record.Action.PUSH;
import static dev.semel.lab.record.Action.REFUND;
import static dev.semel.lab.record.Action.RELEASE_STOCK;
import static dev.semel.lab.record.Action.RESERVE_STOCK;
import static dev.semel.lab.record.Action.SMS;
import static dev.semel.lab.record.Action.VOID_TICKET;

import dev.semel.lab.record.Action;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.ClientRecord.Sent;
import dev.semel.lab.record.LedgerRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that the records say about one order, and the rules for it. Records come from many streams in
 * any order, so they are only gathered until the order is judged. Sets of actions are bits.
 *
 * <p>An outage keeps tens of millions of orders open, so one that waits for an approval takes about
 * 100 bytes, and keeps none of its records.
 */
final class AuditedOrder {
  private static final Action[] ACTIONS = Action.values();
  private static final int APPROVALS = bit(CHARGE) | bit(RESERVE_STOCK);
  private static final int FULFILMENT = bit(BOOK_COURIER) | bit(OPEN_TICKET) | bit(CONFIRM);
  private static final int CHANNELS = bit(EMAIL) | bit(SMS) | bit(PUSH);
  private static final Action[] HOLDS = {CHARGE, RESERVE_STOCK, BOOK_COURIER, OPEN_TICKET};
  private static final Action[] UNDOS = {REFUND, RELEASE_STOCK, CANCEL_COURIER, VOID_TICKET};

  /** A call is packed in a long: its arrival, counted from the placement, and then its delay. */
  private static final int DELAY_BITS = Character.SIZE;

  private static final long LONGEST_MICROS = Long.MAX_VALUE >> DELAY_BITS;

  private record Cancel(Command command, long sentMicros) {}

  final long number;
  final Command place = new Command();

  /** Commands about it that have not ended, or that its shopper still means to send. */
  int awaitedRequests;

  /** Whether it has been counted in the timeline as settled. */
  boolean counted;

  /** Whether it is counted among the orders that are owed a call. */
  boolean countedAsOwing;

  // From the first request that placed it.
  private final long sentMicros;
  private final int customerHash;
  private final int cents;
  private final char fulfilment;

  private @Nullable Cancel cancel;
  private long chargeCall;
  private long reserveCall;

  /** The calls other than the two approvals, by action; null until there is one. */
  private long @Nullable [] laterCalls;

  private int accepted;
  private int declined;

  /** The calls that have been reported for naming the wrong customer or amount. */
  private int mismatched;

  AuditedOrder(Sent placement) {
    number = placement.order();
    sentMicros = placement.micros();
    customerHash = placement.customerHash();
    cents = placement.cents();
    fulfilment = (char) fulfilment(placement);
    awaitedRequests = placement.has(Facts.WILL_RESUBMIT) ? 2 : 1;
  }

  /** Notes that a request to cancel it has left, and gives that command. */
  Command cancelSent(long micros) {
    if (cancel == null || !cancel.command.mayHaveRun()) {
      cancel = new Cancel(cancel == null ? new Command() : cancel.command, micros);
    }
    return cancel.command;
  }

  Command cancel() {
    return Objects.requireNonNull(cancel).command;
  }

  /** Reads its objects, and returns any number that depends on them. */
  long touch() {
    return number
        + accepted
        + (place.answered() ? 1 : 0)
        + (laterCalls == null ? 0 : laterCalls[0]);
  }

  /** Notes a call that a service accepted. Calls count by kind, whatever their effect IDs. */
  void accept(LedgerRecord call, Violations violations) {
    int action = bit(call.action());
    if ((accepted & action) != 0) {
      violations.add(DUPLICATE, number, "had " + call.action() + " accepted twice");
      return;
    }
    accepted |= action;
    declined |= call.answer() == LedgerRecord.Answer.DECLINED ? action : 0;
    keep(call);
    if (call.customer() != customerHash || call.amount() != cents) {
      mismatched |= action;
      String flaw =
          call.customer() != customerHash
              ? "for another customer"
              : "for " + call.amount() + " cents, not " + cents;
      violations.add(INVENTED, number, "had " + call.action() + " " + flaw);
    }
  }

  /** Whether every call that is due so far has been accepted. */
  boolean settled() {
    return accepted != 0 && missing() == 0;
  }

  /** Whether no further record about it is to be expected, so that it can be judged. */
  boolean finished() {
    // A cancel may or may not have come in time to stop the fulfilment. Only the end can tell.
    boolean mayYetBeFulfilled = approved() && (accepted & FULFILMENT) == 0;
    boolean mayYetBeCancelled = cancelMayHaveRun() && !abandoned();
    return awaitedRequests == 0 && settled() && !mayYetBeFulfilled && !mayYetBeCancelled;
  }

  /**
   * Whether the cluster said of every request that it was not applied, and no service has had a
   * call for it.
   */
  boolean refused() {
    return awaitedRequests == 0 && !place.mayHaveRun() && accepted == 0;
  }

  /** Whether a call is due and has not been made. */
  boolean owesCalls() {
    return (place.answered() || accepted != 0) && missing() != 0;
  }

  boolean hadACallBy(long micros) {
    return Arrays.stream(ACTIONS).anyMatch(action -> arrivedBy(action, micros));
  }

  /** When the last of its calls was answered. */
  long settledMicros() {
    return answeredMicros(accepted);
  }

  /**
   * Gives the timeline each call's delay from its cause, which is the client's request or the last
   * approval. The commit lies in between, so this is an upper bound on the delay from the commit.
   */
  void measureDispatch(Timeline timeline) {
    long approvedMicros = answeredMicros(APPROVALS);
    for (int rest = accepted & (APPROVALS | FULFILMENT | CHANNELS); rest != 0; rest &= rest - 1) {
      Action action = first(rest);
      long cause = (bit(action) & APPROVALS) != 0 ? sentMicros : approvedMicros;
      timeline.dispatched(cause, arrivedMicros(action) - cause);
    }
  }

  /** Reports what is wrong with it. Clocks may differ by {@code slackMicros}. */
  void judge(long slackMicros, Violations violations) {
    if (owesCalls()) {
      violations.add(LOST, number, "never had " + names(missing()) + "; had " + names(accepted));
    }
    for (int rest = accepted & ~mismatched; rest != 0; rest &= rest - 1) {
      String flaw = flaw(first(rest), slackMicros);
      if (flaw != null) {
        violations.add(INVENTED, number, "had " + first(rest) + " " + flaw);
      }
    }
  }

  private @Nullable String flaw(Action call, long slackMicros) {
    long latest = arrivedMicros(call) + slackMicros;
    int action = bit(call);
    if (!place.mayHaveRun()) {
      return "although the cluster refused the order";
    } else if (latest < sentMicros) {
      return "before it was submitted";
    } else if ((action & APPROVALS) != 0) {
      return null;
    } else if ((action & fulfilment) != 0) {
      boolean approved = doneBy(CHARGE, latest) && doneBy(RESERVE_STOCK, latest);
      return approved ? null : "before payment and stock were approved";
    }
    int undo = Arrays.asList(UNDOS).indexOf(call);
    if (undo < 0 && call != CANCELLATION) {
      return "which it did not ask for";
    } else if (!hadReasonToEndBy(latest)) {
      return "before any decline or cancel";
    }
    return undo < 0 || doneBy(HOLDS[undo], latest) ? null : "with nothing to undo";
  }

  private int missing() {
    int due = APPROVALS;
    boolean abandoned = abandoned();
    // The fulfilment is one decision: any part of it makes the rest due.
    if (approved() && (!abandoned || (accepted & fulfilment) != 0)) {
      due |= fulfilment;
    }
    if (abandoned) {
      due |= bit(CANCELLATION);
      for (int i = 0; i < HOLDS.length; i++) {
        due |= (accepted & ~declined & bit(HOLDS[i])) != 0 ? bit(UNDOS[i]) : 0;
      }
    }
    return due & ~accepted;
  }

  private boolean approved() {
    return (accepted & ~declined & APPROVALS) == APPROVALS;
  }

  private boolean abandoned() {
    int refusals = declined & (APPROVALS | bit(BOOK_COURIER) | bit(OPEN_TICKET));
    int signsOfAnEnd = accepted & ~(APPROVALS | FULFILMENT | CHANNELS);
    boolean cancelled = cancel != null && cancel.command.answered();
    return refusals != 0 || cancelled || (cancelMayHaveRun() && signsOfAnEnd != 0);
  }

  private boolean cancelMayHaveRun() {
    return cancel != null && cancel.command.mayHaveRun();
  }

  private boolean hadReasonToEndBy(long micros) {
    boolean reason = cancel != null && cancelMayHaveRun() && cancel.sentMicros <= micros;
    for (Action hold : HOLDS) {
      reason |= (declined & bit(hold)) != 0 && arrivedBy(hold, micros);
    }
    return reason;
  }

  private boolean doneBy(Action action, long micros) {
    return (declined & bit(action)) == 0 && arrivedBy(action, micros);
  }

  private boolean arrivedBy(Action action, long micros) {
    return (accepted & bit(action)) != 0 && arrivedMicros(action) <= micros;
  }

  private long answeredMicros(int actions) {
    long last = 0;
    for (int rest = accepted & actions; rest != 0; rest &= rest - 1) {
      int delayMillis = (char) packedCall(first(rest));
      last = Math.max(last, arrivedMicros(first(rest)) + 1000L * delayMillis);
    }
    return last;
  }

  private long arrivedMicros(Action action) {
    return sentMicros + (packedCall(action) >> DELAY_BITS);
  }

  private void keep(LedgerRecord call) {
    long after = Math.clamp(call.arrivedMicros() - sentMicros, -LONGEST_MICROS, LONGEST_MICROS);
    long packed = (after << DELAY_BITS) | (char) call.delayMillis();
    switch (call.action()) {
      case CHARGE -> chargeCall = packed;
      case RESERVE_STOCK -> reserveCall = packed;
      default -> {
        if (laterCalls == null) {
          laterCalls = new long[ACTIONS.length];
        }
        laterCalls[call.action().ordinal()] = packed;
      }
    }
  }

  private long packedCall(Action action) {
    return switch (action) {
      case CHARGE -> chargeCall;
      case RESERVE_STOCK -> reserveCall;
      default -> Objects.requireNonNull(laterCalls)[action.ordinal()];
    };
  }

  private static int fulfilment(Sent sent) {
    return FULFILMENT
        | (sent.has(Facts.EMAIL) ? bit(EMAIL) : 0)
        | (sent.has(Facts.SMS) ? bit(SMS) : 0)
        | (sent.has(Facts.PUSH) ? bit(PUSH) : 0);
  }

  private static int bit(Action action) {
    return 1 << action.ordinal();
  }

  private static Action first(int actions) {
    return ACTIONS[Integer.numberOfTrailingZeros(actions)];
  }

  private static List<Action> names(int actions) {
    return Arrays.stream(ACTIONS).filter(action -> (actions & bit(action)) != 0).toList();
  }
}
