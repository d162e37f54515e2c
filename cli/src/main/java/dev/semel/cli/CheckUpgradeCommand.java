package dev.semel.cli;

import dev.semel.app.Handlers;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.terminal.Output;
import dev.semel.cli.upgrade.ClusterChecks;
import dev.semel.cli.upgrade.FailedStages;
import dev.semel.cli.upgrade.JarChecks;
import dev.semel.cli.upgrade.UpgradeReport;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.FeatureLevel;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.apps.outbox.ChainedCall;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.deploy.Deployer;
import dev.semel.server.deploy.JarFiles;
import dev.semel.server.destinations.DestinationFindings;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-upgrade",
    description = {
      "Names all that this version would refuse or hold in a running cluster of an earlier one, and how to mend each.",
      "It changes nothing, but runs the applications' `register` in this process."
          + " It exits with 0 only if it has checked all that it can, and nothing is left."
    })
final class CheckUpgradeCommand implements Callable<Integer> {
  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Parameters(
      paramLabel = "JAR",
      description = "Try these jars in place of the deployed ones, which are fetched unless told.")
  private @Nullable List<Path> given;

  @Option(names = "--reviewed", description = "You have dealt with the points to review.")
  private boolean isReviewed;

  private final UpgradeReport report = new UpgradeReport();
  private final Set<String> mayHaveWorkflows = new TreeSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile file = readFile();
    if (file != null) {
      check(file);
    }
    output.result(report, report.text(isReviewed));
    return report.isClear(isReviewed) ? 0 : 1;
  }

  /** Returns null if a node of this version would not start with it. */
  private @Nullable ClusterFile readFile() throws IOException {
    try {
      return config.read();
    } catch (IllegalArgumentException refused) {
      String why = String.valueOf(refused.getMessage());
      report
          .mend()
          .add(why.endsWith(ChainedCall.NO_CHOSEN_KEY) ? why + ". " + JarChecks.BEFORE_ONCE : why);
      report.unchecked().add("all else, until this version can read the cluster file");
      return null;
    }
  }

  private void check(ClusterFile file) throws IOException, InterruptedException {
    ClusterStatus status = checkCluster(file);
    if (given != null) {
      noteIfOthersRun(given, status);
    }
    if (status == null || status.deployment().number() == 0) {
      // Until the first deployment is logged, nodes run what their files name.
      mayHaveWorkflows.addAll(
          new JarChecks(file, null, report).run(given == null ? file.applications() : given));
    } else {
      checkDeployment(file, status.deployment().jars());
    }
    if (status != null
        && status.answers().values().stream()
            .anyMatch(it -> it.condition().featureLevel() >= FeatureLevel.FEWER_CHOICES)) {
      file.remotes().forEach(it -> mayHaveWorkflows.add(it.name()));
      FailedStages.check(file, mayHaveWorkflows, report, output::progress);
    }
    report.review().addAll(DestinationFindings.of(file.destinations()));
    noteWhatIsBeyondReach(file);
  }

  /** Returns null if the cluster does not answer. */
  private @Nullable ClusterStatus checkCluster(ClusterFile file) {
    try (GroupRequests primaries = new GroupRequests(file)) {
      new ClusterChecks(primaries.clusterStatus(), it -> primaries.ask(Request.get(it)), report)
          .run();
      return primaries.clusterStatus();
    } catch (IOException e) {
      report
          .unchecked()
          .add(
              "the nodes' versions, the groups, the open calls and which jars run: "
                  + e.getMessage());
      return null;
    }
  }

  /** The jars run with the settings that were deployed with them, whatever the file says. */
  private void checkDeployment(ClusterFile file, List<Jar> running)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("semel-jars");
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      Deployer deployer = new Deployer(admin, output::progress);
      mayHaveWorkflows.addAll(
          new JarChecks(file, deployer.current().settings(), report)
              .run(given == null ? download(running, deployer, folder) : given));
    } catch (IOException e) {
      report.unchecked().add("the jars and their settings: " + e.getMessage());
    } finally {
      Folders.delete(folder);
    }
  }

  private static List<Path> download(List<Jar> running, Deployer deployer, Path folder)
      throws IOException {
    List<Path> jars = new ArrayList<>();
    for (Jar jar : running) {
      // Findings name a jar by its file, and two jars may have one name.
      Path own = Files.createDirectory(folder.resolve(Integer.toString(jars.size())));
      String name = jar.name().replaceAll("[^\\w.-]|^\\.", "_");
      jars.add(Files.write(own.resolve(name), deployer.download(jar)));
    }
    return jars;
  }

  private void noteIfOthersRun(List<Path> jars, @Nullable ClusterStatus status) throws IOException {
    List<Jar> described = new ArrayList<>();
    for (Path jar : jars) {
      described.add(JarFiles.describe(jar));
    }
    if (status != null && !Deployment.same(described, status.deployment().jars())) {
      report
          .unchecked()
          .add(
              "the jars that run, which are not these but %s; deploy these with the running version, and check again"
                  .formatted(status.deployment().jars()));
    }
  }

  private void noteWhatIsBeyondReach(ClusterFile file) {
    List<String> notes = report.beyondReach();
    if (!file.remotes().isEmpty()) {
      notes.add(
          "workers' code: a call that gives idempotencyKey will fail its run. "
              + JarChecks.BEFORE_ONCE);
    }
    if (!file.writtenSettings().of(Handlers.OUTBOX).isEmpty()) {
      notes.add(
          "the outbox's clients: a transact that gives idempotencyKey will get 400, and a stored follower or scheduled call that has one will become unknown. "
              + JarChecks.BEFORE_ONCE);
    }
    notes.add("other copies of the cluster file: every node's must have the same [settings]");
    notes.add("clients' lists of URLs: most of each list must be nodes of this cluster");
  }
}
