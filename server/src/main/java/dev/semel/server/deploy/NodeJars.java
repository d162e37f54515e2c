package dev.semel.server.deploy;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.server.apps.Applications;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real node's jars: its files, and how they are loaded with the cluster file's settings. */
public final class NodeJars implements JarStore {
  private static final Logger LOG = LoggerFactory.getLogger(NodeJars.class);

  /** It is below the time for which the command line waits for a node. */
  private static final Duration LONGEST_LOAD = Duration.ofSeconds(25);

  /** So long after a load began, its jars may run even if their classes are still loading. */
  private static final Duration LONGEST_PRELOAD = Duration.ofSeconds(10);

  /** Reads the {@code [settings.APPLICATION]} tables as the cluster file has them now. */
  public interface SettingsSource {
    Map<String, Map<String, String>> read() throws IOException;
  }

  /** See {@link JarStore#archive}. */
  public interface Archiver {
    void storeJars(Deployment next) throws IOException;
  }

  private final Archiver archiver;
  private final JarFiles files;
  private final Applications loader;
  private final NodeApplications applications;
  private final SettingsSource source;

  /**
   * The settings that any jar has been given on this node, as "APPLICATION.NAME". One that has
   * since taken its default no longer counts.
   */
  private final Set<String> knownSettings = ConcurrentHashMap.newKeySet();

  /** Those that a peer or the previous jars are known to have read. They refuse no deployment. */
  private final Set<String> readElsewhere = ConcurrentHashMap.newKeySet();

  /** A warning for each unread name that is not among {@link #knownSettings}. */
  private volatile Map<String, String> unreadSettings = Map.of();

  /** The cluster file's jars, for as long as no deployment is known to have had them. */
  private volatile List<Jar> undeployed = List.of();

  /** Why the node started without the cluster file's jars, if it did. */
  private volatile @Nullable String refusal;

  public NodeJars(
      Path dataFolder,
      Applications loader,
      NodeApplications applications,
      SettingsSource source,
      Archiver archiver) {
    this.archiver = archiver;
    this.files = new JarFiles(dataFolder);
    this.loader = loader;
    this.applications = applications;
    this.source = source;
  }

  /**
   * Loads the cluster file's jars, unless others are known to be deployed. The keeper loads those.
   *
   * @param askPeers see {@link DeploymentCalls#newestNumbers}
   * @throws BadSetting naming the jar or the setting at fault
   */
  public void start(ClusterFile file, boolean isBlank, Supplier<List<Optional<Long>>> askPeers)
      throws IOException {
    if (isBlank) {
      files.forgetDeployment();
    }
    Deployment last = files.deployment();
    if (last.number() > 0) {
      knownSettings.addAll(files.settingNames());
    }
    try {
      start(file, last);
    } catch (IllegalArgumentException e) {
      // A node that has missed a deployment may have older jars, and the settings for the latest.
      // A silent peer may know of one, unless a majority knows of none at all. At a cluster's first
      // start silence is usual.
      List<Optional<Long>> peers = askPeers.get();
      long silent = peers.stream().filter(Optional::isEmpty).count();
      boolean hasMajority = 2 * silent <= peers.size();
      long ifSilent = isBlank || (last.number() == 0 && hasMajority) ? 0 : Long.MAX_VALUE;
      if (peers.stream().allMatch(it -> it.orElse(ifSilent) <= last.number())) {
        throw new BadSetting(String.valueOf(e.getMessage()));
      }
      LOG.info("fetching the deployed jars in place of the cluster file's: {}", e.getMessage());
      refusal = String.valueOf(e.getMessage());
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
      // Before a deployment, the file has settings that only the next jar reads.
      Map<String, Handlers> apps = register(jars, file.settings(), isFirst);
      Deployment own = isFirst && !jars.isEmpty() ? last.next(jars) : last;
      applications.install(
          new Installed(own, isFirst ? Standing.LISTED : Standing.COMMITTED, apps));
    }
  }

