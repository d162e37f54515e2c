package dev.semel.server.admin;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.format.Deployment;
import dev.semel.format.FeatureLevel;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.wire.NodeHealth;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.NodeEntry;
import dev.semel.vsr.log.Divergence;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself at {@code GET /v1/status}.
 *
 * @param version that of the program; absent at a node that calls itself 1.0.0
 * @param listens the node as its own cluster file has it; absent at an earlier release
 * @param cluster absent until the node has a map
 * @param disk its disk identity in hex; for a blank node, the one that it offers to be founded with
 * @param nodes this node, unless it has been removed, and those that the map puts in its groups
 * @param groups those of which it holds a replica
 * @param condition the health of the node
 * @param liveness absent at an earlier release
 * @param deployment the latest that it knows of; absent at an earlier release
 * @param warnings what an operator should know about the node as a whole
 * @param barredHandlers how many are barred on at least one key
 */
public record NodeStatus(
    int node,
    @Nullable String version,
    @Nullable NodeEntry listens,
    State state,
    @Nullable String cluster,
    String disk,
    long mapVersion,
    int groupCount,
    int nodeCount,
    List<NodeEntry> nodes,
    List<Group> groups,
    NodeHealth condition,
    Counters counters,
    ArchiveStatus archive,
    @Nullable Deployment deployment,
    List<String> warnings,
    int barredHandlers,
    int handlersBarredOnEveryKey,
    @Nullable LivenessReport liveness) {

  /** A node of an earlier release says nothing of an archive. */
  public NodeStatus {
    archive = Objects.requireNonNullElse(archive, ArchiveStatus.NONE);
  }

  /**
   * Why no client should be sent here, if none should. One group with a primary is enough, or a
   * load balancer would turn one group's outage into an outage of all.
   */
  public Optional<String> whyNotServing() {
    if (state != State.SERVING) {
      return Optional.of("the node is " + state);
    }
    if (nodes.stream().noneMatch(entry -> entry.id() == node)) {
      return Optional.of("the node has been removed from the cluster");
    }
    return groups.stream().anyMatch(group -> group.primary() != null)
        ? Optional.empty()
        : Optional.of("the node knows of no group with a primary");
  }

  /**
   * Why this node could not yet take the groups of one that stops, if it could not. A node that is
   * drained only has to vote.
   */
  public Optional<String> whyNotReady(@Nullable ClusterMap map) {
    return whyUnfit(map, List.of());
  }

  /**
   * Only others can tell a node with an empty disk that a group which it is to leave counts on it.
   * A backup may lag, so its word counts only if its group's primary is not among them.
   */
  private Optional<String> whyUnfit(@Nullable ClusterMap map, Collection<NodeStatus> others) {
    NodeEntry entry = map == null ? null : map.node(node).orElse(null);
    if (state != State.SERVING || map == null || entry == null) {
      return whyNotServing().or(() -> Optional.of("the node is not in the cluster map"));
    }
    Map<Integer, String> states =
        groups.stream()
            .collect(toMap(Group::group, it -> isLagging(it) ? "catching-up" : it.state));
    List<Group> theirs = others.stream().flatMap(it -> it.groups.stream()).toList();
    Set<Integer> led =
        theirs.stream().filter(it -> it.view != null).map(Group::group).collect(toSet());
    Set<Integer> counting =
        Stream.concat(
                groups.stream(),
                theirs.stream().filter(it -> it.view != null || !led.contains(it.group)))
            .filter(it -> it.members.contains(node))
            .map(Group::group)
            .collect(toSet());
    List<Integer> wanted =
        IntStream.range(0, map.groups())
            .filter(it -> map.placement().get(it).contains(node) || counting.contains(it))
            .boxed()
            .toList();
    for (int group : wanted) {
      String replica = states.getOrDefault(group, "missing");
      if (!replica.equals("primary") && !replica.equals("backup")) {
        return Optional.of("its replica of group %d is %s".formatted(group, replica));
      }
    }
    if (wanted.isEmpty()) {
      return Optional.empty();
    }
    if (entry.state() != NodeEntry.State.ACTIVE) {
      return takesCommands() ? Optional.empty() : Optional.of("its disk is slow or full");
    }
    if (!condition.canLead()) {
      return Optional.of("the node is unwell, and takes no groups");
    }
    return condition.warm() ? Optional.empty() : Optional.of("the node is warming up");
  }

  /** A backup's state counts only entries, and a few large ones may take long to arrive. */
  boolean isLagging(Group replica) {
    return replica.state.equals("backup") && !replica.sound.contains(node);
  }

  /**
   * The same with what other nodes hear. A node that is down says so itself, by not answering, but
   * only the two ends of a broken link can show that.
   */
  Optional<String> whyNotReady(@Nullable ClusterMap map, Collection<NodeStatus> others) {
    List<Integer> cutOff =
        neededAndMissed().stream()
            .filter(peer -> others.stream().anyMatch(it -> it.node != peer && it.vouchesFor(peer)))
            .toList();
    return whyUnfit(map, others)
        .or(
            () ->
                cutOff.isEmpty()
                    ? Optional.empty()
                    : Optional.of("it cannot hear nodes %s, though others can".formatted(cutOff)));
  }

  /** The members that it cannot hear, of the groups in which it hears none beyond a majority. */
  List<Integer> neededAndMissed() {
    return groups.stream()
        .map(Group::members)
        .filter(it -> 2 * (it.stream().filter(this::hears).count() - 1) <= it.size())
        .flatMap(List::stream)
        .filter(peer -> !hears(peer))
        .distinct()
        .sorted()
        .toList();
  }

  /** A node of an earlier release does not say whom it hears, and passes for hearing all. */
  boolean hears(int peer) {
    return liveness == null || !liveness.hearing().misses(peer);
  }

  /**
   * Whether the peer sends it heartbeats, as those do that take it for a member of their groups.
   */
  boolean isInTouchWith(int peer) {
    return liveness != null && liveness.hearing().unheardMillis().containsKey(peer) && hears(peer);
  }

  /** The highest that it may support. A blank node of level 9 or below names none. */
  int featureLevel() {
    int named =
        Math.max(
            condition.featureLevel(), liveness == null ? 0 : liveness.hearing().featureLevel());
    return named == 0 ? FeatureLevel.ASKED_HOLDERS : named;
  }

  private boolean vouchesFor(int peer) {
    return groups.stream().anyMatch(it -> it.sound().contains(peer)) && hears(peer);
  }

  /** In a quiet group, a member counts as caught up even if it can store nothing more. */
  boolean takesCommands() {
    return condition.canLead() || !(condition.shortOfRoom() || condition.hasSlowDisk());
  }

  /**
   * Whether the node's build cannot share a cluster with this one. Release 1.0.0 names neither a
   * feature level nor transfer targets, and a node that is starting names level 0.
   */
  public boolean runsOlderBuild() {
    return condition.transferTargets() == null || FeatureLevel.isOutdated(condition.featureLevel());
  }

  /** Where a node is in its life. */
  public enum State {
    /** Has never been in a cluster, and waits for {@code semel init} or to be added. */
    BLANK,
    /** Is reading its disk, or fetching a map that it has lost. */
    STARTING,
    SERVING,
    /** Is handing its primaries over. */
    STOPPING;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One replica.
   *
   * @param state primary, backup, catching-up, recovering, view-change, waiting, copy, diverged,
   *     no-majority or non-voter
   * @param view present only if this node leads the group, has opened the view and hears a majority
   * @param primary the node that this one takes for the primary, if any
   * @param members the nodes that vote, in the order in which they lead
   * @param sound the healthy members: those that are up with their data and, at the primary, also
   *     caught up. A backup that lacks commits leaves itself out. The name is that of the JSON
   *     field.
   * @param report present if this node has opened the view
   * @param divergence present if the replica has stopped because a commit was lost
   */
  public record Group(
      int group,
      String state,
      @Nullable Long view,
      @Nullable Integer primary,
      List<Integer> members,
      List<Integer> sound,
      long op,
      long commit,
      @Nullable PrimaryReport report,
      @Nullable Divergence divergence) {
    /** Whether its files were copied, and no primary has caught it up yet. */
    public boolean copied() {
      return state.equals("copy");
    }
  }

  /**
   * The process's use of its machine. Counts run from its start.
   *
   * @param rssBytes zero where the system does not tell
   * @param diskBytes the log and the store together
   * @param handOvers planned changes of primary that this node has made
   * @param keyMapsPercent how much of the heap's room for key maps it would need with as many
   *     members down as its groups can bear
   * @param groupsWithoutMaps those that it leads, and whose key maps have no room
   */
  public record Counters(
      long cpuMicros,
      long rssBytes,
      long peerBytesSent,
      long peerFramesDropped,
      long logBytes,
      long diskBytes,
      long viewChanges,
      long handOvers,
      long commands,
      long queries,
      long effectsClosed,
      long callsFailed,
      long overloadRefusals,
      int keyMapsPercent,
      int groupsWithoutMaps) {}
}
