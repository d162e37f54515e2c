package dev.semel.server.deploy;

import static java.util.Objects.requireNonNullElse;

import dev.semel.app.Handlers;
import dev.semel.app.NodeApplications;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.app.json.ValueJson;
import dev.semel.base.LogLimiter;
import dev.semel.format.Deployment;
import dev.semel.format.Deployment.Jar;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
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

  private record Checked(List<Jar> jars, Map<String, Handlers> apps, long untilTick) {}

  private final NodeApplications applications;
  private final JarStore store;
  private final MapKeeper maps;
  private final OperatorClient calls;
  private final Groups groups;
  private final Loop loop;
  private final RandomGenerator random;
  private final LogLimiter logLimiter = LogLimiter.onChange();

  /** The other nodes that began with this node's jars, and those that are being asked. */
  private final Set<Integer> agreeing = new HashSet<>();

  private final Set<NodeEntry> polled = new HashSet<>();

  private long ticks;
  private long retryTick;
  private boolean hasHeardAPeer;
  private int asking;
  private boolean isFetching;
  private @Nullable Checked checked;
  private volatile String trouble = "";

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
  }

  public void start() {
    loop.execute(this::tick);
  }

  /** Why this node does not run the latest deployment, if it does not. */
  public Optional<String> warning() {
    if (applications.awaitsAgreement()) {
      return Optional.of(
          "most nodes have not started with its jars; if theirs differ, run `semel deploy`");
    }
    return applications.isBehind()
        ? Optional.of("it has yet to load deployment " + newest().number() + trouble)
        : Optional.empty();
  }

  public Deployment newest() {
    return applications.newest();
  }

  DeploymentCalls.Known known() {
    ClusterMap map = maps.map();
    return new DeploymentCalls.Known(
        map == null ? "" : map.cluster(),
        newest(),
        applications.installed().deployment().jars(),
        store.settingNames());
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  /** Loads jars that are not deployed yet, and returns what the node runs now and they lack. */
  List<String> check(List<Jar> jars) throws IOException {
    Map<String, Handlers> next = store.load(jars, true);
    checked = new Checked(jars, next, ticks + EXPECTANT_TICKS);
    return DroppedParts.of(
        applications.installed().apps(), next, Deployment.same(jars, newest().previous()));
  }

  /** Submits a deployment to the authority, which this node must lead, if its jars load here. */
  void propose(Deployment next, ClusterMap map, Consumer<GroupReply> then) throws IOException {
    if (loaded(next.jars()) == null) {
      var _ = check(next.jars());
    }
    store.archive(next);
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
    if (applications.awaitsAgreement()) {
      seekAgreement();
    }
    catchUp();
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

  /** A jar that only a few nodes have may be a mistake, and would be lost with their disks. */
  private void seekAgreement() {
    agreeIfMost();
    for (NodeEntry node : maps.others().toList()) {
      if (!agreeing.contains(node.id()) && polled.add(node)) {
        var _ =
            DeploymentCalls.newest(calls, node)
                .whenCompleteAsync((known, _) -> onPolled(node, known), loop);
      }
    }
  }

  private void onPolled(NodeEntry node, DeploymentCalls.@Nullable Known theirs) {
    polled.remove(node);
    DeploymentCalls.Known own = known();
    if (theirs == null) {
      return;
    } else if (theirs.deployment().number() == 0
        && Deployment.same(theirs.loaded(), own.loaded())) {
      agreeing.add(node.id());
      agreeIfMost();
    } else if (!own.cluster().isEmpty() && theirs.cluster().equals(own.cluster())) {
      onCommitted(theirs.deployment());
    }
  }

  private void agreeIfMost() {
    ClusterMap map = maps.map();
    long nodes = map == null ? maps.others().count() + 1 : map.nodes().size();
    if (applications.awaitsAgreement() && agreeing.size() + 1 > nodes / 2) {
      Installed own = applications.installed();
      applications.install(new Installed(own.deployment(), Standing.AGREED, own.apps()));
    }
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
      store.addSettingNames(requireNonNullElse(known.settings(), List.of()));
      onCommitted(known.deployment());
    }
    if (--asking == 0 && !isFetching && checked == null) {
      // Random polling would otherwise leave this node with a connection to every other.
      calls.closeConnections();
    }
  }

  private void onCommitted(Deployment deployment) {
    // Jars that are loaded go first, or the node would count as behind and hand its groups over.
    Map<String, Handlers> ready =
        deployment.comesAfter(newest()) ? loaded(deployment.jars()) : null;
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
    Map<String, Handlers> ready = loaded(wanted.jars());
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
      install(wanted, ready == null ? store.load(wanted.jars(), false) : ready);
    } catch (IOException | IllegalArgumentException e) {
      onTrouble(String.valueOf(e.getMessage()));
    }
  }

  private @Nullable Map<String, Handlers> loaded(List<Jar> jars) {
    Installed now = applications.installed();
    if (checked != null && Deployment.same(checked.jars, jars)) {
      return checked.apps;
    }
    // A later deployment of the jars that run must read their settings again.
    return now.standing() != Standing.COMMITTED && Deployment.same(now.deployment().jars(), jars)
        ? now.apps()
        : null;
  }

  private void install(Deployment deployment, Map<String, Handlers> apps) {
    applications.install(new Installed(deployment, Standing.COMMITTED, apps));
    LOG.info("running {}", deployment);
    checked = checked == null || Deployment.same(checked.jars, deployment.jars()) ? null : checked;
    trouble = "";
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
