package dev.semel.lab.audit;

import dev.semel.lab.record.Action;
import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.ClientRecord.Facts;
import dev.semel.lab.record.ClientRecord.Kind;
import dev.semel.lab.record.ClientRecord.Status;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.OrderNumber;
import dev.semel.lab.record.RecordServer;
import dev.semel.lab.record.RunDescription;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A benchmark of the audit on made-up records of the peak: its CPU for an order, and then its
 * memory for each order that a payment outage of five minutes keeps open.
 */
final class AuditCost {
  private static final int CUSTOMERS = 9_000_000;
  private static final int ORDERS_A_PAGE = 16_000;
  private static final int PAGE_MICROS = 200_000;
  private static final int WARM_UP_PAGES = 100;
  private static final int MEASURED_PAGES = 200;
  private static final int OUTAGE_PAGES = 1500;

  /** An order's calls, by how many pages after it they come. */
  private static final List<List<Action>> CALLS =
      List.of(
          List.of(Action.CHARGE, Action.RESERVE_STOCK),
          List.of(),
          List.of(Action.BOOK_COURIER, Action.OPEN_TICKET, Action.CONFIRM, Action.SMS));

  private AuditCost() {}

  public static void main(String[] unused) {
    var run =
        new RunDescription(
            RunDescription.Phase.DONE, 1, 1, 0, 60, CUSTOMERS, 1, false, 0, List.of());
    AuditChecks checks = new AuditChecks(run, _ -> false);
    long cpuMicros = 0;
    for (int page = 0; page < WARM_UP_PAGES + MEASURED_PAGES; page++) {
      cpuMicros = page == WARM_UP_PAGES ? RecordServer.cpuMicros() : cpuMicros;
      checks.take(Map.of(0, history(page)), ledgers(page));
    }
    double micros =
        (double) (RecordServer.cpuMicros() - cpuMicros) / MEASURED_PAGES / ORDERS_A_PAGE;
    System.out.printf("%.2f us an order; %,d orders are open%n", micros, checks.outstanding());
    outage(new AuditChecks(run, _ -> false));
  }

  private static void outage(AuditChecks checks) {
    long emptyBytes = liveBytes();
    for (int page = 0; page < OUTAGE_PAGES; page++) {
      List<LedgerRecord> stock = ledgers(page).getOrDefault("RESERVE_STOCK", List.of());
      checks.take(Map.of(0, history(page)), Map.of("RESERVE_STOCK", stock));
    }
    long open = checks.outstanding();
    System.out.printf(
        "%,d orders are open, at %d bytes each%n", open, (liveBytes() - emptyBytes) / open);
    for (int page = 0; page < OUTAGE_PAGES + CALLS.size(); page++) {
      Map<String, List<LedgerRecord>> rest = ledgers(page);
      rest.remove("RESERVE_STOCK");
      rest.values()
          .forEach(lines -> lines.removeIf(line -> OrderNumber.sequence(line.order()) > open));
      checks.take(Map.of(), rest);
    }
    System.out.printf(
        "%,d are open after the drain; violations: %s%n",
        checks.outstanding(), checks.finish().violations().examples());
  }

  private static long liveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static List<ClientRecord> history(int page) {
    List<ClientRecord> records = new ArrayList<>();
    long micros = (long) page * PAGE_MICROS;
    for (int order = page * ORDERS_A_PAGE + 1; order <= (page + 1) * ORDERS_A_PAGE; order++) {
      int customer = (int) (order * 2_654_435_761L % CUSTOMERS);
      long number = OrderNumber.of(0, order);
      records.add(
          new ClientRecord.Sent(micros, order, Kind.PLACE, Facts.SMS, customer, 0, number, 1, 0));
      int version = 1 + (order - 1) / CUSTOMERS;
      records.add(
          new ClientRecord.Ended(micros, order, micros, Ending.ANSWERED, version, Status.NONE, 0));
    }
    return records;
  }

  private static Map<String, List<LedgerRecord>> ledgers(int page) {
    Map<String, List<LedgerRecord>> ledgers = new HashMap<>();
    long micros = (long) page * PAGE_MICROS;
    for (int age = 0; age < CALLS.size() && age <= page; age++) {
      for (Action action : CALLS.get(age)) {
        List<LedgerRecord> lines = new ArrayList<>();
        for (int i = 0; i < ORDERS_A_PAGE; i++) {
          // Calls come in another order than their orders did.
          long order =
              OrderNumber.of(0, (long) (page - age) * ORDERS_A_PAGE + 1 + i * 7919 % ORDERS_A_PAGE);
          lines.add(
              new LedgerRecord(
                  micros, 0, i % 64, 1, LedgerRecord.Answer.DONE, action, order, 0, 1));
        }
        ledgers.put(action.name(), lines);
      }
    }
    return ledgers;
  }
}
