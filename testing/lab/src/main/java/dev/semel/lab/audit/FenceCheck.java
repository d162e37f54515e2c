package dev.semel.lab.audit;

import static dev.semel.lab.audit.Violations.Kind.STALE_VIEW_ACCEPT;

import dev.semel.lab.record.Action;
import dev.semel.lab.record.LedgerRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the views in one ledger: its fence, and the effects that each take-over inherits. */
final class FenceCheck {
  /** A group's view at this service, from when it was stored until a higher one was. */
  record ViewPeriod(int group, long view, long fromMicros, long lastAcceptedMicros) {}

  private static final class Group {
    long view = LedgerRecord.NO_VIEW;
    long fromMicros;
    long lastAcceptedMicros;

    /**
     * When the old primary's last call was accepted, while its effects are in doubt; otherwise 0.
     */
    long doubtSinceMicros;

    /** While there is doubt, the calls accepted in the present view. Their repeats are retries. */
    @Nullable LongOpenHashSet acceptedInView;
  }

  private final String ledger;
  private final Predicate<Action> unfenced;
  private final Violations violations;
  private final Int2ObjectOpenHashMap<Group> groups = new Int2ObjectOpenHashMap<>();
  private final List<ViewPeriod> pastPeriods = new ArrayList<>();
  private long inDoubt;
  private long longestDoubtMicros;
  private long sentAgain;
  private long staleRejected;
  private long leaseRejected;

  FenceCheck(String ledger, Predicate<Action> unfenced, Violations violations) {
    this.ledger = ledger;
    this.unfenced = unfenced;
    this.violations = violations;
  }

  void onRecord(LedgerRecord record) {
    Group group = groups.computeIfAbsent(record.group(), (int _) -> new Group());
    switch (record.answer()) {
      case DONE, DECLINED -> accepted(group, record);
      case REPEAT -> {
        store(group, record);
        LongOpenHashSet accepted = group.acceptedInView;
        sentAgain += accepted != null && !accepted.contains(call(record)) ? 1 : 0;
      }
      case FENCED -> fenced(group, record);
      case DOUBT_SETTLED -> {
        if (group.doubtSinceMicros != 0) {
          long lasted = record.arrivedMicros() - group.doubtSinceMicros;
          longestDoubtMicros = Math.max(longestDoubtMicros, lasted);
        }
        group.doubtSinceMicros = 0;
        group.acceptedInView = null;
      }
      case STALE_VIEW -> staleRejected++;
      case LEASE_EXPIRED -> leaseRejected++;
      case UNAVAILABLE -> {}
    }
  }

  String ledger() {
    return ledger;
  }

  List<ViewPeriod> periods() {
    List<ViewPeriod> all = new ArrayList<>(pastPeriods);
    groups.forEach((number, group) -> all.add(period(number, group)));
    all.removeIf(period -> period.view == LedgerRecord.NO_VIEW);
    return all;
  }

  Findings.Doubt doubt() {
    long unsettled = groups.values().stream().filter(group -> group.doubtSinceMicros != 0).count();
    return new Findings.Doubt(inDoubt, longestDoubtMicros, sentAgain, unsettled);
  }

  long staleRejected() {
    return staleRejected;
  }

  long leaseRejected() {
    return leaseRejected;
  }

  private void accepted(Group group, LedgerRecord record) {
    if (record.view() == LedgerRecord.NO_VIEW && !unfenced.test(record.action())) {
      violations.add(
          STALE_VIEW_ACCEPT,
          record.order(),
          "was accepted by %s with no view, which only --third-party allows, at payment and courier"
              .formatted(ledger));
      return;
    }
    if (record.view() < group.view) {
      violations.add(
          STALE_VIEW_ACCEPT,
          record.order(),
          "was accepted by %s in view %d, below %d".formatted(ledger, record.view(), group.view));
      return;
    }
    store(group, record);
    group.lastAcceptedMicros = Math.max(group.lastAcceptedMicros, record.arrivedMicros());
    if (group.acceptedInView != null) {
      group.acceptedInView.add(call(record));
    }
  }

  private void fenced(Group group, LedgerRecord record) {
    if (record.amount() > 0) {
      inDoubt += record.amount();
      group.acceptedInView = new LongOpenHashSet();
      if (group.doubtSinceMicros == 0) {
        group.doubtSinceMicros = Math.max(group.lastAcceptedMicros, group.fromMicros);
      }
    }
    store(group, record);
  }

  private void store(Group group, LedgerRecord record) {
    if (record.view() > group.view) {
      pastPeriods.add(period(record.group(), group));
      group.view = record.view();
      group.fromMicros = record.arrivedMicros();
      group.lastAcceptedMicros = 0;
    }
  }

  private static ViewPeriod period(int number, Group group) {
    return new ViewPeriod(
        number % LedgerRecord.GROUPS_A_HISTORY,
        group.view,
        group.fromMicros,
        group.lastAcceptedMicros);
  }

  private static long call(LedgerRecord record) {
    return record.order() + record.action().ordinal();
  }
}
