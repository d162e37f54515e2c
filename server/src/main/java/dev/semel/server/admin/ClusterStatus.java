package dev.semel.server.admin;

import static java.util.stream.Collectors.toSet;

import dev.semel.format.Deployment;
import dev.semel.format.FeatureLevel;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapCodec;
import dev.semel.server.map.NodeEntry;
import dev.semel.vsr.log.Divergence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster at about one moment, put together from what each node says of itself.
 *
 * @param map the newest that any node has
 * @param answers by node number
 * @param unreachable for each node that gave no usable answer, the reason
 */
public record ClusterStatus(
    ClusterMap map, Map<Integer, NodeStatus> answers, Map<Integer, String> unreachable) {
  private static final String BACK_TO_ORIGINALS =
      """
      If you still have the original folders, you can go back to them instead, and no effect is then
      in doubt. First stop every node, and then start them all on their originals.""";

  /**
   * One group.
   *
   * @param primary the node that has opened the highest view, if any has
   * @param sound the healthy members: they answer, have their data and have caught up. The name is
   *     that of the JSON field.
   * @param moves how many of the nodes that the map wants in the group are not members yet
   * @param copies the members that answer, but run on copied files and have no vote yet
   * @param stall what it waits for, if that is more than a view change or a majority
   * @param trouble why it has no primary
   */
  public record Group(
      int group,
      @Nullable Integer primary,
      @Nullable Long view,
      List<Integer> members,
      List<Integer> sound,
      int moves,
      List<Integer> copies,
      @Nullable StalledGroup stall,
      @Nullable String trouble) {

    /** Whether it serves with every member that it should have. */
    public boolean whole() {
      return primary != null && moves == 0 && sound.size() == members.size();
    }
  }

  public List<Group> groups() {
    List<SortedMap<Integer, NodeStatus.Group>> replicas =
        IntStream.range(0, map.groups())
            .<SortedMap<Integer, NodeStatus.Group>>mapToObj(_ -> new TreeMap<>())
            .toList();
    for (NodeStatus node : answers.values()) {
      node.groups().forEach(replica -> replicas.get(replica.group()).put(node.node(), replica));
    }
    return IntStream.range(0, map.groups())
        .mapToObj(it -> summarize(it, replicas.get(it)))
        .toList();
  }

  /** The groups that are held up for this reason. */
  public List<Group> stalledBy(StalledGroup stall) {
    return groups().stream().filter(group -> group.stall() == stall).toList();
  }

  /** What an operator should do about each kind of stall that there is. */
  public List<String> advice() {
    List<Integer> outdated =
        answers.values().stream().filter(NodeStatus::runsOlderBuild).map(NodeStatus::node).toList();
    if (!outdated.isEmpty() && outdated.size() < answers.size()) {
      return List.of(
          """
          Nodes %s run an older build, which cannot share a cluster with this version. The upgraded
          nodes cannot go back, so stop the rest and start them with the new version."""
              .formatted(outdated));
    }
    if (healthy() && unready().isEmpty()) {
      return whyNotStopOne().stream().map(why -> "Not every node may stop: " + why + ".").toList();
    }
    Stream<String> forStalls =
        groups().stream()
            .map(Group::stall)
            .filter(Objects::nonNull)
            .distinct()
            .map(StalledGroup::advice);
    // Once any group has gone on with a copy, that copy's original is old and would be set aside.
    boolean onlyCopies =
        groups().stream()
            .allMatch(it -> it.stall() == StalledGroup.COPIES && it.copies().equals(it.members()));
    return Stream.concat(forStalls, onlyCopies ? Stream.of(BACK_TO_ORIGINALS) : Stream.empty())
        .toList();
  }

  /** How many groups the node leads in an opened view. */
  public long ledBy(int node) {
    NodeStatus status = answers.get(node);
    return status == null ? 0 : status.groups().stream().filter(it -> it.view() != null).count();
  }

  /** Whether every group is whole, and every node that is to stay answers. */
  public boolean healthy() {
    return map.living().stream().allMatch(it -> answers.containsKey(it.id()))
        && groups().stream().allMatch(Group::whole);
  }

  /** Whether any one node may stop: all is whole, and every node could take its groups. */
  public boolean ready() {
    return healthy() && unready().isEmpty() && whyNotStopOne().isEmpty();
  }

  /**
   * Why some one node may not stop now. A group of one or two members can never spare any, so it is
   * left out, and a drained node counts as an heir, since it does lead if no other can.
   */
  private Optional<String> whyNotStopOne() {
    StopCheck check = stopCheck(answers.keySet());
    return groups().stream()
        .filter(group -> group.members().size() > 2)
        .flatMap(
            group ->
                group.members().stream()
                    .flatMap(node -> whyNotStop(check, group, List.of(node)).stream()))
        .findFirst();
  }

  /** Why some group might not serve if these nodes stopped together now, if any might not. */
  Optional<String> whyNotStop(Collection<Integer> stopping) {
    StopCheck check = stopCheck(map.idsIn(NodeEntry.State.ACTIVE));
    return groups().stream().flatMap(it -> whyNotStop(check, it, stopping).stream()).findFirst();
  }

  private Optional<String> whyNotStop(StopCheck check, Group group, Collection<Integer> stopping) {
    // A node that is to join may become a member at any moment.
    List<Integer> wanted = map.placement().get(group.group());
    List<Integer> own =
        stopping.stream()
            .filter(it -> wanted.contains(it) || group.members().contains(it))
            .toList();
    if (own.isEmpty()) {
      return Optional.empty();
    }
    return group.primary() == null
        ? Optional.of("group %d does not serve: %s".formatted(group.group(), group.trouble()))
        : check.whyNot(group.group(), group.members(), group.sound(), own);
  }

  private StopCheck stopCheck(Set<Integer> mayLead) {
    return new StopCheck(
        answers,
        answers.values().stream()
            .filter(it -> mayLead.contains(it.node()) && it.whyNotReady(map).isEmpty())
            .map(NodeStatus::node)
            .collect(toSet()));
  }

  /** For each node of the map that answers and is not ready, the reason. */
  public Map<Integer, String> unready() {
    Map<Integer, String> reasons = new TreeMap<>();
    answers.values().stream()
        .filter(it -> map.node(it.node()).isPresent())
        .forEach(
            it ->
                it.whyNotReady(map, answers.values())
                    .ifPresent(why -> reasons.put(it.node(), why)));
    return reasons;
  }

  /** The nodes that listen at other addresses than the map has, to which others may still send. */
  public List<Integer> movedNodes() {
    return map.nodes().stream().filter(this::listensElsewhere).map(NodeEntry::id).toList();
  }

  private boolean listensElsewhere(NodeEntry node) {
    NodeStatus answer = answers.get(node.id());
    return answer != null && answer.listens() != null && !answer.listens().hasAddressesOf(node);
  }

  /** The latest deployment that any node knows of. */
  public Deployment deployment() {
    return answers.values().stream()
        .flatMap(node -> Stream.ofNullable(node.deployment()))
        .reduce(Deployment.NONE, (one, other) -> other.comesAfter(one) ? other : one);
  }

  /** Whether every group runs the latest jars. A new cluster first has to agree on some. */
  public boolean runsJars() {
    return deployment().number() > 0 && groupsBefore(deployment()).isEmpty();
  }

  /** The groups that have no primary which runs this deployment, or a later one. */
  public List<Integer> groupsBefore(Deployment deployment) {
    BitSet running = new BitSet();
    answers.values().stream()
        .flatMap(node -> node.groups().stream())
        .filter(it -> it.report() != null && it.report().deployment() >= deployment.number())
        .forEach(it -> running.set(it.group()));
    return IntStream.range(0, map.groups()).filter(it -> !running.get(it)).boxed().toList();
  }

  /** Takes each group's report from one node, since a deposed primary may still give its own. */
  public List<PrimaryReport> primaries() {
    List<Group> groups = groups();
    List<PrimaryReport> reports = new ArrayList<>();
    for (NodeStatus node : answers.values()) {
      for (NodeStatus.Group replica : node.groups()) {
        if (replica.report() != null
            && Objects.equals(groups.get(replica.group()).primary(), node.node())) {
          reports.add(replica.report());
        }
      }
    }
    return reports;
  }

  /** The destinations of which some group's report passes a test. */
  public List<String> destinationsWhere(Predicate<DestinationReport> test) {
    return destinationsWhere(primaries(), test);
  }

  static List<String> destinationsWhere(
      List<PrimaryReport> primaries, Predicate<DestinationReport> test) {
    return primaries.stream()
        .flatMap(it -> it.destinations().stream())
        .filter(test)
        .map(DestinationReport::name)
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether every group has a primary. */
  public boolean serving() {
    return groups().stream().allMatch(group -> group.primary() != null);
  }

  /** How many replicas have yet to move to where the map wants them. */
  public int moves() {
    return groups().stream().mapToInt(Group::moves).sum();
  }

  /** One line for a person. */
  public String summary() {
    List<Group> groups = groups();
    return "%d of %d nodes answer; of %d groups, %d serve and %d are whole; %d replicas have to move"
        .formatted(
            map.nodes().stream().filter(node -> answers.containsKey(node.id())).count(),
            map.nodes().size(),
            groups.size(),
            groups.stream().filter(group -> group.primary() != null).count(),
            groups.stream().filter(Group::whole).count(),
            moves());
  }

  /**
   * Refuses a change unless each group that moves has a majority now, and gains only nodes that
   * answer. Each reconfiguration replaces one member, so such a group keeps its majority
   * throughout. A node gets new addresses only once it runs there.
   */
  public void checkSafe(ClusterMap next) {
    next.nodes().forEach(this::checkListens);
    List<Integer> earlier =
        answers.values().stream()
            .filter(it -> it.liveness() == null)
            .map(NodeStatus::node)
            .toList();
    if (!earlier.isEmpty() && MapCodec.needsLevel7(next)) {
      throw new IllegalArgumentException(
          "nodes "
              + earlier
              + " run an earlier version, which cannot keep such a map; upgrade them first");
    }
    if (next.groupSize() > map.groupSize()) {
      next.living().forEach(this::checkCanGrow);
    }
    for (Group group : groups()) {
      List<Integer> wanted = next.placement().get(group.group());
      if (Set.copyOf(wanted).equals(Set.copyOf(map.placement().get(group.group())))) {
        continue;
      }
      if (group.sound().size() <= group.members().size() / 2) {
        throw new IllegalArgumentException(
            "group %d would have to move, but only %d of its %d members are up with their data"
                .formatted(group.group(), group.sound().size(), group.members().size()));
      }
      for (int node : wanted) {
        // A node that the present map has placed there takes on nothing by this change.
        if (!answers.containsKey(node)
            && !group.members().contains(node)
            && !map.placement().get(group.group()).contains(node)) {
          throw new IllegalArgumentException(
              "node %d would take on replicas, but does not answer: %s"
                  .formatted(node, unreachable.get(node)));
        } else if (map.node(node).isEmpty() && isBehind(node, group)) {
          throw new IllegalArgumentException(
              "node %d runs an earlier version than the members of group %d, which would never take it on; upgrade it first"
                  .formatted(node, group.group()));
        }
      }
    }
  }

  /** An earlier release would ignore the new map, and all that follow it. */
  private void checkCanGrow(NodeEntry node) {
    NodeStatus answer = answers.get(node.id());
    if (answer == null || answer.featureLevel() < FeatureLevel.FEWER_CHOICES) {
      throw new IllegalArgumentException(
          "groups get more members only while every node runs this version, and node %d %s"
              .formatted(
                  node.id(),
                  answer == null
                      ? "does not answer; start it, or replace it"
                      : "runs an earlier one; upgrade it"));
    }
  }

  /** A group rises to the lowest feature level of its members, and a silent one's is unknown. */
  private boolean isBehind(int node, Group group) {
    NodeStatus joiner = answers.get(node);
    return joiner != null
        && group.members().stream()
            .map(answers::get)
            .allMatch(it -> it != null && it.condition().featureLevel() > joiner.featureLevel());
  }

  private void checkListens(NodeEntry wanted) {
    NodeEntry known = map.node(wanted.id()).orElse(null);
    NodeStatus answer = answers.get(wanted.id());
    if (known == null ? answer == null : known.hasAddressesOf(wanted)) {
      return;
    }
    if (answer == null || listensElsewhere(wanted)) {
      throw new IllegalArgumentException(
          "node %d does not listen at %s and %s; first start it with this cluster file"
              .formatted(wanted.id(), wanted.http(), wanted.peer()));
    }
  }

  private Group summarize(int group, SortedMap<Integer, NodeStatus.Group> replicas) {
    List<Integer> wanted = map.placement().get(group);
    NodeStatus.Group best = null;
    for (NodeStatus.Group replica : replicas.values()) {
      if (best == null || isMoreCurrent(replica, best)) {
        best = replica;
      }
    }
    if (best == null || best.members().isEmpty()) {
      return new Group(
          group, null, null, wanted, List.of(), 0, List.of(), null, "none of its replicas answers");
    }
    List<Integer> members = best.members();
    // A primary that too few members answer does not count those, although they may be up.
    List<Integer> seen = best.view() == null ? mostSeen(replicas.values(), members) : best.sound();
    List<Integer> up = seen.stream().filter(this::isServing).toList();
    List<Integer> copies =
        up.stream()
            .filter(node -> replicas.containsKey(node) && replicas.get(node).copied())
            .toList();
    List<Integer> sound = up.stream().filter(node -> !copies.contains(node)).toList();
    int moves = (int) wanted.stream().filter(node -> !members.contains(node)).count();
    Divergence lost =
        replicas.values().stream()
            .map(NodeStatus.Group::divergence)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (best.view() != null && lost == null) {
      return new Group(
          group, best.primary(), best.view(), members, sound, moves, copies, null, null);
    }
    int half = members.size() / 2;
    List<Integer> absent = members.stream().filter(node -> !isServing(node)).toList();
    StalledGroup stall = null;
    String trouble = "it is choosing a primary" + lackOfRoom(up);
    if (lost != null) {
      stall = StalledGroup.LOST_COMMIT;
      trouble =
          "a commit was lost: by op %d, node %d has committed entries that node %d has replaced"
              .formatted(lost.op(), lost.olderNode(), lost.newerNode());
    } else if (up.size() <= half) {
      trouble =
          "only %d of its %d members are up with their data".formatted(up.size(), members.size());
    } else if (sound.size() <= half) {
      stall = StalledGroup.COPIES;
      trouble =
          "the data folders of nodes %s are copies, which may be out of date".formatted(copies);
    } else if (!absent.isEmpty()
        && replicas.values().stream().filter(it -> it.state().equals("waiting")).count() > half) {
      stall = StalledGroup.RESTARTED;
      trouble =
          "its members have restarted or were cut off, and wait for nodes %s".formatted(absent);
    }
    return new Group(group, null, null, members, sound, moves, copies, stall, trouble);
  }

  private String lackOfRoom(List<Integer> nodes) {
    List<Integer> full =
        nodes.stream()
            .filter(node -> Objects.requireNonNull(answers.get(node)).condition().shortOfRoom())
            .sorted()
            .toList();
    return full.isEmpty()
        ? ""
        : ", and nodes %s may lack the room to catch up; check their disks".formatted(full);
  }

  /** The most members that any one replica finds up with their data. */
  private static List<Integer> mostSeen(
      Collection<NodeStatus.Group> replicas, List<Integer> members) {
    return replicas.stream()
        .filter(replica -> replica.members().equals(members))
        .map(NodeStatus.Group::sound)
        .max(Comparator.comparingInt(List::size))
        .orElseThrow();
  }

  /** Whether the node answers, and has opened its data. */
  public boolean isServing(int node) {
    NodeStatus status = answers.get(node);
    return status != null && status.state() == NodeStatus.State.SERVING;
  }

  /**
   * Whether one replica knows the group's members better than another. The primary of the latest
   * view knows best, and after it the replica that has committed most.
   */
  private static boolean isMoreCurrent(NodeStatus.Group one, NodeStatus.Group other) {
    long view = Objects.requireNonNullElse(one.view(), -1L);
    long otherView = Objects.requireNonNullElse(other.view(), -1L);
    return view != otherView ? view > otherView : one.commit() > other.commit();
  }
}
