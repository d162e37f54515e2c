package dev.semel.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.semel.cli.terminal.Output;
import dev.semel.format.Deployment;
import dev.semel.format.JarSettings;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.deploy.Deployer;
import dev.semel.server.deploy.JarFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = {
      "Replaces the cluster's jars or their settings, with no restart, and waits until every group runs them.",
      "Nothing changes unless every node that answers can load them."
          + " A node that is down fetches them when it returns."
    })
final class DeployCommand implements Callable<Integer> {
  @Mixin private ConfigOption config;
  @Mixin private WaitOption wait;
  @Mixin private Output output;

  @Parameters(
      paramLabel = "JAR",
      description =
          "All the jars that are to run. Unless told, the cluster file's `applications`, or the"
              + " present ones if it has none or --settings is given.")
  private @Nullable List<Path> jars;

  @Option(
      names = "--settings",
      paramLabel = "FILE",
      description =
          "A file with all the jars' [settings.APP] tables, such as the cluster file."
              + " Without it, the present settings stay.")
  private @Nullable Path settingsFile;

  @Option(
      names = "--only",
      description =
          "Replace only the jars that have these jars' application classes, and only the"
              + " applications' settings that --settings has. The rest stays.")
  private boolean keepsOthers;

  @Option(
      names = "--show-settings",
      description = "Only print the deployed settings, in the form that --settings takes.")
  private boolean shows;

  @Option(
      names = "--rollback",
      description = "Go back to the jars and the settings that ran before these.")
  private boolean rollsBack;

  @Option(
      names = "--drop",
      description =
          "Go on although the jars lack an application or an outcome handler that is in use.")
  private boolean mayDrop;

  @Override
  public Integer call() throws Exception {
    ClusterFile file = config.read();
    boolean hasContent = jars != null || settingsFile != null;
    if (shows ? hasContent || rollsBack : hasContent && rollsBack) {
      throw new IllegalArgumentException(
          "give either the jars and settings to deploy, or --rollback, or --show-settings");
    }
    if (keepsOthers && !hasContent) {
      throw new IllegalArgumentException("with --only, give the jars or the settings to replace");
    }
    JarSettings settings = settingsFile == null ? null : ClusterFile.settingsToDeploy(settingsFile);
    Set<Deployer.Waiver> waivers = mayDrop ? Set.of(Deployer.Waiver.DROP) : Set.of();
    Duration timeout = wait.orElse(Duration.ofMinutes(1));
    try (ClusterAdmin admin = new ClusterAdmin(file)) {
      Deployer deployer = new Deployer(admin, output::progress);
      if (shows) {
        show(deployer.current().settings());
        return 0;
      }
      Deployment made =
          rollsBack
              ? deployer.rollBack(waivers)
              : keepsOthers
                  ? deployer.deployOnly(
                      requireNonNullElse(jars, List.of()), tablesOf(settings), waivers)
                  : deployer.deploy(files(file, deployer.current()), settings, waivers);
      deployer.await(made, timeout);
      output.result(made.withoutSettings(), "Every group runs " + made + ".");
      return 0;
    }
  }

  /** An empty table counts too, since it removes its application's settings. */
  private Map<String, Map<String, String>> tablesOf(@Nullable JarSettings settings)
      throws IOException {
    Map<String, Map<String, String>> tables = new TreeMap<>();
    if (settings != null && settingsFile != null) {
      for (var table : ClusterFile.parse(settingsFile).path("settings").properties()) {
        tables.put(table.getKey(), settings.of(table.getKey()));
      }
    }
    return tables;
  }

  /** It is empty for the present jars. */
  private List<Path> files(ClusterFile file, Deployment current) throws IOException {
    if (jars != null) {
      return jars;
    } else if (current.number() > 0 && (settingsFile != null || file.applications().isEmpty())) {
      return List.of();
    } else if (file.applications().isEmpty()) {
      throw new IllegalArgumentException("give either the jars to deploy, or --rollback");
    }
    List<Deployment.Jar> listed = new ArrayList<>();
    for (Path each : file.applications()) {
      listed.add(JarFiles.describe(each));
    }
    if (!Deployment.same(listed, current.jars())
        && (Deployment.same(listed, current.first())
            || Deployment.same(listed, current.previous()))) {
      throw new IllegalArgumentException(
          "the cluster file's applications are %s, which were replaced by %s. Name the jars that are to run, or delete `applications` to keep the present ones"
              .formatted(listed, current.jars()));
    }
    return file.applications();
  }

  private void show(@Nullable JarSettings logged) throws IOException {
    if (logged == null) {
      throw new IOException(
          "no node gave logged settings: either none are logged yet, and the nodes run with their cluster files', or your token may not deploy");
    }
    var tables = Map.of("settings", logged.applications());
    // An empty table would be written inline, and TOML lets no later line add to such a one.
    output.result(
        tables,
        logged.applications().isEmpty()
            ? "# No settings are deployed."
            : new TomlMapper().writeValueAsString(tables).strip());
  }
}
