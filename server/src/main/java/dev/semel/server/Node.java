package dev.semel.server;

import static java.util.Objects.requireNonNull;

import dev.semel.app.NodeApplications;
import dev.semel.engine.bars.Hangs;
import dev.semel.host.Host;
import dev.semel.host.port.ArchivePorts;
import dev.semel.host.port.Jit;
import dev.semel.http.server.HttpServer;
import dev.semel.primary.report.Counters;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.AddressChanges;
import dev.semel.server.admin.AdminRoutes;
import dev.semel.server.admin.ClusterSurvey;
import dev.semel.server.admin.Healer;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.admin.MapKeeper;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.admin.Readiness;
import dev.semel.server.admin.ReleaseRoutes;
import dev.semel.server.admin.StuckRunReporter;
import dev.semel.server.admin.TakeOverRoutes;
import dev.semel.server.api.Api;
import dev.semel.server.api.ClusterAccess;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.config.AccessWatch;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.DataFolder.MapFile;
import dev.semel.server.deploy.DeploymentCalls;
import dev.semel.server.deploy.DeploymentKeeper;
import dev.semel.server.deploy.DeploymentRoutes;
import dev.semel.server.deploy.NodeJars;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.monitor.Monitor;
import dev.semel.server.monitor.TlsMetrics;
import dev.semel.server.peer.Inbox;
import dev.semel.server.peer.PeerNetwork;
import dev.semel.server.peer.PeerTls;
import dev.semel.server.security.Credentials;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.tracing.Tracing;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.rocks.StoreFolder;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node, for the life of its process. It listens at once, and opens its host when it has a map:
 * from its own disk, from {@code semel init}, or from another node. Only a rehearsal closes a node,
 * because a real one must survive a crash anyway.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration HAND_OVER_LIMIT = Duration.ofSeconds(5);
  private static final Duration LONGEST_STOP = Duration.ofSeconds(25);
  private static final Duration TOKEN_RELOAD_INTERVAL = Duration.ofSeconds(1);

  /**
   * The wait after the hand-overs, in which forwarded requests are answered and clients hear of the
   * new primaries.
   */
  private static final Duration LINGER = Duration.ofMillis(300);

  private final Budget budget = Budget.ofThisProcess();
  private final NodeEntry self;
  private final List<NodeEntry> listed;
  private final DataFolder folder;
  private final boolean startedBlank;
  private final Tokens tokens;
  private final NodeTls tls;
  private final List<String> servedNames;
  private final Threads threads;
  private final List<EventLoop> loops;
  private final PeerNetwork network;
  private final HostSupervisor supervisor;
  private final MapKeeper maps;
  private final Healer healer;
  private final AddressChanges addresses;
  private final NodeJars jars;
  private final DeploymentKeeper deployments;
  private final StuckRunReporter stuckRuns;
  private final StatusReporter reporter;
  private final Monitor monitor;
  private final EngineFactory engineFactory;
  private final RealHostFolder hostFolder;
  private final HostAccess hostAccess = new HostAccess();
  private volatile boolean stopping;

  private Node(NodeOptions options, Ports ports, Jit jit) throws IOException {
    StoreFolder.loadNativeCode();
    self = options.self();
    listed = options.file().nodes();
    servedNames = options.file().servedNames();
    Credentials credentials = options.file().credentials();
    tls = new NodeTls(options.file(), self.id());
    PeerTls peerTls = tls.own == null ? null : PeerTls.of(tls.own);
    threads = new Threads(options.file().loops(), ports::halt);
    loops = threads.loops();
    engineFactory = EngineFactory.open(options, budget, threads, ports);
    ArchivePorts archive =
        ArchiveSetup.portsFor(options, ports, engineFactory.engine().destinations());
    folder = DataFolder.open(options.data());
    if (Files.exists(folder.unfinishedRestore())) {
      throw new BadSetting(
          folder.followedHistory() != null
              ? folder + " is a standby; run `semel restore --take-over` on it first"
              : "the restore into "
                  + folder
                  + " has not finished; run the same `semel restore` again");
    }
    startedBlank = folder.isBlank();
    tokens =
        credentials == null
            ? Tokens.NONE
            : new Tokens(
                credentials,
                folder.tokenHistory(),
                new AccessWatch(options.config(), options.file()));
    network = new PeerNetwork(self, listed, threads.channels(), peerTls, hostAccess);
    SecureRandom random = new SecureRandom();
    OperatorClient calls = new OperatorClient(threads.bulk(), credentials, tokens::forPeers);
    maps = new MapKeeper(self, listed, calls, threads.maintenance(), random, hostAccess);
    Hangs hangs = engineFactory.engine().hangs();
    OperatorClient reports = new OperatorClient(threads.bulk(), credentials, tokens::forPeers);
    stuckRuns =
        new StuckRunReporter(hangs, hostAccess::map, reports, threads.asLoop(threads.bulk()));
    hostFolder =
        new RealHostFolder(
            () -> requireNonNull(maps.map()).drill() ? null : archive,
            new RealHostFolder.HostParts(
                self.id(),
                folder,
                options.file().replicaSettings(),
                options.file().copyRates(),
                options.file().erasureDelay(),
                budget,
                threads,
                engineFactory,
                ports.network(network),
                ports,
                jit,
                maps::fetchFrom));
    PrimitiveIterator.OfLong identities =
        LongStream.concat(folder.offeredDisk(self.id(), random).stream(), random.longs())
            .iterator();
    supervisor =
        new HostSupervisor(self.id(), hostFolder, threads.maintenance(), identities::nextLong);
    OperatorClient surveys = new OperatorClient(threads.bulk(), credentials, tokens::forPeers);
    healer =
        new Healer(
            self.id(),
            self.zone(),
            options.file().healAfterMillis(),
            maps,
            supervisor::host,
            surveys,
            threads.maintenance());
    OperatorClient moves = new OperatorClient(threads.bulk(), credentials, tokens::forPeers);
    addresses = new AddressChanges(self, listed, maps, hostAccess, moves, threads.maintenance());
    NodeApplications applications = engineFactory.engine().applications();
    OperatorClient jarCalls = new OperatorClient(threads.bulk(), credentials, tokens::forPeers);
    jars =
        new NodeJars(
            options.data(),
            engineFactory.applications(),
            applications,
            options.config(),
            next -> {
              Host host = supervisor.host();
              ArchiveSetup.storeJars(
                  next, archive, maps.map(), host == null ? null : host.archiveStatus());
            });
    List<NodeEntry> peers = listed.stream().filter(it -> it.id() != self.id()).toList();
    jars.start(options.file(), startedBlank, () -> DeploymentCalls.isAnyFounded(jarCalls, peers));
    deployments =
        new DeploymentKeeper(
            applications,
            jars,
            maps,
            jarCalls,
            supervisor::submit,
            threads.blocking("jars"),
            random);
    deployments.loadStored();
    reporter =
        new StatusReporter(
            self,
            options.file().listedGroups(),
            tls.watch,
            supervisor,
            network,
            hangs,
            budget,
            engineFactory.engine().counters());
    monitor =
        new Monitor(
            this::status,
            engineFactory.engine().counters(),
            new TlsMetrics(tls.watch, tls::ownExpiry),
            threads.bulk());
  }

  /** Returns once the node listens. If this throws, the process must exit. */
  public static Node start(NodeOptions options, Ports ports, Jit jit) throws IOException {
    InetSocketAddress peer = options.listenFor(options.self().peer());
    InetSocketAddress http = options.listenFor(options.self().http());
    Node node = new Node(options, ports, jit);
    ClusterMap stored = node.storedMap();
    try {
      node.network.listen(peer);
      node.serve(http, options);
    } catch (IOException e) {
      node.close();
      throw e;
    }
    LOG.info(
        "node {} listens for clients at {} and for nodes at {}, {}",
        options.id(),
        options.self().http(),
        options.self().peer(),
        options.file().credentials() == null ? "without TLS or tokens" : "with TLS and tokens");
    LOG.info(
        "with a heap of {} MiB and {} file descriptors, clients may have {} connections and {} MiB of requests and answers",
        node.budget.heapBytes() >> 20,
        node.budget.files(),
        node.budget.connections(),
        node.budget.requestBytes(options.file().loops()) >> 20);
    if (node.startedBlank) {
      LOG.info("{} is blank; waiting for `semel init`, or for another node's map", node.folder);
    }
    node.threads.maintenance().execute(() -> node.maps.start(stored));
    node.threads.maintenance().execute(node::reloadTokens);
    node.tls.follow(node.threads.blocking("tls-files"));
    node.deployments.start();
    node.healer.start();
    node.addresses.start();
    node.stuckRuns.start();
    node.threads.logStalls();
    if (!jit.equals(Jit.NONE)) {
      // A rehearsal runs none of the user's code, so that is loaded beside it.
      node.engineFactory.applications().preloader().begin();
    }
    return node;
  }

  /** Hands every primary over, or tries to for a few seconds. The process should then exit. */
  public void stop() {
    stopping = true;
    Host host = supervisor.host();
    if (host == null) {
      return;
    }
    LOG.info("stopping: handing over {} primaries", primaries(host));
    host.handOverAll();
    awaitHandOvers(host);
    LockSupport.parkNanos(LINGER.toNanos());
    // The JVM takes some 300 ms to exit, for which peers would take this node to be cut off.
    network.close();
    threads.channels().control().submit(() -> {}).awaitUninterruptibly(LINGER.toMillis());
    LOG.info("stopped, with {} primaries not handed over", primaries(host));
  }

  /** Ends the node as a crash would, and frees its threads and files. */
  @Override
  public void close() throws IOException {
    Host host = supervisor.host();
    if (host != null) {
      host.close();
    }
    engineFactory.destinations().close();
    threads.close();
    engineFactory.applications().close();
    hostFolder.closeDisk();
    folder.close();
  }

  /** A group stays for as long as its answers keep going into the log, which renews the limit. */
  private void awaitHandOvers(Host host) {
    long beganNanos = System.nanoTime();
    long progressedNanos = beganNanos;
    long answersLogged = 0;
    while (primaries(host) > 0
        && System.nanoTime() - progressedNanos < HAND_OVER_LIMIT.toNanos()
        && System.nanoTime() - beganNanos < LONGEST_STOP.toNanos()) {
      long count = engineFactory.engine().counters().get(Counters.Event.ANSWER_LOGGED);
      progressedNanos = count > answersLogged ? System.nanoTime() : progressedNanos;
      answersLogged = count;
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  private void reloadTokens() {
    tokens.reload();
    threads.maintenance().schedule(TOKEN_RELOAD_INTERVAL.toNanos(), this::reloadTokens);
  }

  /** Counts the groups that this node leads and that have another member to hand over to. */
  private static long primaries(Host host) {
    return host.status().groups().stream()
        .filter(group -> group.report() != null && group.healthyMembers().size() > 1)
        .count();
  }

  private @Nullable ClusterMap storedMap() throws IOException {
    try {
      Optional<MapFile> file = folder.readMap();
      if (file.isPresent() && file.get().node() != self.id()) {
        throw new BadSetting(
            "the data folder %s belongs to node %d, not to node %d"
                .formatted(folder, file.get().node(), self.id()));
      }
      return file.map(MapFile::map).orElse(null);
    } catch (DamagedDisk damage) {
      LOG.warn("{}; fetching the map from another node", damage.getMessage());
      return null;
    }
  }

  private void serve(InetSocketAddress address, NodeOptions options) throws IOException {
    Credentials credentials = options.file().credentials();
    Router router = new Router(tokens, servedNames, threads.blocking("audit"));
    Api api = new Api(hostAccess, credentials == null ? null : credentials.trust());
    Tracing tracing = options.startTracing();
    if (tracing != null) {
      api.traceWith(tracing);
      engineFactory.destinations().traceWith(tracing);
    }
    api.addTo(router);
    OperatorClient peers = new OperatorClient(threads.bulk(), credentials, tokens::forPeers);
    ClusterSurvey survey =
        new ClusterSurvey(hostAccess, this::status, peers, threads.blocking("survey"));
    supervisor.survey = survey;
    new ReleaseRoutes(api, survey).addTo(router);
    new DeploymentRoutes(deployments, jars, maps)
        .archiving(options.file().backup() != null)
        .addTo(router);
    new AdminRoutes(maps, this::status, threads.bulk()).addTo(router);
    new TakeOverRoutes(maps::map, supervisor::host).addTo(router);

    new Readiness(this::status, maps::map, peers::status)
        .addTo(router, threads.blocking("readiness"));
    healer.addTo(router, threads.bulk());
    addresses.addTo(router);
    WebhookPort.publishFilters(options, router);
    HttpServer.start(
        threads.workers(),
        address,
        budget
            .fit(Api.serverOptions(), threads.loops().size())
            .healthPaths(AdminRoutes.HEALTH, AdminRoutes.LIVE, AdminRoutes.READY)
            .certificateOf(tls.own),
        monitor.watch(router, survey));
    new WebhookPort(budget, threads, tokens, monitor)
        .open(options, api, hostAccess::map, this::wallMillis);
  }

  private long wallMillis() {
    Host host = supervisor.host();
    return host == null ? System.currentTimeMillis() : host.likeliestMillis();
  }

  private NodeStatus status() {
    ClusterMap map = maps.map();
    NodeStatus.State state;
    if (stopping) {
      state = NodeStatus.State.STOPPING;
    } else if (map == null) {
      state = startedBlank ? NodeStatus.State.BLANK : NodeStatus.State.STARTING;
    } else {
      state = supervisor.host() == null ? NodeStatus.State.STARTING : NodeStatus.State.SERVING;
    }
    List<String> warnings = new ArrayList<>(jars.warnings());
    warnings.addAll(deployments.warnings());
    Optional.ofNullable(tokens.warning()).ifPresent(warnings::add);
    return reporter.status(
        state, map, deployments.newest().withoutSettings(), healer.liveness(), warnings);
  }

  /**
   * Passes clients' requests, peers' frames and new maps to the host, and copes with there being
   * none at the moment.
   */
  private final class HostAccess implements ClusterAccess, Inbox, MapKeeper.Owner {
    /** The map with the addresses that this node forwards to. */
    private volatile @Nullable ClusterMap localMap;

    @Override
    public int self() {
      return self.id();
    }

    @Override
    public @Nullable ClusterMap map() {
      return localMap;
    }

    @Override
    public int primary(int group) {
      return supervisor.primary(group);
    }

    @Override
    public boolean hears(int other) {
      return supervisor.hears(other);
    }

    @Override
    public int otherLoop(int group) {
      Host host = supervisor.host();
      int index = host == null ? -1 : host.loopOf(group);
      return index < 0 || loops.get(index).inEventLoop() ? -1 : index;
    }

    @Override
    public void submit(int group, GroupRequest request, Consumer<GroupReply> then) {
      if (MapAuthority.isFor(request)) {
        then.accept(
            new GroupReply.Failure(
                GroupReply.Problem.NOT_FOUND, "that application's name is reserved"));
      } else {
        if (request instanceof GroupRequest.Command command && command.settleMillis() > 0) {
          threads.hurryCalls();
        }
        submitOwn(group, request, then);
      }
    }

    @Override
    public void submitOwn(int group, GroupRequest request, Consumer<GroupReply> then) {
      supervisor.submit(group, request, then);
    }

    @Override
    public void receive(int channel, byte[] frame, int length) {
      Host host = supervisor.host();
      if (host != null) {
        threads.runOrHalt(() -> host.receive(frame, length));
      }
    }

    @Override
    public void onDisconnected(int node) {
      Host host = supervisor.host();
      if (host != null) {
        host.onDisconnected(node);
      }
    }

    @Override
    public void onConnectionLost(int node, int channel) {
      Host host = supervisor.host();
      if (host != null) {
        host.onConnectionLost(node, channel);
      }
    }

    @Override
    public void store(ClusterMap map) {
      try {
        folder.writeMap(self.id(), map);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void follow(ClusterMap map) {
      ClusterMap local = map.seenFrom(self, listed);
      localMap = local;
      if (!map.drill()) {
        engineFactory.startProbes().run();
      }
      network.follow(map);
      supervisor.follow(map);
    }
  }
}
