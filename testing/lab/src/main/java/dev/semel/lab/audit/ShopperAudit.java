package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.DUPLICATE;
import static dev.semel.lab.audit.Violations.Kind.INVENTED;
import static dev.semel.lab.audit.Violations.Kind.LOST;
import static dev.semel.lab.audit.Violations.Kind.NONLINEARIZABLE;

import dev.semel.lab.record.ClientRecord.Ended;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.Sent;
import dev.semel.lab.record.ClientRecord.Status;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.OrderNumber;
import dev.semel.lab.record.RestoreStep;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Audits the keys and orders of one shopper. It holds only the orders that are under way, judging
 * and dropping each as it finishes. A call that comes after that is a violation.
 */
final class ShopperAudit {
  private static final int CALLS_READ_AHEAD = 128;

  private record Pending(Sent sent, int floor) {}

  private final Violations violations;
  private final KeyCheck keys;
  private final Timeline timeline;
  private final LostCommands restore;
  private final OpenOrders orders = new OpenOrders();
  private final Int2ObjectOpenHashMap<Pending> pending = new Int2ObjectOpenHashMap<>();
  private final LongOpenHashSet refusedOrders = new LongOpenHashSet();

  /** Calls that were read before their orders' placements, if those ever come. */
  private List<LedgerRecord> earlyCalls = new ArrayList<>();

  private RestoreStep restoreStep = RestoreStep.NONE;
  private long highestSequence;
  private long ordersOwingCalls;
  private long slackMicros;

  /** Nothing reads it. It keeps the compiler from removing the reads that fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  ShopperAudit(Violations violations, KeyCheck keys, Timeline timeline) {
    this.violations = violations;
    this.keys = keys;
    this.timeline = timeline;
    restore = new LostCommands(keys, violations);
  }

  Timeline timeline() {
    return timeline;
  }

  void setClockSlack(long micros) {
    slackMicros = micros;
  }

  void onSent(Sent sent) {
    pending.put(sent.ticket(), new Pending(sent, keys.floor(sent.customer())));
    switch (sent.kind()) {
      case PLACE -> {
        AuditedOrder order = new AuditedOrder(sent);
        orders.add(order);
        highestSequence = OrderNumber.sequence(sent.order());
        keys.commandSent(sent.customer(), order.place);
      }
      case RESUBMIT -> keys.commandSent(sent.customer(), order(sent.order()).place);
      case CANCEL -> {
        AuditedOrder order = order(sent.order());
        keys.commandSent(sent.customer(), order.cancelSent(sent.micros()));
        countIfOwing(order);
      }
      case READ_CUSTOMER, READ_ORDER, READ_BACK -> {
        return;
      }
    }
    if (restoreStep == RestoreStep.HOLD) {
      order(sent.order()).awaitedRequests++; // Every command in this step is a retry.
    } else if (restoreStep == RestoreStep.REMEMBER && sent.kind() != Kind.RESUBMIT) {
      AuditedOrder order = order(sent.order());
      restore.sent(
          sent.customer(), order, sent.kind() == Kind.CANCEL ? order.cancel() : order.place);
    }
  }

  void onReached(RestoreStep step) {
    restoreStep = step;
    if (step == RestoreStep.RETRY) {
      orders.stream().toList().forEach(this::review);
    }
  }

  void onEnded(Ended ended) {
    Pending request = pending.remove(ended.ticket());
    Sent sent = request.sent;
    timeline.ended(sent, ended);
    if (ended.ending() == Ending.NONSENSE) {
      violations.add(NONLINEARIZABLE, sent.order(), "got an impossible answer to " + sent.kind());
    } else if (ended.ending() == Ending.NOT_FOUND) {
      violations.add(LOST, sent.order(), "was acknowledged, and not found by " + sent.kind());
    }
    switch (sent.kind()) {
      case PLACE, RESUBMIT, CANCEL -> commandEnded(sent, ended);
      case READ_CUSTOMER, READ_ORDER, READ_BACK -> readEnded(request, ended);
    }
  }

  /** The orders of some calls are first read in a row, so that their cache misses overlap. */
  void onAccepted(List<LedgerRecord> calls) {
    for (int from = 0; from < calls.size(); from += CALLS_READ_AHEAD) {
      int to = Math.min(calls.size(), from + CALLS_READ_AHEAD);
      for (int i = from; i < to; i++) {
        AuditedOrder order = orders.get(calls.get(i).order());
        touched += order == null ? 0 : order.touch();
      }
      for (int i = from; i < to; i++) {
        timeline.called(calls.get(i).arrivedMicros());
        match(calls.get(i));
      }
    }
  }

  /** Call after a page of the history, which may have had the placements that calls wait for. */
  void matchEarlyCalls() {
    List<LedgerRecord> waiting = earlyCalls;
    earlyCalls = new ArrayList<>();
    waiting.forEach(this::match);
  }

