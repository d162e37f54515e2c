package dev.semel.server.admin;

import dev.semel.server.admin.RecoveryRoutes.Decision;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.NodeEntry;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.recovery.GroupLogs;
import dev.semel.vsr.recovery.LogOutline;
import dev.semel.vsr.recovery.RestorePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's decision to let groups go on although they may have lost commits. Each
 * method returns the groups that it let go on, once they serve, and may be repeated if it fails.
 */
public final class GroupRecovery {
  private static final Duration POLL = Duration.ofMillis(250);

  /** Nodes that have just started get this long to find each other. */
  private static final Duration CONNECTING = Duration.ofSeconds(15);

  private final ClusterAdmin admin;
  private final Set<Integer> givenUp;
  private final Duration timeout;

  /** {@code givenUp} are the nodes that need not answer. */
  public GroupRecovery(ClusterAdmin admin, Set<Integer> givenUp, Duration timeout) {
    this.admin = admin;
    this.givenUp = givenUp;
    this.timeout = timeout;
  }

  /**
   * Lets every group that has too few original data folders go on from its newest copy. It succeeds
   * only if every group then serves.
   */
  public List<Integer> acceptCopies() throws IOException, InterruptedException, TimeoutException {
    long start = System.nanoTime();
    long busyNanos = start;
    Set<Integer> accepted = new TreeSet<>();
    ClusterStatus now = admin.settledStatus();
    TrialGuard guard = new TrialGuard(admin, now);
    requireEveryNode(guard.check(now));
    requireOwnAddresses(now);
    RestoreClock clock = new RestoreClock(admin.askAgain(now), System::currentTimeMillis);
    boolean mapRenewed = false;
    while (true) {
      List<NodeEntry> forgotten = forgottenMembers(now);
      if (forgotten.isEmpty()) {
        admin.spreadMap(now.map(), now);
        mapRenewed = mapRenewed || renewMap(now);
      } else {
        // The map's own group may need these nodes, so this version cannot be committed first.
        // That group accepts a skipped version, so the next change builds on this one.
        admin.spreadMap(MapChanges.recallLeavers(now.map(), forgotten), now);
      }
      if (now.serving()) {
        return List.copyOf(accepted);
      }
      // With a node away, the newest copy that answers need not be the newest.
      if (forgotten.isEmpty() && absentNode(now).isEmpty() && acceptNewest(now, accepted, clock)) {
        busyNanos = System.nanoTime();
      }
      boolean onlyStopped =
          down(now).stream().allMatch(group -> group.stall() == StalledGroup.LOST_COMMIT);
      if (onlyStopped || hasPassed(CONNECTING, busyNanos) || hasPassed(timeout, start)) {
        throw new TimeoutException(whyDown(now));
      }
      Thread.sleep(POLL);
      now = guard.check(admin.clusterStatus());
    }
  }

  /**
   * Lets every group that has stopped for a lost commit keep a node's history, and fails at the end
   * if some cannot. It goes on from the longest log of that history, since the node itself may lag.
   */
  public List<Integer> keep(int node) throws IOException, InterruptedException, TimeoutException {
    ClusterStatus status = admin.settledStatus();
    requireEveryNode(new TrialGuard(admin, status).check(status));
    RestoreClock clock = new RestoreClock(admin.askAgain(status), System::currentTimeMillis);
    Set<Integer> groups = new TreeSet<>();
    Map<Integer, Map<Integer, RestorePoint>> byKeeper = new TreeMap<>();
    List<String> refusals = new ArrayList<>();
    for (ClusterStatus.Group stopped : status.stalledBy(StalledGroup.LOST_COMMIT)) {
      Map<Integer, NodeStatus.Group> replicas = status.replicasOf(stopped.group());
      GroupLogs logs = logsOf(replicas).orElseThrow();
      try {
        int keeper = keeper(node, replicas, logs, status.map());
        RestorePoint end = logs.endOf(keeper);
        byKeeper.computeIfAbsent(keeper, _ -> new TreeMap<>()).put(stopped.group(), end);
        groups.add(stopped.group());
      } catch (IllegalArgumentException refusal) {
        refusals.add("group %d stays stopped: %s".formatted(stopped.group(), refusal.getMessage()));
      }
    }
    for (Map.Entry<Integer, Map<Integer, RestorePoint>> kept : byKeeper.entrySet()) {
      keepLogs(status, node, kept.getKey(), kept.getValue(), clock);
    }
    // An interrupted run may have left groups that are on their way.
    down(status).stream()
        .filter(group -> group.stall() != StalledGroup.LOST_COMMIT)
        .map(ClusterStatus.Group::group)
        .filter(group -> status.replicasOf(group).values().stream().anyMatch(this::isRestoring))
        .forEach(groups::add);
    admin.await(now -> down(now).stream().noneMatch(it -> groups.contains(it.group())), timeout);
    if (!refusals.isEmpty()) {
      String done = groups.isEmpty() ? "" : "groups " + groups + " serve again, but\n";
      throw new IllegalArgumentException(done + String.join("\n", refusals));
    }
    return List.copyOf(groups);
  }

