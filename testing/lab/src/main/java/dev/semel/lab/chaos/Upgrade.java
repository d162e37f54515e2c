package dev.semel.lab.chaos;

import dev.semel.format.FeatureLevel;
import dev.semel.lab.load.Workload;
import dev.semel.lab.testbed.ArchiveOptions;
import dev.semel.lab.testbed.Setup;
import dev.semel.processes.LocalCluster;
import dev.semel.server.map.NodeEntry;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * The cluster is founded on the previous release, and upgraded one node at a time. Midway, a node
 * of each release is killed, so that each takes over the other's open calls, and one is taken back.
 */
final class Upgrade implements Scenario {
  private String oldClassPath = "";

  @Override
  public void prepare(Setup setup, Workload workload, boolean brief) {
    if (setup.previousRelease == null) {
      throw new IllegalArgumentException("upgrade needs --old \"$(testing/previous-release)\"");
    }
    Path built = setup.previousRelease.toAbsolutePath().resolve("testing/lab/target");
    oldClassPath = built.resolve("*") + File.pathSeparator + built.resolve("lib/*");
    setup.thirdParty = true;
    setup.archive.url = Objects.requireNonNullElse(setup.archive.url, ArchiveOptions.OWN_FOLDER);
    setup.starter =
        cluster -> {
          for (NodeEntry node : cluster.file().nodes()) {
            cluster.setClassPath(node.id(), oldClassPath);
          }
          cluster.startAll();
        };
  }

  @Override
  public boolean sharesItsRun() {
    return false;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    List<Integer> nodes = context.nodes.all();
    claimLevel(context, "the cluster began on the previous release", FeatureLevel.LOWEST_WRITTEN);
    for (int node : nodes.subList(0, 2)) {
      restart(context, node, /* upgraded= */ true);
    }
    for (int node : List.of(nodes.getLast(), nodes.getFirst())) {
      context.trial.mark("killing node " + node);
      context.nodes.kill(node);
      context.awaitService("service goes on without node " + node);
      context.hold(2);
      context.nodes.start(node);
      context.awaitReady();
    }
    restart(context, nodes.get(1), /* upgraded= */ false);
    for (int node : nodes.subList(1, nodes.size())) {
      restart(context, node, /* upgraded= */ true);
    }
    claimLevel(context, "it ends on this release", FeatureLevel.HIGHEST);
    context.hold(5);
    takeBackTooLate(context, nodes.getFirst());
  }

  private void restart(ScenarioContext context, int node, boolean upgraded) throws Exception {
    context.awaitReady();
    context.trial.mark((upgraded ? "upgrading node " : "taking back node ") + node);
    context.nodes.stop(node);
    context.awaitService("service goes on without node " + node);
    start(context, node, upgraded);
    context.awaitReady();
    context.hold(2);
  }

  /** Only entries of the new level halt the old release, so this shows that the groups have it. */
  private void takeBackTooLate(ScenarioContext context, int node) throws Exception {
    context.nodes.stop(node);
    int logged = context.nodes.process(node).output().length();
    start(context, node, /* upgraded= */ false);
    context.nodes.awaitExit(node);
    context.claims.check(
        "the groups have raised their level, and the previous release says so",
        context
            .nodes
            .process(node)
            .output()
            .substring(logged)
            .contains("has format " + FeatureLevel.HIGHEST),
        "see its log");
    start(context, node, /* upgraded= */ true);
    context.awaitReady();
  }

  private void start(ScenarioContext context, int node, boolean upgraded) throws Exception {
    LocalCluster cluster = context.trial.bed().cluster();
    cluster.setClassPath(node, upgraded ? null : oldClassPath);
    context.nodes.start(node);
  }

  private static void claimLevel(ScenarioContext context, String claim, int level)
      throws Exception {
    List<Integer> levels =
        context.awaitReady().answers().values().stream()
            .map(it -> it.condition().featureLevel())
            .distinct()
            .toList();
    context.claims.check(claim, levels.equals(List.of(level)), "feature levels " + levels);
  }
}
