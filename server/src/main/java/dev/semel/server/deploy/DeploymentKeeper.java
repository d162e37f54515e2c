package dev.semel.server.deploy;

import static java.util.Objects.requireNonNullElse;

import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.json.ValueJson;
import dev.semel.base.LogLimiter;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
import dev.semel.format.JarSettings;
import dev.semel.host.port.Loop;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.admin.MapKeeper;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's jars up to date. It hears of a deployment from the authority, from a group that
 * the node leads, or from another node, which it asks at random. It then fetches the jars from any
 * node that has them, and installs them. Everything but the getters runs on the keeper's loop.
 */
public final class DeploymentKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(DeploymentKeeper.class);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A node that expects no deployment asks for one, or tries a failed load again, this seldom. */
  private static final int QUIET_TICKS = 50;

  /** Jars that were checked stay loaded for so long, while the node asks at every tick. */
  private static final int EXPECTANT_TICKS = 600;

  private static final int PRUNE_TICKS = 600;

  /** Gives a request to this node's replica of a group. */
  public interface Groups {
    void submit(int group, GroupRequest request, Consumer<GroupReply> then);
  }

  /** A candidate that has loaded. It {@code isListed} if it took the cluster file's settings. */
  private record Checked(LoadedJars loaded, boolean isListed, long untilTick) {}

  private final NodeApplications applications;
  private final JarStore store;
  private final MapKeeper maps;
  private final OperatorClient calls;
  private final Groups groups;
  private final Loop loop;
  private final RandomGenerator random;
  private final LogLimiter logLimiter = LogLimiter.onChange();
  private final FileAgreement agreement;

  private long ticks;
  private long retryTick;
  private boolean hasHeardAPeer;
  private int asking;
  private boolean isFetching;
  private @Nullable Checked checked;
  private volatile String trouble = "";

  /** The last peer to say that it runs the newest deployment. */
  private DeploymentCalls.@Nullable Known runningPeer;

  /** How the cluster file's settings differ from those that count, if they do. */
  private volatile @Nullable String ignoredSettings;

  public DeploymentKeeper(
      NodeApplications applications,
      JarStore store,
      MapKeeper maps,
      OperatorClient calls,
      Groups groups,
      Loop loop,
      RandomGenerator random) {
    this.applications = applications;
    this.store = store;
    this.maps = maps;
    this.calls = calls;
    this.groups = groups;
    this.loop = loop;
    this.random = random;
    agreement = new FileAgreement(applications, maps, calls, loop, this::onCommitted);
  }

  /** Loads the deployment that the node last ran, so that it can lead as soon as it listens. */
  public void loadStored() {
    if (newest().jars().stream().allMatch(it -> store.has(it.sha256()))) {
      catchUp();
    }
  }

  public void start() {
    loop.execute(this::tick);
  }

  /** Why this node does not run the latest deployment, and which of its settings do not count. */
  public List<String> warnings() {
    String behind =
        newest().number() > 0 && applications.isBehind()
            ? "it has yet to load deployment " + newest().number() + trouble
            : null;
    return Stream.of(agreement.warning(), behind, ignoredSettings)
        .<String>flatMap(Stream::ofNullable)
        .toList();
  }

  public Deployment newest() {
    return applications.newest();
  }

  DeploymentCalls.Known known() {
    ClusterMap map = maps.map();
    Deployment loaded = applications.installed().deployment();
    return new DeploymentCalls.Known(
        map == null ? "" : map.cluster(), newest(), loaded.jars(), loaded.settings());
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  /** Loads jars that are not deployed yet, with these settings or else the cluster file's. */
  DeploymentCalls.Checked check(List<Jar> jars, @Nullable JarSettings settings) throws IOException {
    JarSettings listed = store.listedSettings();
    JarSettings given =
        settings == null
            ? listed
            : settings.without(it -> applications.builtIn().containsKey(it.application()));
    LoadedJars next = LoadedJars.of(store, jars, given);
    checked = new Checked(next, settings == null, ticks + EXPECTANT_TICKS);
    return new DeploymentCalls.Checked(
        DroppedParts.of(applications.installed().apps(), next.apps()), given, listed);
  }

  /** Submits a deployment to the authority, which this node must lead, if its jars load here. */
  void propose(Deployment next, ClusterMap map, Consumer<GroupReply> then) throws IOException {
    if (!next.hasSettings() && newest().hasSettings()) {
      throw new IllegalArgumentException(
          "this cluster now logs settings with its jars, and the request has none; run `semel deploy` again, from this release");
    }
    if (loaded(next) == null) {
      JarSettings settings = requireNonNullElse(next.settings(), store.listedSettings());
      LoadedJars loaded = LoadedJars.of(store, next.jars(), settings);
      checked = new Checked(loaded, !next.hasSettings(), ticks + EXPECTANT_TICKS);
    }
    // A repeat of a deployment that has committed need not wait for the archive.
    if (!next.equals(newest())) {
      store.archive(next);
    }
    LOG.warn("an operator proposed {}", next);
    groups.submit(
        MapAuthority.groupIn(map),
        MapAuthority.deployment(next, random.nextLong()),
        reply ->
            loop.execute(
                () -> {
                  onAuthority(reply);
                  then.accept(reply);
                }));
  }

  private void tick() {
    ticks++;
    if (checked != null && ticks > checked.untilTick) {
      checked = null;
      ValueJson.forgetApplicationClasses();
    }
    ClusterMap map = maps.map();
    if (map != null && (checked != null || !hasHeardAPeer || ticks % QUIET_TICKS == 0)) {
      ask(map);
    }
    agreement.tick();
    catchUp();
    if (ticks % QUIET_TICKS == 1) {
      compareSettings();
    }
    if (ticks % PRUNE_TICKS == 0) {
      prune();
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void prune() {
    Deployment running = applications.installed().committed();
    try {
      if (running.number() > 0 && !newest().comesAfter(running)) {
        store.prune(running);
      }
    } catch (IOException e) {
      LOG.warn("cannot delete unused jars: {}", e.toString());
    }
  }

  /** An operator who edits the cluster file's settings must hear that they do not count. */
  private void compareSettings() {
    JarSettings running = applications.installed().deployment().settings();
    String warning = null;
    try {
      JarSettings listed = store.listedSettings();
      if (running != null && !applications.isBehind() && !listed.equals(JarSettings.NONE)) {
        List<String> names = listed.differencesFrom(running);
        warning =
            names.isEmpty()
                ? null
                : "its cluster file differs from what its jars run with in %s; deploy a change with `semel deploy --settings FILE`, and delete from that file what is left over"
                    .formatted(String.join(", ", names));
      }
    } catch (IOException | IllegalArgumentException e) {
      warning = "its cluster file can no longer be read: " + e.getMessage();
    }
    if (warning != null && !warning.equals(ignoredSettings)) {
      LOG.warn("this node goes on, but {}", warning);
    }
    ignoredSettings = warning;
  }

  private void ask(ClusterMap map) {
    // Only the primary answers. It so finds a deployment whose proposer died before the reply.
    groups.submit(
        MapAuthority.groupIn(map),
        MapAuthority.lastDeployment(),
        reply -> loop.execute(() -> onAuthority(reply)));
    List<NodeEntry> others = maps.others().toList();
    hasHeardAPeer |= others.isEmpty();
    if (!others.isEmpty()) {
      asking++;
      var _ =
          DeploymentCalls.newest(calls, others.get(random.nextInt(others.size())))
              .whenCompleteAsync((known, _) -> onPeer(known, map), loop);
    }
  }

  private void onAuthority(GroupReply reply) {
    if (reply instanceof GroupReply.Done done && done.status() == 200) {
      onCommitted(StatusJson.read(done.body(), Deployment.class));
    }
  }

  private void onPeer(DeploymentCalls.@Nullable Known known, ClusterMap map) {
    if (known != null && known.cluster().equals(map.cluster())) {
      hasHeardAPeer = true;
      if (!newest().comesAfter(known.deployment())
          && Deployment.same(known.loaded(), known.deployment().jars())) {
        runningPeer = known;
      }
      onCommitted(known.deployment());
    }
    if (--asking == 0 && !isFetching && checked == null) {
      // Random polling would otherwise leave this node with a connection to every other.
      calls.closeConnections();
    }
  }

  private void onCommitted(Deployment deployment) {
    // Jars that are loaded go first, or the node would count as behind and hand its groups over.
    LoadedJars ready = deployment.comesAfter(newest()) ? loaded(deployment) : null;
    if (ready != null) {
      install(deployment, ready);
    }
    applications.onCommitted(deployment);
    catchUp();
  }

  private void catchUp() {
    Deployment wanted = newest();
    Installed now = applications.installed();
    if (!wanted.comesAfter(now.committed())) {
      return;
    }
    LoadedJars ready = loaded(wanted);
    if (ready == null && (isFetching || ticks < retryTick)) {
      return;
    }
    Optional<Jar> missing =
        wanted.jars().stream().filter(it -> !store.has(it.sha256())).findFirst();
    if (ready == null && missing.isPresent()) {
      List<NodeEntry> others = new ArrayList<>(maps.others().toList());
      Collections.shuffle(others, random);
      fetch(missing.get(), 0, others);
      return;
    }
    try {
      install(wanted, ready == null ? load(wanted) : ready);
    } catch (IOException | IllegalArgumentException e) {
      ValueJson.forgetApplicationClasses();
      onTrouble(
          e.getMessage()
              + ". It runs none of those jars until that is mended, or `semel deploy` replaces them");
    }
  }

  /**
   * A deployment of an earlier release has no settings, so it takes the cluster file's. That may
   * have leftover names, which are no mistake only if the jars are known to have run without them.
   */
  private LoadedJars load(Deployment wanted) throws IOException {
    if (wanted.settings() != null) {
      return LoadedJars.of(store, wanted.jars(), wanted.settings());
    }
    boolean hasRun = store.hasRun(wanted);
    boolean lacksNone = store.listsFormerSettings();
    DeploymentCalls.Known peer =
        runningPeer != null && runningPeer.deployment().equals(wanted) ? runningPeer : null;
    return LoadedJars.of(
        store,
        wanted.jars(),
        store.listedSettings(),
        read ->
            lacksNone
                && (hasRun
                    || (peer != null && requireNonNullElse(peer.given(), read).equals(read))));
  }

  private @Nullable LoadedJars loaded(Deployment wanted) {
    if (checked != null
        && checked.loaded.meet(wanted)
        && (wanted.hasSettings() || checked.isListed)) {
      return checked.loaded;
    }
    // A later deployment of the jars that run must read their secrets again.
    Installed now = applications.installed();
    long number = now.committed().number();
    JarSettings given = now.deployment().settings();
    return given != null && now.runs(wanted) && (number == 0 || number == wanted.number())
        ? new LoadedJars(now.deployment().jars(), given, now.apps())
        : null;
  }

  private void install(Deployment deployment, LoadedJars loaded) {
    applications.install(loaded.as(deployment));
    LOG.info(
        "running {}, with {} settings",
        deployment,
        deployment.hasSettings() ? "its logged" : "the cluster file's");
    checked = checked == null || checked.loaded.meet(deployment) ? null : checked;
    trouble = "";
    loop.execute(this::compareSettings);
    // By then every group has switched, so no run of the old jars fills the caches again.
    loop.schedule(QUIET_TICKS * TICK_NANOS, ValueJson::forgetApplicationClasses);
    try {
      store.keep(deployment);
    } catch (IOException e) {
      LOG.warn("after a restart, this node must ask for its deployment again: {}", e.toString());
    }
  }

  /** Gets the rest of a jar from the first of these nodes that has it. */
  private void fetch(Jar jar, long offset, List<NodeEntry> sources) {
    isFetching = !sources.isEmpty();
    if (!isFetching) {
      onTrouble("no node that answers has " + jar + "; run `semel deploy` with it");
      return;
    }
    var _ =
        DeploymentCalls.download(calls, sources.getFirst(), jar, offset)
            .whenCompleteAsync((part, _) -> onPart(jar, offset, sources, part), loop);
  }

  private void onPart(Jar jar, long offset, List<NodeEntry> sources, byte @Nullable [] part) {
    isFetching = false;
    try {
      if (part == null || part.length == 0) {
        fetch(jar, offset, sources.subList(1, sources.size()));
      } else if (store.write(jar, offset, part)) {
        catchUp();
      } else {
        fetch(jar, offset + part.length, sources);
      }
    } catch (IOException | IllegalArgumentException e) {
      onTrouble(String.valueOf(e.getMessage()));
    }
  }

  private void onTrouble(String why) {
    trouble = ": " + why;
    retryTick = ticks + QUIET_TICKS;
    if (logLimiter.allows(why, ticks * TICK_NANOS)) {
      LOG.warn("deployment {} cannot be loaded yet: {}", newest().number(), why);
    }
  }
}
