package dev.semel.vsr.viewchange;

import static java.util.Comparator.comparingLong;

import dev.semel.base.ResendTimer;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message.CopyReport;
import dev.semel.vsr.message.Message.DoViewChange;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.GetEntries;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A new primary finds the best log of a majority, and fetches the entries of it that its own log
 * lacks. If there are many, it yields to that log's holder. Pre-votes cannot avoid this case,
 * because they go by the health of nodes and not by the length of logs.
 */
public final class NewPrimary {
  private final ReplicaState state;

  /** Several views have failed, so the best log's holder may be unable to lead. */
  private final boolean lastResort;

  private final Map<Member, DoViewChange> reports = new LinkedHashMap<>();
  private final ResendTimer fetches = ReplicaTimeouts.newFetchTimer();
  private long graceEndNanos = Long.MAX_VALUE;

  /** Members whose log was chosen, and who then answered no fetch. They count as unreachable. */
  private final Set<Member> unresponsive = new HashSet<>();

  /** Members that run on copied files, and so are no part of a majority of reports. */
  private final Set<Member> abstaining = new HashSet<>();

  private final Map<Member, DoViewChange> copyReports = new LinkedHashMap<>();

  /** The log to continue. It stays once a part is fetched: entries of two logs are never mixed. */
  private Map.@Nullable Entry<Member, DoViewChange> best;

  private long chosenNanos;

  /** This log is known to match the best one up to here. */
  private long fetchedOp;

  /** The holder of the best log no longer has in memory what this one lacks. */
  private boolean outOfReach;

  private @Nullable Divergence divergence;

  NewPrimary(ReplicaState state, boolean lastResort) {
    this.state = state;
    this.lastResort = lastResort;
  }

  public void onReport(Member from, DoViewChange report) {
    if (unresponsive.contains(from)) {
      return;
    }
    reportForks(from, report);
    if (reports.putIfAbsent(from, report) == null && reports.size() == state.members().majority()) {
      graceEndNanos = state.now() + state.settings.graceNanos();
    }
    proceed();
  }

  public void onAbstain(Member from) {
    abstaining.add(from);
    proceed();
  }

  public void onCopyReport(Member from, CopyReport report) {
    if (!unresponsive.contains(from)) {
      reportForks(from, report.log());
      copyReports.putIfAbsent(from, report.log());
    }
    onAbstain(from);
  }

  public void onEntries(Member from, Entries message) {
    if (best == null || !best.getKey().equals(from) || message.entries().isEmpty()) {
      return;
    }
    long lastOp = message.entries().getLast().op();
    if (lastOp > fetchedOp && state.log.isFollowedBy(message.entries().getFirst())) {
      state.log.adopt(message.entries());
      fetchedOp = lastOp;
      fetches.onAnswer(state.now());
      proceed();
    }
  }

  public void onFetchSnapshot(Member from) {
    outOfReach |= best != null && best.getKey().equals(from);
  }

  /** The holder of the best log, if it could lead much sooner than this replica. */
  @Nullable Member betterPrimary() {
    if (best == null) {
      return null;
    }
    boolean farBehind = best.getValue().op() - state.log.lastOp() > ReplicaLog.FAR_BEHIND_OPS;
    boolean asHealthy = state.looksAtLeast(state.host.healthOf(state.self), best.getKey());
    return outOfReach || (farBehind && asHealthy && !lastResort) ? best.getKey() : null;
  }

  void proceed() {
    if (best != null && fetchedOp == 0 && state.now() - chosenNanos > ReplicaTimeouts.FETCH_NANOS) {
      // The reports of any majority hold all that has committed, so try one without this member.
      Member source = best.getKey();
      best = null;
      fetches.reset();
      unresponsive.add(source);
      reports.remove(source);
      copyReports.remove(source);
    }
    if (best == null && hasHeardEnough()) {
      chosenNanos = state.now();
      best = chooseLog();
    }
    if (best != null && !isWon() && betterPrimary() == null && fetches.take(state.now())) {
      state.host.send(best.getKey(), new GetEntries(state.view(), state.log.end(fetchedOp)));
    }
  }

  /** Whether this log now holds every entry that an earlier view can have committed. */
  public boolean isWon() {
    return best != null
        && state.log.holds(
            best.getValue().op(),
            best.getValue().lastNormalView(),
            best.getValue().hashes().getLast());
  }

