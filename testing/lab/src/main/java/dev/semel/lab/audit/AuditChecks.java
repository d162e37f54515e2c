package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.INVENTED;
import static dev.semel.lab.audit.Violations.Kind.LOST;
import static dev.semel.lab.audit.Violations.Kind.STALE_VIEW_ACCEPT;

import dev.semel.lab.audit.FenceCheck.ViewPeriod;
import dev.semel.lab.audit.Findings.Doubt;
import dev.semel.lab.audit.Findings.ViewChange;
import dev.semel.lab.record.Action;
import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.LedgerRecord.Answer;
import dev.semel.lab.record.OrderNumber;
import dev.semel.lab.record.RunDescription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The whole audit, without its I/O. It takes the streams a batch at a time, each in its own order
 * but in any order among themselves, and checks the shoppers in parallel.
 */
final class AuditChecks {
  /** A client saw a view, while the clocks of two processes were known to within the slack. */
  private record Sighting(ViewChange seen, long slackMicros) {
    boolean isSurelyBefore(long micros) {
      return seen.micros() + slackMicros < micros;
    }
  }

  private final RunDescription run;
  private final Predicate<Action> unfenced;
  private final Violations violations = new Violations();
  private final List<ShopperAudit> shopperAudits = new ArrayList<>();
  private final Map<String, FenceCheck> fences = new ConcurrentHashMap<>();
  private final List<Sighting> seenByClients = new ArrayList<>();
  private long slackMicros;

  AuditChecks(RunDescription run, Predicate<Action> unfenced) {
    this.run = run;
    this.unfenced = unfenced;
    int[] customers = KeyCheck.newCustomers(run.customers(), run.preloaded() ? 1 : 0);
    for (int shopper = 0; shopper < run.shoppers(); shopper++) {
      KeyCheck keys = new KeyCheck(violations, shopper, customers);
      shopperAudits.add(new ShopperAudit(violations, keys, newTimeline()));
    }
  }

  /** How far the times in two streams may be apart although the events were simultaneous. */
  void setClockSlack(long micros) {
    slackMicros = micros;
    shopperAudits.forEach(shopperAudit -> shopperAudit.setClockSlack(micros));
  }

  void take(Map<Integer, List<ClientRecord>> histories, Map<String, List<LedgerRecord>> ledgers) {
    List<List<List<LedgerRecord>>> dealt =
        ledgers.entrySet().parallelStream().map(e -> deal(e.getKey(), e.getValue())).toList();
    IntStream.range(0, shopperAudits.size())
        .parallel()
        .forEach(
            shopper -> {
              ShopperAudit shopperAudit = shopperAudits.get(shopper);
              histories
                  .getOrDefault(shopper, List.of())
                  .forEach(record -> take(shopperAudit, record));
              shopperAudit.matchEarlyCalls();
              dealt.forEach(byShopper -> shopperAudit.onAccepted(byShopper.get(shopper)));
            });
  }

  /** The given second so far. */
  Timeline.Second second(int index) {
    Timeline.Second sum = new Timeline.Second();
    shopperAudits.forEach(shopperAudit -> sum.add(shopperAudit.timeline().second(index)));
    return sum;
  }

  /** Orders that wait for a call, and take-overs whose effects are not all closed. */
  long outstanding() {
    return shopperAudits.stream().mapToLong(ShopperAudit::ordersOwingCalls).sum()
        + doubt().unsettled();
  }

