package dev.semel.vsr.recovery;

import static java.util.Comparator.comparing;

import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.EntryId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the log that a restore goes on from. No replica can do that, since each knows only the
 * members of its own epoch.
 *
 * @param byNode the logs of all the group's replicas that are up; at least one
 */
public record GroupLogs(Map<Integer, LogOutline> byNode) {
  private static final Comparator<LogOutline> BY_EPOCH =
      comparing(LogOutline::timeline).thenComparingInt(LogOutline::epoch);

  /**
   * The node whose replica knows of the latest timeline's latest epoch, and has committed most in
   * it.
   */
  public int mostCommitted() {
    return newest(nodesWhere(_ -> true), comparing(LogOutline::commit));
  }

  /**
   * The newest log of the latest epoch's members. It is absent until one of them has fetched all
   * that any other replica has committed.
   *
   * @param memberCount how many members the group has, up or not
   */
  public Optional<RestorePoint> newestCopy(int memberCount) {
    LogOutline furthest = logOf(mostCommitted());
    return voters().stream()
        .map(node -> logOf(node).last())
        .max(Comparator.naturalOrder())
        .filter(last -> last.compareTo(furthest.commit()) >= 0)
        .map(
            last ->
                new RestorePoint(
                    furthest.epoch(), last, lastCommitted(last, memberCount), leastEpoch()));
  }

  /** Once the restore has begun, a jump that ends a copy's log may be this restore's own. */
  private int leastEpoch() {
    List<LogOutline> logs = voters().stream().map(this::logOf).toList();
    boolean begun = logs.stream().anyMatch(LogOutline::restoring);
    return logs.stream()
        .filter(log -> log.restoring() == begun)
        .mapToInt(LogOutline::leastEpoch)
        .max()
        .orElse(0);
  }

  /** The last entry of the newest log that is known to have committed. */
  private EntryId lastCommitted(EntryId newest, int memberCount) {
    EntryId commit = logOf(mostCommitted()).commit();
    return Stream.concat(heldByMajority(newest, memberCount).stream(), namedEarlier(newest))
        .reduce(commit, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /**
   * Stored commit numbers lag, so an entry of the newest log's last view also counts if a majority
   * holds it in that view. A replica that has left the view, or is being restored, may have got the
   * entry from a view change that failed, and a still later view may have dropped it.
   */
  private Optional<EntryId> heldByMajority(EntryId newest, int memberCount) {
    return voters().stream()
        .map(this::logOf)
        .filter(log -> !log.restoring() && !log.inLaterView())
        .map(LogOutline::last)
        .filter(last -> last.view() == newest.view())
        .sorted(Comparator.reverseOrder())
        .skip(memberCount / 2)
        .findFirst();
  }

  /**
   * The common entries that earlier rounds of this restore found, when the copies were untouched.
   * One may lie beyond the newest log's end, if the operator has given up its holders since.
   */
  private Stream<EntryId> namedEarlier(EntryId newest) {
    return voters().stream()
        .map(this::logOf)
        .filter(log -> log.restoring() && log.commonEntry().view() <= newest.view())
        .map(log -> Collections.min(List.of(log.commonEntry(), newest)));
  }

  /** The members that have reached the latest epoch. */
  public List<Integer> voters() {
    LogOutline furthest = logOf(mostCommitted());
    return nodesWhere(log -> log.votes() && BY_EPOCH.compare(log, furthest) == 0);
  }

  /**
   * Whether the group cannot go on without an operator's acceptance of its copies, or has begun to.
   *
   * @param members the nodes of the latest epoch's members
   */
  public boolean needsRestore(List<Integer> members) {
    long originals = nodesWhere(log -> !log.copy()).stream().filter(members::contains).count();
    return !nodesWhere(LogOutline::restoring).isEmpty()
        || (originals <= members.size() / 2 && !nodesWhere(LogOutline::copy).isEmpty());
  }

  /**
   * The node with the newest log among those that agree with the named node's commits. The named
   * node wins a tie.
   *
   * @throws IllegalArgumentException if that node's log ends before the others part
   */
  public int longestWithHistoryOf(int named, Divergence proof) {
    LogOutline own = logOf(named);
    List<LogOutline> rivals = byNode.values().stream().filter(own::conflictsWith).toList();
    // A log that came by snapshot may not show where it parted from the named one. Its rivals then
    // tell its side. The side that replaced the older node's entries may be wholly absent.
    boolean rivalsTell = !rivals.isEmpty() || named != proof.olderNode();
    List<Integer> agreeing =
        nodesWhere(
            log ->
                !log.conflictsWith(own)
                    && (log.holds(own.commit())
                        || (rivalsTell
                            && log.base().op() > own.commit().op()
                            && rivals.stream().allMatch(log::conflictsWith))));
    List<Integer> namedFirst = agreeing.stream().sorted(comparing(node -> node != named)).toList();
    int longest = newest(namedFirst, comparing(LogOutline::votes).thenComparing(LogOutline::last));
    for (int other : agreeing) {
      if (logOf(other).conflictsWith(logOf(longest))) {
        throw new IllegalArgumentException(
            "the log of node %d ends before those of nodes %d and %d part; name one of them"
                .formatted(named, other, longest));
      }
    }
    return longest;
  }

  /**
   * The restore that keeps this node's history and gives up another. Where the two parted is not
   * known, and each has committed entries since, so no entry counts as common.
   *
   * @throws IllegalArgumentException if the node is no member, unless it has just left
   */
  public RestorePoint endOf(int node) {
    LogOutline log = logOf(node);
    RestorePoint end = new RestorePoint(log.epoch(), log.last(), EntryId.NONE, 0);
    // From a replica that is no member, members fetch only the entries that lead into their epoch.
    if (!log.votes() && !(end.precedesItsEpoch() && log.last().equals(log.commit()))) {
      throw new IllegalArgumentException(
          "node %d was still joining it, and no member with that history is up".formatted(node));
    }
    return end;
  }

  /** Of equally new logs, the first in the list. */
  private int newest(List<Integer> nodes, Comparator<LogOutline> inOneEpoch) {
    return nodes.stream()
        .max(comparing(this::logOf, BY_EPOCH.thenComparing(inOneEpoch)))
        .orElseThrow();
  }

  private List<Integer> nodesWhere(Predicate<LogOutline> condition) {
    return byNode.keySet().stream().filter(node -> condition.test(logOf(node))).sorted().toList();
  }

  private LogOutline logOf(int node) {
    return Objects.requireNonNull(byNode.get(node));
  }
}