  /** A restarted replica that vouches does not count, since a primary has outlived its restart. */
  public boolean hasOnlyRestartedReports() {
    return reports.values().stream().allMatch(report -> report.restarted() && !report.vouches());
  }

  /** Whether an old disk among the reports could hide an entry that an absent member holds. */
  public boolean restsOnRestartedDisks() {
    return reports.size() < state.members().size()
        && reportsWithoutRestart() < state.members().majority();
  }

  /**
   * Whether the reports were accepted without a check against rollback, so that later views may
   * exist that none of them knows.
   */
  public boolean mayHaveForgottenViews() {
    return needsEveryReport();
  }

  /** Present if two branches of a fork may each have committed, and no member is left to ask. */
  public @Nullable Divergence divergence() {
    return divergence;
  }

  /** All reported logs, newest first. */
  private List<Map.Entry<Member, DoViewChange>> logs() {
    return Stream.concat(reports.entrySet().stream(), copyReports.entrySet().stream())
        .sorted(
            Map.Entry.comparingByValue(
                comparingLong(DoViewChange::lastNormalView)
                    .thenComparingLong(DoViewChange::op)
                    .reversed()))
        .toList();
  }

  private void reportForks(Member from, DoViewChange report) {
    for (Map.Entry<Member, DoViewChange> other : logs()) {
      if (Forks.between(report, other.getValue()) != 0) {
        state.onFork(report.lastNormalView(), from.equals(state.self) ? other.getKey() : from);
      }
    }
  }

  /**
   * The newest log, unless it is a branch of a fork that cannot have committed while another may
   * have. Null for as long as two branches may have.
   */
  private Map.@Nullable Entry<Member, DoViewChange> chooseLog() {
    Forks forks = new Forks(state.members(), reports);
    List<Map.Entry<Member, DoViewChange>> logs = logs();
    for (Map.Entry<Member, DoViewChange> log : logs) {
      Map.Entry<Member, DoViewChange> rival =
          logs.stream()
              .filter(it -> forks.wouldLose(log.getValue(), it.getValue()))
              .findFirst()
              .orElse(null);
      if (rival == null) {
        return log;
      }
      if (forks.wouldLose(rival.getValue(), log.getValue())) {
        if (!canHearMore() && unresponsive.isEmpty()) {
          long op = Forks.between(log.getValue(), rival.getValue());
          divergence = new Divergence(op, rival.getKey().node(), log.getKey().node());
        }
        break;
      }
    }
    return null;
  }

  private boolean hasHeardEnough() {
    int majority = state.members().majority();
    if (reports.size() < majority || !reports.containsKey(state.self)) {
      return false;
    }

    if (needsEveryReport() && !state.isRestartWaitOver()) {
      return false;
    }
    // A restarted replica may report from a rolled-back disk, so wait for every member that could
    // contradict it. Once a majority has caught up since its restarts, no slow disk is worth that.
    long caughtUp = reports.values().stream().filter(it -> !it.restarted() || it.vouches()).count();
    Health awaited = caughtUp >= majority ? Health.CANNOT_LEAD : Health.SLOW_DISK;
    return reportsWithoutRestart() >= majority
        || state.now() >= graceEndNanos
        || silentMembers()
            .filter(it -> state.looksAtLeast(awaited, it))
            .allMatch(abstaining::contains);
  }

  /**
   * All but one of a committed entry's holders may have bad disks. If no reporter would have
   * noticed them go back in time, the intact holder may be any member that has not shown its log, a
   * copy too.
   */
  private boolean needsEveryReport() {
    return reportsWithoutRestart() < state.members().majority()
        && reports.values().stream().noneMatch(DoViewChange::vouches)
        && canHearMore();
  }

  /** Whether some member has not shown its log, and may still have it. */
  private boolean canHearMore() {
    return silentMembers()
        .anyMatch(member -> !copyReports.containsKey(member) && !state.host.isReplaced(member));
  }

  private long reportsWithoutRestart() {
    return reports.values().stream().filter(report -> !report.restarted()).count();
  }

  private Stream<Member> silentMembers() {
    return state.members().slots().stream().filter(member -> !reports.containsKey(member));
  }
}
