package dev.semel.server.map;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a silent node is dead, so that others get its replicas, and whether a dead one is
 * back. No promise rests on it: a wrong verdict only moves replicas, as {@code semel nodes} does.
 */
public final class HealingPlan {
  /**
   * If more than one part in so many of the nodes is absent, and more than one, it may be a split.
   */
  private static final int PARTS_ABSENT = 5;

  private final ClusterMap map;
  private final Map<Integer, LivenessReport> reports = new TreeMap<>();

  /** The living nodes that gave no report. */
  private final Set<Integer> absent = new TreeSet<>();

  /** The longest that any node is set to. */
  private final long healAfterMillis;

  public HealingPlan(ClusterMap map, Collection<LivenessReport> answers) {
    this.map = map;
    answers.stream()
        .filter(it -> it.cluster().equals(map.cluster()))
        .forEach(it -> reports.put(it.node(), it));
    map.living().stream()
        .map(NodeEntry::id)
        .filter(id -> !reports.containsKey(id))
        .forEach(absent::add);
    healAfterMillis =
        reports.values().stream()
            .mapToLong(
                it ->
                    it.healAfterMillis() == LivenessReport.NEVER
                        ? Long.MAX_VALUE
                        : it.healAfterMillis())
            .max()
            .orElse(Long.MAX_VALUE);
  }

  /**
   * The map with one more node dead or back, if that is due. One may come back while another is
   * absent, since the other's replicas may have nowhere else to go.
   */
  public Optional<ClusterMap> next() {
    return holders().stream()
        .filter(node -> whyNotDead(node) == null)
        .findFirst()
        .map(node -> MapChanges.bury(map, node, absent))
        .or(
            () ->
                map.dead().stream()
                    .filter(node -> whyNotBack(node) == null)
                    .findFirst()
                    .map(this::revived));
  }

  /** Why a dead node does not get its share of replicas again now, or null if it does. */
  public @Nullable String whyNotBack(int node) {
    String why = whyNoChange();
    if (why != null) {
      return why;
    }
    LivenessReport report = reports.get(node);
    if (report == null || report.hearing().upMillis() < healAfterMillis) {
      return "it has yet to run for " + healAfterMillis / 1000 + " s";
    }
    try {
      return whyNoRoom(revived(node));
    } catch (IllegalArgumentException refusal) {
      return "%s. Correct its zone in the cluster file, and run `semel nodes add %d`"
          .formatted(refusal.getMessage(), node);
    }
  }

  /**
   * Zones may have been given or renamed while the node was dead, so it is taken to be where it
   * says. Only if the map has it beside living nodes, and its own word does not, is its file the
   * older.
   */
  private ClusterMap revived(int node) {
    NodeEntry listed = map.node(node).orElseThrow();
    String zone = Objects.requireNonNull(reports.get(node)).zone();
    NodeEntry said =
        zone == null
            ? listed
            : new NodeEntry(node, listed.http(), listed.peer(), zone, listed.state());
    return MapChanges.revive(
        map, hasNeighbour(listed) && !hasNeighbour(said) ? listed : said, absent);
  }

  private boolean hasNeighbour(NodeEntry node) {
    return map.living().stream()
        .anyMatch(it -> it.zone().equals(node.zone()) || it.liesIn(node.region()));
  }

  /** For each absent node that holds replicas, what those wait for. */
  public Map<Integer, String> waits() {
    Map<Integer, String> waits = new TreeMap<>();
    for (int node : holders()) {
      String why = whyNotDead(node);
      waits.put(node, why == null ? "its turn is about to come" : why);
    }
    return waits;
  }

  private List<Integer> holders() {
    return map.placement().stream()
        .flatMap(List::stream)
        .filter(absent::contains)
        .distinct()
        .sorted()
        .toList();
  }

  private @Nullable String whyNoChange() {
    if (healAfterMillis == Long.MAX_VALUE) {
      return "heal-after is \"forever\"";
    }
    for (LivenessReport report : reports.values()) {
      if (report.rebuilding() > 0) {
        return "another node's replicas are still being rebuilt";
      }
    }
    int living = map.living().size();
    return absent.size() > Math.max(1, living / PARTS_ABSENT)
        ? "%d of %d nodes are absent, which may be a split".formatted(absent.size(), living)
        : null;
  }

  private @Nullable String whyNotDead(int node) {
    String why = whyNoChange();
    if (why != null) {
      return why;
    }
    NodeEntry entry = map.node(node).orElseThrow();
    for (String place : List.of(entry.region(), entry.zone())) {
      List<Integer> neighbours =
          map.living().stream().filter(it -> it.liesIn(place)).map(NodeEntry::id).toList();
      if (neighbours.size() > 1 && absent.containsAll(neighbours)) {
        return "all of " + place + " is absent, which may be a split";
      }
    }
    try {
      MapChanges.checkRoomWithout(map, absent);
      return isMissedByItsGroups(node)
          ? whyNoRoom(MapChanges.bury(map, node, absent))
          : "its peers have yet to miss it for " + healAfterMillis / 1000 + " s";
    } catch (IllegalArgumentException refusal) {
      return refusal.getMessage();
    }
  }

  /**
   * A peer that has restarted has missed it for less long, so a majority of each group is enough.
   */
  private boolean isMissedByItsGroups(int node) {
    boolean heard =
        reports.values().stream()
            .map(LivenessReport::hearing)
            .anyMatch(
                it ->
                    it.unheardMillis().getOrDefault(node, Long.MAX_VALUE)
                        < Math.min(healAfterMillis, it.upMillis() / 2));
    return !heard
        && map.placement().stream()
            .filter(group -> group.contains(node))
            .allMatch(
                group ->
                    group.stream().filter(peer -> misses(peer, node)).count() > group.size() / 2);
  }

  /**
   * A repair that filled a disk would stop commands. Groups grow meanwhile, so half as much again
   * must fit.
   */
  private @Nullable String whyNoRoom(ClusterMap healed) {
    Map<Integer, Long> gainedBytes = new TreeMap<>();
    for (int group = 0; group < map.groups(); group++) {
      List<Integer> before = map.placement().get(group);
      int number = group;
      long bytes =
          before.stream()
              .map(reports::get)
              .filter(Objects::nonNull)
              .mapToLong(it -> it.bytesOf(number))
              .max()
              .orElse(0);
      healed.placement().get(group).stream()
          .filter(it -> !before.contains(it))
          .forEach(it -> gainedBytes.merge(it, bytes, Long::sum));
    }
    List<Integer> full =
        reports.values().stream()
            .filter(it -> gainedBytes.getOrDefault(it.node(), 0L) * 3 / 2 > it.roomBytes())
            .map(LivenessReport::node)
            .toList();
    return full.isEmpty() ? null : "nodes " + full + " have too little free disk space for them";
  }

  private boolean misses(int peer, int node) {
    LivenessReport report = reports.get(peer);
    return report != null
        && report.hearing().unheardMillis().getOrDefault(node, 0L) >= healAfterMillis;
  }
}