  /** Judges what is left. */
  Findings finish() {
    Timeline timeline = newTimeline();
    Findings.RestoreLoss restoreLoss = Findings.RestoreLoss.NONE;
    for (ShopperAudit shopperAudit : shopperAudits) {
      restoreLoss = restoreLoss.plus(shopperAudit.finish());
      timeline.add(shopperAudit.timeline());
    }
    List<ViewChange> sightings = new ArrayList<>();
    seenByClients.forEach(sighting -> sightings.add(sighting.seen()));
    for (FenceCheck fence : fences.values()) {
      if (fence.doubt().unsettled() > 0) {
        violations.add(LOST, "effects in doubt at " + fence.ledger() + " were never closed");
      }
      for (ViewPeriod period : fence.periods()) {
        sightings.add(new ViewChange(period.group(), period.view(), period.fromMicros()));
        checkAgainstClients(fence.ledger(), period);
      }
    }
    return new Findings(
        violations,
        timeline,
        changes(sightings),
        doubt(),
        fences.values().stream().mapToLong(FenceCheck::staleRejected).sum(),
        fences.values().stream().mapToLong(FenceCheck::leaseRejected).sum(),
        seenByClients.stream().mapToLong(Sighting::slackMicros).max().orElse(0),
        restoreLoss);
  }

  /** Checks a ledger's views, and sorts the calls that it accepted by shopper. */
  private List<List<LedgerRecord>> deal(String ledger, List<LedgerRecord> records) {
    FenceCheck fence =
        fences.computeIfAbsent(ledger, name -> new FenceCheck(name, unfenced, violations));
    List<List<LedgerRecord>> byShopper = new ArrayList<>();
    shopperAudits.forEach(_ -> byShopper.add(new ArrayList<>()));
    for (LedgerRecord record : records) {
      fence.onRecord(record);
      if (record.answer() == Answer.DONE || record.answer() == Answer.DECLINED) {
        int shopper = OrderNumber.shopper(record.order());
        if (shopper < shopperAudits.size()) {
          byShopper.get(shopper).add(record);
        } else {
          violations.add(INVENTED, record.order(), "had a call, but was never placed");
        }
      }
    }
    return byShopper;
  }

  private void take(ShopperAudit shopperAudit, ClientRecord record) {
    switch (record) {
      case ClientRecord.Sent sent -> shopperAudit.onSent(sent);
      case ClientRecord.Ended ended -> shopperAudit.onEnded(ended);
      case ClientRecord.Reached reached -> shopperAudit.onReached(reached.step());
      case ClientRecord.SawView saw -> {
        synchronized (seenByClients) {
          seenByClients.add(
              new Sighting(new ViewChange(saw.group(), saw.view(), saw.micros()), slackMicros));
        }
      }
    }
  }

  /** Once any client has seen a higher view, no service accepts a call, whenever it was sent. */
  private void checkAgainstClients(String ledger, ViewPeriod period) {
    seenByClients.stream()
        .filter(sighting -> sighting.isSurelyBefore(period.lastAcceptedMicros()))
        .map(Sighting::seen)
        .filter(seen -> seen.group() == period.group() && seen.view() > period.view())
        .min(Comparator.comparingLong(ViewChange::micros))
        .ifPresent(seen -> violations.add(STALE_VIEW_ACCEPT, describe(ledger, period, seen)));
  }

  private static String describe(String ledger, ViewPeriod period, ViewChange seen) {
    long lateMillis = (period.lastAcceptedMicros() - seen.micros()) / 1000;
    return "%s accepted a call of group %d in view %d, %d ms after a client saw view %d"
        .formatted(ledger, period.group(), period.view(), lateMillis, seen.view());
  }

  /** The first sighting of each view but a group's lowest, in order of time. */
  private static List<ViewChange> changes(List<ViewChange> sightings) {
    sightings.sort(Comparator.comparingLong(ViewChange::micros));
    Map<Integer, TreeMap<Long, ViewChange>> byGroup = new HashMap<>();
    for (ViewChange seen : sightings) {
      byGroup.computeIfAbsent(seen.group(), _ -> new TreeMap<>()).putIfAbsent(seen.view(), seen);
    }
    return byGroup.values().stream()
        .flatMap(views -> views.values().stream().skip(1))
        .sorted(Comparator.comparingLong(ViewChange::micros))
        .toList();
  }

  private Doubt doubt() {
    return fences.values().stream().map(FenceCheck::doubt).reduce(Doubt.NONE, Doubt::plus);
  }

  private Timeline newTimeline() {
    return new Timeline(run.startMicros(), run.warmUpSeconds(), run.durationSeconds());
  }
}