  /** What the cluster file says that the node does not obey. */
  public List<String> warnings() {
    List<String> all = new ArrayList<>();
    unreadSettings.forEach(
        (name, why) -> {
          if (!readElsewhere.contains(name)) {
            all.add(why);
          }
        });
    // Once a deployment is known, the keeper warns of whatever keeps its jars from loading.
    if (refusal != null && applications.newest().number() == 0) {
      all.add("it runs no jars until it hears of a deployment or is restarted: " + refusal);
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
  public List<String> settingNames() {
    return Stream.concat(knownSettings.stream(), readElsewhere.stream()).distinct().toList();
  }

  @Override
  public void addSettingNames(List<String> read) {
    readElsewhere.addAll(read);
  }

  @Override
  public void prune(Deployment deployment) throws IOException {
    files.prune(deployment);
  }

  /**
   * A jar's code runs on a thread of its own, so that one which hangs blocks no later deployment.
   */
  @Override
  public Map<String, Handlers> load(List<Jar> jars, boolean isNew) throws IOException {
    for (Jar jar : jars) {
      if (!files.isWhole(jar)) {
        throw new BadSetting(jar + " is missing or damaged on this node");
      }
    }
    long startNanos = System.nanoTime();
    FutureTask<Map<String, Handlers>> loading =
        new FutureTask<>(() -> register(jars, source.read(), isNew));
    Thread.ofPlatform().daemon().name("jar-loader").start(loading);
    try {
      Map<String, Handlers> apps = loading.get(LONGEST_LOAD.toSeconds(), TimeUnit.SECONDS);
      loader.preloader().await(LONGEST_PRELOAD.minusNanos(System.nanoTime() - startNanos));
      return apps;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IllegalArgumentException refusal) {
        throw refusal;
      }
      LOG.warn("{} cannot start", jars, e.getCause());
      throw new BadSetting(jars + " cannot start: " + e.getCause());
    } catch (TimeoutException | InterruptedException e) {
      loading.cancel(true);
      throw new BadSetting(jars + " did not start within " + LONGEST_LOAD.toSeconds() + " s");
    }
  }

  private Map<String, Handlers> register(
      List<Jar> jars, Map<String, Map<String, String>> given, boolean refusesUnread)
      throws IOException {
    Map<String, Map<String, String>> tables = new TreeMap<>(given);
    tables.keySet().removeAll(applications.builtIn().keySet());
    Map<String, Settings> settings = settingsOf(tables);
    List<Application> found = applicationsIn(jars);
    found.forEach(app -> settings.putIfAbsent(app.name(), new Settings(Map.of())));
    Map<String, Handlers> apps = applications.register(found, settings);

    Set<String> unset = new TreeSet<>();
    settings.forEach((app, own) -> own.unset().forEach(name -> unset.add(app + "." + name)));
    // A name that another jar read can take a setting's place only when the jars change.
    boolean jarsChange = !Deployment.same(jars, files.deployment().jars());
    List<String> read = new ArrayList<>();
    Map<String, String> unknown = new TreeMap<>();
    tables.forEach(
        (app, table) -> {
          List<String> unread = requireNonNull(settings.get(app)).unread();
          for (String name : new TreeSet<>(table.keySet())) {
            if (!unread.contains(name)) {
              read.add(app + "." + name);
              continue;
            }
            String why = Applications.notASetting(app, name, apps.keySet());
            boolean isUnknown = !knownSettings.contains(app + "." + name);
            if (isUnknown || jarsChange) {
              refuseIfItDisplaces(app + "." + name, unset, why);
            }
            if (isUnknown) {
              unknown.put(app + "." + name, why);
            }
          }
        });
    if (refusesUnread) {
      if (!readElsewhere.containsAll(unknown.keySet())) {
        learnNamesOf(files.deployment().previous(), tables);
      }
      for (Map.Entry<String, String> it : unknown.entrySet()) {
        if (!readElsewhere.contains(it.getKey())) {
          throw new BadSetting(it.getValue());
        }
        read.add(it.getKey());
      }
    }
    unreadSettings = unknown;
    remember(read, unset);
    loader.preloader().add(found);
    return apps;
  }

  /** After an upgrade or a restore, only the previous jars know which names they read. */
  private void learnNamesOf(List<Jar> previous, Map<String, Map<String, String>> tables) {
    Map<String, Settings> settings = settingsOf(tables);
    try {
      var _ = applications.register(applicationsIn(previous), settings);
    } catch (RuntimeException | LinkageError e) {
      LOG.info("cannot tell which settings {} would read: {}", previous, e.toString());
    }
    tables.forEach(
        (app, table) ->
            table.keySet().stream()
                .filter(name -> !requireNonNull(settings.get(app)).unread().contains(name))
                .forEach(name -> readElsewhere.add(app + "." + name)));
  }

  private static Map<String, Settings> settingsOf(Map<String, Map<String, String>> tables) {
    Map<String, Settings> settings = new TreeMap<>();
    tables.forEach((app, table) -> settings.put(app, new Settings(table)));
    return settings;
  }

  private List<Application> applicationsIn(List<Jar> jars) {
    return jars.stream()
        .flatMap(jar -> loader.load(jar.name(), files.pathOf(jar.sha256())).stream())
        .toList();
  }

  /**
   * An unread name may be for another jar, so it may be there. But no setting may take its default
   * in its place: neither one that was set until now, nor one with the same letters and digits.
   */
  private void refuseIfItDisplaces(String unread, Set<String> unset, String why) {
    for (String setting : unset) {
      if (knownSettings.contains(setting)
          || knownSettings.contains(JarFiles.ANY_SETTING)
          || lettersOf(setting).equalsIgnoreCase(lettersOf(unread))) {
        throw new BadSetting(
            why + ", and settings." + setting + " is missing; set that one, or remove the other");
      }
    }
  }

  private static String lettersOf(String name) {
    return name.replaceAll("[-_. ]", "");
  }

  private void remember(List<String> read, Set<String> unset) {
    knownSettings.addAll(read);
    knownSettings.removeAll(unset);
    knownSettings.remove(JarFiles.ANY_SETTING);
    try {
      if (!knownSettings.equals(Set.copyOf(files.settingNames()))) {
        files.keepSettingNames(List.copyOf(knownSettings));
      }
    } catch (IOException e) {
      LOG.warn("cannot store the names of this node's settings: {}", e.toString());
    }
  }

  private void onDeployed(Deployment it) {
    if (Stream.of(it.jars(), it.previous(), it.first())
        .anyMatch(jars -> Deployment.same(jars, undeployed))) {
      undeployed = List.of();
    }
  }
}
