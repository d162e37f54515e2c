package dev.semel.server.deploy;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.JarSettings;
import dev.semel.server.apps.Applications;
import dev.semel.server.config.ApplicationSecrets;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real node's jars: its files, and how they are loaded. */
public final class NodeJars implements JarStore {
  private static final Logger LOG = LoggerFactory.getLogger(NodeJars.class);

  /** It is below the time for which the command line waits for a node. */
  private static final Duration LONGEST_LOAD = Duration.ofSeconds(25);

  /** So long after a load began, its jars may run even if their classes are still loading. */
  private static final Duration LONGEST_PRELOAD = Duration.ofSeconds(10);

  /** See {@link JarStore#archive}. */
  public interface Archiver {
    void storeJars(Deployment next) throws IOException;
  }

  private final Archiver archiver;
  private final JarFiles files;
  private final Applications loader;
  private final NodeApplications applications;
  private final Path config;

  /** The cluster file's jars, for as long as no deployment is known to have had them. */
  private volatile List<Jar> undeployed = List.of();

  /** Why the node started without the cluster file's jars, if it did. */
  private volatile @Nullable String refusal;

  public NodeJars(
      Path dataFolder,
      Applications loader,
      NodeApplications applications,
      Path config,
      Archiver archiver) {
    this.archiver = archiver;
    this.files = new JarFiles(dataFolder);
    this.loader = loader;
    this.applications = applications;
    this.config = config;
  }

  /**
   * Loads the cluster file's jars, unless a deployment is known. The keeper loads that. Only a node
   * of a cluster that is yet to be founded may stop for its jars. Any other has replicas to hold,
   * and must be there for the deployment that mends them.
   *
   * @param isAnyPeerFounded see {@link DeploymentCalls#isAnyFounded}
   * @throws BadSetting naming the jar or the setting at fault
   */
  public void start(ClusterFile file, boolean isBlank, BooleanSupplier isAnyPeerFounded)
      throws IOException {
    if (isBlank) {
      files.forgetDeployment();
    }
    Deployment last = files.deployment();
    try {
      start(file, last);
    } catch (IllegalArgumentException e) {
      if (isBlank && !isAnyPeerFounded.getAsBoolean()) {
        throw new BadSetting(String.valueOf(e.getMessage()));
      }
      refusal = String.valueOf(e.getMessage());
      applications.install(
          new Installed(Deployment.NONE, Standing.REFUSED, applications.builtIn()));
    }
    onDeployed(last);
    applications.onCommitted(last);
    warnings().forEach(warning -> LOG.warn("this node starts, but {}", warning));
  }

  private void start(ClusterFile file, Deployment last) throws IOException {
    boolean isFirst = last.number() == 0;
    List<Path> listed =
        file.applications().stream().filter(it -> isFirst || Files.isRegularFile(it)).toList();
    List<Jar> jars = new ArrayList<>();
    for (Path path : listed) {
      jars.add(JarFiles.describe(path));
    }
    undeployed = jars;
    if (isFirst || Deployment.same(jars, last.jars())) {
      for (int i = 0; i < jars.size(); i++) {
        files.copy(listed.get(i), jars.get(i));
      }
    }
    if (isFirst) {
      JarSettings settings = listedSettings();
      // A cluster with neither, such as that of `semel dev`, keeps its log only beside this file.
      if (file.credentials() != null || file.backup() != null) {
        SettingsFindings.refuse(SettingsFindings.secretsIn(settings));
      }
      applications.install(LoadedJars.of(this, jars, settings).asFirst());
    }
  }

  /** What the cluster file says that the node does not obey. */
  public List<String> warnings() {
    List<String> all = new ArrayList<>();
    // Once a deployment is known, the keeper warns of whatever keeps its jars from loading.
    if (refusal != null && applications.newest().number() == 0) {
      all.add(
          "it runs neither jars nor the outbox until it hears of a `semel deploy`, or is restarted with a mended cluster file: "
              + refusal);
    }
    if (!undeployed.isEmpty()
        && applications.newest().number() > 0
        && !Deployment.same(undeployed, applications.newest().jars())) {
      all.add("its cluster file names " + undeployed + ", which only `semel deploy` rolls out");
    }
    return all;
  }

