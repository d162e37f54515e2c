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
import dev.semel.simulator.world.Rare;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * An operator who now and then deploys new jars, renames or changes their setting, or rolls back.
 * It builds on what any node knows, may run several deployments at once, and gives one up at its
 * first failure.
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
            var _ =
                DeploymentCalls.newest(client, prng.pick(cluster.nodes))
                    .thenAccept(known -> deployAfter(known.deployment()));
          }
          start();
        });
  }

  public void stop() {
    isStopped = true;
  }

  /** The status asks for a deployment if most nodes' files differ, or a node refuses its jar. */
  private boolean goesOn() {
    return !isStopped
        || cluster.machines().stream()
            .flatMap(machine -> Cluster.statusOf(machine).stream())
            .noneMatch(group -> group.report() != null && group.report().deployment() > 0)
        || cluster.machines().stream()
            .flatMap(machine -> Stream.ofNullable(machine.process()))
            .anyMatch(NodeProcess::needsAnotherDeployment);
  }

  /** As the command does, it names settings only once every group can log them. */
  private void deployAfter(Deployment last) {
    String name = "build " + ++built;
    if (!logsSettings()) {
      if (!last.hasSettings()) {
        deploy(last.next(List.of(FakeJars.named(name)), null));
      }
    } else if (last.previousSettings() != null && !last.previous().isEmpty() && prng.chance(0.25)) {
      cluster.world.reached(Rare.JAR_ROLLED_BACK);
      deploy(last.rolledBack());
    } else {
      Jar jar =
          last.number() > 0 && prng.chance(0.3)
              ? last.jars().getFirst()
              : FakeJars.named(name + prng.oneOf("", "/commission", "/toll"));
      deploy(last.next(List.of(jar), FakeJars.settingsFor(jar, "value " + built)));
    }
  }

  private boolean logsSettings() {
    return cluster.machines().stream()
            .flatMap(machine -> Cluster.statusOf(machine).stream())
            .flatMap(group -> Stream.ofNullable(group.report()))
            .map(report -> report.group())
            .distinct()
            .count()
        == cluster.assignment().groups().size();
  }

  private void deploy(Deployment next) {
    Jar jar = next.jars().getFirst();
    Set<Integer> holders = new TreeSet<>();
    CompletableFuture<?>[] staged =
        cluster.nodes.stream()
            .map(
                node ->
                    DeploymentCalls.upload(client, node, jar, jar.name().getBytes(UTF_8), 0)
                        .thenCompose(
                            _ -> DeploymentCalls.check(client, node, next.jars(), next.settings()))
                        .handle((_, failure) -> failure == null && holders.add(node.id())))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(staged).thenRun(() -> propose(next, holders));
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