  /**
   * Tells the members of each waiting group which log to go on from, and says whether any group is
   * on its way. Members that have yet to reach that log's epoch accept it in a later round.
   */
  private boolean acceptNewest(ClusterStatus status, Set<Integer> accepted, RestoreClock clock)
      throws IOException {
    Map<Integer, Map<Integer, RestorePoint>> originals = new LinkedHashMap<>();
    Map<Integer, Map<Integer, RestorePoint>> copies = new LinkedHashMap<>();
    boolean busy = false;
    for (ClusterStatus.Group group : down(status)) {
      Map<Integer, NodeStatus.Group> replicas = status.replicasOf(group.group());
      GroupLogs logs = logsOf(replicas).orElse(null);
      if (logs == null || group.stall() == StalledGroup.LOST_COMMIT) {
        continue;
      }
      NodeStatus.Group newest = Objects.requireNonNull(replicas.get(logs.mostCommitted()));
      busy |= accepted.contains(group.group()) && hasMajority(newest, replicas);
      if (!hasMajority(newest, replicas) || !logs.needsRestore(newest.members())) {
        continue;
      }
      busy = true;
      RestorePoint point = logs.newestCopy(newest.members().size()).orElse(null);
      List<Integer> members = newest.members().stream().filter(status::isServing).toList();
      for (int node : point == null ? List.<Integer>of() : members) {
        LogOutline log = logs.byNode().get(node);
        (log == null || log.copy() ? copies : originals)
            .computeIfAbsent(node, _ -> new TreeMap<>())
            .put(group.group(), point);
        accepted.add(group.group());
      }
    }
    // An original votes already, so it must know the log before any copy gives it a majority.
    for (Map<Integer, Map<Integer, RestorePoint>> byNode : List.of(originals, copies)) {
      for (Map.Entry<Integer, Map<Integer, RestorePoint>> told : byNode.entrySet()) {
        admin.tell(status.map(), List.of(told.getKey()), decision(told.getValue(), null, clock));
      }
    }
    return busy;
  }

  /**
   * Gives the map its new version and addresses as soon as its group serves after a restore, and
   * says whether it did. A repeat of an interrupted run may have only this to do.
   */
  private boolean renewMap(ClusterStatus status) throws IOException, InterruptedException {
    long restoredMillis =
        status.answers().values().stream().mapToLong(NodeStatus::restoredMillis).max().orElse(0);
    if (restoredMillis == 0
        || status.groups().get(MapAuthority.groupIn(status.map())).primary() == null) {
      return false;
    }
    List<NodeEntry> silent = silentNodes(status);
    List<NodeEntry> listed = new ArrayList<>(admin.runningAsListed(status));
    listed.addAll(silent);
    admin.change(map -> MapChanges.afterRestore(map, restoredMillis, listed), silent);
    return true;
  }

  /**
   * The given-up nodes that do not answer, where the cluster file lists them. In a trial of a
   * backup, the map's address of such a node is a live node's.
   */
  private List<NodeEntry> silentNodes(ClusterStatus status) {
    return givenUp.stream()
        .filter(node -> status.map().node(node).isPresent() && !status.answers().containsKey(node))
        .map(node -> admin.addressOf(node, status.map()))
        .toList();
  }

