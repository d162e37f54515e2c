package dev.semel.host.relay;

import static dev.semel.primary.request.GroupReply.NotPrimary.UNKNOWN;

import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.Parcel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Takes one group's parcels to other groups' primaries, and theirs to this group's. It may lose,
 * repeat or reorder them. Two primaries may be connected only through other nodes, so a parcel that
 * has had no answer tries a random node, and both ends then keep to the way that has worked.
 */
public final class GroupRelay {
  /** Other nodes pass a parcel on at most this often. */
  private static final int MOST_HOPS = 3;

  /** After this long, parcels try the direct way again. */
  private static final long DETOUR_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The group on this node. */
  public interface Owner {
    /** Takes a parcel to a group on a node, which may be this one. It arrives in a later task. */
    void post(int node, int group, Parcel parcel);

    /** The node that leads the group, as far as this one knows. */
    int servingNode();

    /** Takes what has come for the group's primary, which is on this node. */
    void onParcel(int fromGroup, Parcel.Content content);
  }

  /** What is known of the way to one other group. */
  private static final class Way {
    /** The nodes that its last parcel passed, in reverse; empty if that way is in doubt. */
    List<Integer> back = List.of();

    boolean peerWantsDetour;
    long detourEndNanos;
  }

  private final GroupTasks tasks;
  private final KnownCluster cluster;
  private final Owner owner;
  private final List<Integer> onlySelf;

  /** By group. One that is reached directly, at a primary that this node knows, needs none. */
  private final Map<Integer, Way> ways = new HashMap<>();

  public GroupRelay(GroupTasks tasks, KnownCluster cluster, Owner owner) {
    this.tasks = tasks;
    this.cluster = cluster;
    this.owner = owner;
    onlySelf = List.of(cluster.self.node());
  }

  /** {@code unanswered} says that an earlier parcel should have had an answer by now. */
  public void send(int group, Parcel.Content content, boolean unanswered) {
    if (unanswered) {
      wayTo(group).back = List.of();
      wayTo(group).detourEndNanos = tasks.nanos() + DETOUR_NANOS;
    }
    Way way = ways.get(group);
    boolean wantsDetour = way != null && tasks.nanos() < way.detourEndNanos;
    int primary = cluster.primary(group);
    List<Integer> route;
    if (unanswered) {
      route = List.of(anyNodeOf(tasks.random().nextBoolean() ? group : tasks.group()));
    } else if (way != null && !way.back.isEmpty() && (wantsDetour || way.peerWantsDetour)) {
      route = way.back;
    } else if (primary != UNKNOWN) {
      route = List.of(primary);
    } else {
      route = List.of(way == null || way.back.isEmpty() ? anyNodeOf(group) : way.back.getLast());
    }
    owner.post(
        route.getFirst(),
        group,
        new Parcel(tasks.group(), onlySelf, rest(route), wantsDetour, content));
  }

  /** Takes a parcel for this group, whether or not its primary is on this node. */
  public void receive(Parcel parcel) {
    int serving = owner.servingNode();
    if (parcel.content() instanceof Parcel.Retired) {
      return;
    } else if (serving == cluster.self.node()) {
      learnWayBack(parcel);
      owner.onParcel(parcel.fromGroup(), parcel.content());
    } else if (parcel.passed().size() <= MOST_HOPS) {
      List<Integer> route =
          !parcel.ahead().isEmpty()
              ? parcel.ahead()
              : List.of(serving == UNKNOWN ? anyNodeOf(tasks.group()) : serving);
      List<Integer> passed = new ArrayList<>(parcel.passed());
      passed.add(cluster.self.node());
      owner.post(
          route.getFirst(),
          tasks.group(),
          new Parcel(
              parcel.fromGroup(), passed, rest(route), parcel.wantsDetour(), parcel.content()));
    }
  }

  private void learnWayBack(Parcel parcel) {
    int group = parcel.fromGroup();
    boolean needed = parcel.wantsDetour() || cluster.primary(group) == UNKNOWN;
    Way way = needed ? wayTo(group) : ways.get(group);
    if (way != null) {
      way.back = parcel.passed().reversed();
      way.peerWantsDetour = parcel.wantsDetour();
    }
  }

  private Way wayTo(int group) {
    return ways.computeIfAbsent(group, _ -> new Way());
  }

  private int anyNodeOf(int group) {
    List<Integer> nodes = cluster.nodesOf(group);
    return nodes.get(tasks.random().nextInt(nodes.size()));
  }

  private static List<Integer> rest(List<Integer> route) {
    return route.size() == 1 ? List.of() : route.subList(1, route.size());
  }
}
