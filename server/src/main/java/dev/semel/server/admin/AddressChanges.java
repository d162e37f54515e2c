package dev.semel.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.port.Loop;
import dev.semel.http.HttpResponse;
import dev.semel.server.api.Access;
import dev.semel.server.api.ClusterAccess;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Gets the new HTTP address of a node that has moved into the map, by which clients and other nodes
 * send it requests. The node announces itself to the members of the map's group. Their primary
 * calls both addresses, and changes the map if the node serves at the new one and not at the old.
 */
public final class AddressChanges {
  private static final String PATH = AdminRoutes.MAP + "/moved";

  /** The gap grows with the node's age, since an address that is only spelt otherwise stays so. */
  private static final long FIRST_GAP_NANOS = SECONDS.toNanos(1) / 4;

  private static final long LONGEST_GAP_NANOS = SECONDS.toNanos(30);

  private final NodeEntry self;
  private final List<NodeEntry> listed;
  private final MapKeeper maps;
  private final ClusterAccess cluster;
  private final OperatorClient client;
  private final Loop loop;

  /** {@code listed} are the nodes of the cluster file. */
  public AddressChanges(
      NodeEntry self,
      List<NodeEntry> listed,
      MapKeeper maps,
      ClusterAccess cluster,
      OperatorClient client,
      Loop loop) {
    this.self = self;
    this.listed = listed;
    this.maps = maps;
    this.cluster = cluster;
    this.client = client;
    this.loop = loop;
  }

  public void addTo(Router router) {
    router.add(
        "POST",
        PATH,
        Access.NODE,
        (request, out) -> {
          check(RouteRequest.parsed(() -> StatusJson.read(request.body(), NodeEntry.class)));
          out.respond(HttpResponse.text(204, ""));
        });
  }

  public void start() {
    loop.execute(() -> announce(FIRST_GAP_NANOS));
  }

  private void announce(long gapNanos) {
    ClusterMap map = maps.map();
    if (map != null && formerEntry(map, self).isPresent()) {
      ClusterMap local = map.seenFrom(self, listed);
      for (int id : map.placement().get(MapAuthority.groupIn(map))) {
        // That member may have moved too.
        Stream.concat(local.node(id).stream(), listed.stream().filter(it -> it.id() == id))
            .distinct()
            .forEach(
                member -> {
                  var _ = client.post(member, PATH, StatusJson.write(self));
                });
      }
    }
    loop.schedule(gapNanos, () -> announce(Math.min(gapNanos + gapNanos / 16, LONGEST_GAP_NANOS)));
  }

  private void check(NodeEntry moved) {
    ClusterMap map = maps.map();
    if (map == null || cluster.primary(MapAuthority.groupIn(map)) != self.id()) {
      return;
    }
    NodeEntry former = formerEntry(map, moved).orElse(null);
    if (former != null) {
      var _ =
          statusAt(moved)
              .thenAcceptBoth(
                  statusAt(former),
                  (atNew, atOld) -> {
                    // If the map has changed meanwhile, the authority refuses this version.
                    if (hasMoved(map, listed, moved, atNew, atOld)) {
                      maps.propose("node " + moved.id(), MapChanges.readdress(map, moved), _ -> {});
                    }
                  });
    }
  }

  /**
   * Judges by the answers at a node's new and old HTTP address. A stray copy of the node must not
   * take its place, so its peer address must be one that replication accepts: the map's, or that in
   * this node's cluster file.
   */
  static boolean hasMoved(
      ClusterMap map,
      List<NodeEntry> listed,
      NodeEntry moved,
      Optional<NodeStatus> atNew,
      Optional<NodeStatus> atOld) {
    return Stream.concat(map.nodes().stream(), listed.stream())
            .anyMatch(it -> it.id() == moved.id() && it.peer().equals(moved.peer()))
        && atOld.filter(it -> isNode(it, map, moved)).isEmpty()
        && atNew
            .filter(it -> isNode(it, map, moved) && takesPart(it, map))
            .map(NodeStatus::listens)
            .filter(moved::hasAddressesOf)
            .isPresent();
  }

  /** A node that holds no replica, as one that was dead, has no group to show that it serves. */
  private static boolean takesPart(NodeStatus node, ClusterMap map) {
    return node.whyNotServing().isEmpty()
        || (node.state() == NodeStatus.State.SERVING
            && map.placement().stream().noneMatch(it -> it.contains(node.node())));
  }

  private static boolean isNode(NodeStatus answer, ClusterMap map, NodeEntry node) {
    return answer.node() == node.id() && map.cluster().equals(answer.cluster());
  }

  private static Optional<NodeEntry> formerEntry(ClusterMap map, NodeEntry node) {
    return map.node(node.id()).filter(it -> !it.http().equals(node.http()));
  }

  private CompletableFuture<Optional<NodeStatus>> statusAt(NodeEntry node) {
    return client.status(node).thenApply(Optional::of).exceptionally(_ -> Optional.empty());
  }
}
