package dev.semel.outbox;

import dev.semel.format.FeatureLevel;
import dev.semel.format.GroupField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Holds;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.primary.port.Destination;
import dev.semel.primary.state.DecisionLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Compares the destinations that a node declares with those in a group's log. */
final class DestinationMatching {
  private DestinationMatching() {}

  /** The number under which the log takes new effects for this name and kind, or 0 if none. */
  static int numberOf(Destination declared, List<AppliedDestination> logged) {
    for (int number = logged.size(); number > 0; number--) {
      DestinationRecord record = logged.get(number - 1).record();
      if (matches(record, declared) && !record.isRetired()) {
        return number;
      }
    }
    return 0;
  }

  static boolean matches(DestinationRecord record, Destination declared) {
    return record.name().equals(declared.name()) && record.kind() == declared.kind();
  }

  /**
   * The first record of a destination. If the log was restored under its cluster's old name, the
   * lost part may have used the same number, so the destination's IDs get a name of their own. So
   * may a part that was lost when every member restarted, which its receiver then shows.
   */
  static DestinationRecord newRecord(
      Destination declared, GroupMetadata metadata, RandomGenerator random) {
    DestinationRecord record =
        DestinationRecord.of(declared.name(), declared.kind(), declared.keyLifetime());
    if (metadata.featureLevel() >= FeatureLevel.STORED_EFFECTS
        && metadata.fields().bytes(GroupField.FULL_RESTART).length > 0) {
      record = record.afterFullRestart(0);
    }
    return metadata.wasRestoredInPlace() ? record.withHistory(random.nextLong(1L << 48)) : record;
  }

  /**
   * Retires the destinations whose sequences had yet to jump after such a restore, since the lost
   * part may have used the next ones. A receiver that was not yet asked may have served any
   * history, so its open effects become uncertain.
   */
  static void retireUnjumped(GroupMetadata metadata, long cluster, DecisionLog log) {
    for (int number = 1; number <= metadata.destinations().size(); number++) {
      AppliedDestination logged = metadata.destinations().get(number - 1);
      DestinationRecord record = logged.record();
      if (!record.restore().jumped() && !record.isRetired() && record.history(cluster) == cluster) {
        if (record.kind() == DestinationKind.FENCED && record.restore().isPending()) {
          logged.sequences().markUncertainAbove(0);
          log.entry().uncertainAbove(number, 0);
        }
        logged.set(record.retired(cluster, DestinationRecord.ANY_SEQUENCE));
        log.entry().destination(number, logged.record());
      }
    }
  }

  /**
   * The holds that a new destination starts with. An operator pauses a name, of any kind, and a
   * rollback or a restore holds the whole group.
   */
  static Holds firstHolds(DestinationRecord record, GroupMetadata metadata) {
    boolean isDrill = metadata.fields().number(GroupField.DRILL) != 0;
    Holds holds = isDrill ? Holds.NONE.with(Hold.DRILL, Hold.CALLS_NOBODY) : Holds.NONE;
    if (!isDrill
        && metadata.destinations().isEmpty()
        && metadata.fields().number(GroupField.TWINS_END) == Long.MAX_VALUE) {
      // The restored log ended before it had a destination to carry the hold.
      holds = holds.with(Hold.RESTORE, Hold.AWAITS_RETRIES);
    }
    for (AppliedDestination other : metadata.destinations()) {
      if (other.record().holds().has(Hold.EXACT_RESTORE)) {
        holds = holds.with(Hold.RESTORE, "the cluster was restored");
      }
      for (Map.Entry<Hold, String> each : other.record().holds().reasons().entrySet()) {
        boolean applies =
            switch (each.getKey()) {
              case PAUSE -> other.record().name().equals(record.name());
              case ALARM, RESTART, EXACT_RESTORE -> false;
              case ROLLBACK, RESTORE, DRILL -> true;
            };
        holds = applies ? holds.with(each.getKey(), each.getValue()) : holds;
      }
    }
    return holds.awaitRetries() ? holds.with(Hold.RESTORE, record.whyIncomplete()) : holds;
  }

  /** Describes a destination that has open effects and that this node does not declare. */
  static Destination standIn(DestinationRecord record) {
    return Destination.of(
            record.name(), record.kind(), Duration.ofMillis(record.keyLifetimeMillis()))
        .withAddresses(List.of(""));
  }

  /**
   * The key lifetime to log. While effects are open it can only shrink, because the service may
   * have received their keys when it still kept keys for the shorter time.
   */
  static long keyLifetimeMillis(Destination declared, AppliedDestination logged) {
    long millis = declared.keyLifetime().toMillis();
    return logged.sequences().open() == 0
        ? millis
        : Math.min(millis, logged.record().keyLifetimeMillis());
  }
}
