package dev.semel.lab.chaos;

import dev.semel.cli.Semel;
import dev.semel.lab.load.Workload;
import dev.semel.lab.record.RestoreStep;
import dev.semel.lab.report.Report;
import dev.semel.lab.testbed.ArchiveOptions;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.processes.JavaProcess;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Every node and its disk are destroyed under load. An operator restores the archive to empty
 * folders, and clients retry. Payment and courier are keyed, notifications go at most once, and the
 * other two services are fenced.
 */
final class TotalLoss implements Scenario {
  /** Clients retry the commands of this long. A restore that loses an older one fails the audit. */
  private static final Duration REMEMBERED = Duration.ofSeconds(8);

  @Override
  public void prepare(Setup setup, Workload workload, boolean brief) {
    setup.thirdParty = true;
    setup.notifiesAtMostOnce = true;
    setup.archive.url = Objects.requireNonNullElse(setup.archive.url, ArchiveOptions.OWN_FOLDER);
    workload.retention = Duration.ofMinutes(10);
    workload.deadline = Duration.ofSeconds(5);
  }

  @Override
  public boolean sharesItsRun() {
    return false;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    List<Integer> nodes = context.nodes.all();
    reach(context, RestoreStep.REMEMBER);
    // A nearby archive lags by about 10 ms, in which a call that left too early would seldom show.
    context.nodes.inject(
        nodes,
        (_, faults) -> {
          faults.archiveMillis = context.random.nextInt(50, 250);
          faults.callDelayMillis = 100; // So that some calls die with their node.
        });
    Thread.sleep(REMEMBERED.plusMillis(context.random.nextInt(1000)));
    context.trial.mark("destroyed every node and its disk");
    context.nodes.killAll();
    reach(context, RestoreStep.HOLD);
    for (int node : nodes) {
      Folders.delete(context.nodes.data(node));
    }

    context.trial.mark("began the restore");
    long began = System.nanoTime();
    restore(context, nodes);
    context.nodes.healAll();
    context.awaitService("the restored cluster takes commands");
    context.claims.timed(
        "it serves soon after the restore begins",
        ScenarioContext.millisSince(began),
        60_000,
        "ms");

    // The retries race with the release, so some of their effects are held and some are not.
    context.trial.reach(RestoreStep.RETRY);
    ScenarioContext.until(
        "every group confirms the release",
        () ->
            semel(context, "release", "destinations", "release", "--all").process().waitFor() == 0);
    context.trial.mark("released the destinations");
    reach(context, RestoreStep.RETRY);
    ClusterStatus restored = context.awaitWhole();
    nodes.forEach(node -> context.nodes.acceptIdentity(restored, node));
    context.hold(10);

    // New orders would leave new unknown effects behind, since some calls are never answered.
    context.trial.endLoad();
    new UnknownEffects(context, restored.map()).settleAll();
  }

  @Override
  public void judge(Report report, Claims claims) {
    Report.Restore restore = report.restore();
    claims.atLeast("clients retried", restore.retried(), 1, "commands");
    claims.timed(
        "only the last moment's commands were lost",
        Math.round(restore.lostMs()),
        1000,
        "ms, with %,d commands".formatted(restore.lost()));
  }

  private static void reach(ScenarioContext context, RestoreStep step) throws Exception {
    ScenarioContext.until("clients reach the step " + step, () -> context.trial.reach(step));
  }

  /** Restores every node at once, as each machine's operator would. */
  private static void restore(ScenarioContext context, List<Integer> nodes) throws Exception {
    List<JavaProcess> runs = new ArrayList<>();
    for (int id : nodes) {
      String data = "--data=" + context.nodes.data(id);
      runs.add(semel(context, "restore-" + id, "restore", "--take-over", "--id=" + id, data));
    }
    for (JavaProcess run : runs) {
      ScenarioContext.until("semel restore ends", () -> !run.process().isAlive());
      if (run.process().exitValue() != 0) {
        throw new IOException("semel restore failed:\n" + run.output());
      }
    }
  }

  static JavaProcess semel(ScenarioContext context, String log, String... words)
      throws IOException {
    Testbed bed = context.trial.bed();
    List<String> arguments = new ArrayList<>(List.of(words));
    arguments.add("--config=" + bed.cluster().config());
    return bed.startProcess(log, List.of(), Semel.class, arguments);
  }
}
