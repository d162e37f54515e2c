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
import org.jspecify.annotations.Nullable;

/**
 * All that the records say about one order, and the rules for it. Records come from many streams in
 * any order, so they are only gathered until the order is judged. Sets of actions are bits.
 */
final class AuditedOrder {
  private static final Action[] ACTIONS = Action.values();
  private static final int APPROVALS = bit(CHARGE) | bit(RESERVE_STOCK);
  private static final int FULFILMENT = bit(BOOK_COURIER) | bit(OPEN_TICKET) | bit(CONFIRM);
  private static final int CHANNELS = bit(EMAIL) | bit(SMS) | bit(PUSH);
  private static final Action[] HOLDS = {CHARGE, RESERVE_STOCK, BOOK_COURIER, OPEN_TICKET};
  private static final Action[] UNDOS = {REFUND, RELEASE_STOCK, CANCEL_COURIER, VOID_TICKET};

  final long number;
  final Command place = new Command();
  final Command cancel = new Command();

  /** The first request that placed it; null while only calls have been seen. */
  @Nullable Sent placement;

  /** Commands about it that have not ended, or that its shopper still means to send. */
  int awaitedRequests;

  long cancelSentMicros = Long.MAX_VALUE;

  /** Whether it has been counted in the timeline as settled. */
  boolean counted;

  private final @Nullable LedgerRecord[] calls = new LedgerRecord[ACTIONS.length];
  private int accepted;
  private int declined;

  AuditedOrder(long number) {
    this.number = number;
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
    calls[call.action().ordinal()] = call;
  }

  List<Action> actions() {
    return names(accepted);
  }

  /** Whether every call that is due so far has been accepted. */
  boolean settled() {
    return placement != null && accepted != 0 && missing() == 0;
  }

  /** Whether no further record about it is to be expected, so that it can be judged. */
  boolean finished() {
    // A cancel may or may not have come in time to stop the fulfilment. Only the end can tell.
    boolean mayYetBeFulfilled = approved() && (accepted & FULFILMENT) == 0;
    boolean mayYetBeCancelled = cancel.mayHaveRun() && !abandoned();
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
    return placement != null && (place.answered() || accepted != 0) && missing() != 0;
  }

  /** When the last of its calls was answered. */
  long settledMicros() {
    return answeredMicros(accepted);
  }

  /**
   * Gives the timeline each call's delay from its cause, which is the client's request or the last
   * approval. The commit lies in between, so this is an upper bound on the delay from the commit.
   */
  void measureDispatch(Sent sent, Timeline timeline) {
    long approvedMicros = answeredMicros(APPROVALS);
    for (LedgerRecord call : calls) {
      if (call != null && (bit(call.action()) & (APPROVALS | FULFILMENT | CHANNELS)) != 0) {
        long cause = (bit(call.action()) & APPROVALS) != 0 ? sent.micros() : approvedMicros;
        timeline.dispatched(cause, call.arrivedMicros() - cause);
      }
    }
  }

  /** Reports what is wrong with it. Clocks may differ by {@code slackMicros}. */
  void judge(Sent sent, long slackMicros, Violations violations) {
    if (owesCalls()) {
      violations.add(LOST, number, "never had " + names(missing()) + "; had " + actions());
    }
    for (LedgerRecord call : calls) {
      String flaw = call == null ? null : flaw(call, sent, slackMicros);
      if (call != null && flaw != null) {
        violations.add(INVENTED, number, "had " + call.action() + " " + flaw);
      }
    }
  }

  private @Nullable String flaw(LedgerRecord call, Sent sent, long slackMicros) {
    long latest = call.arrivedMicros() + slackMicros;
    int action = bit(call.action());
    if (!place.mayHaveRun()) {
      return "although the cluster refused the order";
    } else if (call.customer() != sent.customerHash()) {
      return "for another customer";
    } else if (call.amount() != sent.cents()) {
      return "for " + call.amount() + " cents, not " + sent.cents();
    } else if (latest < sent.micros()) {
      return "before it was submitted";
    } else if ((action & APPROVALS) != 0) {
      return null;
    } else if ((action & fulfilment(sent)) != 0) {
      boolean approved = doneBy(CHARGE, latest) && doneBy(RESERVE_STOCK, latest);
      return approved ? null : "before payment and stock were approved";
    }
    int undo = Arrays.asList(UNDOS).indexOf(call.action());
    if (undo < 0 && call.action() != CANCELLATION) {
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
    if (placement != null
        && approved()
        && (!abandoned || (accepted & fulfilment(placement)) != 0)) {
      due |= fulfilment(placement);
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
    return refusals != 0 || cancel.answered() || (cancel.mayHaveRun() && signsOfAnEnd != 0);
  }

  private boolean hadReasonToEndBy(long micros) {
    boolean reason = cancel.mayHaveRun() && cancelSentMicros <= micros;
    for (Action hold : HOLDS) {
      reason |= (declined & bit(hold)) != 0 && arrivedBy(hold, micros);
    }
    return reason;
  }

  private boolean doneBy(Action action, long micros) {
    return (declined & bit(action)) == 0 && arrivedBy(action, micros);
  }

  private boolean arrivedBy(Action action, long micros) {
    LedgerRecord call = calls[action.ordinal()];
    return call != null && call.arrivedMicros() <= micros;
  }

  private long answeredMicros(int actions) {
    long last = 0;
    for (LedgerRecord call : calls) {
      if (call != null && (bit(call.action()) & actions) != 0) {
        last = Math.max(last, call.arrivedMicros() + 1000L * call.delayMillis());
      }
    }
    return last;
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

  private static List<Action> names(int actions) {
    return Arrays.stream(ACTIONS).filter(action -> (actions & bit(action)) != 0).toList();
  }
}