  @Override
  public boolean has(String sha256) {
    return Files.exists(files.pathOf(sha256));
  }

  @Override
  public boolean write(Jar jar, long offset, byte[] part) throws IOException {
    return files.write(jar, offset, part);
  }

  @Override
  public byte[] read(String sha256, long offset) throws IOException {
    return files.read(sha256, offset);
  }

  @Override
  public void archive(Deployment next) throws IOException {
    archiver.storeJars(next);
  }

  @Override
  public void keep(Deployment deployment) throws IOException {
    onDeployed(deployment);
    files.keep(deployment);
  }

  @Override
  public JarSettings listedSettings() throws IOException {
    return ClusterFile.settingsIn(config)
        .without(it -> applications.builtIn().containsKey(it.application()));
  }

  @Override
  public boolean hasRun(Deployment deployment) throws IOException {
    return files.deployment().equals(deployment) && !files.awaitsSettings();
  }

  @Override
  public boolean listsFormerSettings() throws IOException {
    return ClusterFile.settingsIn(config).all().stream()
        .map(it -> it.application() + "." + it.name())
        .toList()
        .containsAll(files.formerSettings());
  }

  @Override
  public void prune(Deployment deployment) throws IOException {
    files.prune(deployment);
  }

  /**
   * A jar's code runs on a thread of its own, so that one which hangs blocks no later deployment.
   */
  @Override
  public Map<String, Handlers> load(List<Jar> jars, JarSettings settings) throws IOException {
    for (Jar jar : jars) {
      if (!files.isWhole(jar)) {
        throw new BadSetting(jar + " is missing or damaged on this node");
      }
    }
    long startNanos = System.nanoTime();
    FutureTask<Map<String, Handlers>> loading = new FutureTask<>(() -> register(jars, settings));
    Thread.ofPlatform().daemon().name("jar-loader").start(loading);
    try {
      Map<String, Handlers> apps = loading.get(LONGEST_LOAD.toSeconds(), TimeUnit.SECONDS);
      loader.preloader().await(LONGEST_PRELOAD.minusNanos(System.nanoTime() - startNanos));
      return apps;
    } catch (ExecutionException e) {
      String why = jars + " cannot start: " + e.getCause();
      if (e.getCause() instanceof IllegalArgumentException refusal) {
        why = String.valueOf(refusal.getMessage());
      } else {
        StringWriter stack = new StringWriter();
        Objects.requireNonNull(e.getCause()).printStackTrace(new PrintWriter(stack));
        LOG.warn(
            "{} cannot start: {}",
            jars,
            ApplicationSecrets.conceal(stack.toString(), settings, folder()));
      }
      throw new BadSetting(ApplicationSecrets.conceal(why, settings, folder()));
    } catch (TimeoutException | InterruptedException e) {
      loading.cancel(true);
      throw new BadSetting(jars + " did not start within " + LONGEST_LOAD.toSeconds() + " s");
    }
  }

  private Map<String, Handlers> register(List<Jar> jars, JarSettings written) {
    List<Application> found =
        jars.stream()
            .flatMap(jar -> loader.load(jar.name(), files.pathOf(jar.sha256())).stream())
            .toList();
    Map<String, Settings> settings = new TreeMap<>();
    for (Application app : found) {
      settings.put(app.name(), ApplicationSecrets.fill(written, app.name(), folder()));
    }
    Map<String, Handlers> apps = applications.register(found, settings);
    loader.preloader().add(found);
    return apps;
  }

  private Path folder() {
    return config.toAbsolutePath().resolveSibling("");
  }

  private void onDeployed(Deployment it) {
    if (Stream.of(it.jars(), it.previous(), it.first())
        .anyMatch(jars -> Deployment.same(jars, undeployed))) {
      undeployed = List.of();
    }
  }
}