  /**
   * A given-up node stays in the map, which cannot take the new addresses if two nodes share one.
   */
  private void requireOwnAddresses(ClusterStatus status) {
    List<NodeEntry> running = admin.runningAsListed(status);
    for (NodeEntry silent : silentNodes(status)) {
      try {
        NodeEntry.checkDistinct(Stream.concat(running.stream(), Stream.of(silent)).toList());
      } catch (IllegalArgumentException shared) {
        throw new IllegalArgumentException(
            "%s; list node %d in the cluster file at addresses that no node uses"
                .formatted(shared.getMessage(), silent.id()),
            shared);
      }
    }
  }

  private void keepLogs(
      ClusterStatus status,
      int named,
      int keeper,
      Map<Integer, RestorePoint> points,
      RestoreClock clock)
      throws IOException, InterruptedException, TimeoutException {
    Decision decision = decision(points, keeper, clock);
    // A repeat of the command needs the named node's log for as long as another history is left.
    List<Integer> others =
        answering(status).stream()
            .filter(other -> other != keeper)
            .sorted(Comparator.comparing(other -> other == named))
            .toList();
    admin.tell(status.map(), others, decision);
    // Until the others have dropped their replicas, one of them could spread the wrong log.
    Predicate<NodeStatus.Group> chosen = replica -> points.containsKey(replica.group());
    admin.await(
        now ->
            now.answers().keySet().containsAll(others)
                && others.stream().allMatch(it -> stoppedAt(now, it).stream().noneMatch(chosen)),
        timeout);
    admin.tell(status.map(), List.of(keeper), decision);
  }

  /**
   * Requires every node to answer unless the operator has given it up, since a node that is down
   * may hold the newest data.
   */
  private void requireEveryNode(ClusterStatus status) {
    Integer absent = absentNode(status).orElse(null);
    if (absent != null) {
      throw new IllegalArgumentException(
          "node %s is not up, and may hold newer data; start it, or pass `--without %s`"
              .formatted(absent, absent));
    }
    for (NodeStatus node : status.answers().values()) {
      if (node.groups().stream().anyMatch(GroupRecovery::hidesItsLog)) {
        throw new IllegalArgumentException(
            "node %d runs an earlier release, whose logs cannot be compared; start it with this one"
                .formatted(node.node()));
      }
    }
  }

  private Optional<Integer> absentNode(ClusterStatus status) {
    return Stream.concat(status.map().nodes().stream().map(NodeEntry::id), restoredMembers(status))
        .filter(node -> !givenUp.contains(node) && !status.isServing(node))
        .findFirst();
  }

  /** The nodes that are up and take part in the restore, but whose calls the map shuts out. */
  private static List<NodeEntry> forgottenMembers(ClusterStatus status) {
    return restoredMembers(status)
        .filter(node -> status.map().node(node).isEmpty() && status.isServing(node))
        .flatMap(node -> Stream.ofNullable(status.answers().get(node)))
        .flatMap(answer -> Stream.ofNullable(answer.listens()))
        .toList();
  }

  /**
   * The holder and the members of each newest log that waits for a restore. The newest map may be
   * later than that log, and lack some of them.
   */
  private static Stream<Integer> restoredMembers(ClusterStatus status) {
    Set<Integer> nodes = new TreeSet<>();
    for (ClusterStatus.Group group : down(status)) {
      Map<Integer, NodeStatus.Group> replicas = status.replicasOf(group.group());
      GroupLogs logs = logsOf(replicas).orElse(null);
      if (logs == null || group.stall() == StalledGroup.LOST_COMMIT) {
        continue;
      }
      List<Integer> members = Objects.requireNonNull(replicas.get(logs.mostCommitted())).members();
      if (logs.needsRestore(members)) {
        nodes.add(logs.mostCommitted());
        nodes.addAll(members);
      }
    }
    return nodes.stream();
  }

  private static boolean hidesItsLog(NodeStatus.Group replica) {
    return replica.log() == null && !replica.members().isEmpty();
  }

  private boolean isRestoring(NodeStatus.Group replica) {
    return replica.log() != null && replica.log().restoring();
  }

