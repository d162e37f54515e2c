package dev.semel.simulator.cluster;

import dev.semel.client.routing.ClientLoop;
import dev.semel.host.port.Assignment;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An operator who keeps proposing the assignment that the cluster should have, until a proposal of
 * it is accepted. It reads the map at any node, so it often builds on an old one, and it does not
 * wait for one proposal to end before it makes the next. It tells no other node of a change.
 */
final class MapOperator {
  private final Cluster cluster;
  private final Prng prng;
  private final List<NodeEntry> nodes;
  private final ClientLoop loop;
  private final OperatorClient client;
  private Assignment accepted;

  MapOperator(Cluster cluster, List<NodeEntry> nodes) {
    this.cluster = cluster;
    this.prng = cluster.world.prng();
    this.nodes = nodes;
    loop = cluster.http().outsideLoop();
    client = new OperatorClient(loop);
    accepted = cluster.assignment();
  }

  boolean isDone() {
    return accepted.equals(cluster.assignment());
  }

  /** Proposes until the assignment is accepted, or the cluster should have another. */
  void pursue(Assignment wanted) {
    if (wanted.equals(cluster.assignment()) && !isDone()) {
      var _ =
          client
              .mapAfter(prng.pick(nodes), 0)
              .thenAccept(held -> held.ifPresent(map -> propose(map, wanted)));
      loop.schedule(prng.millis(5, 100), () -> pursue(wanted));
    }
  }

  /** Only an operator knows that a machine is destroyed, and not just paused. */
  private boolean isRemoved(int node, Assignment wanted) {
    return cluster.machine(node).isDestroyed()
        && wanted.groups().stream().noneMatch(group -> group.contains(node));
  }

  private void propose(ClusterMap base, Assignment wanted) {
    if (!wanted.equals(cluster.assignment()) || isDone()) {
      return;
    }
    List<NodeEntry> marked =
        nodes.stream()
            .filter(it -> !isRemoved(it.id(), wanted))
            .map(
                it ->
                    new NodeEntry(
                        it.id(), it.http(), it.peer(), wanted.zoneOf(it.id()), it.state()))
            .map(it -> wanted.draining().contains(it.id()) ? it.in(NodeEntry.State.DRAINING) : it)
            .toList();
    ClusterMap next = base.next(marked, wanted.groups());
    CompletableFuture<?> verdict = client.propose(prng.pick(nodes), next);
    var _ =
        verdict.thenRun(
            () -> {
              cluster.world.reached(Rare.MAP_CHANGED);
              cluster.history.record(new Event.MapAccepted(next));
              if (wanted.equals(cluster.assignment())) {
                accepted = wanted;
              }
            });
  }
}
