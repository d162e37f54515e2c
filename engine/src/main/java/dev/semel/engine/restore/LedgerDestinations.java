package dev.semel.engine.restore;

import dev.semel.format.destination.CallRecord;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.GroupMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a restore has read about a group's destinations, in the restored history and later ones. */
final class LedgerDestinations {
  private final Map<String, Set<String>> addresses = new HashMap<>();
  private final LedgerKeys keys = new LedgerKeys();

  /** The destinations of each history, as of its last entry that was read. */
  private final Map<Long, List<AppliedDestination>> lastDestinations = new LinkedHashMap<>();

  /** The later histories of which one state was read. Each knows only what its restore had read. */
  private final Set<Long> idle = new HashSet<>();

  void add(long history, GroupMetadata metadata) {
    if (lastDestinations.isEmpty() || lastDestinations.containsKey(history)) {
      idle.remove(history);
    } else {
      idle.add(history);
    }
    lastDestinations.put(history, metadata.destinations());
    keys.add(metadata);
    for (AppliedDestination destination : metadata.destinations()) {
      DestinationRecord record = destination.record();
      if (!record.isRetired() && !record.calls().address().isEmpty()) {
        addresses
            .computeIfAbsent(record.name(), _ -> new TreeSet<>())
            .add(record.calls().address());
      }
    }
  }

  LedgerKeys keys() {
    return keys;
  }

  List<AppliedDestination> of(long history) {
    return lastDestinations.getOrDefault(history, List.of());
  }

  /**
   * The longest of some time that any history has logged for the calls to a name that it still
   * used.
   */
  long longest(String name, ToLongFunction<CallRecord> millis) {
    return lastRecords()
        .filter(it -> it.name().equals(name) && !it.isRetired())
        .mapToLong(it -> millis.applyAsLong(it.calls()))
        .max()
        .orElse(0);
  }

  /** The highest sequence that any history has issued under this history's name and this number. */
  long issued(long owner, int number) {
    long issued = 0;
    for (Map.Entry<Long, List<AppliedDestination>> each : lastDestinations.entrySet()) {
      if (number <= each.getValue().size()) {
        AppliedDestination known = each.getValue().get(number - 1);
        if (known.record().history(each.getKey()) == owner) {
          issued = Math.max(issued, known.record().mostIssued(known.sequences().issued()));
        }
      }
    }
    return issued;
  }

  /** What is known of the number that this history owns. Some history must have had it. */
  ReceiverEvidence evidence(long owner, int number) {
    List<AppliedDestination> ends = new ArrayList<>();
    lastDestinations.forEach(
        (history, all) -> {
          if (number <= all.size() && all.get(number - 1).record().history(history) == owner) {
            ends.add(idle.contains(history) ? 0 : ends.size(), all.get(number - 1));
          }
        });
    return new ReceiverEvidence(ends);
  }

  /** The last record of each number in each history. */
  Stream<DestinationRecord> lastRecords() {
    return lastDestinations.values().stream().flatMap(List::stream).map(AppliedDestination::record);
  }

  /** A blank record for the last destination that had this number, or null if none had. */
  @Nullable DestinationRecord numbered(int number) {
    DestinationRecord blank = null;
    for (Map.Entry<Long, List<AppliedDestination>> each : lastDestinations.entrySet()) {
      if (number <= each.getValue().size()) {
        DestinationRecord record = each.getValue().get(number - 1).record();
        blank = record.blank().withHistory(record.history(each.getKey()));
      }
    }
    return blank;
  }

  /** Every address at which the ledger has seen each third party, joined into one text. */
  Map<String, String> addresses() {
    Map<String, String> joined = new TreeMap<>();
    addresses.forEach((name, all) -> joined.put(name, String.join(" or ", all)));
    return joined;
  }
}
