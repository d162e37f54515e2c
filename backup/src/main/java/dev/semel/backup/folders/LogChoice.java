package dev.semel.backup.folders;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.state.ReplicaLog;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * The log that one group goes on from. It is chosen as in a view change, so it has every committed
 * entry if the logs of a majority were found, as they were when the group stopped.
 *
 * @param committedOp no decision up to here is in doubt. Later ones may have been acknowledged, or
 *     dropped by members whose logs were not found.
 * @param hasMajority whether the logs of a majority of the members were found
 */
public record LogChoice(
    FoundLog chosen, long committedOp, boolean hasMajority, List<Dropped> dropped) {
  private static final Comparator<FoundLog> NEWER =
      comparingLong((FoundLog it) -> it.log().lastView())
          .thenComparingLong(it -> it.log().lastOp());

  /**
   * The end of a log that was not chosen.
   *
   * @param firstOp 0 if the log is of another history, which may have parted anywhere
   */
  public record Dropped(String folder, long firstOp, long lastOp) {}

  /** The folders of each history, or nothing if the logs agree. Those that fit all are left out. */
  public static List<List<String>> histories(List<FoundLog> logs) {
    return logs.stream()
        .filter(log -> logs.stream().anyMatch(log::conflictsWith))
        .collect(
            groupingBy(
                log -> logs.stream().filter(log::conflictsWith).map(FoundLog::folder).toList(),
                LinkedHashMap::new,
                mapping(FoundLog::folder, toList())))
        .values()
        .stream()
        .toList();
  }

  /** The logs that count: all if they agree, and otherwise those of the folders to be kept. */
  public static List<FoundLog> counted(List<FoundLog> logs, Collection<String> keptFolders) {
    return histories(logs).isEmpty()
        ? logs
        : logs.stream().filter(log -> keptFolders.contains(log.folder())).toList();
  }

  /**
   * Of equally new logs, the first is chosen.
   *
   * @param counted at least one of {@code all}, and all of one history
   */
  public static LogChoice among(List<FoundLog> counted, List<FoundLog> all) {
    FoundLog furthest = Collections.max(counted, comparingLong(it -> it.log().commit()));
    long commit = furthest.log().commit();
    // Without a majority, the newest log may be a failed view's, which a later commit has replaced.
    FoundLog chosen =
        counted.stream().filter(it -> it.holdsEntryOf(furthest, commit)).max(NEWER).orElseThrow();
    Members members = furthest.log().members();

    long committedOp = Math.max(commit, lastHeldByMajority(chosen, counted, members));
    ReplicaLog log = chosen.log();
    while (committedOp < log.lastOp()
        && log.between(committedOp, committedOp + 1).getFirst().kind() != Entry.Kind.DECISIONS) {
      committedOp++;
    }

    List<Dropped> dropped =
        all.stream()
            .filter(it -> it.conflictsWith(chosen) || !chosen.holdsEntryOf(it, it.log().lastOp()))
            .map(it -> new Dropped(it.folder(), firstDroppedOp(it, chosen), it.log().lastOp()))
            .toList();
    // If the log ends in a reconfiguration, the next epoch may have begun without these members.
    Members next = log.checkpoint().after(log.between(log.baseOp(), log.lastOp())).members();
    boolean hasMajority =
        isMajority(counted, members, _ -> true) && isMajority(counted, next, _ -> true);
    return new LogChoice(chosen, committedOp, hasMajority, dropped);
  }

  /**
   * Stored commit numbers lag, so an entry of the last view also counts as committed if a majority
   * holds it in that view. A replica that has left the view may have got the entry from a view
   * change that failed, and a still later view may have dropped it.
   */
  private static long lastHeldByMajority(FoundLog chosen, List<FoundLog> logs, Members members) {
    ReplicaLog log = chosen.log();
    long view = log.lastView();
    if (Members.epochOf(view) != members.epoch()) {
      return 0;
    }
    for (long op = log.lastOp(); op > log.commit() && log.viewAt(op) == view; op--) {
      long heldOp = op;
      if (isMajority(logs, members, it -> it.view() == view && it.holdsEntryOf(chosen, heldOp))) {
        return op;
      }
    }
    return 0;
  }

  private static boolean isMajority(
      List<FoundLog> logs, Members members, Predicate<FoundLog> test) {
    return logs.stream()
            .filter(test)
            .map(FoundLog::member)
            .filter(members::contains)
            .distinct()
            .count()
        >= members.majority();
  }

  private static long firstDroppedOp(FoundLog other, FoundLog chosen) {
    if (other.conflictsWith(chosen) || !chosen.holdsEntryOf(other, other.log().baseOp())) {
      return 0;
    }
    long op = other.log().lastOp();
    while (!chosen.holdsEntryOf(other, op - 1)) {
      op--;
    }
    return op;
  }
}
