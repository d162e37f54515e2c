package dev.semel.cli;

import dev.semel.cli.terminal.Output;
import dev.semel.format.Deployment;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.deploy.Deployer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = {
      "Replaces the cluster's jars, with no restart, and waits until every group runs them.",
      "Nothing changes unless every node that answers can load them."
          + " A node that is down fetches them when it returns."
    })
final class DeployCommand implements Callable<Integer> {
  @Mixin private ConfigOption config;
  @Mixin private WaitOption wait;
  @Mixin private Output output;

  @Parameters(
      paramLabel = "JAR",
      description = "All the jars that are to run: the cluster file's `applications` unless told.")
  private @Nullable List<Path> jars;

  @Option(names = "--rollback", description = "Go back to the jars that ran before these.")
  private boolean rollsBack;

  @Option(
      names = "--drop",
      description =
          "Go on although the jars lack an application, an outcome handler or a setting that is in use.")
  private boolean mayDrop;

  @Override
  public Integer call() throws Exception {
    ClusterFile file = config.read();
    List<Path> files = jars == null ? file.applications() : jars;
    if (rollsBack ? jars != null : files.isEmpty()) {
      throw new IllegalArgumentException("give either the jars to deploy, or --rollback");
    }
    Duration timeout = wait.orElse(Duration.ofMinutes(1));
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      Deployer deployer = new Deployer(admin, output::progress);
      Deployment made = rollsBack ? deployer.rollBack(mayDrop) : deployer.deploy(files, mayDrop);
      deployer.await(made, timeout);
      output.result(made, "Every group runs " + made + ".");
      return 0;
    }
  }
}
