package dev.semel.simulator.cluster;

import static java.util.stream.Collectors.toMap;

import dev.semel.api.Application;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.engine.Engine;
import dev.semel.format.Deployment;
import dev.semel.host.Host;
import dev.semel.host.port.Assignment;
import dev.semel.host.port.Network;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.LivenessReport;
import dev.semel.server.map.NodeEntry;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.workload.FakeClient;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeNetwork;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines, the network between them, and the latest cluster map. */
public final class Cluster {
  /** Sees each message but heartbeats, just before it is sent. */
  public interface Tap {
    void onPart(Machine from, Machine to, FrameInspector.Part part);
  }

  static final long IDENTITY = 0x5e3e1;

  /** The name of a cluster that no restore has made. */
  public static final String FIRST_HISTORY = HexFormat.of().toHexDigits(IDENTITY, 12);

  final World world;
  final History history;
  final ClusterShape shape;
  final Supplier<Engine> engines;
  final FakeServices services;

  /** The nodes of the cluster file. */
  final List<NodeEntry> nodes;

  private final FakeNetwork network;
  private final FakeHttp http;
  private final MapOperator operator;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Tap> taps = new ArrayList<>();
  private final List<Members> founders;
  private Assignment assignment;
  private @Nullable FakeArchive archive;
  private FakeClient.Recorder recorder = (_, handler) -> handler;
  private boolean mayDiverge;

  /** Most runs have an operator, who decides alone where replicas go. */
  long healAfterMillis = LivenessReport.NEVER;

  /** Makes the application of a jar. Null if nodes have only built-in ones. */
  @Nullable BiFunction<Engine, Deployment.Jar, Application> jarLoader;

  public Cluster(
      World world,
      History history,
      ClusterShape shape,
      Supplier<Engine> engines,
      FakeServices services) {
    this(world, history, shape, engines, services, firstMap(world, shape));
  }

  /** A cluster with this first map, as a restore has planned it. */
  public Cluster(
      World world,
      History history,
      ClusterShape shape,
      Supplier<Engine> engines,
      FakeServices services,
      ClusterMap first) {
    this.world = world;
    this.history = history;
    this.shape = shape;
    this.engines = engines;
    this.services = services;
    network = new FakeNetwork(world, shape.networkNanos(), this::deliver);
    founders = first.firstMembers();
    assignment = new Assignment(1, first.placement(), Set.of(), Map.of());
    nodes = first.nodes();
    first
        .founders()
        .forEach(
            (node, disk) ->
                machines.add(
                    new Machine(
                        this, new Member(node, HexFormat.fromHexDigitsToLong(disk)), first)));
    http = new FakeHttp(this);
    operator = new MapOperator(this, nodes);
  }

  private static ClusterMap firstMap(World world, ClusterShape shape) {
    HexFormat hex = HexFormat.of();
    List<Integer> ids = IntStream.rangeClosed(1, shape.nodes()).boxed().toList();
    Map<Integer, String> disks =
        ids.stream().collect(toMap(id -> id, _ -> hex.toHexDigits(world.prng().nextLong() | 1)));
    List<List<Integer>> placement =
        Stream.generate(() -> world.prng().shuffled(ids).subList(0, shape.groupSize()))
            .limit(shape.groups())
            .toList();
    return new ClusterMap(
        ClusterMap.FORMAT,
        FIRST_HISTORY,
        1,
        ids.stream().map(id -> entryOf(id, "")).toList(),
        placement,
        disks);
  }

  public List<NodeEntry> nodes() {
    return nodes;
  }

  public ClusterShape shape() {
    return shape;
  }

  /** Gives this archive to every process that starts from now on, and returns the history in it. */
  public ArchivedHistory archiveTo(FakeArchive next) {
    archive = next;
    return next.direct().history(FIRST_HISTORY);
  }

  @Nullable FakeArchive archive() {
    return archive;
  }

  public FakeNetwork network() {
    return network;
  }

  public FakeHttp http() {
    return http;
  }

