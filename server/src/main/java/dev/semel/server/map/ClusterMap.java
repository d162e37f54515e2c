package dev.semel.server.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes there are, and which of them should hold each group. It is only a target: who votes
 * in a group is decided by that group's own log, so a stale map can delay a move but never harm
 * safety.
 *
 * @param cluster twelve hex digits that name this cluster for good
 * @param version 1 when founded, and one more after each change
 * @param placement for each group its wanted nodes; in version 1, in the order in which they lead
 * @param founders in version 1 alone, the disk identity (in hex) that each node was founded with
 * @param origin null unless a restore founded the cluster
 * @param dead the nodes whose replicas were given to others because they stayed silent
 * @param preferred the regions or zones in which primaries should be, the best first
 * @param ancestors the clusters that take-overs have led from to this one, oldest first
 */
public record ClusterMap(
    int format,
    String cluster,
    long version,
    List<NodeEntry> nodes,
    List<List<Integer>> placement,
    Map<Integer, String> founders,
    @Nullable Origin origin,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> dead,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> preferred,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ancestors) {
  /** The kind of restore that founded a cluster. A drill calls nobody and archives nothing. */
  public enum Origin {
    TAKE_OVER,
    DRILL
  }

  public static final int FORMAT = 1;
  public static final int MAX_GROUPS = 1024;

  public ClusterMap {
    require(format == FORMAT, "it has format " + format + ", and this Semel reads " + FORMAT);
    require(cluster.matches("[0-9a-f]{12}"), "the cluster's name is not twelve hex digits");
    require(version >= 1, "its version is below 1");
    require(!placement.isEmpty() && placement.size() <= MAX_GROUPS, "it has no or too many groups");
    nodes = List.copyOf(nodes);
    placement = placement.stream().map(List::copyOf).toList();
    founders = Collections.unmodifiableMap(new TreeMap<>(founders));
    dead = Collections.unmodifiableSet(new TreeSet<>(Objects.requireNonNullElse(dead, Set.of())));
    preferred = List.copyOf(Objects.requireNonNullElse(preferred, List.of()));
    ancestors = List.copyOf(Objects.requireNonNullElse(ancestors, List.of()));
    Set<Integer> ids = nodes.stream().map(NodeEntry::id).collect(Collectors.toSet());
    require(ids.size() == nodes.size(), "it lists a node twice");
    require(ids.stream().allMatch(id -> id >= 1 && id <= NodeEntry.MAX_ID), "a bad node number");
    require(founders.keySet().equals(version == 1 ? ids : Set.of()), "it has the wrong founders");
    require(ids.containsAll(dead), "it does not list a dead node");
    int size = placement.getFirst().size();
    for (List<Integer> group : placement) {
      require(size > 0 && group.size() == size, "its groups differ in size or are empty");
      require(Set.copyOf(group).size() == size, "a group has one node twice");
      require(ids.containsAll(group), "a group is placed on a node that it does not list");
    }
  }

  /** A map of a cluster that no restore founded. */
  public ClusterMap(
      int format,
      String cluster,
      long version,
      List<NodeEntry> nodes,
      List<List<Integer>> placement,
      Map<Integer, String> founders) {
    this(
        format, cluster, version, nodes, placement, founders, null, Set.of(), List.of(), List.of());
  }

  public boolean drill() {
    return origin == Origin.DRILL;
  }

  public ClusterMap withOrigin(Origin restore, List<String> replaced) {
    return new ClusterMap(
        format, cluster, version, nodes, placement, founders, restore, dead, preferred, replaced);
  }

  /**
   * The first map. The cluster is named after the blank disks, so two operators who found the same
   * nodes at the same moment found the same cluster.
   */
  public static ClusterMap found(List<NodeEntry> nodes, int groups, Map<Integer, String> disks) {
    byte[] seed = (groups + " " + nodes + new TreeMap<>(disks)).getBytes(UTF_8);
    String name = UUID.nameUUIDFromBytes(seed).toString().substring(24);
    return new ClusterMap(FORMAT, name, 1, nodes, Placement.first(nodes, groups), disks);
  }

  /** The version after this one. */
  public ClusterMap next(List<NodeEntry> nextNodes, List<List<Integer>> nextPlacement) {
    return next(nextNodes, nextPlacement, dead, preferred);
  }

  /** The same. A node that leaves is no longer counted as dead. */
  ClusterMap next(
      List<NodeEntry> nextNodes,
      List<List<Integer>> nextPlacement,
      Set<Integer> nextDead,
      List<String> nextPreferred) {
    Set<Integer> staying =
        nextNodes.stream()
            .filter(it -> it.state() != NodeEntry.State.LEAVING)
            .map(NodeEntry::id)
            .filter(nextDead::contains)
            .collect(Collectors.toSet());
    return new ClusterMap(
        FORMAT,
        cluster,
        version + 1,
        nextNodes,
        nextPlacement,
        Map.of(),
        origin,
        staying,
        nextPreferred,
        ancestors);
  }

  /** The nodes that are neither leaving nor dead. */
  public List<NodeEntry> living() {
    return nodes.stream()
        .filter(it -> it.state() != NodeEntry.State.LEAVING && !dead.contains(it.id()))
        .toList();
  }

  /** For each node its region if groups can outlive any region, and otherwise its zone. */
  public Map<Integer, String> failureDomains() {
    Zones zones = new Zones(living(), groupSize());
    return nodes.stream().collect(Collectors.toUnmodifiableMap(NodeEntry::id, zones::of));
  }

  /** How many of the preferred places come before the first that this node is in. */
  public int rankOf(NodeEntry node) {
    return IntStream.range(0, preferred.size())
        .filter(rank -> node.liesIn(preferred.get(rank)))
        .findFirst()
        .orElse(preferred.size());
  }

  /**
   * This map with the addresses that a node should use. One that is not where the map has it may
   * have moved with the rest, so it goes by its cluster file.
   */
  public ClusterMap seenFrom(NodeEntry self, List<NodeEntry> listed) {
    return node(self.id()).filter(it -> !it.peer().equals(self.peer())).isEmpty()
        ? this
        : new ClusterMap(
            format,
            cluster,
            version,
            nodesAt(listed),
            placement,
            founders,
            origin,
            dead,
            preferred,
            ancestors);
  }

  /** The nodes, with the addresses of those entries that have their numbers. */
  List<NodeEntry> nodesAt(List<NodeEntry> entries) {
    return nodes.stream()
        .map(
            node ->
                entries.stream()
                    .filter(it -> it.id() == node.id())
                    .findAny()
                    .map(
                        it ->
                            new NodeEntry(it.id(), it.http(), it.peer(), node.zone(), node.state()))
                    .orElse(node))
        .toList();
  }

  /** Whether the other map is of this cluster. Its groups never get fewer members. */
  public boolean canBecome(ClusterMap other) {
    return other.cluster.equals(cluster)
        && other.groups() == groups()
        && (other.version <= version || other.groupSize() >= groupSize());
  }

  public int groups() {
    return placement.size();
  }

  /** How many members each group is to have. */
  public int groupSize() {
    return placement.getFirst().size();
  }

  public Optional<NodeEntry> node(int id) {
    return nodes.stream().filter(node -> node.id() == id).findFirst();
  }

  /** A node and those that it shares a group with, which are few however large the cluster is. */
  public List<NodeEntry> nodesAround(int id) {
    Set<Integer> sharing =
        placement.stream()
            .filter(group -> group.contains(id))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return nodes.stream().filter(node -> node.id() == id || sharing.contains(node.id())).toList();
  }

  /** The numbers of the nodes in a region or a zone. It refuses a name that has none. */
  public List<Integer> nodesIn(String place) {
    List<Integer> ids = nodes.stream().filter(it -> it.liesIn(place)).map(NodeEntry::id).toList();
    if (ids.isEmpty()) {
      List<String> zones = nodes.stream().map(NodeEntry::zone).distinct().sorted().toList();
      throw new IllegalArgumentException(
          "no node is in \"%s\"; %s"
              .formatted(
                  place,
                  zones.contains("")
                      ? "give each a zone in the cluster file, and run `semel nodes add`"
                      : "the zones are " + String.join(", ", zones)));
    }
    return ids;
  }

  public Set<Integer> idsIn(NodeEntry.State state) {
    return nodes.stream()
        .filter(node -> node.state() == state)
        .map(NodeEntry::id)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Whether this map founds the cluster with the given disk in the given node. */
  public boolean foundsWith(int node, long disk) {
    return HexFormat.of().toHexDigits(disk).equals(founders.get(node));
  }

  /** Each group's members in its first epoch. Only version 1 knows them. */
  public List<Members> firstMembers() {
    return placement.stream()
        .map(group -> new Members(0, group.stream().map(this::founder).toList()))
        .toList();
  }

  private Member founder(int node) {
    return new Member(
        node, HexFormat.fromHexDigitsToLong(Objects.requireNonNull(founders.get(node))));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException("not a usable cluster map: " + otherwise);
    }
  }

  /** The groups that the loss of one zone would stop, although a better placement exists. */
  public List<Integer> crowdedGroups() {
    return Zones.crowdedGroups(living(), placement);
  }

  /** The groups whose nodes are all drained, so that one of those has to lead. */
  public List<Integer> drainedGroups() {
    Set<Integer> active = idsIn(NodeEntry.State.ACTIVE);
    return IntStream.range(0, groups())
        .filter(group -> Collections.disjoint(placement.get(group), active))
        .boxed()
        .toList();
  }
}
