package dev.semel.lab.audit;

import dev.semel.lab.record.Action;
import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.Status;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.LedgerRecord.Answer;
import dev.semel.lab.record.OrderNumber;
import dev.semel.lab.record.RestoreStep;
import dev.semel.lab.record.RunDescription;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Writes the records of a made-up run of one customer, 10 ms apart, and audits them. */
final class Records {
  static final int CENTS = 4250;
  static final int CUSTOMER_HASH = 77;
  static final int DIGEST = 1234;

  private final List<ClientRecord> history = new ArrayList<>();
  private final List<LedgerRecord> ledger = new ArrayList<>();
  private final List<Object> inOrder = new ArrayList<>();
  private long micros = 10_000_000;
  private int tickets;
  private long orders;
  private int version;
  long view = 5;

  /** Whether the audit is told of third parties. */
  boolean thirdParties;

  /** The actions that go to a service which knows no views. */
  Predicate<Action> keyed = action -> thirdParties && action.mayGoToThirdParty();

  long clockSlackMicros;

  Records(boolean thirdParties) {
    this.thirdParties = thirdParties;
  }

  long newOrder() {
    return OrderNumber.of(0, ++orders);
  }

  /** Places an order, and has it acknowledged. */
  long placed(int facts) {
    long order = newOrder();
    answer(send(Kind.PLACE, order, facts), ++version);
    return order;
  }

  /** Places an order with all of its five calls. */
  long settled(int facts) {
    long order = placed(facts);
    done(order, Action.CHARGE, Action.RESERVE_STOCK);
    done(order, Action.BOOK_COURIER, Action.OPEN_TICKET, Action.CONFIRM);
    return order;
  }

  void cancelled(long order) {
    answer(send(Kind.CANCEL, order, 0), ++version);
  }

  int send(Kind kind, long order, int facts) {
    add(
        new ClientRecord.Sent(
            tick(), ++tickets, kind, facts, 0, CUSTOMER_HASH, order, CENTS, DIGEST));
    return tickets;
  }

  void answer(int ticket, int shownVersion) {
    end(ticket, Ending.ANSWERED, shownVersion, Status.NONE, DIGEST);
  }

  void end(int ticket, Ending ending) {
    end(ticket, ending, 0, Status.NONE, 0);
  }

  void end(int ticket, Ending ending, int shownVersion, Status status, int digest) {
    add(
        new ClientRecord.Ended(
            tick(), ticket, micros - 10_000, ending, shownVersion, status, digest));
  }

  void reach(RestoreStep step) {
    add(new ClientRecord.Reached(tick(), step));
  }

  void clientSees(long newView) {
    clientSees(0, newView);
  }

  void clientSees(int group, long newView) {
    add(new ClientRecord.SawView(tick(), group, newView));
  }

  void done(long order, Action... actions) {
    for (Action action : actions) {
      call(order, action, Answer.DONE);
    }
  }

  void call(long order, Action action, Answer answer) {
    call(order, action, answer, CUSTOMER_HASH, CENTS);
  }

  void call(long order, Action action, Answer answer, int customerHash, int cents) {
    long carried = keyed.test(action) ? LedgerRecord.NO_VIEW : view;
    add(new LedgerRecord(tick(), 0, 0, carried, answer, action, order, customerHash, cents));
  }

  void ledgerNotes(Answer answer, long ofView, int count) {
    add(LedgerRecord.ofView(tick(), 0, ofView, answer, count));
  }

  void pass(long millis) {
    micros += 1000 * millis;
  }

  /** Audits the records as they were written. */
  Findings audit() {
    return audit(inOrder);
  }

  /** The kinds of violation found, which must be the same whichever stream is read first. */
  Map<Violations.Kind, Long> violations() {
    List<Object> historyFirst = new ArrayList<>(history);
    historyFirst.addAll(ledger);
    List<Object> ledgerFirst = new ArrayList<>(historyFirst);
    Collections.rotate(ledgerFirst, ledger.size());
    Map<Violations.Kind, Long> found = count(audit());
    for (List<Object> order : List.of(historyFirst, ledgerFirst)) {
      Map<Violations.Kind, Long> other = count(audit(order));
      if (other.isEmpty() != found.isEmpty()) {
        throw new AssertionError("the verdict depends on the order of reading: " + found + other);
      }
    }
    return found;
  }

  private Findings audit(List<Object> records) {
    AuditChecks checks =
        new AuditChecks(
            new RunDescription(RunDescription.Phase.DONE, 1, 10, 0, 60, 1, 1, false, 1, List.of()),
            action -> thirdParties && action.mayGoToThirdParty());
    checks.setClockSlack(clockSlackMicros);
    for (Object record : records) {
      ByteBuffer bytes = ByteBuffer.allocate(64);
      if (record instanceof ClientRecord line) {
        line.writeTo(bytes);
        checks.take(Map.of(0, List.of(ClientRecord.readFrom(bytes.flip(), 0))), Map.of());
      } else {
        ((LedgerRecord) record).writeTo(bytes);
        LedgerRecord line = LedgerRecord.readFrom(bytes.flip());
        String service = keyed.test(line.action()) ? "third-party" : "fenced";
        checks.take(Map.of(), Map.of(service, List.of(line)));
      }
    }
    return checks.finish();
  }

  private static Map<Violations.Kind, Long> count(Findings findings) {
    Map<Violations.Kind, Long> counts = new EnumMap<>(Violations.Kind.class);
    for (Violations.Kind kind : Violations.Kind.values()) {
      counts.put(kind, findings.violations().count(kind));
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private void add(ClientRecord record) {
    history.add(record);
    inOrder.add(record);
  }

  private void add(LedgerRecord record) {
    ledger.add(record);
    inOrder.add(record);
  }

  private long tick() {
    micros += 10_000;
    return micros;
  }
}