  /** Hands a request to each node that takes itself for the group's primary. */
  public void askPrimaries(int group, GroupRequest request, Consumer<GroupReply> then) {
    for (Machine machine : machines()) {
      var host = machine.process() == null ? null : machine.process().host();
      if (host != null && host.primary(group) == machine.node()) {
        machine.withHandler(handler -> handler.submit(group, request, then));
      }
    }
  }

  public List<Machine> machines() {
    return machines;
  }

  public Machine machine(int node) {
    return machines.get(node - 1);
  }

  public List<Members> founders() {
    return founders;
  }

  /** What the operator wants. The cluster map may not say so yet. */
  public Assignment assignment() {
    return assignment;
  }

  /** Has the operator propose a change of the map, until the cluster accepts it. */
  public void assign(List<List<Integer>> groups, Set<Integer> draining) {
    assign(groups, draining, assignment.zones());
  }

  /** As the other {@code assign}, and puts the nodes into these zones. */
  public void assign(
      List<List<Integer>> groups, Set<Integer> draining, Map<Integer, String> zones) {
    assignment = new Assignment(assignment.version() + 1, groups, draining, zones);
    world.trace(assignment::toString);
    operator.pursue(assignment);
  }

  /** Turns healing on, in the processes that start from now on. */
  public void healAfter(long millis) {
    healAfterMillis = millis;
  }

  public boolean isAssignmentAccepted() {
    return operator.isDone();
  }

  public void loadJarsWith(BiFunction<Engine, Deployment.Jar, Application> loader) {
    jarLoader = loader;
  }

  public void recordWith(FakeClient.Recorder next) {
    recorder = next;
  }

  FakeClient.Recorder recorder() {
    return recorder;
  }

  /**
   * Lets a group stop for a lost commit without failing the run. It is for scripts that exceed the
   * promised fault limits.
   */
  public void allowDivergence() {
    mayDiverge = true;
  }

  boolean mayDiverge() {
    return mayDiverge;
  }

  /** Adds a tap, and returns what removes it. */
  public Runnable tap(Tap tap) {
    taps.add(tap);
    return () -> taps.remove(tap);
  }

  /** The status of a machine's replicas, or an empty list while it is down. */
  public static List<GroupStatus> statusOf(Machine machine) {
    Host host = machine.process() == null ? null : machine.process().host();
    return host == null ? List.of() : host.status().groups();
  }

  void send(Machine from, int to, int channel, byte[] frame) {
    if (channel != Network.HEARTBEAT_CHANNEL) {
      for (FrameInspector.Part part : FrameInspector.read(frame)) {
        taps.forEach(tap -> tap.onPart(from, machine(to), part));
        if (part.message() instanceof Message.Sleep) {
          world.reached(Rare.GROUP_SLEPT);
        }
        if (part.message() instanceof Message message && !from.isTampered()) {
          history.record(new Event.MessageSent(from.member(), part.group(), message));
        }
      }
    }
    network.send(from.node(), to, channel, frame);
  }

  void announceDisconnect(int node) {
    for (Machine peer : machines) {
      if (!network.isCut(node, peer.node(), Network.HEARTBEAT_CHANNEL)) {
        world.after(shape.networkNanos(), () -> call(peer, host -> host.onDisconnected(node)));
      }
    }
  }

  private void deliver(int from, int to, int channel, byte[] frame) {
    if (channel != Network.HEARTBEAT_CHANNEL) {
      world.trace(() -> from + " -> " + to + " " + FrameInspector.read(frame));
    }
    NodeProcess process = machine(to).process();
    if (process != null) {
      process.receive(channel, frame);
    }
  }

  private static void call(Machine machine, Consumer<Host> action) {
    if (machine.process() != null) {
      machine.process().withHost(action);
    }
  }

  public static NodeEntry entryOf(int node, String zone) {
    Address peer = new Address("peer.invalid", node);
    return new NodeEntry(node, FakeHttp.addressOf(node), peer, zone, NodeEntry.State.ACTIVE);
  }
}
