package dev.semel.outbox;

import dev.semel.format.AppliedDestination;
import dev.semel.format.CommandId;
import dev.semel.format.DestinationRecord;
import dev.semel.format.GroupMetadata;
import dev.semel.format.Hold;
import dev.semel.format.Holds;
import dev.semel.primary.port.Destination;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Compares the destinations that a node declares with those in a group's log. */
final class DestinationMatching {
  private DestinationMatching() {}

  /** The number that the log gives to a destination of this name and kind, or 0 if none. */
  static int numberOf(Destination declared, List<AppliedDestination> logged) {
    for (int number = logged.size(); number > 0; number--) {
      DestinationRecord record = logged.get(number - 1).record();
      if (record.name().equals(declared.name()) && record.kind() == declared.kind()) {
        return number;
      }
    }
    return 0;
  }

  /**
   * The first record of a destination. If the log was ever restored, its lost part may have had one
   * with the same number, so a receiver may know that number's sequences.
   */
  static DestinationRecord newRecord(Destination declared, GroupMetadata metadata) {
    DestinationRecord record =
        DestinationRecord.of(declared.name(), declared.kind(), declared.keyLifetime());
    return metadata.restoredCommandId() == CommandId.NONE ? record : record.afterRestore(0);
  }

  /**
   * The holds that a new destination starts with. An operator pauses a name, of any kind, and a
   * rollback or a restore holds the whole group.
   */
  static Holds firstHolds(String name, List<AppliedDestination> logged) {
    Holds holds = Holds.NONE;
    for (AppliedDestination other : logged) {
      for (Map.Entry<Hold, String> each : other.record().holds().reasons().entrySet()) {
        boolean applies =
            switch (each.getKey()) {
              case PAUSE -> other.record().name().equals(name);
              case ALARM, RESTART -> false;
              case ROLLBACK, RESTORE, DRILL -> true;
            };
        holds = applies ? holds.with(each.getKey(), each.getValue()) : holds;
      }
    }
    return holds;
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
