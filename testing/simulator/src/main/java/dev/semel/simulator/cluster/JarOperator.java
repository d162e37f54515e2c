package dev.semel.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.client.routing.ClientLoop;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.deploy.DeploymentCalls;
import dev.semel.server.map.NodeEntry;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Prng;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * An operator who deploys new jars now and then. It builds on what any node knows, may run several
 * deployments at once, and gives one up at its first failure.
 */
public final class JarOperator {
  private final Cluster cluster;
  private final Prng prng;
  private final ClientLoop loop;
  private final OperatorClient client;
  private int built;
  private boolean isStopped;

  public JarOperator(Cluster cluster) {
    this.cluster = cluster;
    prng = cluster.world.prng();
    loop = cluster.http().outsideLoop();
    client = new OperatorClient(loop);
  }

  public void start() {
    loop.schedule(
        prng.chance(0.3) ? 0 : prng.millis(100, 5_000),
        () -> {
          if (goesOn()) {
            deploy(FakeJars.named("build " + ++built));
            start();
          }
        });
  }

  public void stop() {
    isStopped = true;
  }

  /** If most nodes' files differ, nothing runs until an operator deploys, as the status asks. */
  private boolean goesOn() {
    return !isStopped
        || cluster.machines().stream()
            .flatMap(machine -> Cluster.statusOf(machine).stream())
            .noneMatch(group -> group.report() != null && group.report().deployment() > 0);
  }

  private void deploy(Jar jar) {
    Set<Integer> holders = new TreeSet<>();
    CompletableFuture<?>[] staged =
        cluster.nodes.stream()
            .map(
                node ->
                    DeploymentCalls.upload(client, node, jar, jar.name().getBytes(UTF_8), 0)
                        .thenCompose(_ -> DeploymentCalls.check(client, node, List.of(jar)))
                        .handle((_, failure) -> failure == null && holders.add(node.id())))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(staged)
            .thenCompose(_ -> DeploymentCalls.newest(client, prng.pick(cluster.nodes)))
            .thenAccept(known -> propose(known.deployment().next(List.of(jar)), holders));
  }

  private void propose(Deployment next, Set<Integer> holders) {
    if (goesOn()
        && cluster.assignment().groups().stream()
            .allMatch(
                members ->
                    members.stream().filter(holders::contains).count() > members.size() / 2)) {
      for (NodeEntry node : cluster.nodes) {
        var _ =
            DeploymentCalls.propose(client, node, next)
                .thenAccept(
                    verdict -> {
                      if (verdict.status() == 200) {
                        cluster.history.record(new Event.Deployed(next));
                      }
                    });
      }
    }
  }
}