  /** Absent if no replica has a log yet. */
  private static Optional<GroupLogs> logsOf(Map<Integer, NodeStatus.Group> replicas) {
    Map<Integer, LogOutline> logs = new TreeMap<>();
    replicas.forEach(
        (node, replica) -> Optional.ofNullable(replica.log()).ifPresent(it -> logs.put(node, it)));
    return logs.isEmpty() ? Optional.empty() : Optional.of(new GroupLogs(logs));
  }

  /** Asks every replica with the same members, since a primary counts only those that caught up. */
  private static boolean hasMajority(NodeStatus.Group replica, Map<Integer, NodeStatus.Group> all) {
    return ClusterStatus.mostSeen(all.values(), replica.members()).size()
        > replica.members().size() / 2;
  }

  /** The node whose log a group goes on from, if it is to keep the history of {@code named}. */
  static int keeper(
      int named, Map<Integer, NodeStatus.Group> replicas, GroupLogs logs, ClusterMap map) {
    if (!logs.byNode().containsKey(named)) {
      throw new IllegalArgumentException(
          "node %d holds no replica of it; nodes %s do".formatted(named, logs.byNode().keySet()));
    }
    Divergence proof =
        replicas.values().stream()
            .flatMap(replica -> Stream.ofNullable(replica.divergence()))
            .findFirst()
            .orElseThrow();
    int keeper = logs.longestWithHistoryOf(named, proof);
    if (map.node(keeper).isEmpty()) {
      throw new IllegalArgumentException(
          ("node %d has the newest log of that history, but is not in the map; to give up what only"
                  + " it holds, stop it and run this again")
              .formatted(keeper));
    }
    NodeStatus.Group kept = Objects.requireNonNull(replicas.get(keeper));
    if (!hasMajority(kept, replicas)) {
      throw new IllegalArgumentException(cannotGoOn(kept, keeper));
    }
    return keeper;
  }

  private static String cannotGoOn(NodeStatus.Group replica, int node) {
    return "the log of node %s cannot go on in group %s: of the members %s that it names, it reaches only %s with the same disk"
        .formatted(node, replica.group(), replica.members(), replica.sound());
  }

  private static String whyDown(ClusterStatus status) {
    List<ClusterStatus.Group> down = down(status);
    ClusterStatus.Group first = down.getFirst();
    Map<Integer, NodeStatus.Group> replicas = status.replicasOf(first.group());
    String reason = "in group " + first.group() + ", " + first.trouble();
    Integer node = logsOf(replicas).map(GroupLogs::mostCommitted).orElse(null);
    NodeStatus.Group newest = node == null ? null : replicas.get(node);
    if (node != null && newest != null && first.stall() == null && !hasMajority(newest, replicas)) {
      reason =
          cannotGoOn(newest, node)
              + ". Start more of them, or put back only copies from before they became members.";
    }
    return "groups %s do not serve: %s\n%s"
        .formatted(
            down.stream().map(ClusterStatus.Group::group).toList(),
            reason,
            first.stall() == StalledGroup.LOST_COMMIT ? first.stall().advice() : "")
        .strip();
  }

  private static List<ClusterStatus.Group> down(ClusterStatus status) {
    return status.groups().stream().filter(group -> group.primary() == null).toList();
  }

  private static List<NodeStatus.Group> stoppedAt(ClusterStatus clusterStatus, int node) {
    NodeStatus status = clusterStatus.answers().get(node);
    return status == null
        ? List.of()
        : status.groups().stream().filter(replica -> replica.divergence() != null).toList();
  }

  private static List<Integer> answering(ClusterStatus clusterStatus) {
    return clusterStatus.answers().keySet().stream().filter(clusterStatus::isServing).toList();
  }

  private static boolean hasPassed(Duration limit, long sinceNanos) {
    return System.nanoTime() - sinceNanos > limit.toNanos();
  }

  private static Decision decision(
      Map<Integer, RestorePoint> points, @Nullable Integer keep, RestoreClock clock) {
    return new Decision(new ArrayList<>(points.keySet()), points, keep, clock.millis());
  }
}