  /** How many orders still wait for a call that is due. */
  long ordersOwingCalls() {
    return ordersOwingCalls;
  }

  /** Judges what is left, once no more records will come. */
  Findings.RestoreLoss finish() {
    orders.stream().forEach(order -> order.judge(slackMicros, violations));
    earlyCalls.forEach(this::neverPlaced);
    return restore.finish(slackMicros);
  }

  private void match(LedgerRecord call) {
    long sequence = OrderNumber.sequence(call.order());
    AuditedOrder order = orders.get(call.order());
    if (order != null) {
      order.accept(call, violations);
      review(order);
    } else if (sequence > highestSequence) {
      earlyCalls.add(call);
    } else if (sequence == 0 || refusedOrders.contains(call.order())) {
      neverPlaced(call);
    } else {
      violations.add(DUPLICATE, call.order(), "had " + call.action() + " after all that was due");
    }
  }

  private void neverPlaced(LedgerRecord call) {
    violations.add(INVENTED, call.order(), "had " + call.action() + ", but was never placed");
  }

  private void commandEnded(Sent sent, Ended ended) {
    AuditedOrder order = order(sent.order());
    Command command = sent.kind() == Kind.CANCEL ? order.cancel() : order.place;
    order.awaitedRequests--;
    if (ended.ending() == Ending.REFUSED) {
      keys.commandRefused(sent.customer(), command);
    } else if (ended.ending() == Ending.ANSWERED) {
      if (sent.kind() != Kind.CANCEL && !command.answered()) {
        timeline.acknowledged(ended.micros());
      }
      if (sent.kind() == Kind.PLACE && sent.has(Facts.WILL_CANCEL)) {
        order.awaitedRequests++;
      }
      if (restoreStep == RestoreStep.REMEMBER && !command.answered()) {
        restore.firstAnswered(command, ended.micros());
      }
      keys.commandAnswered(sent.customer(), command, ended.version(), ended.digest());
    }
    review(order);
  }

  private void readEnded(Pending request, Ended ended) {
    Sent sent = request.sent;
    boolean answered = ended.ending() == Ending.ANSWERED;
    if (answered && restoreStep == RestoreStep.HOLD && sent.kind() == Kind.READ_CUSTOMER) {
      restore.restoredTo(sent.customer(), ended.version(), ended.micros());
    } else if (answered) {
      keys.readAnswered(sent.customer(), request.floor, ended.version());
    }
    if (sent.kind() == Kind.READ_CUSTOMER) {
      return;
    }
    if (answered && ended.digest() != sent.digest()) {
      violations.add(LOST, sent.order(), "was read back with other bytes");
    } else if (answered && !isPossible(ended.status(), sent)) {
      violations.add(NONLINEARIZABLE, sent.order(), "cannot have been " + ended.status());
    } else if (sent.has(Facts.LAST_TRY) && answered && !ended.status().isFinal()) {
      violations.add(LOST, sent.order(), "stayed " + ended.status() + " to the end");
    } else if (sent.has(Facts.LAST_TRY) && ended.ending().unanswered()) {
      violations.add(LOST, sent.order(), "could not be read back");
    }
  }

  private static boolean isPossible(Status status, Sent read) {
    return switch (status) {
      case PLACED -> !read.has(Facts.CANCEL_ANSWERED);
      case CONFIRMED, SETTLED -> !read.has(Facts.CANCEL_ANSWERED | Facts.BAD_CARD);
      case CANCELLED -> read.has(Facts.WILL_CANCEL);
      case DECLINED -> read.has(Facts.BAD_CARD);
      case SOLD_OUT, UNDELIVERABLE -> true;
      case NONE -> false;
    };
  }

  private void review(AuditedOrder order) {
    countIfOwing(order);
    if (order.countedAsOwing) {
      return;
    }
    if (!order.counted && order.place.answered() && order.settled()) {
      order.counted = true;
      timeline.settled(order.settledMicros());
      order.measureDispatch(timeline);
    }
    if (restoreStep == RestoreStep.REMEMBER || restoreStep == RestoreStep.HOLD) {
      return; // Its commands will be sent again.
    } else if (order.finished()) {
      order.judge(slackMicros, violations);
      orders.remove(order);
    } else if (order.refused()) {
      refusedOrders.add(order.number);
      orders.remove(order);
    }
  }

  private void countIfOwing(AuditedOrder order) {
    boolean owing = order.owesCalls();
    ordersOwingCalls += (owing ? 1 : 0) - (order.countedAsOwing ? 1 : 0);
    order.countedAsOwing = owing;
  }

  /** An order stays open until every command that its shopper means to send for it has ended. */
  private AuditedOrder order(long number) {
    return Objects.requireNonNull(orders.get(number), "a command for an order that is not open");
  }
}
